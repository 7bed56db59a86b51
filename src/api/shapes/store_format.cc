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

}  // namespace

ApiResult<> fit_to_store_formats(Request& request, const GroupTable& table) {
  Generation& generation = request.generation;
  if (!generation.extras || !generation.extras->framing) return {};
  if (std::ranges::all_of(table.groups,
                          [](const GroupNews& group) { return group.store_format >= kFormatWithFraming; })) {
    // Gateways are upgraded last.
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
