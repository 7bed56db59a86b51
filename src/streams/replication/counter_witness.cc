#include "streams/replication/counter_witness.h"

#include <xxhash.h>

#include <algorithm>

#include "base/beat.h"
#include "base/tagged.h"
#include "protocol/membership.h"

namespace moehub {
namespace {

// A member that starts waits a second for an absent peer, and should have heard this by then.
constexpr Micros kPeriod = 200 * kMillisecond;
// A reminder goes with the answer to a roll call, so that the member wakes once for both.
constexpr Micros kWaitForRollCall = kRollCallInterval * 5 / 4;
constexpr Micros kRenewal = 2 * kSecond;
constexpr Micros kWaitForDisk = 10 * kMillisecond;

uint64_t checksum_of(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace

CounterWitness::CounterWitness(GroupId group, std::vector<NodeId> members, WitnessDisk& disk,
                               const Clock& clock, Transport& transport)
    : members_(std::move(members)), disk_(disk), clock_(clock), transport_(transport), memory_{group} {}

void CounterWitness::take_on(std::vector<NodeId> members) {
  if (members_.empty()) members_ = std::move(members);
}

bool CounterWitness::is_member(NodeId node) const { return std::ranges::count(members_, node) > 0; }

bool CounterWitness::has_heard_current(NodeId member, Micros within) const {
  const auto found = current_after_.find(member);
  return found != current_after_.end() && clock_.now() - sleep_.look().aged(found->second) < within;
}

void CounterWitness::on_message(const Envelope& envelope) {
  if (envelope.kind == RollCall::kKind && on_disk_ && is_member(envelope.from.node()))
    remind(envelope.from.node(), kWaitForRollCall);
  envelope.handle<WriteCounter>([&](const WriteCounter& told) {
    const NodeId from = envelope.from.node();
    if (!on_disk_ || !is_member(from)) return;
    Known& teller = *std::ranges::find(memory_.known, from, &Known::member);
    teller.counter = std::max(teller.counter, told.counter);
    if (told.wants_answer) remind_at_[from] = 0;
    if (!told.current) return;
    current_after_[from] = std::min(told.sent_at.value_or(kNever), clock_.now());
    teller.left_out = false;
    for (Known& known : memory_.known) known.left_out |= !is_member(known.member);
  });
}

Micros CounterWitness::poll() {
  if (members_.empty()) return kNever;
  const Micros now = clock_.now();
  if (now >= use_disk_at_) use_disk_at_ = use_disk(now);
  if (!on_disk_) return use_disk_at_;
  Micros next = use_disk_at_;
  for (const NodeId member : members_) {
    if (now >= remind_at_[member]) remind(member, kPeriod);
    next = std::min(next, remind_at_[member]);
  }
  return next;
}

void CounterWitness::remind(NodeId member, Micros again_after) {
  const Known& known = *std::ranges::find(memory_.known, member, &Known::member);
  transport_.send(Address::of(member),
                  WriteCounter{known.counter, has_heard_current(member), known.left_out,
                               /*wants_answer=*/!has_heard_current(member, kRenewal), clock_.now()});
  remind_at_[member] = clock_.now() + again_after;
}

Micros CounterWitness::use_disk(Micros now) {
  if (!on_disk_ && !load()) return now + kWaitForDisk;
  if (Bytes contents = encoded(); contents != *on_disk_ && disk_.write(contents))
    on_disk_ = std::move(contents);
  return next_beat(now, kPeriod);
}

bool CounterWitness::load() {
  on_disk_ = disk_.read();
  if (!on_disk_) return false;
  ByteView body = *on_disk_;
  uint64_t checksum = 0;
  if (Memory stored; wire::decode_prefix(body, checksum) && checksum == checksum_of(body) &&
                     tagged::decode(body, stored) && stored.group == memory_.group)
    memory_ = std::move(stored);
  for (const NodeId member : members_) {
    if (std::ranges::count(memory_.known, member, &Known::member) == 0) memory_.known.push_back({member});
  }
  return true;
}

Bytes CounterWitness::encoded() const {
  const Bytes body = tagged::encode(memory_);
  Bytes contents;
  wire::encode(checksum_of(body), contents);
  contents.insert(contents.end(), body.begin(), body.end());
  return contents;
}

}  // namespace moehub
