// Any cluster file is refused with its name, or reads back the same after it has been written out.

#include "base/check.h"
#include "plan/cluster_config.h"

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  const std::string path = "/etc/moehub/cluster.toml";
  const auto config = moehub::parse_cluster_config({data, size}, path);
  if (config) {
    MOEHUB_CHECK(moehub::parse_cluster_config(moehub::format_cluster_config(*config), path).value() ==
                 *config);
  } else {
    MOEHUB_CHECK(config.error().message.starts_with(path));
  }
  return 0;
}
