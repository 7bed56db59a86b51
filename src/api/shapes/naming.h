#pragma once

// How a new stream gets its id. The first two complete the request: they save the presentation in it with
// its time, and choose a seed unless one was given.

#include <optional>
#include <string_view>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "api/shapes/presentation.h"
#include "base/request.h"

namespace moehub {

// The time in a version 7 UUID (RFC 9562), which is the same for every attempt; 0 for any other key.
int64_t seconds_in_key(std::string_view key);

StreamId name_at_random(Request& request, Presentation presentation, bool seed_given, Micros wall);

// From a hash of the Idempotency-Key and all that will be saved but `created`, so that racing retries make
// the same record.
StreamId name_by_key(Request& request, Presentation presentation, bool seed_given, std::string_view key,
                     Micros wall);

// The body with one spelling for the fields whose spelling reaches a prompt or a presentation. Empty if it
// has that already.
std::optional<nlohmann::json> respelt_for_naming(const nlohmann::json& body, Shape shape);

StreamId name_by_digest(const StreamId& id, uint64_t digest);
uint64_t digest_of_ids(const std::vector<StreamId>& ids, uint64_t choices_per_prompt);

// Names the key's one stream and chooses its group, whatever the body.
uint64_t hash_of_key(OwnerId owner, std::string_view key, uint64_t choice);

// For a KeyMark. It is of what the client sent, so no model or version changes it.
uint64_t digest_of_attempt(OwnerId owner, std::string_view key, Shape shape, const nlohmann::json& body,
                           std::optional<std::string_view> left_out = {});
// Never 0.
uint64_t digest_of_choice(uint64_t attempt, uint64_t choice);
// With `model` as it was sent, so that a retry finds its stream after that name has moved. Never 0.
uint64_t digest_with_model(uint64_t choice, std::string_view model);

}  // namespace moehub
