#include "model/manifest.h"

#include <nlohmann/json.hpp>

#include "base/json_text.h"
#include "model/checksum.h"
#include "model/config_json.h"
#include "model/tensors.h"

namespace moehub {
namespace {

using nlohmann::json;

constexpr uint32_t kFormatVersion = 1;
constexpr size_t kMaxValues = 1 << 20;

std::string checksum_of_files(const Manifest& manifest, const ModelConfig& config) {
  std::string text = config_to_json(config);
  for (const auto& [name, file] : manifest.files) text += fmt::format("{} {}\n", name, file.header_checksum);
  return checksum_of(text);
}

Result<> check_version(const json& object, const char* key, uint32_t ours) {
  const json& theirs = object.at(key);
  if (theirs == ours) return {};
  return fail(fmt::format("has `{}` {:.20}, but this program has {}", key, theirs.dump(), ours));
}

}  // namespace

void Manifest::seal_as_synthetic(const ModelConfig& config) {
  synthetic_seal = checksum_of_files(*this, config);
}

bool Manifest::is_synthetic(const ModelConfig& config) const {
  return weightless || synthetic_seal == checksum_of_files(*this, config);
}

uint64_t Manifest::fingerprint(const ModelConfig& config) const {
  const std::string text =
      fmt::format("{}{} {} {}", config_to_json(config), kArithmeticVersion, tokenizer_checksum,
                  is_synthetic(config) ? "synthetic" : checksum_of_files(*this, config));
  return XXH3_64bits(text.data(), text.size());
}

std::string manifest_to_json(const Manifest& manifest) {
  json files = json::object();
  for (const auto& [name, file] : manifest.files) {
    files[name] = {{"bytes", file.bytes}, {"header_xxh3", file.header_checksum}};
  }
  const json object = {{"format_version", kFormatVersion},
                       {"arithmetic_version", kArithmeticVersion},
                       {"tokenizer_xxh3", manifest.tokenizer_checksum},
                       {"weightless", manifest.weightless},
                       {"synthetic_seal", manifest.synthetic_seal},
                       {"files", std::move(files)}};
  return object.dump(1) + '\n';
}

Result<Manifest> manifest_from_json(std::string_view text) try {
  const Result<json> object = parse_json_object(text, kMaxValues);
  if (!object) return tl::unexpected(object.error());
  const Result<> versions = check_version(*object, "format_version", kFormatVersion).and_then([&] {
    return check_version(*object, "arithmetic_version", kArithmeticVersion);
  });
  if (!versions) return tl::unexpected(versions.error());

  Manifest manifest{.tokenizer_checksum = object->at("tokenizer_xxh3"),
                    .weightless = object->at("weightless"),
                    .synthetic_seal = object->value("synthetic_seal", "")};
  for (const auto& [name, file] : object->at("files").items()) {
    manifest.files[name] = {json_count(file.at("bytes")), file.at("header_xxh3")};
  }
  return manifest;
} catch (const json::exception& error) {
  return fail(fmt::format("is damaged: {}", error.what()));
}

}  // namespace moehub
