#include "node/api_options.h"

#include "groups/gossiper.h"

namespace moehub {

ApiOptions api_options(const ClusterConfig& config, const NodeConfig& self, const DescriptorBudget& budget) {
  HttpLimits limits = HttpLimits::from(config.settings);
  limits.connections = budget.connections;
  return {.listen = {self.bound_api().host, self.api.port, config.tls_certificate, config.tls_key, limits,
                     config.allowed_origins},
          .keys_file = config.keys_file,
          .groups = table_of(config, self.group),
          .coordinator = self.name};
}

}  // namespace moehub
