#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "coordinator/hosting/hosts.h"
#include "coordinator/serving/stream.h"
#include "protocol/driving.h"

namespace moehub {

// The requests that Admission has let in, while their hubs reserve cache room for them. They are not saved
// yet, but count as running, unless another group's Admission has them.
class RoomRequests {
 public:
  RoomRequests(const StreamOptions& options, Hosts& hosts, Admissions& admissions)
      : options_(options), hosts_(hosts), admissions_(admissions) {}

  // For a reader that has its unsaved request. `arrived_wall` orders it among those that wait.
  void add(const Reader& reader, Micros arrived_wall);
  // For a reader whose stream Hosts names as due.
  void ask(const Reader& reader);
  // The room is given up, unless the stream `takes_it` or another reader waits for it.
  void remove(ReaderKey key, bool takes_it = false);
  void on_found(const RoomFound& found);
  // What the workers hold of the prompt of one that has its room.
  uint32_t cached_tokens(ReaderKey key) const { return entries_.at(key).cached_tokens; }
  // One that has its room. Follow it with remove().
  std::optional<ReaderKey> next_with_room() const;
  size_t size() const { return entries_.size(); }
  std::vector<ReaderKey> readers() const;
  std::vector<ReaderKey> readers_of(const StreamId& id) const;

 private:
  struct Entry {
    StreamId stream;
    AdmissionSlot slot;
    uint64_t turn = 0;
    uint64_t generation_hash = 0;
    uint32_t cached_tokens = 0;
  };

  const StreamOptions& options_;
  Hosts& hosts_;
  Admissions& admissions_;
  std::map<ReaderKey, Entry> entries_;
  std::multimap<StreamId, ReaderKey> by_stream_;
  std::deque<ReaderKey> with_room_;
};

}  // namespace moehub
