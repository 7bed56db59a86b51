#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "plan/settings.h"
#include "protocol/groups.h"

namespace moehub {

struct HttpLimits {
  static constexpr uint32_t kRefusalsAtOnce = 64;  // sockets beyond `connections`

  static HttpLimits from(const Settings& settings) {
    return {.body_bytes = size_t{settings.max_body_kib} << 10,
            .readers_bytes = size_t{settings.max_readers_mib} << 20,
            .connections = settings.max_connections,
            .request_timeout = settings.request_timeout,
            .keep_alive_period = settings.keep_alive,
            .longest_hold = settings.smoothing,
            .stall_timeout = settings.stall_timeout,
            .reader_grace = settings.reader_grace,
            .deadline = settings.deadline,
            .retention = settings.retention,
            .unstored_retention = settings.unstored_retention,
            .queued_for_slots = settings.max_queued_streams,
            .queued_flex = settings.max_queued_flex,
            .queue_timeout = settings.queue_timeout};
  }

  size_t body_bytes = size_t{Settings().max_body_kib}
                      << 10;  // a prompt at the context limit is about 0.25 MB
  size_t all_bodies_bytes = std::max(size_t{128} << 20, 4 * body_bytes);  // of one key
  size_t readers_bytes = size_t{Settings().max_readers_mib} << 20;
  uint32_t header_bytes = 16 << 10;
  uint32_t connections = Settings().max_connections;
  Micros request_timeout = Settings().request_timeout;  // to send one whole request, TLS handshake included
  Micros idle_timeout = 120 * kSecond;                  // between requests
  Micros write_timeout = 600 * kSecond;                 // for a reader that takes no bytes; it can resume
  Micros keep_alive_period = Settings().keep_alive;
  Micros longest_hold = Settings().smoothing;
  Micros stall_timeout = Settings().stall_timeout;
  Micros reader_grace = Settings().reader_grace;
  Micros deadline = Settings().deadline;
  Micros retention = Settings().retention;
  Micros unstored_retention = Settings().unstored_retention;
  // The requests of one key that may wait at a node.
  uint32_t queued_for_slots = Settings().max_queued_streams;
  uint32_t queued_flex = Settings().max_queued_flex;
  Micros queue_timeout = Settings().queue_timeout;
};

struct ListenOptions {
  std::string host = "127.0.0.1";
  uint16_t port = 8000;                   // 0 picks a free one
  std::filesystem::path tls_certificate;  // a PEM chain; empty for plain HTTP
  std::filesystem::path tls_key;
  HttpLimits limits;
  std::vector<std::string> allowed_origins;  // whose pages may call us
};

struct ApiOptions {
  ListenOptions listen;
  std::filesystem::path keys_file;  // empty for a keyless cluster, which may listen only on loopback
  std::string operators_key_hash;   // empty on a gateway

  GroupTable groups;        // as the cluster file lists them
  std::string coordinator;  // its name; empty on a gateway
};

}  // namespace moehub
