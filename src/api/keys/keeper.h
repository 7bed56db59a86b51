#pragma once

#include <functional>
#include <set>
#include <vector>

#include "api/keys/watch.h"

namespace moehub {

// What a KeyKeeper needs of its coordinator: its share of the group's saved facts, and its workers.
class KeyHost {
 public:
  struct State {
    bool ready = false;        // it has been read, and has caught up with a majority
    bool suspect = false;      // it started empty, old or salvaged, and has not yet merged from every peer
    bool is_new = false;       // suspect only for being empty
    bool was_suspect = false;  // at any time since the replica started
  };

  virtual ~KeyHost() = default;
  virtual State state() const = 0;
  // Differs after each change.
  virtual uint64_t version() const = 0;
  virtual std::vector<KeyFact> facts() = 0;
  // `done` is told later whether a majority of the group has saved them.
  virtual void save(const std::vector<KeyFact>& facts, std::function<void(bool)> done) = 0;
  virtual std::set<OwnerId> owners_of_streams() const = 0;
  virtual std::vector<GroupFact> census() const = 0;
  // From a majority of some group, at any time since the start.
  virtual bool has_read_census() const = 0;

  virtual void alarm_workers(Micros until) = 0;
  virtual std::vector<WorkerWord> workers() const = 0;
};

// On a coordinator's control lane: keeps what the process knows of keys and what its disk holds the same, and
// tells it to whoever asks, along with how far it can be relied on.
class KeyKeeper final : public Actor {
 public:
  // The references must outlive this. It runs a KeyWatch of its own.
  KeyKeeper(KnownFacts& known, KeyHost& host, const GroupTable& table, const Clock& clock,
            Transport& transport);

  void reconfigure(const GroupTable& table) { watch_.reconfigure(table); }

  void on_message(const Envelope& envelope) override;
  void on_link_down(Address peer) override { watch_.on_link_down(peer); }
  Micros poll() override;

 private:
  // A change that a majority has saved, and whose asker waits for the workers.
  struct Alarm {
    Address asker;
    KeyFactsSaved reply;
    Micros raised_at = 0;
  };

  void answer(Address asker, const AskKeyFacts& ask);
  void save(Address asker, const SaveKeyFacts& order);
  void exchange_with_disk();
  void assess();
  void settle_alarms();
  Micros missed_nothing_until() const;
  void note_former_names(bool at_once);

  KnownFacts& known_;
  KeyHost& host_;
  const Clock& clock_;
  Transport& transport_;
  KeyWatch watch_;
  KeyHost::State state_;
  KeyMemory memory_ = KeyMemory::kNone;
  uint64_t version_read_ = 0;
  uint64_t version_written_ = 0;
  bool has_been_ready_ = false;
  Micros doubt_since_ = kNever;
  std::vector<Alarm> alarms_;
  Micros next_assessment_ = 0;
  Micros next_look_at_names_ = 0;
  std::set<OwnerId> owners_at_last_look_;
};

}  // namespace moehub
