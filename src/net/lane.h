#pragma once

#include <cstdint>
#include <functional>

#include "protocol/actor.h"

namespace boost::asio {
class io_context;
}

namespace moehub {

class ThreadPool;

// The real host of actors: one thread, its links and its mailbox. Made and owned by a Network (network.h).
// Only wake() and post() may be called from other threads once the network has started.
class LaneHost : public Transport {
 public:
  // Before Network::start. The actor must live until Network::stop returns. Polled in the order added.
  virtual void add(Actor& actor) = 0;
  // Likewise. The pool's threads then help to read, write and encrypt whenever several links have much to
  // move.
  virtual void share_links_with(ThreadPool& pool) = 0;
  // Likewise. It is called whenever nothing is due and all is written, and either works for some tens of
  // microseconds or returns false at once.
  virtual void set_idle_work(std::function<bool()> work) = 0;

  // A context whose handlers run on this lane's thread, between turns of the actors. They may send, and
  // every actor is polled after them. Call it first before Network::start; a lane that never does has none.
  // Handlers still pending are destroyed with the Network.
  virtual boost::asio::io_context& io() = 0;

  // Makes the lane poll its actors soon. No system call unless it is asleep.
  virtual void wake() = 0;
  // Runs `task` on the lane's thread, in order, before the next poll. Tasks left at the stop never run.
  virtual void post(std::function<void()> task) = 0;
};

}  // namespace moehub
