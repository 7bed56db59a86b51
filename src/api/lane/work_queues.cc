#include "api/lane/work_queues.h"

#include <boost/asio/post.hpp>

namespace moehub {
namespace {

namespace asio = boost::asio;

// Up to this size a body costs less than the two wake-ups of handing it to another thread.
constexpr size_t kInlineBytes = 512;
// Larger bodies have threads of their own, so that a short prompt never waits behind a long one.
constexpr size_t kLongBodyBytes = 64 << 10;

}  // namespace

bool WorkQueues::run(asio::io_context& lane, OffloadedJob job) {
  if (job.words_an_answer) return answers_.add(lane, std::move(job));
  if (job.may_have_schema && job.input_bytes < kLongBodyBytes) return schemas_.add(lane, std::move(job));
  if (job.input_bytes > kInlineBytes) {
    Queue& queue = job.input_bytes < kLongBodyBytes ? short_bodies_ : long_bodies_;
    return queue.add(lane, std::move(job));
  }
  job.work();
  job.finish();
  return true;
}

void WorkQueues::finish_all() {
  for (Queue* queue : {&short_bodies_, &long_bodies_, &schemas_, &answers_}) queue->finish_all();
}

bool WorkQueues::Queue::add(asio::io_context& lane, OffloadedJob job) {
  const OwnerId owner = job.owner;
  auto share = std::make_shared<RoomShare>(room_, owner);
  if (!share->try_resize(job.input_bytes)) return false;
  const std::lock_guard lock(mutex_);
  waiting_.push(owner, {&lane, std::move(job), std::move(share)});
  start_some();
  return true;
}

void WorkQueues::Queue::start_some() {
  for (; may_start_ > 0 && !waiting_.empty(); --may_start_) {
    asio::post(threads_, [this, next = waiting_.pop()]() mutable {
      std::exchange(next.job.work, nullptr)();
      next.share.reset();
      asio::post(*next.lane, [this, finish = std::exchange(next.job.finish, nullptr)] {
        finish();
        const std::lock_guard lock(mutex_);
        ++may_start_;
        start_some();
      });
    });
  }
}

void WorkQueues::Queue::finish_all() {
  {
    const std::lock_guard lock(mutex_);
    may_start_ = SIZE_MAX / 2;
    start_some();
  }
  threads_.join();
}

}  // namespace moehub
