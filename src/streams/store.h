#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/result.h"
#include "base/wire.h"

namespace moehub {

// An ordered key-value store that never blocks its caller. One thread makes all calls, and callbacks run on
// it, only inside poll(). Reads see every write whose callback has run.
class Store {
 public:
  struct Entry {
    std::string key;
    std::optional<Bytes> value;  // absent: erase the key, or it was not found
  };
  using Entries = std::vector<Entry>;
  // Failure hands the batch back; it may or may not survive a restart.
  using WriteDone = std::function<void(Result<> outcome, Entries failed_batch)>;
  using ReadDone = std::function<void(Result<Entries>)>;

  virtual ~Store() = default;

  // Atomic, in order, and on disk before `done`.
  virtual void write(Entries batch, WriteDone done) = 0;
  // One entry for each key.
  virtual void read(std::vector<std::string> keys, ReadDone done) = 0;
  // Up to `limit` entries with first <= key < end, in order.
  virtual void scan(std::string first, std::string end, size_t limit, ReadDone done) = 0;
  // There is room left only for the streams already admitted.
  virtual bool low_on_space() const = 0;
  // Runs the callbacks that are due.
  virtual void poll() = 0;
  // When to poll next, for a store that does not wake its caller.
  virtual Micros due_at() const { return kNever; }
};

}  // namespace moehub
