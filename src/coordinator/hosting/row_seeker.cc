#include "coordinator/hosting/row_seeker.h"

#include "base/probe.h"

namespace moehub {

std::optional<NodeId> RowSeeker::choose(const StreamId& id, std::vector<BlockName> names,
                                        std::span<const HostCandidate> candidates) {
  forget(id);
  Search search{.id = id, .asked = hosts_worth_asking(candidates, names)};
  if (search.asked.size() == 1) return candidates.front().host;

  AskRows ask{{transport_.self().node(), ++last_serial_}, std::move(names)};
  const Micros patience = patience_for_rows(ask.names.size()) * 5 / 4;
  for (const HostCandidate& candidate : search.asked) {
    transport_.send(Address::of(candidate.host), ask);
    if (silent_.contains(candidate.host)) continue;
    search.awaited.push_back(candidate.host);
    search.due = std::max(search.due, clock_.now() + candidate.round_trip_us + patience);
  }
  search.names = std::move(ask.names);
  serials_[id] = last_serial_;
  due_.emplace(search.due, last_serial_);
  searches_.emplace(last_serial_, std::move(search));
  return std::nullopt;
}

void RowSeeker::count_at_home(std::vector<BlockName> names, std::function<void(uint32_t)> then) {
  counts_[++last_serial_] = std::move(then);
  transport_.send(transport_.self(), AskRows{{transport_.self().node(), last_serial_}, std::move(names)});
}

void RowSeeker::forget(const StreamId& id) {
  if (const auto serial = serials_.extract(id))
    due_.erase({searches_.extract(serial.mapped()).mapped().due, serial.mapped()});
}

void RowSeeker::on_message(const Envelope& envelope) {
  const NodeId self = transport_.self().node();
  envelope.handle<AskRows>([&](const AskRows& ask) {
    transport_.send(Address::of(self, kFirstHubLane + ask.question.serial % hub_lanes_), ask);
  });
  envelope.handle<RowsHeld>([&](const RowsHeld& answer) {
    if (answer.question.keeper == self) return on_answer(envelope.from.node(), answer);
    if (envelope.from.node() == self) transport_.send(Address::of(answer.question.keeper), answer);
  });
}

void RowSeeker::on_answer(NodeId host, const RowsHeld& answer) {
  silent_.erase(host);
  if (const auto count = counts_.extract(answer.question.serial)) return count.mapped()(answer.blocks);
  const auto found = searches_.find(answer.question.serial);
  if (found == searches_.end()) return;
  Search& search = found->second;
  search.answered.insert(host);
  for (HostCandidate& candidate : search.asked) {
    if (candidate.host == host) candidate.blocks = std::min<size_t>(answer.blocks, search.names.size());
  }
  // Then only the usual host could do better.
  if (answer.blocks >= search.names.size())
    std::erase_if(search.awaited, [&](NodeId other) { return other != search.asked.front().host; });
  stop_awaiting(found->first, search, host);
}

void RowSeeker::on_link_down(Address peer) {
  if (peer.lane() != kControlLane) return;
  for (auto& [serial, search] : searches_) stop_awaiting(serial, search, peer.node());
}

void RowSeeker::stop_awaiting(uint64_t serial, Search& search, NodeId host) {
  std::erase(search.awaited, host);
  if (!search.awaited.empty()) return;
  due_.erase({std::exchange(search.due, 0), serial});
  due_.emplace(0, serial);
}

Micros RowSeeker::poll(const Chosen& chosen) {
  while (!due_.empty() && due_.begin()->first <= clock_.now()) {
    Search search = std::move(searches_.at(due_.begin()->second));
    forget(search.id);
    silent_.insert(search.awaited.begin(), search.awaited.end());
    const NodeId usual = search.asked.front().host;
    std::erase_if(search.asked, [&](const HostCandidate& it) {
      return it.host != usual && !search.answered.contains(it.host);
    });
    const NodeId host = best_host(search.asked, search.names);
    if (host != usual) MOEHUB_PROBE("driving.went_to_its_rows");
    chosen(search.id, host);
  }
  return due_.empty() ? kNever : due_.begin()->first;
}

}  // namespace moehub
