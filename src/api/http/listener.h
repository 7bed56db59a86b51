#pragma once

#include <cstdint>
#include <memory>

#include "api/http/exchange.h"
#include "api/options.h"
#include "base/result.h"

namespace boost::asio {
class io_context;
}

namespace moehub {

// A listening socket with a thread of its own. It deals connections in turn to its handlers' threads, which
// spreads them more evenly than SO_REUSEPORT's hash and lets no second process share the port.
class Listener {
 public:
  static Result<std::unique_ptr<Listener>> open(const ListenOptions& options);
  virtual ~Listener() = default;

  virtual uint16_t port() const = 0;
  virtual bool is_loopback() const = 0;
  // Thread-safe.
  virtual uint32_t connections() const = 0;
  virtual bool holds_bodies() const = 0;

  // Before start(). `handler` is called on `io`, or on the listener's own thread if that is null, and must
  // live for as long as that runs.
  virtual void add_handler(HttpHandler& handler, boost::asio::io_context* io) = 0;
  virtual void start() = 0;
  // Closes the port and ends the thread. Connections on other threads go on.
  virtual void stop() = 0;
};

}  // namespace moehub
