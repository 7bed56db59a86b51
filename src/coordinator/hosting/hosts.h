#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "coordinator/hosting/host_candidates.h"
#include "coordinator/hosting/host_sessions.h"
#include "coordinator/hosting/own_hubs.h"
#include "coordinator/hosting/row_seeker.h"
#include "coordinator/serving/stream.h"
#include "protocol/membership.h"

namespace moehub {

// A keeper's only way to any hub. It gives each stream a host, which is this coordinator or one of another
// group, and decides when it needs another. It keeps no prompt: its callers give their orders again.
class Hosts {
 public:
  enum class Purpose : uint8_t { kRoom, kTokens };

  Hosts(const StreamOptions& options, const AwakeClock& clock, Transport& transport, OwnHubs& own_hubs,
        RowSeeker& seeker, const Admissions& admissions, uint64_t seed);

  // Call several times a second, and when `coverage` changes.
  void update(GroupTable groups, Coverage coverage);
  const GroupTable& groups() const { return groups_; }
  Coverage coverage() const { return coverage_; }
  bool others_compute(uint64_t model_fingerprint) const;
  // Whether a new stream would leave this group however much room it had.
  bool must_go_away(const StreamId& id, uint64_t model_fingerprint);

  // True if the order for `purpose` can be given now. Otherwise next_due() will name the stream. Either way
  // it needs a give_up_room() or a stop() in the end, unless its room is found or it is started.
  bool place(Purpose purpose, const StreamId& id, const Request& request, std::span<const Token> saved = {});
  // Chooses another group for a stream that has lacked room `since` then, if that should pay. One that has
  // not been placed counts as waiting here, and must be placed after true.
  bool move_for_room(const StreamId& id, const Request& request, size_t saved, Micros since);
  // A stream to call place() for again, since it can now be placed or needs another host.
  std::optional<StreamId> next_due();
  // 0 while it has none.
  NodeId host_of(const StreamId& id) const;
  // No group computes its model now.
  bool is_homeless(const StreamId& id) const {
    return homeless_.contains(id) || (host_of(id) == self_ && coverage_ == Coverage::kLacking);
  }
  bool is_away(const StreamId& id) const { return host_of(id) == 0 ? is_homeless(id) : host_of(id) != self_; }

  void find_room(const FindRoom& order) { tell(host_of(order.id), order); }
  void note_room_found(const StreamId& id);
  void give_up_room(const StreamId& id);
  void start(const StartStream& order);
  void note_saved(const StreamId& id, uint32_t count);
  void stop(const StreamId& id);
  // Instead of stop(), after its last token.
  void note_finished(const StreamId& id);

  RowSeeker& seeker() { return seeker_; }
  // For the RowSeeker's findings.
  void on_chosen(const StreamId& id, NodeId host);
  // Returns what a host in another group has sent.
  std::optional<Envelope> on_message(const Envelope& envelope) { return sessions_.on_message(envelope); }
  void on_link_down(NodeId peer) { sessions_.end(peer); }
  Micros poll();

  bool has_session_with(NodeId host) const { return sessions_.has(host); }
  uint32_t streams_away() const { return streams_away_; }

 private:
  struct Stay {
    uint64_t model_fingerprint = 0;
    NodeId host = 0;
    NodeId ordered = 0;  // has its last orders, and goes on with them until another is given any
    std::optional<GroupId> rows_at;
    Micros room_until = 0;  // kNever while it is sought
    bool wants_tokens = false;
    bool is_in_flight = false;  // from failing workers, and has not got going yet
    uint32_t moves_for_room = 0;
    Micros moved_at = 0;
  };

  template <typename Order>
  void tell(NodeId host, const Order& order) {
    host == self_ ? own_hubs_.tell(order) : sessions_.with(host).tell(order);
  }
  std::vector<HostCandidate> candidates(const HostWanted& wanted);
  GroupNews* group_of(NodeId coordinator);
  CoordinatorLoad& news_of(NodeId coordinator);
  void settle(Stay& stay, NodeId host);
  void choose(const StreamId& id, Stay& stay, const Request& request, std::span<const Token> saved);
  void withdraw_orders(const StreamId& id, Stay& stay);
  void forget_if_over(StreamId id);
  void displace(const StreamId& id, Stay& stay);
  void on_session_ended(NodeId host);
  void leave_closed_hosts();
  void return_to_own_workers();

  const StreamOptions& options_;
  const AwakeClock& clock_;
  Transport& transport_;
  OwnHubs& own_hubs_;
  RowSeeker& seeker_;
  const Admissions& admissions_;
  const NodeId self_;
  HostSessions sessions_;
  GroupTable groups_;  // in which no peer hosts
  Coverage coverage_ = Coverage::kWhole;
  std::map<StreamId, Stay> stays_;
  std::deque<StreamId> due_;
  std::set<StreamId> homeless_;
  std::map<NodeId, std::set<std::pair<size_t, StreamId>>> awaiting_link_;  // by length
  std::map<NodeId, TokensSaved> untold_;
  uint32_t streams_away_ = 0;
};

}  // namespace moehub
