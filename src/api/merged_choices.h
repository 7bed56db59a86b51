#pragma once

#include <memory>
#include <vector>

#include "api/http/exchange.h"

namespace moehub {

// A request for several choices is served as that many ordinary streams, so each is saved, resumed and
// checked like any other. Returns an exchange for each; what they are sent reaches `client` as one
// completion. The answer begins once all have begun, and the first error ends it. A prompt counts once in the
// usage, though `choices_per_prompt` in a row share it. A part's first write() must be empty. `saved_ids` is
// every choice's id, with commas, once all are saved, and until then empty.
std::vector<std::shared_ptr<HttpExchange>> merge_choices(std::shared_ptr<HttpExchange> client, size_t choices,
                                                         size_t choices_per_prompt,
                                                         std::shared_ptr<const std::string> saved_ids);

}  // namespace moehub
