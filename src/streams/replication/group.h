#pragma once

#include <bit>
#include <cstdint>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "base/result.h"
#include "streams/replication/registration.h"
#include "streams/replication/standing.h"
#include "streams/time/date_bound.h"
#include "streams/time/group_clock.h"

namespace moehub {

// This member's view of its group: sessions, who is alive, clocks, and how far it may trust its own disk.
class ReplicaGroup {
 public:
  // What the heartbeat says about the rest of the replica.
  struct Condition {
    bool can_write = false;
    bool disk_low = false;
    ChangeCursor head;
    std::optional<OldRetention> old_retention;
    Micros life = 0;
  };
  struct Incoming {
    Seat from;
    Envelope envelope;
  };

  ReplicaGroup(std::vector<NodeId> members, Micros max_clock_skew, const Clock& clock, Transport& transport,
               uint64_t seed);

  // Starts greeting, given what the disk held. Refuses a peer's disk.
  Result<> start(std::optional<Standing> stored, const DiskEvidence& evidence, StoreFormats formats);
  // Handles a status itself, and returns any other message that came in the sender's present session.
  std::optional<Incoming> receive(const Envelope& envelope);
  void on_link_down(Address peer);
  Micros poll(const Condition& condition);
  void set_tenure(const Tenure& tenure) { tenure_ = tenure; }

  // Skips this member and those that are not alive.
  template <typename Message>
  void send(MemberSet to, const Message& message) {
    if (!is_restored() || tells_of_no_record(Message::kKind)) send_even_if_restored(to, message);
  }
  template <typename Message>
  void send_even_if_restored(MemberSet to, const Message& message) {
    if ((to & live_peers()) == 0) return;
    scratch_.resize(sizeof(uint64_t));
    encode_message(message, scratch_);
    send_scratch(to, Message::kKind);
  }

  Seat size() const { return standing_.members.size(); }
  Seat self() const { return self_; }
  NodeId node(Seat member) const { return member < size() ? standing_.members[member] : 0; }
  std::optional<Seat> member_of(NodeId node) const;
  MemberSet everyone() const { return only(size()) - 1; }
  MemberSet peers() const { return everyone() & ~only(self_); }
  Seat majority() const { return size() / 2 + 1; }
  bool is_majority(MemberSet members) const { return Seat(std::popcount(members)) >= majority(); }

  template <typename Test>
  MemberSet select(Test test) const {
    MemberSet members = 0;
    for (Seat member = 0; member < size(); ++member) members |= test(member) ? only(member) : 0;
    return members;
  }

  MemberSet alive() const { return alive_; }
  MemberSet live_peers() const { return alive_ & ~only(self_); }
  // Unreachable for long enough to start without.
  MemberSet absent() const;
  // They know this boot, so they have discarded the answers of earlier ones.
  MemberSet greeted() const { return greeted_; }
  MemberSet lost() const;
  Result<> declare_lost(NodeId node, bool accept_loss);
  // Those whose disks are not suspect, as far as they know.
  MemberSet intact() const;
  // Whether an operator has told these members, as they run now, to give up what only the lost ones hold.
  bool is_loss_accepted_by(MemberSet members) const;
  bool has_majority() const;
  // To the nearest live peers that make one with this member, by their last heartbeats. 0 without them.
  Micros round_trip_to_majority() const;
  // There are peers, and each hears this member's write counter and can save it, so it would notice lost
  // writes.
  bool has_every_witness() const;
  bool disk_low() const;
  // Changes when the member starts again. Never 0.
  uint64_t session(Seat member) const { return peers_[member].session; }
  ChangeCursor head_of(Seat member) const { return peers_[member].status.head; }
  std::vector<uint64_t> boots() const;
  // Changes with any of those.
  uint64_t boots_mark() const;

  // Settled: merged from every peer that it can reach. Current: it has forgotten nothing, since it has
  // merged from all, or its disk is proved. Only evidence against such a proof ends either.
  bool settled() const { return settled_; }
  bool current() const { return current_; }
  // And what it merged has been committed, so that its disk can now stand in for a peer's.
  bool current_on_disk() const { return current_ && durable_counter_ > counter_when_current_; }
  void settle() { settled_ = true; }
  // A page cannot see what the folder or the group did while this member was down. A witness would have.
  bool is_proved() const { return standing_.provenance->proved && registration_.is_vouched_for(); }
  // `read` are the members that it has merged from, and itself.
  void become_current(MemberSet read);
  Trust trust_for(const RecordOrigin& origin) const;
  // Whether its word counts on streams that it does not hold, however old.
  bool remembers_every_stream() const { return trust_for({.keyed = true}) != Trust::kNone; }
  // Bounds the cut-offs and denials that a suspect disk within reach may have forgotten. 0 without such a
  // disk.
  Micros bound_on_forgotten_walls() const;
  DiskState disk() const { return standing_.disk; }
  // Until end_restore(), this member tells of no record that a peer would merge. See homecoming.h.
  bool is_restored() const { return standing_.provenance->restored; }
  void begin_restore();
  void end_restore();
  // Its disk was suspect, and has become intact since this start.
  bool has_recovered() const { return recovered_; }
  // The disk was written by a group with other members, and too few of that group's disks have been seen.
  bool awaits_former_group() const { return former() && former()->awaited; }
  // Every peer has said what it knows of the old streams' retention, or an operator has given up on them.
  bool may_keep_guessed_retention() const { return greeted_ == peers() || guess_accepted_; }
  // Which of those two it waits for, in words, or empty.
  std::string why_disk_waits() const;

