#include "model/manifest.h"

#include <nlohmann/json.hpp>

#include "base/json_text.h"
#include "model/checksum.h"
#include "model/config_json.h"

namespace moehub {
namespace {

using nlohmann::json;

// Format 2 adds `tokenizer_version`. It is written only where that matters, since older programs refuse it.
constexpr uint32_t kFormatVersion = 2;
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

Result<> check_versions(const json& object) {
  return check_version(object, "format_version", kFormatVersion)
      .and_then([&] {
        return check_version(object, "arithmetic_version", static_cast<uint32_t>(Arithmetic::kWholeRow));
      })
      .and_then([&] {
        if (object.at("format_version") == 1) return Result<>();
        return check_version(object, "tokenizer_version", static_cast<uint32_t>(TokenizerVersion::kNewest));
      });
}

std::string in_hexadecimal(uint64_t fingerprint) { return fmt::format("{:016x}", fingerprint); }

}  // namespace

void Manifest::seal_as_synthetic(const ModelConfig& config) {
  synthetic_seal = checksum_of_files(*this, config);
}

void Manifest::record_fingerprint(const ModelConfig& config) {
  written_fingerprint = in_hexadecimal(fingerprint(config));
}

bool Manifest::has_recorded(uint64_t fingerprint) const {
  return written_fingerprint == in_hexadecimal(fingerprint);
}

bool Manifest::is_synthetic(const ModelConfig& config) const {
  return weightless || synthetic_seal == checksum_of_files(*this, config);
}

uint64_t Manifest::fingerprint(const ModelConfig& config) const {
  std::string text = fmt::format("{}{} {} {}", config_to_json(config), arithmetic_version, tokenizer_checksum,
                                 is_synthetic(config) ? "synthetic" : checksum_of_files(*this, config));
  for (const auto& [name, checksum] : text_files) text += fmt::format(" {} {}", name, checksum);
  if (tokenizer_version != TokenizerVersion::kFirst)
    text += fmt::format(" tokenizer {}", static_cast<int>(tokenizer_version));
  return XXH3_64bits(text.data(), text.size());
}

std::string manifest_to_json(const Manifest& manifest) {
  json files = json::object();
  for (const auto& [name, file] : manifest.files) {
    files[name] = {{"bytes", file.bytes}, {"header_xxh3", file.header_checksum}};
  }
  json object = {{"format_version", 1},
                 {"arithmetic_version", manifest.arithmetic_version},
                 {"tokenizer_xxh3", manifest.tokenizer_checksum},
                 {"weightless", manifest.weightless},
                 {"synthetic_seal", manifest.synthetic_seal},
                 {"files", std::move(files)}};
  if (!manifest.text_files.empty()) object["text_files_xxh3"] = manifest.text_files;
  if (!manifest.written_fingerprint.empty()) object["fingerprint"] = manifest.written_fingerprint;
  if (manifest.tokenizer_version != TokenizerVersion::kFirst)
    object.update({{"format_version", kFormatVersion}, {"tokenizer_version", manifest.tokenizer_version}});
  return object.dump(1) + '\n';
}

Result<Manifest> manifest_from_json(std::string_view text) try {
  const Result<json> object = parse_json_object(text, kMaxValues);
  if (!object) return tl::unexpected(object.error());
  const Result<> versions = check_versions(*object);
  if (!versions) return tl::unexpected(versions.error());

  Manifest manifest{.arithmetic_version = object->at("arithmetic_version"),
                    .tokenizer_checksum = object->at("tokenizer_xxh3"),
                    .text_files = object->value("text_files_xxh3", json::object()),
                    .weightless = object->at("weightless"),
                    .synthetic_seal = object->value("synthetic_seal", ""),
                    .written_fingerprint = object->value("fingerprint", "")};
  if (object->at("format_version") != 1) manifest.tokenizer_version = object->at("tokenizer_version");
  for (const auto& [name, file] : object->at("files").items()) {
    manifest.files[name] = {json_count(file.at("bytes")), file.at("header_xxh3")};
  }
  return manifest;
} catch (const json::exception& error) {
  return fail(fmt::format("is damaged: {}", error.what()));
}

bool is_manifest_of_another_version(std::string_view text) try {
  const Result<json> object = parse_json_object(text, kMaxValues);
  return object && !check_versions(*object);
} catch (const json::exception&) {
  return false;
}

}  // namespace moehub
