#pragma once

#include <list>
#include <map>
#include <set>
#include <vector>

#include "api/keys/awake.h"
#include "protocol/key_limits.h"

namespace moehub {

// Keeps each key's debt, which falls as time passes, so that it outlasts a restart of all its counters.
class DebtBook {
 public:
  virtual ~DebtBook() = default;
  // It has been read and knows the time. The others may be called only then.
  virtual bool is_ready() const = 0;
  virtual void save(const std::map<OwnerId, Micros>& debts) = 0;
  virtual Micros debt_of(OwnerId owner) const = 0;
};

// On a coordinator's control lane: adds up what the cluster's API lanes hold for each key that they tell it
// of, and grants or refuses more. It saves only debts, since the lanes repeat all the rest. It also relays
// between lanes and other counters.
class UseCounter final : public Actor {
 public:
  // Without a book it saves nothing.
  UseCounter(const Clock& clock, Transport& transport, DebtBook* book = nullptr)
      : book_(book), clock_(clock), transport_(transport) {}

  void on_message(const Envelope& envelope) override;
  void on_link_down(Address peer) override;
  Micros poll() override;

 private:
  struct Holder {
    std::vector<StreamId> held;
    std::map<uint64_t, std::vector<StreamId>> granted;  // by want, until the lane has heard
    std::set<uint64_t> passed;                          // wants that another counter may be granting
    SlotTurn first_turn;
    uint32_t first_streams = 0;
    uint64_t recounted = 0;
    Micros lapses_at = 0;
  };
  // It would be refused, unless the other lanes hold less than they last said, or soon will.
  struct Waiting {
    Address from;
    KeyWant want;
    uint64_t recount = 0;
    Micros until = 0;
  };
  struct Account {
    uint32_t max_streams = 0;
    uint32_t requests_per_minute = 0;
    Micros paid_until = 0;
    Micros saved_until = 0;
    bool awaits_book = false;
    std::optional<Micros> slots_granted_at;
    Micros contests_prompts_until = 0;  // it has granted some, which another counter may not have heard of
    bool may_lack_debt = false;  // from before this counter started, so it leaves one want to the others
    Micros passes_until = 0;     // some lane has lately been asking the next counter, so all should
    std::map<Address, Holder> holders;
    std::list<Waiting> waiting;
  };

  void on_use(Address from, KeyUse& use);
  void on_lanes_lost(const std::vector<Address>& lanes);
  bool is_warm();
  Micros debt_of(const Account& account) const;
  bool may_decide(const Account& account);
  Account& note(Address from, const KeyUse& use);
  void consider(OwnerId owner, Account& account, Address from, KeyWant want);
  void settle_waiting(OwnerId owner, Account& account);
  void decide(OwnerId owner, Account& account, Address from, const KeyWant& want);
  static bool has_slots_for(const Account& account, const KeyWant& want);
  void read_debt(OwnerId owner, Account& account);
  void save_debts();

  DebtBook* const book_;
  const Clock& clock_;
  Transport& transport_;
  Multipath multipath_{clock_, transport_};
  Awake awake_{clock_};
  std::map<OwnerId, Account> accounts_;
  // From the time, so that an answer to an earlier process is not taken for a fresh one.
  uint64_t last_recount_ = static_cast<uint64_t>(clock_.wall());
  Micros next_sweep_ = 0;
  Micros next_save_ = 0;
};

}  // namespace moehub
