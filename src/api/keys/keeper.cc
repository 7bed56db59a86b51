#include "api/keys/keeper.h"

#include <algorithm>
#include <iterator>

#include "base/beat.h"

namespace moehub {
namespace {

constexpr Micros kLongestAlarm = kSecond;
constexpr Micros kLookAtAlarmsPeriod = 10 * kMillisecond;
// Long enough for a claim to come from another group.
constexpr Micros kLookAtNamesPeriod = 2 * kSecond;

}  // namespace

KeyKeeper::KeyKeeper(KnownFacts& known, KeyHost& host, const GroupTable& table, const Clock& clock,
                     Transport& transport)
    : known_(known),
      host_(host),
      clock_(clock),
      transport_(transport),
      watch_(known, table, clock, transport) {}

void KeyKeeper::on_message(const Envelope& envelope) {
  watch_.on_message(envelope);
  envelope.handle<AskKeyFacts>([&](const AskKeyFacts& ask) { answer(envelope.from, ask); });
  envelope.handle<SaveKeyFacts>([&](const SaveKeyFacts& order) { save(envelope.from, order); });
}

void KeyKeeper::answer(Address asker, const AskKeyFacts& ask) {
  assess();
  KeyFactsTold told{.asked_at = ask.asked_at,
                    .version = known_.version(),
                    .memory = memory_,
                    .exhausted = watch_.exhausted_groups()};
  if (told.version != ask.version) told.facts = known_.all();
  if (known_.complete_at != 0) told.complete_ago = watch_.age_of(known_.complete_at);
  transport_.send(asker, told);
}

void KeyKeeper::save(Address asker, const SaveKeyFacts& order) {
  known_.merge(order.facts);
  KeyFactsSaved reply{
      .query = order.query,
      .saved = state_.ready,
      .owner_has_had_streams = order.owner != 0 && host_.owners_of_streams().contains(order.owner)};
  if (order.facts.empty()) return transport_.send(asker, reply);
  host_.save(order.facts, [this, asker, reply](bool saved) mutable {
    reply.saved = saved;
    if (!saved) return transport_.send(asker, reply);
    alarms_.push_back({asker, reply, clock_.now()});
    host_.alarm_workers(clock_.now() + kLongestAlarm);
  });
}

void KeyKeeper::settle_alarms() {
  const std::vector<WorkerWord> workers = host_.workers();
  std::erase_if(alarms_, [&](Alarm alarm) {
    const size_t alarmed = std::ranges::count_if(workers, [&](const WorkerWord& word) {
      return word.answered_call_of > alarm.raised_at &&
             word.answered_call_of <= alarm.raised_at + kLongestAlarm;
    });
    alarm.reply.workers_were_alarmed = 2 * alarmed >= workers.size();
    if (!alarm.reply.workers_were_alarmed && clock_.now() < alarm.raised_at + kLongestAlarm) return false;
    transport_.send(alarm.asker, alarm.reply);
    return true;
  });
}

// Only the disks' word starts this off. The workers' own would not do, since it leaves out a change that is
// saved but has so far alarmed too few of them.
Micros KeyKeeper::missed_nothing_until() const {
  std::vector<Micros> quiet_until;
  for (const WorkerWord& word : host_.workers())
    quiet_until.push_back(word.quiet_since < watch_.intact_majority_at() ? word.answered_call_of : 0);
  std::ranges::sort(quiet_until, std::greater());
  return quiet_until.empty() ? 0 : quiet_until[quiet_until.size() / 2];
}

void KeyKeeper::exchange_with_disk() {
  if (const uint64_t version = host_.version(); std::exchange(version_read_, version) != version)
    known_.merge(host_.facts());
  const uint64_t version = known_.version();
  if (!state_.ready || std::exchange(version_written_, version) == version) return;
  std::vector<KeyFact> on_disk = host_.facts();
  std::ranges::sort(on_disk);
  std::vector<KeyFact> lacking;
  std::ranges::set_difference(known_.all(), on_disk, std::back_inserter(lacking));
  if (!lacking.empty()) host_.save(lacking, [](bool) {});
}

// The doubt is saved because a disk stops being suspect once its own group has nothing more to give it.
void KeyKeeper::assess() {
  const Micros now = clock_.now();
  const KeyHost::State before = std::exchange(state_, host_.state());
  // The replica may have started again, on a salvaged store.
  if (state_.ready != before.ready) version_read_ = version_written_ = 0;
  exchange_with_disk();
  if (state_.ready && (!before.ready || now >= next_look_at_names_)) note_former_names(!before.ready);

  const NodeId self = transport_.self().node();
  KeyFact doubt = known_.find(KeyTopic::kDoubt, self).value_or(KeyFact{KeyTopic::kDoubt, self});
  const bool doubt_is_noted = doubt.stamp % 2 == 1;
  // What a disk shows when it is first read, it had lost before this process began.
  const Micros lost_by = has_been_ready_ ? now : watch_.started_at();
  has_been_ready_ = has_been_ready_ || state_.ready;
  if (state_.was_suspect && !before.was_suspect) doubt_since_ = lost_by;
  if (doubt_is_noted) doubt_since_ = std::min(doubt_since_, lost_by);
  if (known_.complete_at >= doubt_since_) doubt_since_ = kNever;
  const bool in_doubt = doubt_since_ != kNever;
  if (in_doubt != doubt_is_noted) {
    ++doubt.stamp;
    known_.merge({&doubt, 1});
  }

  watch_.note_missed_nothing_until(missed_nothing_until());
  if (known_.complete_at == 0 || in_doubt) watch_.note_census(host_.census(), host_.has_read_census());

  if (!state_.ready) {
    memory_ = KeyMemory::kNone;
  } else if (in_doubt) {
    // Empty disks cannot tell a new cluster from one whose absent member has a folder. But a disk counts as
    // empty until it has read every peer, and one that was once out of doubt knows its cluster.
    const bool is_new = state_.is_new && doubt.stamp > 1;
    memory_ = is_new ? KeyMemory::kNew : state_.suspect ? KeyMemory::kBehind : KeyMemory::kOwnGroups;
  } else {
    memory_ = KeyMemory::kIntact;
  }
}

// Releases up to 0.7.0 left no trace of a revoked name in the keys file. At a start they are noted before
// this member vouches, and so before a key can claim them.
void KeyKeeper::note_former_names(bool at_once) {
  next_look_at_names_ = clock_.now() + kLookAtNamesPeriod;
  std::set<OwnerId> owners = host_.owners_of_streams();
  std::vector<KeyFact> names;
  for (const OwnerId owner : owners) {
    if (owner != 0 && (at_once || owners_at_last_look_.contains(owner)))
      names.push_back({KeyTopic::kFirstKey, owner});
  }
  known_.merge(names);
  owners_at_last_look_ = std::move(owners);
}

Micros KeyKeeper::poll() {
  const Micros now = clock_.now();
  if (now >= next_assessment_) {
    next_assessment_ = next_beat(now, Awake::kPeriod);
    assess();
  }
  // At once, so that a name is saved no later than its first stream.
  if (known_.version() != version_written_) exchange_with_disk();
  if (!alarms_.empty()) settle_alarms();
  return std::min({watch_.poll(), next_assessment_, alarms_.empty() ? kNever : now + kLookAtAlarmsPeriod});
}

}  // namespace moehub
