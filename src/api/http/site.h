#pragma once

#include <atomic>
#include <memory>
#include <utility>

#include "api/lane/shared_room.h"
#include "api/options.h"

namespace boost::asio::ssl {
class context;
}

namespace moehub {

// What the connections of one listener share. Thread-safe.
struct Site {
  Site(const ListenOptions& options, std::shared_ptr<boost::asio::ssl::context> tls)
      : limits(options.limits), allowed_origins(options.allowed_origins), tls(std::move(tls)) {}

  // No descriptor is left even to refuse a client with.
  bool crowded() const { return refusing >= HttpLimits::kRefusalsAtOnce; }

  const HttpLimits limits;
  const std::vector<std::string> allowed_origins;
  const std::shared_ptr<boost::asio::ssl::context> tls;  // null for plain HTTP
  std::atomic<uint32_t> serving = 0;
  std::atomic<uint32_t> refusing = 0;  // connections past the limit, open only for their 503
  const std::shared_ptr<SharedRoom> bodies = std::make_shared<SharedRoom>(2 * limits.all_bodies_bytes);
  std::atomic<bool> closing = false;  // no connection is kept alive any more
};

// Counts a socket from the moment that it is accepted. Only the accepting thread makes these.
class ConnectionTicket {
 public:
  explicit ConnectionTicket(std::shared_ptr<Site> site)
      : site_(std::move(site)), over_limit_(site_->serving >= site_->limits.connections) {
    ++count();
  }
  ConnectionTicket(ConnectionTicket&&) = default;
  ~ConnectionTicket() {
    if (site_) --count();
  }

  const std::shared_ptr<Site>& site() const { return site_; }
  bool over_limit() const { return over_limit_; }

 private:
  std::atomic<uint32_t>& count() { return over_limit_ ? site_->refusing : site_->serving; }

  std::shared_ptr<Site> site_;
  bool over_limit_;
};

}  // namespace moehub
