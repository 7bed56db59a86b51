#pragma once

#include <deque>
#include <map>
#include <set>

#include "api/erasing/deletion.h"
#include "groups/relay.h"
#include "protocol/usage.h"
#include "sim/cluster.h"

namespace moehub {

// The users of `--changing-groups`, who send each key again and again to any node, and the rules for what
// they are told.
class KeyedUsers {
 public:
  // `groups` are those of the operator's cluster file, at any time.
  KeyedUsers(SimCluster& cluster, const std::set<GroupId>& groups) : cluster_(cluster), groups_(groups) {}

  void open_door(NodeId node, const GroupTable& table);
  void close_door(NodeId node) { doors_.erase(node); }
  void make_a_call();
  void note_added(GroupId group, bool goes_unheard = false) {
    listed_by_[group] = goes_unheard ? kNever : network_.now() + kCensusLease;
  }
  // Keeps the usage of a stopped group, and gives up its streams and keys.
  void take_leave_of(GroupId group);
  // Once every node runs, with the same file.
  void audit();

 private:
  using Usages = std::map<OwnerId, UsageCounts>;

  // How an attempt differs from the others with its key.
  struct Variant {
    uint32_t body = 0;      // changes the id and both digests
    uint32_t spelling = 0;  // both digests, as a field with its default value does
    uint32_t salt = 0;      // only the salted digest
    uint32_t model = 0;     // only the id and the epoch
  };

  struct Key {
    uint64_t hash = 0;
    OwnerId owner = 0;  // shared only with its follow-ups, so that no other's usage hides an error
    Key* parent = nullptr;
    std::set<StreamId> attempts;
    Variant most;  // of its attempts' numbers
    std::vector<Variant> sent;
    Micros submitted_at = 0;  // for the last time
    bool was_in_doubt = false;
    Micros in_doubt_at = kNever;     // for the first time
    std::set<StreamId> denied;       // since then
    std::optional<StreamId> stream;  // that a client has been shown
    Micros created_wall = 0;
    size_t tokens = 0;
    uint32_t erasures_ordered = 0;
    bool erased = false;
    bool given_up = false;  // with a group that was removed
    bool answered = false;

    bool may_lack_its_parent() const {
      return parent != nullptr && (parent->erasures_ordered > 0 || parent->given_up);
    }
  };

  struct Call {
    Key* key = nullptr;
    Micros began_at = 0;
    bool was_saved = false;  // these three when it began
    bool was_erased = false;
    bool was_denied = false;
    size_t tokens = 0;
    Variant variant;
    Trip trip;
    TakeErasure take_erasure;
  };

  // A node's API lane.
  struct Door final : RelayListener {
    Door(KeyedUsers& users, SimLane& lane, GroupTable table);

    bool knows_all_groups() const { return relay.table().is_whole_for(clock.now()); }

    void on_moved(ReaderId /*reader*/, const StreamId& /*id*/) override {}
    void on_opened(Opened opened, Micros /*as_of*/) override {
      users.on_shown(calls.at(opened.reader), opened);
    }
    void on_delivered(const Delivered& delivered, Micros /*as_of*/) override {
      users.on_delivered(calls.at(delivered.reader), delivered);
    }
    void on_ended(const Ended& ended, Micros /*as_of*/) override {
      users.on_ended(calls.at(ended.reader), ended);
    }
    void on_erased(const EraseAnswer& answer) override { calls.at(answer.reader).take_erasure(answer); }
    void on_refused(const Refused& refused) override { users.on_refused(calls.at(refused.reader), refused); }

    KeyedUsers& users;
    const Clock& clock;
    std::map<ReaderId, Call> calls;
    Relay relay;
  };

  const Workload::Sample& sample_of(const Key& key) const;
  bool is_new_and_empty(GroupId group) const;
  Door& any_door();
  void add_key();
  static StreamId id_of(const Key& key, const Variant& variant);
  static std::optional<uint32_t> body_of(const Key& key, const StreamId& stream);
  void submit(Key& key);
  void hang_up_soon(ReaderId reader);
  void read_every_attempt(Key& key);
  void erase(Key& key);
  void erase_owner_of(Key& key, const std::vector<GroupId>& groups, const SendErase& send);
  void delete_an_attempt(Key& key, const std::vector<GroupId>& groups, const SendErase& send);
  void call(Key& key, Door& door, StreamOrder order, TakeErasure take_erasure = {});

  void on_shown(const Call& call, const Opened& opened);
  void on_delivered(Call& call, const Delivered& delivered);
  void on_ended(const Call& call, const Ended& ended);
  void on_refused(const Call& call, const Refused& refused);
  void on_key_reused(const Call& call);

  Usages least_usage(std::optional<GroupId> group) const;
  void check_usage(Usages read, Usages least);
  void read_usage(GroupId group, const std::function<void()>& then);
  void demand_usage(GroupId group);
  void demand_answers();
  void demand_erased_bytes_gone();

  SimCluster& cluster_;
  Dice& dice_ = cluster_.dice;
  SimNetwork& network_ = cluster_.network;
  const std::set<GroupId>& groups_;
  std::map<GroupId, Micros> listed_by_;  // every whole table, even if it is empty
  // Otherwise epochs differ only when keys move, and nothing but the key links two bodies' attempts.
  const bool models_differ_ = dice_.one_in(3);
  std::map<NodeId, Door> doors_;
  std::deque<Key> keys_;
  ReaderId readers_ = 0;
  std::map<GroupId, Usages> usage_;  // as last read
  Usages removed_usage_;
};

}  // namespace moehub
