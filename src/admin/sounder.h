#pragma once

#include <future>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "admin/link_survey.h"
#include "protocol/delays.h"

namespace moehub {

// The actor behind take_soundings().
class Sounder final : public Actor {
 public:
  Sounder(Transport& transport, const Clock& clock, SoundingPlan plan);

  void on_message(const Envelope& envelope) override;
  Micros poll() override;
  const Soundings& soundings() const { return soundings_; }

  std::promise<void> finished;

 private:
  void on_echo(NodeId peer, const SoundingEcho& echo);
  bool sound(Micros now);
  std::vector<Address> answering_workers() const;
  bool awaits_rates() const;
  void share_rates();

  Transport& transport_;
  const Clock& clock_;
  SoundingPlan plan_;
  Micros gives_up_at_;
  Soundings soundings_;
  std::map<NodeId, size_t> echoes_;
  std::map<NodeId, Micros> linked_at_;
  std::set<NodeId> askers_;
  std::optional<LinkSurvey> survey_;
  Micros last_asked_;
  Micros next_round_ = 0;
  bool is_finished_ = false;
};

}  // namespace moehub