  // What the next commit is in. Every live peer reads it.
  uint32_t format() const { return formats_.in_use; }
  // Empty unless a peer has gone on to a format that this program cannot read.
  std::string why_program_is_too_old() const;

  bool standing_changed() const { return standing_changed_ || dates_.needs_commit(); }
  // Counts a commit, and returns what it must store.
  const Standing& begin_commit(HostPage& page);
  // Before anybody hears of it.
  void end_commit(HostPage& page);

  // Whether a peer may be told already that it can save a request with this date.
  bool admit_date(Micros date) { return dates_.admit(date, time_.confirmed_wall()); }
  // No request that an earlier boot has admitted, and that only an absent peer holds, has a later date.
  Micros bound_on_earlier_dates() const { return time_.is_known() ? dates_.earlier(wall()) : 0; }

  const GroupClock& time() const { return time_; }
  Micros wall() const { return time_.wall(); }
  // By then every record that any member has made so far has expired.
  Micros last_expiry_wall() const { return standing_.provenance->longest_life.last_expiry(wall()); }
  Micros majority_wall() const { return time_.majority_wall(); }

  uint64_t random() { return random_(); }

 private:
  struct Peer {
    MemberStatus status;   // the latest
    uint64_t session = 0;  // given to it
    Micros heard_at = 0;   // 0 after a broken link
    Micros alive_at = 0;
    Micros round_trip = 0;
    bool owed_status = false;
    uint64_t saved_counter = 0;  // of its write counter, on this member's disk
    uint64_t counter_in_commit = 0;
    bool has_saved_this_start = false;
  };

  static bool tells_of_no_record(MessageKind kind);
  void on_status(Seat from, MemberStatus status);
  void on_witness(Address worker, const WriteCounter& kept);
  WriteCounter news_for(NodeId witness) const;
  void tell_witnesses();
  // Whether every majority with this member has one of those.
  bool meet_every_majority(MemberSet some_peers) const;
  void finish_registration();
  void review_witnesses();
  const std::optional<FormerGroup>& former() const { return standing_.provenance->former; }
  void look_for_former_group();
  void stop_awaiting_former_group();
  void compare_write_counter(NodeId node, uint64_t remembered);
  void doubt_disk(const char* why);
  void merge_lost_versions(Seat from, const std::vector<uint32_t>& versions);
  void raise_format();
  void update_alive(Micros now);
  void update_longest_life();
  void send_status(Seat to, Micros now);
  void send_scratch(MemberSet to, MessageKind kind);

  const Clock& clock_;
  Transport& transport_;
  std::mt19937_64 random_;
  uint64_t boot_;
  Standing standing_;
  StoreFormats formats_;
  bool recovered_ = false;
  Standing former_standing_;  // stored while that group is awaited, so a wrong cluster file changes nothing
  Seat self_ = 0;
  std::vector<Peer> peers_;  // by member, with a place for this one
  GroupClock time_;
  DateBound dates_;
  std::vector<uint64_t> loss_accepted_by_;  // as in MemberStatus; void once lost_versions change
  Registration registration_{standing_, clock_, time_};
  Condition condition_;
  Tenure tenure_;
  MemberSet alive_ = 0;
  MemberSet greeted_ = 0;
  bool started_ = false;
  bool settled_ = false;
  bool current_ = false;
  bool rests_on_proof_ = false;  // it became current without a peer that is not declared lost
  bool standing_changed_ = false;
  bool guess_accepted_ = false;
  uint64_t counter_at_start_ = 0;
  uint64_t counter_when_current_ = 0;
  uint64_t committing_counter_ = 0;
  uint64_t durable_counter_ = 0;
  Micros polled_at_ = 0;
  Micros met_at_ = 0;  // when a peer last came within reach
  Micros heartbeat_at_ = 0;
  Bytes scratch_;
};

}  // namespace moehub
