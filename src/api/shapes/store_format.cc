#include "api/shapes/store_format.h"

#include <algorithm>

#include "api/shapes/presentation.h"

namespace moehub {
namespace {

constexpr uint32_t kFormatWithFraming = 6;

bool can_match_a_header(const std::string& stop) {
  constexpr std::string_view kHeaders[] = {"assistantanalysis to=functions.",
                                           "assistantcommentary to=functions.", "assistant to=functions.",
                                           "assistantfinal json", "commentary json"};
  return std::ranges::any_of(kHeaders,
                             [&](std::string_view header) { return header.find(stop) != header.npos; });
}

// With GLM and gpt-oss the newer reading can find other items, so a client could not resume at 0.12.0.
void keep_to_one_reading(std::string& saved, bool all_are_newer) {
  std::optional<Presentation> presentation = Presentation::decode(saved);
  if (!presentation || !presentation->format) return;
  AnswerFormat& format = *presentation->format;
  if (format.calls != CallSyntax::kPairs && format.calls != CallSyntax::kHarmony) return;
  // Gateways are upgraded last.
  if (all_are_newer) return keep_from_earlier_releases(saved);
  format.keeps_strays = false;
  presentation->save_over(saved);
}

}  // namespace

ApiResult<> fit_to_store_formats(Request& request, const GroupTable& table) {
  Generation& generation = request.generation;
  const bool all_are_newer = table.all_have_reached(kFormatWithFraming);
  keep_to_one_reading(request.presentation, all_are_newer);
  if (!generation.extras || !generation.extras->framing) return {};
  if (all_are_newer) {
    keep_from_earlier_releases(request.presentation);
    return {};
  }
  if (std::ranges::any_of(generation.stop, can_match_a_header)) {
    return refuse(
        503, "unavailable",
        "`stop` has a word of this model's message headers, which needs `store_format` 6 in every group",
        "stop");
  }
  generation.extras->framing.reset();
  if (*generation.extras == Extras()) generation.extras.reset();
  return {};
}

}  // namespace moehub
