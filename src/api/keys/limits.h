#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "api/keys/keyring.h"
#include "protocol/groups.h"
#include "protocol/key_limits.h"

namespace moehub {

// One API lane's share of its keys' limits, which hold for the whole cluster. A key is counted by the first
// three coordinators that answer, in an order that follows from its owner: the first decides, and a grant is
// used once the others have counted it too. A key with no limits costs nothing.
class KeyLimits final : public Actor {
 public:
  static constexpr const char* kTooManyStreams = "too_many_streams";

  // The stream counts for as long as a copy of this lives. Assign through it if the stream's id changes.
  using Slot = std::shared_ptr<StreamId>;
  // One for each stream, each null if the key may have any number.
  using Then = std::function<void(ApiResult<std::vector<Slot>>)>;

  // `table` is the one to go by until a GroupTable comes.
  KeyLimits(const GroupTable& table, const Clock& clock, Transport& transport);

  // Counts those streams and that many prompts, or refuses them all with a 429, or a 503 if no coordinator
  // answers. `then` is called once: at once if no limit applies, and otherwise from this actor. The last two
  // are as in KeyWant. Returns the want's number, or 0 if `then` has been called.
  uint64_t take(const std::shared_ptr<Caller>& caller, const std::string& key, std::vector<StreamId> streams,
                uint32_t prompts, Then then, SlotTurn turn = {}, bool waits = false);
  // Its `then` is never called, unless it has been, and its prompts do not count.
  void withdraw(OwnerId owner, uint64_t want);
  // For prompts that were taken, and then surely made no stream.
  void give_back(const std::shared_ptr<Caller>& caller, const std::string& key, uint32_t prompts);
  // When a request that had waited was last given slots, on any lane.
  Micros line_moved_at(OwnerId owner) const;
  // Answers every take() that still waits.
  void refuse_all(const ApiError& error);

  void on_message(const Envelope& envelope) override;
  void on_link_down(Address peer) override;
  // Call it after whatever else on the lane may drop slots.
  Micros poll() override;

 private:
  struct Asking {
    std::vector<StreamId> streams;
    uint32_t prompts = 0;
    Then then;
    Micros give_up_at = 0;
    SlotTurn turn;
    bool waits = false;
    Micros waits_for_links_until = 0;
    NodeId asked = 0;  // 0 while there is nobody to ask
    Micros asked_at = 0;
    bool insisted = false;
    Micros insists_by = kNever;  // however often a slow counter comes and goes after its first pass
    std::set<NodeId> passed;
    std::set<NodeId> too_slow;                          // of those
    std::optional<std::vector<NodeId>> yet_to_consent;  // once `asked` has granted it
  };
  // Its grant may be on its way.
  struct Withdrawn {
    uint32_t prompts = 0;
    Micros forget_at = 0;
  };
  struct Account {
    std::shared_ptr<Caller> caller;
    std::string key;  // which a gateway must show
    std::vector<std::weak_ptr<StreamId>> slots;
    std::map<uint64_t, Asking> asking;  // by number
    std::map<uint64_t, Withdrawn> withdrawn;
    Micros paid_until = 0;
    std::map<NodeId, uint64_t> recounts;  // to be answered
    std::vector<NodeId> reported_to;
    Micros renew_at = 0;
    Micros used_at = 0;
    Micros line_moved_at = 0;
    Micros awaited_until = 0;  // some lane may be waiting for one of its slots
  };

  Account& account_of(const std::shared_ptr<Caller>& caller, const std::string& key);
  void follow(const GroupTable& table);
  std::vector<NodeId> counters_of(OwnerId owner) const;
  std::vector<NodeId> relays_to(NodeId counter) const;
  KeyUse use_of(Account& account) const;
  void send(const Account& account, NodeId counter, KeyUse& use);
  void report(Account& account, int32_t prompts, NodeId granter = 0,
              const std::optional<KeyWant>& grant = {});
  void ask(Account& account, uint64_t number, Asking& asking);
  static KeyWant want_of(const Account& account, uint64_t number, const Asking& asking);
  void on_counted(NodeId counter, const UseCounted& counted);
  void undo_late_grant(Account& account, NodeId counter, const UseCounted& counted);
  void on_decided(Account& account, Asking& asking, const UseCounted& counted);
  bool has_consent(const Asking& asking) const;
  void use_grants(Account& account);
  void turn_down(Account& account, const UseCounted& counted);
  void on_counters_lost(const std::vector<Address>& counters);
  void note_silence(NodeId node, bool silent);
  bool awaits_a_link(const Asking& asking) const;
  bool is_idle(const Account& account) const;
  void look_after(Account& account, std::vector<Then>& given_up);
  void poll_by(Micros time) { next_poll_ = std::min(next_poll_, time); }

  const Clock& clock_;
  Transport& transport_;
  Multipath multipath_{clock_, transport_};
  const bool gateway_;
  std::vector<NodeId> coordinators_;
  std::vector<NodeId> unlisted_;          // these count too, but only relays reach them
  std::set<NodeId> silent_;               // by every detour too
  std::set<NodeId> serving_;              // by the last table
  std::map<NodeId, Micros> unlinked_at_;  // when a counter was last sent something without a working link
  Micros hand_over_until_ = 0;
  // After a counter has come or gone, other lanes may rank them otherwise, and would insist at another.
  Micros may_insist_at_ = 0;
  std::map<OwnerId, Account> accounts_;
  // From the time, so that a counter cannot confuse these with an earlier process's.
  uint64_t last_want_ = static_cast<uint64_t>(clock_.wall());
  Micros next_poll_ = kNever;
};

}  // namespace moehub
