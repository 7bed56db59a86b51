#pragma once

#include <deque>
#include <map>

#include "protocol/reading.h"
#include "protocol/usage.h"
#include "sim/api_lane.h"
#include "sim/gateway.h"
#include "sim/recovery_drill.h"
#include "support/saved_lengths.h"

namespace moehub {

// Users who submit, leave, resume, retry and cancel through protocol/reading.h or an API lane, and the
// history that they see.
class Clients final : public ApiClient {
 public:
  explicit Clients(SimCluster& cluster);

  // One new stream, and whatever its user then does to it.
  void add_user(bool of_leaving_owner = false);
  void add_list();
  // Ends all retrying. Then reads every acknowledged stream to its ending, and asks each live coordinator for
  // a new one.
  void audit();
  // Sends a request again once nothing is left of its stream, as part of the audit.
  void reuse_a_forgotten_key();
  // Needs a short deadline and retention, and a coordinator to spare. Audit afterwards.
  void use_a_key_twice();
  // After an audit. New streams must all be accepted and finish, although `inflict` is called meanwhile.
  void demand_to_ride_through(const std::function<void()>& inflict, Micros longest_pause);
  bool audits_done() const { return audits_left_ == 0; }
  bool api_lanes_idle() const;
  // When a client last got a token or an ending that none had had before.
  Micros last_news_at() const { return last_news_at_; }
  // Whether all that the audits still wait for may be a vote, which an absent coordinator can hold up.
  bool only_votes_are_awaited() const;
  // The operator gives up the absent coordinators' disks.
  void note_declared_loss();
  void send_admin_command(SimNode& coordinator, AdminAction action, const SimNode& subject);
  void demand_erased_bytes_gone();
  // At any coordinator. `then` is called only if that succeeds.
  void read_usage(std::function<void()> then = {});
  // After an audit.
  void demand_exact_usage();
  void maybe_drill(uint32_t one_in);
  // Adds the violations in the history to the cluster's.
  void check();
  // Before streams are erased behind the clients' backs.
  void end_drills() { drills_left_ = 0; }

 private:
  struct User {
    StreamId id;
    uint32_t sample = 0;
    OwnerId owner = 0;
    bool idempotent = false;
    bool only_its_lane_repeats = false;  // it has no key, so no client can submit its random id again
    bool dated = false;                  // each attempt tells its own time, and has a key mark
    std::optional<int64_t> shown;        // the `created` that a reader got
    std::optional<std::optional<uint32_t>> cached_tokens;  // likewise
    bool background = false;
    Precedence precedence;
    bool large = false;
    bool unstored = false;
    Micros began = kNever;
    bool submitted = false;
    bool acknowledged = false;
    bool answered = false;  // by the coordinator that got its only request
    bool denied = false;    // for good
    bool cancel_sent = false;
    bool audit_pending = false;
    bool miscomputed = false;
    bool waited_for_a_lost_disk = false;
    bool may_be_forgotten = false;
    bool may_end_twice = false;
    bool may_be_erased = false;
    Micros erased_at = kNever;
    bool erased_if_refused = false;  // it is a choice of a list with no key
    bool list_began = false;
    bool list_charged = false;
    std::vector<StreamId> sources;
    uint32_t follow_ups_left = 0;
    Micros follow_ups_erased_at = kNever;
    uint32_t erasures_ordered = 0;  // less the DELETEs that got 409
    bool follow_ups_may_go = false;
    // By an attempt's `created`: the shortest that it can have been saved with.
    std::map<int64_t, Micros> retentions;
    Micros key_taken_until =
        0;  // the deadline plus the retention, as a wall time, once a reader was shown them
    Micros retention = kNever;     // the shortest of the attempts that were shown
    Micros may_end_from = kNever;  // unless by its deadline
    uint32_t tokens_made = 0;
    std::set<uint64_t> drivers;
    std::set<uint64_t> misled_drivers;  // of an earlier stream with this id, which had wrong tokens
    uint32_t tokens_saved = 0;          // as any hub was told
    uint32_t cancel_at_token = UINT32_MAX;

    void note_cause_to_end(Micros now) { may_end_from = std::min(may_end_from, now); }
  };
  // One thread of a user's program, which may take several exchanges.
  struct Task {
    User* user = nullptr;
    Verb verb = Verb::kSubmit;
    uint32_t tries_left = 0;
    uint32_t next_index = 0;
    uint32_t leave_at_token = UINT32_MAX;
    bool insists = false;  // part of the audit
    bool stranger = false;
    SimNode* coordinator = nullptr;  // null for any
  };
  struct Connection {
    Task task;
    Exchange exchange;
    SimNode* coordinator = nullptr;
    SimLane* lane = nullptr;
    SimApiLane* api = nullptr;  // if it goes through that lane's Readers
    ReaderId list = 0;          // the first choice's, if it is one of several
    bool silent_until_the_end = false;
    Micros heard_at = 0;  // or last had a cause to wait
    Micros patience = kNever;
    bool stalled = false;
    bool met_a_detour = false;  // of any request of its lane
    bool must_open_ended = false;
    uint32_t must_open_at = 0;
    bool must_be_refused = false;
    bool follows_denial = false;
    bool denial_is_final = false;
    uint32_t length = 0;
    uint32_t rows_computed = 0;  // since it last heard anything
  };
  struct Deleting {
    User* user = nullptr;
    FollowUps choice = FollowUps::kRefuse;
    std::set<StreamId> gone_before;  // of its follow-ups
  };
  using Usages = std::map<OwnerId, UsageCounts>;
  // Stands for an API lane: a coordinator's own, or that of a remote node.
  struct Front final : Actor {
    Front(Clients& owner, Address self) : clients(owner), address(self) {}
    void on_message(const Envelope& envelope) override { clients.on_message(envelope); }
    void on_link_down(Address peer) override { clients.break_connections(address, peer.node()); }
    Micros poll() override { return kNever; }
    Clients& clients;
    Address address;
  };

