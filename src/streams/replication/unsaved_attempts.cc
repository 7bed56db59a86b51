#include "streams/replication/unsaved_attempts.h"

#include "base/probe.h"

namespace moehub {
namespace {

// Every keyed request that is refused leaves one. So many take 6 MB, and fit in one message.
constexpr size_t kMostOverdueAttempts = 65'536;
constexpr size_t kErasuresPerLook = 256;

}  // namespace

void UnsavedAttempts::note(const StreamId& id, const KeyMark& mark) {
  if (marks_.try_emplace(id, mark).second) awaited_.emplace_back(clock_.now() + claim_life_, id);
}

std::vector<MarkedId> UnsavedAttempts::all() const {
  std::vector<MarkedId> attempts;
  for (const auto& [id, mark] : marks_) {
    if (!has_come(id) && attempts.size() < 2 * kMostOverdueAttempts) attempts.push_back({id, mark});
  }
  return attempts;
}

void UnsavedAttempts::poll() {
  if (!table_.ready()) return;
  for (; !awaited_.empty() && awaited_.front().first <= clock_.now(); awaited_.pop_front()) {
    if (const StreamId id = awaited_.front().second; has_come(id)) {
      marks_.erase(id);
    } else {
      overdue_.push_back(id);
    }
  }
  for (; overdue_.size() > kMostOverdueAttempts; overdue_.pop_front()) marks_.erase(overdue_.front());

  const ErasureIndex& stored = table_.erasures().stored();
  if (marks_.empty()) erasures_seen_ = stored.head();
  if (erasures_seen_ == stored.head()) return;
  std::vector<Erasure> erasures;
  erasures_seen_ = stored.list(erasures_seen_, kErasuresPerLook, {}, erasures);
  for (Erasure& erasure : erasures) {
    if (erasure.cause != Erasure::Cause::kErasedUnseen || erasure.key.digest != 0 ||
        !marks_.contains(erasure.id))
      continue;
    MOEHUB_PROBE("records.unseen_erasure_marked");
    erasure.key = marks_.at(erasure.id);
    table_.erase(erasure);
  }
}

}  // namespace moehub
