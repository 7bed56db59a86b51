#include "streams/erasure/copy_marks.h"

#include <algorithm>
#include <charconv>

namespace moehub {
namespace {

// This row's version is odd while the marks count.
constexpr const char* kBegun = "";

// This row's version is odd from when the marks begin until that group is heard.
std::string name_of_unheard(GroupId group) { return std::to_string(group) + " asks"; }

}  // namespace

void CopyMarks::load() {
  const auto note = [this](const LedgerRow* before, const LedgerRow* after, auto) {
    const RowKey& key = (after != nullptr ? after : before)->key;
    GroupId group = 0;
    if (std::from_chars(key.name.data(), key.name.data() + key.name.size(), group).ec != std::errc()) return;
    auto& marks = marks_[group];
    if (after == nullptr) marks.erase({key.id, key.serial});
    if (after != nullptr && key.serial != 0) marks.emplace(key.id, key.serial);
  };
  for (const LedgerRow& row : ledger_.rows_of(RowKind::kCopied)) note(nullptr, &row, 0);
  ledger_.watch(RowKind::kCopied, note);
}

uint64_t CopyMarks::version_of(const std::string& name) const {
  return ledger_.find({RowKind::kCopied, name}).value_or(LedgerRow()).version;
}

LedgerRow CopyMarks::row_for(GroupId group, const StreamId& source, Micros wall) const {
  const std::string name = std::to_string(group);
  if (const auto marks = marks_.find(group); marks != marks_.end()) {
    const auto earlier = marks->second.lower_bound({source, static_cast<uint64_t>(wall)});
    if (earlier != marks->second.end() && earlier->first == source)
      return {{RowKind::kCopied, name, earlier->second, source}};
  }
  return {{RowKind::kCopied, name, std::max<uint64_t>(wall + reused_for_, version_of(name)), source}};
}

bool CopyMarks::may_have_gone_elsewhere(const ExcuseQuery& query) const {
  return version_of(kBegun) % 2 == 0 || std::ranges::any_of(marks_, [&](const auto& entry) {
           const auto& [group, marks] = entry;
           if (std::ranges::count(query.answering, group) > 0) return false;
           const auto mark = marks.lower_bound({query.stream, 0});
           const auto all_before = static_cast<Micros>(version_of(std::to_string(group)));
           return (mark != marks.end() && mark->first == query.stream) ||
                  version_of(name_of_unheard(group)) % 2 == 1 ||
                  (all_before != 0 && query.created_wall < all_before + margin_);
         });
}

// Peers pull rows in the order of their changes.
void CopyMarks::begin(std::span<const GroupId> others) {
  if (version_of(kBegun) % 2 == 1) return;
  for (const GroupId group : others)
    ledger_.merge({{RowKind::kCopied, name_of_unheard(group)}, version_of(name_of_unheard(group)) | 1});
  ledger_.merge({{RowKind::kCopied, kBegun}, version_of(kBegun) + 1});
}

void CopyMarks::doubt() {
  if (version_of(kBegun) % 2 == 1) ledger_.merge({{RowKind::kCopied, kBegun}, version_of(kBegun) + 1});
}

void CopyMarks::note_heard(GroupId group, Micros wall) {
  const uint64_t unheard = version_of(name_of_unheard(group));
  if (unheard % 2 == 0) return;
  ledger_.merge({{RowKind::kCopied, std::to_string(group)}, static_cast<uint64_t>(wall)});
  ledger_.merge({{RowKind::kCopied, name_of_unheard(group)}, unheard + 1});
}

void CopyMarks::forget_before(Micros wall) {
  for (const auto& [group, marks] : marks_) {
    if (marks.empty()) continue;
    const std::string name = std::to_string(group);
    if (static_cast<Micros>((*ledger_.rows_from({RowKind::kCopied, name, 1}).begin()).key.serial) < wall)
      ledger_.merge({{RowKind::kCopied, name}, static_cast<uint64_t>(wall)});
  }
}

}  // namespace moehub
