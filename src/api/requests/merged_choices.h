#pragma once

#include <functional>
#include <memory>
#include <set>
#include <vector>

#include "api/http/error.h"
#include "api/http/exchange.h"

namespace moehub {

// Given the stream of a keyed choice, or nothing if it surely has none.
using TakeFoundStream = std::function<void(const ApiResult<std::optional<StreamId>>&)>;

struct ListCharge {
  bool may_be_saved = false;
  std::string ids;                        // every choice's, with commas, once the charge is saved
  std::set<std::string> ids_left_saved;   // of a keyed list that was refused before that
  size_t searches_left = 0;               // for more of those, which the refusal awaits
  std::optional<ApiError> failed_search;  // replaces the refusal, which would leave saved choices out
  std::function<void()> send_refusal;     // to be called after the last
};

// A request for several choices is served as that many ordinary streams, so each is saved, resumed and
// checked like any other. Returns an exchange for each; what they are sent reaches `client` as one
// completion. The answer begins once all have begun, and the first error ends it. A prompt counts once in the
// usage, though `choices_per_prompt` in a row share it. A part's first write() must be empty.
std::vector<std::shared_ptr<HttpExchange>> merge_choices(std::shared_ptr<HttpExchange> client, size_t choices,
                                                         size_t choices_per_prompt,
                                                         std::shared_ptr<ListCharge> charge);

}  // namespace moehub
