#pragma once

#include <list>
#include <map>

#include <boost/circular_buffer.hpp>

#include "engine/audit/auditor.h"
#include "engine/audit/sample_weights.h"
#include "protocol/audits.h"

namespace moehub {

// Of the release, the model and the layout. Links check these only within a group, and a holder on an old
// roster may since have joined another.
uint64_t setup_of(const EngineContext& context);

// Repeats the samples that it is sent, by other nodes or its own, and remembers what it has answered.
class AuditWitness {
 public:
  AuditWitness(const EngineContext& context, const AuditWeights& weights)
      : context_(context), weights_(weights) {}

  // The answer goes back through the hub `via`, if that is somebody.
  void on_piece(Address from, Address via, const SamplePiece& piece);
  bool has_answered(uint64_t sample, uint64_t result) const;
  // Returns when to call it again.
  Micros poll();

 private:
  struct Repeat final : Job {
    explicit Repeat(const AuditWitness& own) : witness(own) { is_urgent = false; }
    bool run_slice() override;

    const AuditWitness& witness;
    Address asker;
    Address via;
    bool reads_weights = false;
    Bytes message;
    SampleWeights weights;
    WorkRepeated answer;
  };
  struct Arriving {
    Bytes message;
    Micros given_up_at = 0;
  };

  void begin_repeat(Address from, Address via, const SamplePiece& last, Bytes message);

  const EngineContext& context_;
  const AuditWeights& weights_;
  const uint64_t setup_ = setup_of(context_);
  std::map<std::pair<Address, uint64_t /*sample*/>, Arriving> arriving_;
  std::list<Repeat> repeats_;
  // Enough for the time that a third opinion may take.
  boost::circular_buffer<std::pair<uint64_t /*sample*/, uint64_t /*result*/>> answers_{4096};
};

}  // namespace moehub
