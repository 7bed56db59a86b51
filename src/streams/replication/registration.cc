#include "streams/replication/registration.h"

#include <algorithm>

namespace moehub {
namespace {

// Several of a witness's reminders.
constexpr Micros kSilence = kSecond;

}  // namespace

void Registration::start() {
  counter_at_start_ = own_write_counter(standing_);
  started_at_ = time_.time_seen_to_pass();
  is_done_ = stored().witnesses.empty();
  std::vector<UnmetNode>& unmet = stored().unmet;
  if (!stored().proved) return unmet.clear();
  for (const std::vector<NodeId>* nodes : {&standing_.members, &stored().witnesses}) {
    for (const NodeId node : *nodes) {
      if (node != standing_.self && std::ranges::count(unmet, node, &UnmetNode::node) == 0)
        unmet.push_back({node, counter_at_start_});
    }
  }
  begin_commit();
  end_commit();
}

uint64_t Registration::meet(NodeId node) {
  std::vector<UnmetNode>& unmet = stored().unmet;
  const auto found = std::ranges::find(unmet, node, &UnmetNode::node);
  if (found == unmet.end()) return counter_at_start_;
  const uint64_t told = found->most_told;
  unmet.erase(found);
  return told;
}

void Registration::begin_commit() {
  unmet_in_commit_.clear();
  for (const UnmetNode& one : stored().unmet) unmet_in_commit_.insert(one.node);
}

std::vector<NodeId> Registration::workers() const {
  std::vector<NodeId> nodes;
  nodes.reserve(workers_.size());
  for (const auto& [node, worker] : workers_) nodes.push_back(node);
  return nodes;
}

bool Registration::hear(NodeId worker, const WriteCounter& kept) {
  // A word from before this start may have been held up for any time.
  const bool vouches = kept.current && kept.sent_at && is_of_this_start(kept.counter);
  workers_[worker] = {clock_.now(), kept.sent_at, workers_[worker].has_vouched || vouches};
  return is_of_this_start(kept.counter) && std::ranges::count(stored().witnesses, worker) > 0;
}

void Registration::on_link_down(NodeId node) {
  if (has_heard(node)) workers_.at(node).heard_at.reset();
}

bool Registration::is_vouched_for() const {
  const auto vouches = [this](NodeId node) { return has_heard(node) && workers_.at(node).has_vouched; };
  return !stored().witnesses.empty() && std::ranges::all_of(stored().witnesses, vouches);
}

std::vector<NodeId> Registration::workers_in_touch() const {
  std::vector<NodeId> nodes = workers();
  std::erase_if(nodes, [this](NodeId node) {
    const Worker& worker = workers_.at(node);
    // One of 0.14.0 would vouch for ever.
    return !worker.sent_at || worker.heard_at < clock_.now() - kSilence;
  });
  return nodes;
}

bool Registration::review(bool is_current, bool peers_would_do) {
  if (!is_done_) return false;
  // No witness can be left out before it has spoken, but all can.
  if (stored().proved && !is_current && !has_outwaited_witnesses()) return false;
  std::vector<NodeId> witnesses = workers_in_touch();
  if (!is_current || !peers_would_do) witnesses.clear();
  const bool had_unmet = !std::exchange(stored().unmet, {}).empty();
  return std::exchange(stored().witnesses, witnesses) != witnesses || had_unmet;
}

}  // namespace moehub
