#include "model/description.h"

#include <algorithm>
#include <functional>

#include "base/files.h"
#include "model/checksum.h"
#include "model/config_json.h"
#include "model/tensors.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;

using ReadFile = std::function<Result<std::string>(const std::string& name)>;

size_t count_weight_files(const ModelConfig& config) {
  size_t count = 0;
  std::string last;
  for (const TensorSpec& tensor : model_tensors(config))
    count += std::exchange(last, tensor.group) != tensor.group;
  return count;
}

// Where no fingerprint was recorded, an import's list of files still tells how many layers and experts it
// has.
bool belong_together(const ModelConfig& config, const Manifest& manifest) {
  if (!manifest.written_fingerprint.empty()) return manifest.has_recorded(manifest.fingerprint(config));
  return manifest.text_files.empty() || manifest.files.size() == count_weight_files(config);
}

Result<ModelDescription> describe_without_tokenizer(const fs::path& dir, const ReadFile& read) {
  SmallFiles files;
  const auto parse_file = [&](const char* name, auto parse) {
    return read(name).and_then([&](const std::string& text) {
      return parse(files[name] = text).map_error([&](const Error& error) {
        return Error{(dir / name).string() + " " + error.message};
      });
    });
  };
  Result<ModelConfig> config = parse_file(kConfigFile, config_from_json);
  if (!config) return tl::unexpected(config.error());
  // Before its fingerprint is taken, which an earlier flip would change.
  config->seal();
  const Result<Manifest> manifest = parse_file(kManifestFile, manifest_from_json);
  if (!manifest) return tl::unexpected(manifest.error());
  if (manifest->arithmetic_version != config->arithmetic_version()) {
    return fail(fmt::format("{} has `arithmetic_version` {}, unlike {}", (dir / kManifestFile).string(),
                            manifest->arithmetic_version, kConfigFile));
  }
  if (!belong_together(*config, *manifest)) {
    return fail(
        fmt::format("{} or {} is damaged or was edited: they do not describe the model that was written",
                    (dir / kConfigFile).string(), kManifestFile));
  }
  return ModelDescription{*config, *manifest, manifest->fingerprint(*config), std::move(files)};
}

Result<ModelDescription> describe(const fs::path& dir, const ReadFile& read) {
  Result<ModelDescription> description = describe_without_tokenizer(dir, read);
  if (!description) return description;
  std::map<std::string, std::string> checksums = description->manifest.text_files;
  for (const auto& [name, checksum] : checksums) {
    if (std::ranges::find(kTextFileNames, name) == std::end(kTextFileNames))
      return fail(
          fmt::format("{} is damaged: it lists an unknown text file", (dir / kManifestFile).string()));
  }
  if (checksums.empty()) checksums[kTokenizerFile] = description->manifest.tokenizer_checksum;
  for (const auto& [name, checksum] : checksums) {
    Result<std::string> contents = read(name);
    if (!contents) return tl::unexpected(contents.error());
    if (checksum_of(*contents) != checksum)
      return fail(fmt::format("{} is damaged: it fails its checksum", (dir / name).string()));
    description->files[name] = std::move(*contents);
  }
  return description;
}

ReadFile reader_of(const fs::path& dir) {
  return [&dir](const std::string& name) { return read_file(dir / name); };
}

}  // namespace

Result<ModelDescription> read_description(const fs::path& dir) { return describe(dir, reader_of(dir)); }

Result<ModelDescription> describe_files(const fs::path& dir, const SmallFiles& files) {
  return describe(dir, [&](const std::string& name) -> Result<std::string> {
    if (!files.contains(name)) return fail(name + " is missing");
    return files.at(name);
  });
}

Result<uint64_t> read_fingerprint(const fs::path& dir) {
  return describe_without_tokenizer(dir, reader_of(dir)).map([](const ModelDescription& description) {
    return description.fingerprint;
  });
}

}  // namespace moehub
