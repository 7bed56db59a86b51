#include "node/api_options.h"

#include <fmt/format.h>

#include "groups/gossiper.h"

namespace moehub {

ApiOptions api_options(const NodeSpec& spec, const NodeConfig& self, const DescriptorBudget& budget) {
  HttpLimits limits = HttpLimits::from(spec.config.settings);
  limits.connections = budget.connections;
  return {.listen = {self.api.host, self.api.port, spec.config.tls_certificate, spec.config.tls_key, limits,
                     spec.config.allowed_origins},
          .keys_file = spec.config.keys_file,
          .groups = table_of(spec.config, self.group),
          .model = spec.model,
          .model_fingerprint = spec.model_fingerprint,
          // By name, so that a folder copied to another coordinator is not counted twice.
          .usage_file = self.data_dir.empty() ? "" : fmt::format("{}/{}.usage", self.data_dir, self.name)};
}

}  // namespace moehub
