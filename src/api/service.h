#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "api/options.h"
#include "base/result.h"
#include "protocol/actor.h"

namespace boost::asio {
class io_context;
}

namespace moehub {

class Catalogue;
class KnownFacts;

// A coordinator's HTTP front: one listening socket, whose connections are dealt in turn to its API lanes.
//
//   open; add_lane for each lane; start; ... stop; stop the lanes' threads; destroy the actors, then the
//   lanes' io_contexts. The service itself may be destroyed at any time after stop.
class ApiService {
 public:
  // Binds the port and reads the keys and the certificate.
  static Result<std::unique_ptr<ApiService>> open(ApiOptions options,
                                                  std::shared_ptr<const Catalogue> models);
  virtual ~ApiService() = default;

  virtual uint16_t port() const = 0;

  // The actor for one API lane. Its sockets' handlers run on `io` and call `transport`, so the lane must
  // poll its actors and write after any handler of `io` has run. It talks to the control lane of
  // transport.self()'s node, and answers 503 on /health until that has sent it a Health.
  virtual std::unique_ptr<Actor> add_lane(boost::asio::io_context& io, const Clock& clock,
                                          Transport& transport) = 0;

  // The actor by which gateways' requests reach the `actors` of a coordinator's control lane. It must not be
  // called once the service is destroyed.
  virtual std::unique_ptr<Actor> make_gatekeeper(Transport& control, std::vector<Actor*> actors) = 0;
  // Likewise for the control lane of a gateway: the actor that learns what the cluster has done to keys.
  virtual std::unique_ptr<Actor> make_key_watch(const Clock& clock, Transport& control) = 0;

  // The rest may be called from any thread.
  virtual KnownFacts& key_facts() = 0;
  virtual void start() = 0;
  // Open streams keep the models that they have.
  virtual void set_models(std::shared_ptr<const Catalogue> models) = 0;

  // Frees the port for another process. Each open connection is served for one more request.
  virtual void close_port() = 0;
  // Some are still arriving, being parsed or waiting in a line.
  virtual bool holds_requests() const = 0;

  // Closes the port, and ends every open stream with a resumable error. Returns once the lanes, which must
  // still be running, have written those, or after a second.
  virtual void stop() = 0;
};

}  // namespace moehub