  static constexpr OwnerId kStranger = 99;

  User& make_user(GroupId group = kHomeGroup);
  void later(Micros delay, const Task& task);
  void connect(Task task);
  ReaderId open_connection(const Task& task, SimNode& coordinator, SimLane& lane, SimApiLane* api);
  Submit submit_of(User& user, ReaderId reader);
  void expect_up_to_date(Connection& connection);
  void on_sent(Address to, const Envelope& envelope);
  bool may_begin_again(const User& user) const;
  bool was_told_nothing(const User& user) const;
  void hang_up(ReaderId reader, Outcome outcome);
  void break_connections(Address front, NodeId coordinator, bool crashed = false);
  void finish(ReaderId reader, Outcome outcome);
  void retry(Task task);

  void on_message(const Envelope& envelope) override;
  void on_opened(Connection& connection, const Opened& opened);
  void check_request(User& user, const Request& shown);
  void check_created(User& user, int64_t created);
  void note_other_attempt(User& user, const char* what);
  void on_delivered(Connection& connection, const Delivered& delivered);
  void on_ended(Connection& connection, const Ended& ended);
  void on_refused(const Refused& refused);
  void note_saved(const StreamId& id, uint32_t tokens);
  void note_token_made(const TokenMade& made);
  void check_hidden(const StreamId& id, uint64_t driver, uint32_t end, ByteView last_hidden);
  Micros kept_until(const User& user) const;
  void report_violations(History& history);
  void insist(User& user, Verb verb, SimNode* coordinator);

  // In api_calls.cc.
  void open_api_lane(NodeId node, GroupId group, const Settings& settings);
  SimApiLane* api_lane_near(const SimNode& coordinator, bool may_be_gateway);
  Submission submission_of(User& user, ReaderId reader, bool streamed);
  void call_api(SimApiLane& api, ReaderId reader);
  void note_erase_sent(const Erase& erase);
  void on_created(ReaderId reader, int64_t created) override;

  // In silence.cc.
  Micros longest_silence(const Connection& connection) const;
  void watch(ReaderId reader);
  void note_cause_to_wait(Connection& connection, Micros at);
  void on_client_stalled(ReaderId reader, bool stalled) override;
  void note_causes_to_wait(Address to, const Envelope& envelope);
  void note_detour(Address to, const Envelope& envelope);
  void note_computing();
  void check_cause_of_stall(const Refused& refused);
  Micros line_moved_until() const;
  void note_unseen_progress(const StreamId& id, Micros at);
  void note_rows(NodeId coordinator, const RowsComputed& rows);

  // In erasures.cc.
  void give_to_leaving_owner(User& user);
  void plan_erasure(User& user, Micros delay);
  void send_erase(User& user, bool all, uint32_t tries_left);
  void on_cut_off(const CutOff& cut_off);
  void on_erased(ReaderId reader);
  bool must_be_erased(const User& user) const;

  // In follow_ups.cc.
  void join_conversation(User& user);
  void maybe_follow_up(User& parent);
  std::vector<User*> follow_ups_of(const User& user);
  void send_delete(User& user);
  void on_deleted(const EraseAnswer& answer);

  // In usage_checks.cc.
  std::pair<UsageCounts, UsageCounts> least_and_most_usage_of(const User& user, bool is_settled) const;
  std::string excess_in_ledger_of(const SimNode& node) const;
  void demand_only_saved_tokens_charged();

  // In reused_keys.cc.
  void live_first_life(User& user, SimNode& away);
  void begin_second_life(User& user);
  void forget(const StreamId& id);

  // What docs/guarantees.md allows beyond its assumptions, in excuses.cc.
  void miscompute(TokenMade& made);
  void note_reports(const Envelope& envelope);
  bool is_excused(const User& user, Rule rule) const;
  bool excuse_second_stream(User& user);
  void note_attempt(NodeId coordinator, const Submit& submit);
  void note_life(User& user, const Request& shown);
  void end_first_life(User& user);
  bool has_hidden_erasure(const User& user) const;

  SimCluster& cluster_;
  Dice& dice_;
  SimGateway gateway_{cluster_, [this](const Envelope& envelope) { on_message(envelope); }};
  SimLane& api_gateways_control_ = cluster_.network.lane(Address::of(kApiGatewayNode));
  Lookout api_gateways_lookout_{cluster_.scenario.config_of(kHomeGroup), api_gateways_control_,
                                api_gateways_control_, dice_.bits()};
  std::map<Address, Front> fronts_;
  std::map<NodeId, std::unique_ptr<SimApiLane>> api_lanes_;
  std::map<NodeId, SimGatekeeper> gatekeepers_;
  std::map<StreamId, User> users_;
  std::map<ReaderId, Connection> connections_;
  std::map<StreamId, Told> told_;
  std::map<ReaderId, std::vector<User*>> erasing_;  // those that were acknowledged when it was sent
  std::map<ReaderId, Deleting> deleting_;
  std::map<std::pair<Address, ReaderId>, User*> being_charged_;  // by the sender and number of a ListBegan
  Usages usage_;                                                 // as last read
  SavedLengths saved_lengths_;
  bool was_loss_declared_ = false;
  bool cut_off_given_ = false;
  History history_;
  Micros last_news_at_ = 0;
  Micros computed_at_ = 0;  // anything, for anybody
  Micros layer_computed_at_ = 0;
  ReaderId last_reader_ = 0;
  uint32_t drills_left_ = 4;
  uint32_t audits_left_ = 0;
};

}  // namespace moehub
