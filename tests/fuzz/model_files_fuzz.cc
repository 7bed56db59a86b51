// Any model file is read or refused. Each input is tried as each kind of file, with checksums that match, so
// that it gets past them to the parsers.

#include <fstream>

#include "base/check.h"
#include "model/checksum.h"
#include "model/config_json.h"
#include "model/manifest.h"
#include "model/presets.h"
#include "model/safetensors.h"
#include "supply/packed_description.h"
#include "support/temp_dir.h"

namespace moehub {
namespace {

void check_config(std::string_view text) {
  const Result<ModelConfig> config = config_from_json(text);
  if (!config) return;
  const std::string written = config_to_json(*config);
  MOEHUB_CHECK(config_to_json(config_from_json(written).value()) == written);
}

void check_manifest(std::string_view text) {
  static const ModelConfig config = *find_preset("tiny");
  const Result<Manifest> manifest = manifest_from_json(text);
  if (!manifest) return;
  MOEHUB_CHECK(manifest_from_json(manifest_to_json(*manifest)).value().fingerprint(config) ==
               manifest->fingerprint(config));
}

// As a peer sends it.
void check_description(ByteView packed) {
  const Result<ModelDescription> description = describe_files("model", unpack(packed));
  if (!description) return;
  MOEHUB_CHECK(describe_files("model", unpack(pack(description->files))).value().fingerprint ==
               description->fingerprint);
  for (const auto& [name, contents] : description->files) MOEHUB_CHECK(name.find('/') == name.npos);
}

void check_safetensors(std::string_view header) {
  static const TempDir dir;
  const std::filesystem::path path = dir.path() / "fuzzed.safetensors";
  const uint64_t length = header.size();
  const std::string contents =
      std::string(reinterpret_cast<const char*>(&length), sizeof length).append(header) + "abcd";
  std::filesystem::remove(path);
  std::ofstream(path) << contents;

  const Result<SafetensorsFile> file = SafetensorsFile::open(path, {contents.size(), checksum_of(header)});
  std::array<uint8_t, 4> values{};
  const Result<uint8_t> read = file.and_then(
      [&](const SafetensorsFile& opened) { return opened.read({"t", TensorType::kInt8, {4}}, values); });
  MOEHUB_CHECK(read || read.error().message.find(path.string()) != std::string::npos);
}

}  // namespace
}  // namespace moehub

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  moehub::check_config({data, size});
  moehub::check_manifest({data, size});
  moehub::check_description({reinterpret_cast<const uint8_t*>(data), size});
  moehub::check_safetensors({data, size});
  return 0;
}
