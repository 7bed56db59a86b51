#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "model/config.h"

namespace moehub {

struct HttpLimits {
  size_t body_bytes = 2 << 20;  // a prompt at the context limit is about 0.25 MB
  uint32_t header_bytes = 16 << 10;
  uint32_t connections = 16384;
  Micros request_timeout = 30 * kSecond;  // to send one whole request, TLS handshake included
  Micros idle_timeout = 120 * kSecond;    // between requests
  Micros write_timeout = 600 * kSecond;   // for a reader that takes no bytes; it can resume
  Micros keep_alive_period = 10 * kSecond;
};

struct ListenOptions {
  std::string host = "127.0.0.1";
  uint16_t port = 8000;                   // 0 picks a free one
  std::filesystem::path tls_certificate;  // a PEM chain; empty for plain HTTP
  std::filesystem::path tls_key;
  HttpLimits limits;
};

struct ApiOptions {
  ListenOptions listen;
  std::filesystem::path keys_file;  // empty for a keyless cluster, which may listen only on loopback
  std::string node_name;
  GroupId group = 0;
  ModelConfig model;  // its name is the id in /v1/models
  uint64_t model_fingerprint = 0;
};

}  // namespace moehub
