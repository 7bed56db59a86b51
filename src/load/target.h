#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "base/clock.h"
#include "base/result.h"

namespace moehub {

// One coordinator's API, or a proxy before several.
struct ApiEndpoint {
  std::string url;
  bool tls = false;
  std::string host;
  std::vector<std::string> addresses;  // resolved once, and tried in turn
  uint16_t port = 0;
};
Result<ApiEndpoint> resolve_endpoint(const std::string& url);

// The cluster that load is sent to.
struct Target {
  std::vector<ApiEndpoint> endpoints;
  std::vector<std::string> api_keys;
  std::filesystem::path ca_file;  // empty for the system's authorities
  // An endpoint that sends nothing for this long, then leaves /health unanswered as long, counts as frozen.
  Micros frozen_after = 250 * kMillisecond;

  std::string_view key(size_t number = 0) const {
    return api_keys.empty() ? std::string_view() : api_keys[number % api_keys.size()];
  }
};

enum class ClientMethod : uint8_t { kGet, kPost, kDelete };

// A blocking request; anything but a 200 with a JSON body is an error.
Result<nlohmann::json> fetch_json(const Target& target, size_t endpoint, std::string_view path,
                                  ClientMethod method = ClientMethod::kGet, Micros timeout = 5 * kSecond,
                                  std::string_view body = {});

}  // namespace moehub
