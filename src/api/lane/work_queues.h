#pragma once

#include <memory>
#include <mutex>

#include <boost/asio/io_context.hpp>
#include <boost/asio/thread_pool.hpp>

#include "api/lane/offload.h"
#include "api/lane/shared_room.h"
#include "base/turn_queue.h"

namespace moehub {

// The threads behind every API lane's Offload. Owners take turns at them. Thread-safe.
class WorkQueues {
 public:
  bool run(boost::asio::io_context& lane, OffloadedJob job);
  // Work still queued holds connections, which must not outlive their lane's io_context.
  void finish_all();

 private:
  static constexpr size_t kThreadsPerQueue = 2;
  // Half of it is a few seconds of tokenizing.
  static constexpr size_t kQueuedBytes = 96 << 20;

  class Queue {
   public:
    bool add(boost::asio::io_context& lane, OffloadedJob job);
    void finish_all();

   private:
    struct Waiting {
      boost::asio::io_context* lane;
      OffloadedJob job;
      std::shared_ptr<RoomShare> share;
    };

    void start_some();

    const std::shared_ptr<SharedRoom> room_ = std::make_shared<SharedRoom>(kQueuedBytes);
    std::mutex mutex_;
    TurnQueue<Waiting> waiting_;
    // A job counts until its lane has taken the result, which can be hundreds of times the input.
    size_t may_start_ = 2 * kThreadsPerQueue;
    boost::asio::thread_pool threads_{kThreadsPerQueue};
  };

  Queue short_bodies_;
  Queue long_bodies_;
  Queue schemas_;
  Queue answers_;
};

}  // namespace moehub
