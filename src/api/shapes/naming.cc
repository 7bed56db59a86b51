#include "api/shapes/naming.h"

#include <algorithm>
#include <array>
#include <bit>
#include <regex>

#include <openssl/sha.h>
#include <nlohmann/json.hpp>

#include "base/request_identity.h"
#include "base/secrets.h"
#include "base/wire.h"
#include "text/request_fields.h"

namespace moehub {
namespace {

using Draw = std::array<uint8_t, SHA256_DIGEST_LENGTH>;

using Words = std::array<uint64_t, 4>;

Words hash_of(const Bytes& bytes) {
  Draw draw{};
  SHA256(bytes.data(), bytes.size(), draw.data());
  return std::bit_cast<Words>(draw);
}

Words hash_of_values(const auto&... values) {
  Bytes bytes;
  (wire::encode(values, bytes), ...);
  return hash_of(bytes);
}

// Clients' libraries differ in whether they send unset fields, and in how they write whole numbers.
nlohmann::json in_one_spelling(nlohmann::json value) {
  if (value.is_number_float()) {
    if (const std::optional<int64_t> whole = whole_number(value)) return *whole;
  }
  if (!value.is_structured()) return value;
  for (auto part = value.begin(); part != value.end();) {
    *part = in_one_spelling(std::move(*part));
    part = value.is_object() && part->is_null() ? value.erase(part) : std::next(part);
  }
  return value;
}

StreamId take_id_and_seed(const Words& words, bool seed_given, Request& request) {
  if (!seed_given) request.generation.sampling.seed = words[2];
  return {words[0], words[1]};
}

}  // namespace

int64_t seconds_in_key(std::string_view key) {
  static const std::regex kTimeOrderedUuid(
      R"("?([0-9a-f]{8})-([0-9a-f]{4})-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}"?)", std::regex::icase);
  std::match_results<std::string_view::const_iterator> fields;
  if (!std::regex_match(key.begin(), key.end(), fields, kTimeOrderedUuid)) return 0;
  return std::stoll(fields.str(1) + fields.str(2), nullptr, 16) / 1000;
}

StreamId name_at_random(Request& request, Presentation presentation, bool seed_given, Micros wall) {
  presentation.created = wall / kSecond;
  request.presentation = presentation.encode();
  Draw draw{};
  fill_with_secret_bytes(draw);
  return take_id_and_seed(std::bit_cast<Words>(draw), seed_given, request);
}

StreamId name_by_key(Request& request, Presentation presentation, bool seed_given, std::string_view key,
                     Micros wall) {
  // The hash leaves out the time, so that a retry finds a stream that version 0.1.0 saved.
  request.presentation = presentation.encode();
  Bytes hashed{seed_given};
  wire::encode(key, hashed);
  append_identity(request, hashed);
  const int64_t key_seconds = seconds_in_key(key);
  presentation.created = key_seconds != 0 ? key_seconds : wall / kSecond;
  request.presentation = presentation.encode();
  return take_id_and_seed(hash_of(hashed), seed_given, request);
}

std::optional<nlohmann::json> respelt_for_naming(const nlohmann::json& body, Shape shape) {
  std::vector<const char*> fields;
  if (shape != Shape::kCompletion) fields = {"chat_template_kwargs", "documents"};
  if (shape == Shape::kResponse) fields.insert(fields.end(), {"temperature", "top_p", "metadata"});
  std::optional<nlohmann::json> respelt;
  for (const char* field : fields) {
    const nlohmann::json* given = find_field(body, field);
    if (given == nullptr) continue;
    nlohmann::json plain = in_one_spelling(*given);
    if (plain.dump() == given->dump()) continue;
    if (!respelt) respelt = body;
    (*respelt)[field] = std::move(plain);
  }
  return respelt;
}

StreamId name_by_digest(const StreamId& id, uint64_t digest) {
  const Words words = hash_of_values(id, digest);
  return {words[0], words[1]};
}

uint64_t digest_of_ids(const std::vector<StreamId>& ids, uint64_t choices_per_prompt) {
  return hash_of_values(ids, choices_per_prompt)[0];
}

uint64_t hash_of_key(OwnerId owner, std::string_view key, uint64_t choice) {
  return hash_of_values(owner, key, choice)[0];
}

uint64_t digest_of_attempt(OwnerId owner, std::string_view key, Shape shape, const nlohmann::json& body,
                           std::optional<std::string_view> left_out) {
  // As with ids, neither the fields' order nor the way in which the answer is delivered makes another
  // request. Up to 0.10.0, neither did `model`.
  Bytes hashed;
  for (const auto& field : body.items()) {
    if (field.key() == "stream" || field.key() == "model" || field.key() == left_out ||
        field.value().is_null())
      continue;
    wire::encode(field.key(), hashed);
    wire::encode(in_one_spelling(field.value()).dump(), hashed);
  }
  return hash_of_values(owner, key, shape, hash_of(hashed))[0];
}

uint64_t digest_of_choice(uint64_t attempt, uint64_t choice) {
  return std::max<uint64_t>(hash_of_values(attempt, choice)[0], 1);
}

uint64_t digest_with_model(uint64_t choice, std::string_view model) {
  return std::max<uint64_t>(hash_of_values(choice, model)[0], 1);
}

}  // namespace moehub
