#pragma once

// A cluster's own certificate authority, for those who bring no certificate. Clients trust the authority, so
// the API's certificate can be replaced when coordinators move.

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"
#include "plan/cluster_config.h"

namespace moehub {

constexpr int kCertificateDays = 3650;
// In every certificate that we issue, because HAProxy can verify a name but not an address.
constexpr const char* kCoordinatorName = "coordinator.moehub.internal";

// Its key is in a folder of its own, beside `tls_ca`, which no host needs.
std::filesystem::path authority_key_file(const ClusterConfig& config);

// Writes `tls_ca` and its key.
Result<> create_authority(const ClusterConfig& config);

// Writes `tls_certificate` and `tls_key` for the hosts of every coordinator's API and for `more_names`.
Result<> issue_certificate(const ClusterConfig& config, const std::vector<std::string>& more_names, int days);

// Whether `tls_certificate` is still valid, and names the host at which this coordinator's API is reached.
Result<> check_certificate(const ClusterConfig& config, const NodeConfig& coordinator);

// Fails if `tls_ca` is set, but would not make a client trust the certificate.
Result<> check_authority(const ClusterConfig& config);

}  // namespace moehub
