#pragma once

#include <cstdint>

#include "coordinator/erasing/erasure_recall.h"
#include "coordinator/serving/stream_service.h"
#include "coordinator/upkeep/census_keeper.h"
#include "coordinator/upkeep/introductions.h"
#include "coordinator/upkeep/usage_heir.h"
#include "membership/membership.h"
#include "model/config.h"
#include "plan/cluster_config.h"
#include "streams/store/formats.h"

namespace moehub {

// A coordinator's control lane, apart from Membership: it serves readers (protocol/reading.h), has the hub
// lanes compute their streams (protocol/driving.h), keeps the records, and tells the API lanes its Health. It
// owns the Replica, which must not be added to the lane as well.
class Coordinator final : public Actor {
 public:
  // `config` has been through settle_layout and lists transport.self(). `seed` differs at each start. The
  // other references must outlive this object. The last two are as in ReplicaOptions.
  Coordinator(const ClusterConfig& config, const ModelConfig& model, uint64_t model_fingerprint,
              const Clock& clock, Transport& transport, Store& store, Membership& membership, uint64_t seed,
              uint64_t takeover = 0, uint32_t newest_format = kNewestFormat);

  void on_message(const Envelope& envelope) override;
  void on_link_down(Address peer) override;
  Micros poll() override;

  // Those that some group has workers for. At first that is only its own.
  void set_models(ServedModels models) { streams_.set_models(std::move(models)); }

  const StreamService& streams() const { return streams_; }
  Replica& replica() { return streams_.replica(); }

 private:
  void assess();
  bool relies_on_other_groups(bool peer_has_workers);
  void correct_api_lanes_clocks(const ReplicaHealth& records, Micros checked_offset);
  template <typename Message>
  void tell_api_lanes(const Message& message);

  const Clock& clock_;
  Transport& transport_;
  Membership& membership_;
  const uint32_t api_lanes_;
  StreamService streams_;
  CensusKeeper census_;
  Introductions introductions_;
  UsageHeir usage_heir_;
  ErasureRecall erasure_recall_;
  Micros next_assessment_ = 0;
  Micros outdone_since_ = kNever;  // by a peer that reaches the workers
  bool covered_ = false;
  Coverage coverage_ = Coverage::kLacking;
  bool draining_ = false;
  bool lags_ = false;
  ClockCorrection correction_;  // as last told
  Health announced_;
};

}  // namespace moehub
