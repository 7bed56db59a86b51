#pragma once

// What a request with an Idempotency-Key is, whichever model reads it.

#include <optional>
#include <string>
#include <string_view>

#include <nlohmann/json_fwd.hpp>

#include "base/request.h"

namespace moehub {

// A KeyMark's digest finds a stream. It must stay as it was released, and cannot tell these apart.
struct KeyedAttempt {
  enum class Match : uint8_t {
    kOwn,
    kOtherSchemas,
    kMayBeOtherModels,  // unless it was found by the digest that has `model`
  };

  std::string model;  // as it was sent; empty if none was
  uint64_t schemas_digest = 0;

  Match match(const Request& found) const;
};

// What an attempt has learnt from the streams that it found.
struct Precedent {
  std::optional<uint64_t> model_fingerprint;  // of its earlier attempt, which every choice must have
  bool needs_model_in_digest = false;
};

// Of the order of properties and the nulls that are values, in the schemas that bind the answer, of integers
// past 64 bits, and of whether it may have calls. It is saved, so it must never change. Never 0.
uint64_t digest_of_schemas(const nlohmann::json& body, std::string_view body_text);

}  // namespace moehub
