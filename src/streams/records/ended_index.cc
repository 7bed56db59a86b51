#include "streams/records/ended_index.h"

#include <algorithm>
#include <bit>

namespace moehub {
namespace {

// These keep one turn of the lane well under a millisecond.
constexpr uint64_t kMostChangesPassed = 16'384;
constexpr size_t kMostSwept = 2048;
constexpr uint64_t kSweptHeadBits = INT32_MAX;

static_assert(boost::pfr::tuple_size_v<EndedEntry> == 9, "a new field needs a place in Packed or Rare");

}  // namespace

EndedEntry EndedIndex::Packed::entry() const {
  Rare rest = rare ? *rare : Rare{};
  return {created_wall, expires_wall,           last_expiry_wall,       length, reason, owner,
          rest.key,     rest.retention_to_time, std::move(rest.sources)};
}

RecordSummary EndedIndex::Packed::summary() const {
  return {.id = id, .length = length, .saved = length, .created_wall = created_wall, .ended = true};
}

std::optional<uint64_t> EndedIndex::change_of(const StreamId& id) const {
  for (const IdIndex::Place low_half : by_id_.candidates(id)) {
    const uint64_t change = change_with(low_half);
    if (changes_[place_of(change)].id == id) return change;
  }
  return std::nullopt;
}

std::optional<EndedIndex::Item> EndedIndex::find(const StreamId& id) const {
  const std::optional<uint64_t> change = change_of(id);
  if (!change) return std::nullopt;
  return Item{changes_[place_of(*change)].entry(), *change};
}

void EndedIndex::add(const StreamId& id, const EndedEntry& entry) {
  append(id, entry);
  by_id_.add(id, head());
}

void EndedIndex::load(const StreamId& id, const EndedEntry& entry) {
  append(id, entry);
  by_id_.load(id, head());
}

void EndedIndex::append(const StreamId& id, const EndedEntry& entry) {
  Rare rare{entry.key, entry.retention_to_time, entry.sources};
  changes_.push_back({id, entry.created_wall, entry.expires_wall, entry.last_expiry_wall, entry.owner,
                      rare == Rare{} ? nullptr : std::make_unique<Rare>(std::move(rare)), entry.length,
                      entry.reason});
  ++size_;
  by_expiry_.emplace(entry.expires_wall, head());
  sums_.add(entry.created_wall, changes_.back().summary());
}

void EndedIndex::erase(const StreamId& id) {
  const uint64_t change = change_of(id).value();
  Packed& packed = changes_[place_of(change)];
  by_id_.remove(id, change);
  --size_;
  sums_.remove(packed.created_wall, packed.summary());
  packed = {.is_erased = true};
  for (; !changes_.empty() && changes_.front().is_erased; ++forgotten_) changes_.pop_front();
  while (!by_expiry_.empty() && is_erased(by_expiry_.top().second)) by_expiry_.pop();
}

std::optional<StreamId> EndedIndex::first_expired(Micros wall) const {
  if (by_expiry_.empty() || by_expiry_.top().first > wall) return std::nullopt;
  return changes_[place_of(by_expiry_.top().second)].id;
}

void EndedIndex::for_each(const std::function<void(const StreamId&, const EndedEntry&)>& visit) const {
  for (uint64_t change = forgotten_ + 1, last = head(); change <= last;
       change = std::max(change, forgotten_) + 1) {
    const Packed& packed = changes_[place_of(change)];
    if (!packed.is_erased) visit(StreamId(packed.id), packed.entry());
  }
}

uint64_t EndedIndex::list(uint64_t after, size_t limit, std::span<const BucketSum> held,
                          std::vector<RecordSummary>& summaries) const {
  const BucketSums::Buckets same = sums_.same_as(held);
  if (after == 0 && 2 * same.count() < sums_.list().size())
    return sweep({0, head() & kSweptHeadBits, true}, limit, same, summaries);
  if (const auto from = std::bit_cast<Sweep>(after); from.is_sweep)
    return sweep(from, limit, same, summaries);
  uint64_t change = std::clamp(after, forgotten_, head());
  for (const uint64_t last = std::min(head(), change + kMostChangesPassed); change < last && limit > 0;) {
    const Packed& packed = changes_[place_of(++change)];
    if (packed.is_erased || same[BucketSums::bucket_of(packed.created_wall)]) continue;
    summaries.push_back(packed.summary());
    --limit;
  }
  return change;
}

uint64_t EndedIndex::sweep(Sweep from, size_t limit, const BucketSums::Buckets& same,
                           std::vector<RecordSummary>& summaries) const {
  const uint64_t first_head = head() - ((head() - from.first_head) & kSweptHeadBits);
  const size_t full = summaries.size() + limit;
  size_t passed = 0;
  for (const auto [digest, low_half] : by_id_.entries_from(from.next_digest)) {
    const bool may_stop = digest != from.next_digest;
    from.next_digest = digest;
    if (may_stop && (summaries.size() >= full || ++passed > kMostSwept)) return std::bit_cast<uint64_t>(from);
    const uint64_t change = change_with(low_half);
    const Packed& packed = changes_[place_of(change)];
    if (change <= first_head && !same[BucketSums::bucket_of(packed.created_wall)])
      summaries.push_back(packed.summary());
  }
  return first_head;
}

}  // namespace moehub
