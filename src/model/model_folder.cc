#include "model/model_folder.h"

#include <algorithm>
#include <mutex>
#include <unordered_map>

#include "base/byte_text.h"
#include "base/files.h"
#include "base/parallel.h"
#include "model/checksum.h"
#include "model/config_json.h"
#include "model/description.h"
#include "model/safetensors.h"
#include "model/synthetic.h"
#include "model/tensors.h"
#include "text/chat_format.h"
#include "text/synthetic_vocabulary.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;

class StoredWeights final : public TensorSource {
 public:
  StoredWeights(fs::path dir, ModelConfig config, Manifest manifest)
      : dir_(std::move(dir)), config_(std::move(config)), manifest_(std::move(manifest)) {}

  const ModelConfig& config() const override { return config_; }

  Result<> read(const TensorSpec& tensor, std::span<uint8_t> out) const override {
    return read_with_parity(tensor, out).map([](uint8_t /*parity*/) {});
  }
  Result<uint8_t> read_with_parity(const TensorSpec& tensor, std::span<uint8_t> out) const override {
    return open(weight_file_name(tensor.group)).and_then([&](const SafetensorsFile* file) {
      return file->read(tensor, out);
    });
  }
  QuickRead quick_read(const TensorSpec& tensor) const override {
    const Result<const SafetensorsFile*> file = open(weight_file_name(tensor.group));
    return file ? (*file)->quick_read(tensor) : QuickRead();
  }

 private:
  Result<const SafetensorsFile*> open(const std::string& name) const {
    {
      const std::lock_guard lock(mutex_);
      if (const auto found = opened_.find(name); found != opened_.end()) return &found->second;
    }
    const auto record = manifest_.files.find(name);
    if (record == manifest_.files.end()) {
      return fail(fmt::format("{} does not list {}", (dir_ / kManifestFile).string(), name));
    }
    Result<SafetensorsFile> file = SafetensorsFile::open(dir_ / name, record->second);
    if (!file) return tl::unexpected(file.error());
    const std::lock_guard lock(mutex_);
    return &opened_.try_emplace(name, std::move(*file)).first->second;
  }

  fs::path dir_;
  ModelConfig config_;
  Manifest manifest_;
  mutable std::mutex mutex_;
  mutable std::unordered_map<std::string, SafetensorsFile> opened_;
};

Result<std::shared_ptr<const Tokenizer>> load_synthetic_tokenizer(std::string_view serialized,
                                                                  const ModelConfig& config) {
  auto loaded = Tokenizer::load(serialized);
  if (!loaded) return loaded;
  const Tokenizer& tokenizer = **loaded;
  if (tokenizer.size() == config.vocabulary && tokenizer.eos_token() == config.eos_token) return loaded;
  return fail(fmt::format("has {} pieces and end token {}, but {} has `vocab_size` {} and `eos_token_id` {}",
                          tokenizer.size(), tokenizer.eos_token(), kConfigFile, config.vocabulary,
                          config.eos_token));
}

Result<std::shared_ptr<const Tokenizer>> open_tokenizer(const fs::path& dir, ModelDescription& description) {
  const ModelConfig& config = description.config;
  const Manifest& manifest = description.manifest;
  if (manifest.text_files.empty()) {
    return load_synthetic_tokenizer(description.files.at(kTokenizerFile), config)
        .map_error(
            [&](const Error& error) { return Error{(dir / kTokenizerFile).string() + " " + error.message}; });
  }
  TextFiles files;
  for (const auto& [name, checksum] : manifest.text_files)
    files[name] = std::move(description.files.at(name));
  return Tokenizer::from_checkpoint(
      files, config, manifest.tokenizer_version,
      manifest.tokenizer_version == TokenizerVersion::kFirst && manifest.written_fingerprint.empty());
}

// Whether writing the synthetic model `wanted` would only repair the finished folder `dir`.
bool is_repairable(const fs::path& dir, const ModelConfig& config, const Manifest& wanted, bool same_config) {
  const Result<std::string> text = read_file(dir / kManifestFile);
  if (!text) return false;
  const Result<Manifest> manifest = manifest_from_json(*text);
  if (!manifest) return same_config && !is_manifest_of_another_version(*text);
  if (manifest->weightless) return same_config;
  return manifest->is_synthetic(config) || manifest->has_recorded(wanted.fingerprint(config));
}

// Writing over the same model is allowed: that finishes an interrupted folder, or repairs a synthetic one.
// Two checkpoints may share a configuration, so an import never writes where there is a manifest of any kind.
Result<> claim_folder(const fs::path& dir, const ModelConfig& config, const Manifest& wanted) {
  std::error_code error;
  fs::create_directories(dir, error);
  if (error) return fail(fmt::format("cannot create {}: {}", dir.string(), error.message()));
  const auto has = [&](const char* name) {
    return fs::symlink_status(dir / name, error).type() != fs::file_type::not_found;
  };
  const Result<ModelConfig> existing = read_file(dir / kConfigFile).and_then(config_from_json);
  const bool same_config = existing && config_to_json(*existing) == config_to_json(config);
  const bool may_write = has(kManifestFile)
                             ? wanted.is_synthetic(config) && is_repairable(dir, config, wanted, same_config)
                             : same_config || (!has(kConfigFile) && !has(kTokenizerFile));
  if (may_write) return write_file_atomically(dir / kConfigFile, config_to_json(config));
  return fail(fmt::format("{} holds another model; remove it or choose another folder", dir.string()));
}

bool is_raw_checkpoint(const fs::path& dir) {
  std::error_code ignored;
  return fs::exists(dir / "model.safetensors", ignored) ||
         fs::exists(dir / "model.safetensors.index.json", ignored);
}

