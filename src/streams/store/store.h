#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/result.h"
#include "base/wire.h"
#include "streams/store/host_page.h"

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

  // What salvage() leaves in the store, for its user to erase. It sorts before any letter.
  static constexpr const char* kSalvagedKey = "!";

  virtual ~Store() = default;

  // Atomic, in order, and on disk before `done`.
  virtual void write(Entries batch, WriteDone done) = 0;
  // While this is set, later writes take a second sync, so that a power cut cannot shorten the log unnoticed.
  virtual void guard_end_of_log(bool guarded) = 0;
  // One entry for each key.
  virtual void read(std::vector<std::string> keys, ReadDone done) = 0;
  // Up to `limit` entries with first <= key < end, in order.
  virtual void scan(std::string first, std::string end, size_t limit, ReadDone done) = 0;
  // Has all that finished writes erased or replaced removed from every file, within four and a half minutes.
  virtual void purge() = 0;
  // Empty, or which file is damaged. Then every read and write fails, so nothing is lost unnoticed.
  virtual const std::string& damage() const = 0;
  // The disk gave a read error, and no wrong byte has been seen. damage() is empty again once all can be
  // read.
  virtual bool damage_may_pass() const = 0;
  // Goes on with what can still be read, in which any key may be missing or have an earlier value. No
  // callback of an earlier call runs.
  virtual void salvage() = 0;
  // Changes when the store's files are copied or replaced, but not when they are written. Valid after a read.
  virtual uint64_t place() const = 0;
  // There is room left only for the streams already admitted.
  virtual bool low_on_space() const = 0;
  // Runs the callbacks that are due.
  virtual void poll() = 0;
  // When to poll next, for a store that does not wake its caller.
  virtual Micros due_at() const { return kNever; }

  // Blank, unless one that outlasts the process has been given before the store's first use.
  HostPage& host_page() { return *host_page_; }
  void set_host_page(std::shared_ptr<HostPage> page) { host_page_ = std::move(page); }

 private:
  std::shared_ptr<HostPage> host_page_ = std::make_shared<HostPage>();
};

}  // namespace moehub
