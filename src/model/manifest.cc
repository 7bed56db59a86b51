#include "model/manifest.h"

#include <nlohmann/json.hpp>

#include "base/json_text.h"
#include "model/checksum.h"
#include "model/config_json.h"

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

Result<> check_version(const json& object, const char* key, uint32_t newest) {
  const json& theirs = object.at(key);
  if (theirs.is_number_unsigned() && theirs >= 1 && theirs <= newest) return {};
  return fail(fmt::format("has `{}` {:.20}, but this program has {}", key, theirs.dump(), newest));
}

}  // namespace

void Manifest::seal_as_synthetic(const ModelConfig& config) {
  synthetic_seal = checksum_of_files(*this, config);
}

bool Manifest::is_synthetic(const ModelConfig& config) const {
  return weightless || synthetic_seal == checksum_of_files(*this, config);
}

uint64_t Manifest::fingerprint(const ModelConfig& config) const {
  std::string text =
      fmt::format("{}{} {} {}", config_to_json(config), static_cast<int>(arithmetic), tokenizer_checksum,
                  is_synthetic(config) ? "synthetic" : checksum_of_files(*this, config));
  for (const auto& [name, checksum] : text_files) text += fmt::format(" {} {}", name, checksum);
  return XXH3_64bits(text.data(), text.size());
}

std::string manifest_to_json(const Manifest& manifest) {
  json files = json::object();
  for (const auto& [name, file] : manifest.files) {
    files[name] = {{"bytes", file.bytes}, {"header_xxh3", file.header_checksum}};
  }
  json object = {{"format_version", kFormatVersion},
                 {"arithmetic_version", manifest.arithmetic},
                 {"tokenizer_xxh3", manifest.tokenizer_checksum},
                 {"weightless", manifest.weightless},
                 {"synthetic_seal", manifest.synthetic_seal},
                 {"files", std::move(files)}};
  if (!manifest.text_files.empty()) object["text_files_xxh3"] = manifest.text_files;
  return object.dump(1) + '\n';
}

Result<Manifest> manifest_from_json(std::string_view text) try {
  const Result<json> object = parse_json_object(text, kMaxValues);
  if (!object) return tl::unexpected(object.error());
  const Result<> versions = check_version(*object, "format_version", kFormatVersion).and_then([&] {
    return check_version(*object, "arithmetic_version", static_cast<uint32_t>(Arithmetic::kWide));
  });
  if (!versions) return tl::unexpected(versions.error());

  Manifest manifest{.arithmetic = object->at("arithmetic_version"),
                    .tokenizer_checksum = object->at("tokenizer_xxh3"),
                    .text_files = object->value("text_files_xxh3", json::object()),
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