std::vector<std::vector<TensorSpec>> tensors_by_file(const ModelConfig& config) {
  std::vector<std::vector<TensorSpec>> files;
  for (TensorSpec& tensor : model_tensors(config)) {
    if (files.empty() || files.back().front().group != tensor.group) files.emplace_back();
    files.back().push_back(std::move(tensor));
  }
  return files;
}

Result<> write_weights(const TensorSource& source, const fs::path& dir, const WriteOptions& options,
                       Manifest& manifest) {
  const auto files = tensors_by_file(source.config());
  uint64_t bytes_total = 0;
  for (const auto& tensors : files) bytes_total += total_bytes(tensors);
  uint64_t needed = 0;
  for (const auto& tensors : files)
    needed += is_absent(dir / weight_file_name(tensors.front().group)) ? total_bytes(tensors) : 0;
  std::error_code unknown;
  if (const uint64_t free = fs::space(dir, unknown).available; !unknown && free < needed) {
    return fail(fmt::format("the disk of {} is too small: it has {} free, and the weights need {}",
                            dir.string(), format_bytes(free), format_bytes(needed)));
  }
  std::mutex mutex;
  uint64_t bytes_done = 0;
  return run_in_parallel(files.size(), [&](size_t index) {
    const std::vector<TensorSpec>& tensors = files[index];
    const std::string name = weight_file_name(tensors.front().group);
    return write_safetensors(dir / name, tensors, source).map([&](const FileRecord& record) {
      const std::lock_guard lock(mutex);
      manifest.files[name] = record;
      bytes_done += total_bytes(tensors);
      if (options.progress) options.progress(bytes_done, bytes_total);
    });
  });
}

}  // namespace

Result<ModelFolder> open_model(const fs::path& dir) {
  Result<ModelDescription> description = read_description(dir);
  if (!description && is_raw_checkpoint(dir)) {
    return fail(fmt::format("{0} is a raw checkpoint; convert it first: moehub import {0} --out NEW_FOLDER",
                            dir.string()));
  }
  if (!description) return tl::unexpected(description.error());
  const auto tokenizer = open_tokenizer(dir, *description);
  if (!tokenizer) return tl::unexpected(tokenizer.error());

  auto& [config, manifest, fingerprint, files] = *description;
  ModelFolder model{config, fingerprint, *tokenizer, nullptr, manifest.weightless};
  if (manifest.tokenizer_version < (*tokenizer)->version_needed()) {
    model.flaws.emplace_back(
        "gives some texts other ids than `transformers`, and may turn users' text into control tokens");
  }
  const bool is_imported = !manifest.text_files.empty();
  if (is_imported && config.is_latent() && config.norm_epsilon != kFixedEpsilonUnits &&
      config.latent_norm_epsilon == 0)
    model.flaws.emplace_back("norms its latents with an epsilon of 1e-6, where GLM has `rms_norm_eps`");
  if (model.weightless) {
    model.weights = std::make_shared<SyntheticWeights>(config);
  } else {
    model.weights = std::make_shared<StoredWeights>(fs::absolute(dir), config, std::move(manifest));
  }
  return model;
}

Result<> verify_weights(const ModelFolder& model) {
  if (model.weightless) return {};
  const auto files = tensors_by_file(model.config);
  return run_in_parallel(files.size(), [&](size_t index) -> Result<> {
    std::vector<uint8_t> values;
    for (const TensorSpec& tensor : files[index]) {
      values.resize(tensor_bytes(tensor));
      if (Result<> read = model.weights->read(tensor, values); !read) return read;
    }
    return {};
  });
}

Result<> write_model(const ModelConfig& config, const fs::path& dir, const WriteOptions& options) {
  const std::string tokenizer = synthetic_tokenizer_model(config.vocabulary);
  Manifest manifest{.arithmetic_version = config.arithmetic_version(),
                    .tokenizer_checksum = checksum_of(tokenizer),
                    .weightless = !options.with_weights};
  manifest.seal_as_synthetic(config);
  return claim_folder(dir, config, manifest)
      .and_then([&] { return write_file_atomically(dir / kTokenizerFile, tokenizer); })
      .and_then([&] {
        return options.with_weights ? write_weights(SyntheticWeights(config), dir, options, manifest)
                                    : Result<>();
      })
      .and_then([&] {
        manifest.seal_as_synthetic(config);
        if (options.with_weights) manifest.record_fingerprint(config);
        return write_file_atomically(dir / kManifestFile, manifest_to_json(manifest));
      });
}

Result<> write_imported_model(const TensorSource& weights, const TextFiles& text, const fs::path& dir,
                              const WriteOptions& options) {
  const ModelConfig& config = weights.config();
  Manifest manifest{.arithmetic_version = config.arithmetic_version()};
  Result<> written =
      Tokenizer::from_checkpoint(text, config).and_then([&](const auto& tokenizer) -> Result<> {
        if (runs_past_calls(*tokenizer, config))
          return fail(
              "generation_config.json: `eos_token_id` must have the id of <|call|>, or the model would "
              "invent its tools' results");
        manifest.tokenizer_version = tokenizer->version_needed();
        return claim_folder(dir, config, manifest);
      });
  for (const auto& [name, contents] : text) {
    manifest.text_files[name] = checksum_of(contents);
    if (written) written = write_file_atomically(dir / name, contents);
  }
  return written.and_then([&] { return write_weights(weights, dir, options, manifest); }).and_then([&] {
    manifest.record_fingerprint(config);
    return write_file_atomically(dir / kManifestFile, manifest_to_json(manifest));
  });
}

}  // namespace moehub
