#include "api/shapes/store_format.h"

#include "api/shapes/presentation.h"
#include "text/grammar/answer_grammar.h"

namespace moehub {
namespace {

constexpr uint32_t kFormatThatAwaitsCalls = 7;

}  // namespace

void fit_to_store_formats(Request& request, const GroupTable& table) {
  std::optional<Presentation> presentation = Presentation::decode(request.presentation);
  if (!presentation || !presentation->format) return;
  AnswerFormat& format = *presentation->format;
  auto& extras = request.generation.extras;
  const Bytes fork = extras ? fork_of(extras->grammar, format) : Bytes();
  // As with a date, another attempt with this key may have other tokens, so none may be forgotten.
  request.prompt_is_dated |= !fork.empty() && presentation->schemas_digest != 0;
  if (!table.all_have_reached(kFormatThatAwaitsCalls)) {
    using enum AnswerFormat::Slips;
    format.slips = presentation->shape == Shape::kChat ? kMarked : kSeen;
    return presentation->save_over(request.presentation);
  }
  if (extras) extras->grammar.insert(extras->grammar.end(), fork.begin(), fork.end());
  // Gateways are upgraded last.
  if (!fork.empty() || format.calls == CallSyntax::kList || format.calls == CallSyntax::kTagged)
    keep_from_earlier_releases(request.presentation);
}

}  // namespace moehub
