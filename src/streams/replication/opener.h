#pragma once

#include <map>
#include <optional>
#include <vector>

#include "streams/erasure/denials.h"
#include "streams/replication/exchange.h"

namespace moehub {

// Takes each watched record from Replica::open() or create() to its first event, and then passes on its news.
// The peers' Vouchers answer its questions.
class Opener {
 public:
  // As in Replica::create().
  struct Creation {
    RecordOrigin origin;
    std::optional<uint64_t> boots_mark;
    Micros sent_wall = kNever;
    bool may_differ = false;
    Micros copies_from_wall = kNever;
  };

  Opener(ReplicaGroup& group, RecordTable& table, ReportExchange& exchange, Denials& denials,
         const Clock& clock, RecordListener& listener, Micros open_timeout)
      : group_(group),
        table_(table),
        exchange_(exchange),
        denials_(denials),
        clock_(clock),
        listener_(listener),
        open_timeout_(open_timeout) {}

  void open(const StreamId& id, bool for_client) { watch(id, std::nullopt, for_client); }
  void create(const StreamId& id, Creation creation);
  void close(const StreamId& id);
  bool is_creating(const StreamId& id) const;

  void on_record_changed(Record& record);
  void on_message(Seat from, const Envelope& envelope);
  // Only this calls the listener.
  void poll();
  Micros due_at() const { return advance_at_; }

 private:
  struct Opening {
    uint32_t number = 0;
    Micros fail_at = 0;
    Micros retry_at = 0;
    std::optional<Creation> creation;
    bool for_client = false;
    bool sent = false;               // the request has left this call
    bool made_first_copy = false;    // under a random id, so nothing can have erased it yet
    bool prolonged = false;          // for a vote between attempts
    MemberSet lacking = 0;           // the peers that hold no copy
    MemberSet surely_lacking = 0;    // those of them that cannot have forgotten one
    MemberSet erasing = 0;           // those of them that have saved an erasure of it
    MemberSet erasing_for_good = 0;  // those of them whose erasure counts whatever the time
    MemberSet keeping = 0;           // the peers that have no erasure of it
  };

  void watch(const StreamId& id, std::optional<Creation> creation, bool for_client);
  // Null if the question was an earlier opening's.
  Opening* asker_of(const RecordQuestion& question);
  void on_lacked(Seat from, const RecordQuestion& question, bool surely);
  void ask_if_kept(const Record& record, const Opening& opening);
  void date_no_earlier(Opening& opening, Micros wall);

  static bool is_new(const Record& record, const Opening& opening);
  bool is_lacked_by_majority(const Opening& opening) const;
  bool is_surely_lacked_by_majority(const Opening& opening) const;
  bool may_create(const Opening& opening) const;
  bool is_kept_by_majority(const Record& record) const;
  bool awaits_vote(const StreamId& id);

  void advance();
  bool settle(Erasure erasure, Opening& opening);
  std::optional<OpenFailure> judge_absence(const StreamId& id, Opening& opening, Micros now);
  void try_opening(const StreamId& id, Opening& opening);
  void try_creating(const StreamId& id, Opening& opening);
  void tell_listener();

  ReplicaGroup& group_;
  RecordTable& table_;
  ReportExchange& exchange_;
  Denials& denials_;
  const Clock& clock_;
  RecordListener& listener_;
  const Micros open_timeout_;
  std::map<StreamId, Opening> openings_;
  Micros advance_at_ = kNever;
  uint32_t questions_ = 0;
  std::vector<StreamId> news_;
};

}  // namespace moehub
