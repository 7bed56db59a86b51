#include "kernels/thread_pool.h"

namespace moehub {

ThreadPool::ThreadPool(size_t threads) {
  for (size_t i = 1; i < threads; ++i) helpers_.emplace_back([this] { help(); });
}

ThreadPool::~ThreadPool() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  work_arrived_.notify_all();
  for (std::thread& helper : helpers_) helper.join();
}

void ThreadPool::run(size_t count, const std::function<void(size_t)>& task) {
  std::unique_lock lock(mutex_);
  if (task_ != nullptr) {
    lock.unlock();
    for (size_t index = 0; index < count; ++index) task(index);
    return;
  }
  task_ = &task;
  count_ = count;
  started_ = finished_ = 0;
  work_arrived_.notify_all();
  work(lock);
  work_finished_.wait(lock, [this] { return finished_ == count_; });
  task_ = nullptr;
}

void ThreadPool::help() {
  std::unique_lock lock(mutex_);
  while (!stopping_) {
    work(lock);
    work_arrived_.wait(lock, [this] { return stopping_ || started_ < count_; });
  }
}

void ThreadPool::work(std::unique_lock<std::mutex>& lock) {
  while (started_ < count_) {
    const size_t index = started_++;
    const auto& task = *task_;
    lock.unlock();
    task(index);
    lock.lock();
    if (++finished_ == count_) work_finished_.notify_one();
  }
}

}  // namespace moehub
