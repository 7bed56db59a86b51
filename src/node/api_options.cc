#include "node/api_options.h"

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
          .allows_outdated_model = spec.config.settings.allow_outdated_model != 0,
          .coordinator = self.name};
}

}  // namespace moehub
