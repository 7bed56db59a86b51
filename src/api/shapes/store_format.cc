#include "api/shapes/store_format.h"

#include "api/shapes/presentation.h"
#include "text/grammar/answer_grammar.h"

namespace moehub {
namespace {

constexpr uint32_t kFormatThatAwaitsCalls = 7;
constexpr const char* kFormatsUnknown =
    "a format beside tools needs `store_format` 7 in every group, which a new cluster gets once all of its "
    "coordinators have met; start those that are missing";

constexpr const char* kXmlUnknown =
    "this model's calls need `store_format` 7 in every group; finish the upgrade, or start the coordinators "
    "that are missing";

constexpr const char* kFormsUnknown =
    "`namespace` and `custom` tools need `store_format` 7 in every group; finish the upgrade, or start the "
    "coordinators that are missing";

bool is_upgraded(const GroupTable& table) { return table.all_have_reached(kFormatThatAwaitsCalls); }

// Only an earlier release notes an earlier format in the census. A new cluster's stores begin in one too.
bool is_being_upgraded(const GroupTable& table) { return table.common_format != 0 && !is_upgraded(table); }

// A census that is not whole may lack the upgrade's end.
bool knows_how_to_draw(const GroupTable& table) {
  return is_upgraded(table) || (is_being_upgraded(table) && table.whole_at != 0);
}

}  // namespace

std::optional<TableNeed> fit_to_store_formats(Request& request, const GroupTable& table) {
  std::optional<Presentation> presentation = Presentation::decode(request.presentation);
  if (!presentation || !presentation->format) return {};
  AnswerFormat& format = *presentation->format;
  // 0.13.1 could not word such an answer.
  if (format.calls == CallSyntax::kXml && !is_upgraded(table)) return TableNeed{is_upgraded, kXmlUnknown};
  if (!format.formed_tools.empty() && !is_upgraded(table)) return TableNeed{is_upgraded, kFormsUnknown};
  auto& extras = request.generation.extras;
  const Bytes fork = extras ? fork_of(extras->grammar, format) : Bytes();
  // A coordinator that has not been heard may run 0.13.1, which can be kept from reading but not from
  // drawing.
  if (!fork.empty() && !knows_how_to_draw(table)) return TableNeed{knows_how_to_draw, kFormatsUnknown};
  // As with a date, another attempt with this key may have other tokens, so none may be forgotten.
  request.prompt_is_dated |= !fork.empty() && presentation->schemas_digest != 0;
  if (is_being_upgraded(table)) {
    using enum AnswerFormat::Slips;
    format.slips = presentation->shape == Shape::kChat ? kMarked : kSeen;
    presentation->save_over(request.presentation);
    return {};
  }
  if (extras) extras->grammar.insert(extras->grammar.end(), fork.begin(), fork.end());
  // Gateways are upgraded last.
  if (!fork.empty() || !format.formed_tools.empty() || format.calls == CallSyntax::kList ||
      format.calls == CallSyntax::kTagged)
    keep_from_earlier_releases(request.presentation);
  return {};
}

}  // namespace moehub
