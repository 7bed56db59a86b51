// A checkpoint's config.json is refused with its name, or gives a model whose own file reads back.

#include <fstream>

#include "base/check.h"
#include "import/architecture.h"
#include "model/config_json.h"
#include "support/temp_dir.h"

namespace moehub {
namespace {

void check_checkpoint(std::string_view text) {
  static const TempDir dir;
  const std::filesystem::path path = dir.path() / "config.json";
  std::filesystem::remove(path);
  std::ofstream(path) << text;
  for (const Encoding& encoding : {Encoding{3}, Encoding{4}, Encoding{4, 4}}) {
    const Result<Architecture> architecture = read_architecture(dir.path(), encoding);
    if (!architecture) {
      MOEHUB_CHECK(architecture.error().message.starts_with(path.string()));
      continue;
    }
    const std::string written = config_to_json(architecture->config);
    MOEHUB_CHECK(config_to_json(config_from_json(written).value()) == written);
  }
}

}  // namespace
}  // namespace moehub

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  moehub::check_checkpoint({data, size});
  return 0;
}
