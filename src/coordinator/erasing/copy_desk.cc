#include "coordinator/erasing/copy_desk.h"

#include "base/probe.h"
#include "protocol/time_limits.h"
#include "streams/erasure/bars.h"
#include "streams/erasure/copy_marks.h"
#include "streams/ledger/ledger_exchange.h"

namespace moehub {
namespace {

std::span<const StreamId> sources_read_for(const Submit& submit) {
  const std::span sources(submit.request.sources);
  return sources.first(std::min<size_t>(submit.sources_read.count, sources.size()));
}

std::set<StreamId> sources_to_mark(const Submit& submit, const Replica& replica, const GroupTable& table) {
  const auto is_foreign = [&](const StreamId& source) { return source.group() != table.home; };
  // What comes from another group may be of a key's second stream, and the copies here of its first.
  const bool imports_any = std::ranges::any_of(sources_read_for(submit), is_foreign);
  const std::vector<uint32_t>& read_in = submit.sources_read.read_in;
  std::set<StreamId> sources;
  for (size_t i = 0; i < submit.request.sources.size(); ++i) {
    const StreamId& source = submit.request.sources[i];
    const bool imports = i < read_in.size() ? read_in[i] != table.home : imports_any;
    if (!is_foreign(source) || (!imports && replica.is_copied(submit.request.owner, source))) continue;
    // A DELETE of a removed group's stream excuses no group.
    if (table.find(source.group()) != nullptr || table.whole_at == 0) sources.insert(source);
  }
  return sources;
}

}  // namespace

void CopyDesk::on_submit(Address from, Submit& submit) {
  std::set<StreamId> unmarked = sources_to_mark(submit, replica_, table_);
  // One with no date is sure to be sent back.
  if (unmarked.empty() || submit.sent_wall == 0) return pass_on_(from, submit);
  MOEHUB_PROBE("admission.asked_to_copy");
  const uint64_t number = ++numbers_;
  const ReaderKey key{from, submit.reader};
  ask(number, held_[number] = {key, std::move(submit), std::move(unmarked), clock_.now()});
}

void CopyDesk::ask(uint64_t number, Held& held) {
  AskToCopy question{number,
                     table_.home,
                     held.submit.request.owner,
                     {held.unmarked.begin(), held.unmarked.end()},
                     held.submit.age};
  std::set<GroupId> groups;
  for (const StreamId& source : held.submit.request.sources) groups.insert(source.group());
  for (const GroupNews& news : table_.groups) {
    if (news.group == table_.home || !groups.contains(news.group)) continue;
    const OldestSource oldest = held.submit.sources_read.oldest_in(news.group);
    question.copies_from_wall = oldest.created_wall;
    question.read_wall = oldest.read_wall;
    // At first only one is asked.
    for (const CoordinatorLoad& coordinator : news.coordinators) {
      if (held.turn == 0 && !coordinator.serving && &coordinator != &news.coordinators.back()) continue;
      transport_.send(Address::of(coordinator.node), question);
      if (held.turn == 0) break;
    }
  }
  ++held.turn;
}

void CopyDesk::on_message(const Envelope& envelope) {
  envelope.handle<AskToCopy>([&](const AskToCopy& ask) { on_asked(envelope.from, ask); });
  envelope.handle<CopyMarked>([&](const CopyMarked& answer) { on_marked(answer); });
  envelope.handle<Detach>([&](const Detach& detach) {
    std::erase_if(held_, [&](const auto& entry) {
      return entry.second.key == ReaderKey{envelope.from, detach.reader};
    });
  });
}

void CopyDesk::on_link_down(Address lane) {
  std::erase_if(held_, [lane](const auto& entry) { return entry.second.key.lane == lane; });
}

// This saves its marks and then reads the bars, and a DELETE does the opposite. So one of them sees the
// other.
void CopyDesk::on_asked(Address from, const AskToCopy& ask) {
  const CopyMarks* marks = replica_.copy_marks();
  const Micros age = age_of_follow_up(ask.age, ask.read_wall, replica_.wall());
  if (marks == nullptr || replica_.was_cut_off(ask.owner, ask.copies_from_wall, age)) return;
  // A mark that a slow clock had dated could be forgotten at once.
  if (!replica_.known_wall() || replica_.may_outwait_erasures(age)) return;
  CopyMarked answer{.number = ask.number, .group = table_.home, .wall = replica_.wall()};
  std::vector<LedgerRow> rows;
  for (const StreamId& source : ask.sources) {
    if (source.group() != table_.home && !replica_.is_copied(ask.owner, source)) continue;
    answer.marked.push_back(source);
    rows.push_back(marks->row_for(ask.group, source, replica_.wall()));
  }
  const auto on_read = [this, from, ask, answer](MemberSet read) mutable {
    if (read == 0) return;
    for (const StreamId& source : ask.sources) {
      if (replica_.bars()->is_barred(ask.owner, source)) return;
      if (replica_.bars()->is_doomed(ask.owner, source) || replica_.are_follow_ups_erased(ask.owner, source))
        answer.doomed.push_back(source);
    }
    transport_.send(from, answer);
  };
  replica_.ledger().save(std::move(rows), [this, on_read](bool saved) {
    if (saved) replica_.ledger().read(on_read);
  });
}

void CopyDesk::on_marked(const CopyMarked& answer) {
  const auto found = held_.find(answer.number);
  if (found == held_.end()) return;
  Held& held = found->second;
  if (!answer.doomed.empty()) return deny(answer.number, held);
  held.leads[answer.group] = answer.wall - replica_.wall() + (clock_.now() - held.came_at);
  held.submit.age =
      age_of_follow_up(held.submit.age, held.submit.sources_read.oldest_in(answer.group).read_wall,
                       answer.wall - (clock_.now() - held.came_at));
  const std::span read = sources_read_for(held.submit);
  for (const StreamId& source : answer.marked) {
    if (source.group() == answer.group || std::ranges::count(read, source) == 0) held.unmarked.erase(source);
  }
  if (held.unmarked.empty() && !held.is_doomed) release(answer.number);
}

// A new erasure of the source's follow-ups would also cover those of its key's next stream.
void CopyDesk::deny(uint64_t number, Held& held) {
  MOEHUB_PROBE("admission.source_was_doomed");
  held.is_doomed = true;
  replica_.deny(held.submit.request.owner, held.submit.id, [this, number](EraseOutcome outcome) {
    if (!outcome.saved || !held_.contains(number)) return;
    const ReaderKey key = held_.extract(number).mapped().key;
    transport_.send(key.lane, Refused{key.reader, Refusal::kNotFound, "an earlier turn has been erased"});
  });
}

void CopyDesk::release(uint64_t number) {
  auto entry = held_.extract(number);
  if (!entry) return;
  Held& held = entry.mapped();
  // Its sources' date will be compared with this group's cut-offs.
  Micros oldest_wall = kNever;
  for (const StreamId& source : sources_read_for(held.submit)) {
    if (const Micros date = held.submit.sources_read.oldest_in(source.group()).created_wall; date != 0)
      oldest_wall = std::min(oldest_wall, date - held.leads[source.group()]);
  }
  if (oldest_wall != kNever) held.submit.request.created_wall = oldest_wall;
  pass_on_(held.key.lane, held.submit);
}

void CopyDesk::release_those_that_need_no_marks() {
  std::vector<uint64_t> free;
  for (auto& [number, held] : held_) {
    // This member may only now have got the earlier follow-up for which the marks were made.
    const std::set<StreamId> needed = sources_to_mark(held.submit, replica_, table_);
    std::erase_if(held.unmarked, [&](const StreamId& source) { return !needed.contains(source); });
    if (held.unmarked.empty() && !held.is_doomed) free.push_back(number);
  }
  for (const uint64_t number : free) release(number);
}

void CopyDesk::tick() {
  keep_marks_in_force();
  release_those_that_need_no_marks();
  std::erase_if(held_, [this](const auto& entry) {
    const Held& held = entry.second;
    if (clock_.now() < held.came_at + kHoldTime) return false;
    transport_.send(held.key.lane, Refused{held.key.reader, Refusal::kUnavailable,
                                           "an earlier turn is being deleted, or its group has no majority"});
    return true;
  });
  for (auto& [number, held] : held_) ask(number, held);
}

void CopyDesk::keep_marks_in_force() {
  CopyMarks* marks = replica_.copy_marks();
  const ReplicaHealth health = replica_.health();
  if (marks == nullptr || health.catching_up || !replica_.known_wall()) return;
  std::vector<GroupId> others;
  for (const GroupNews& news : table_.groups) {
    if (news.group == table_.home) continue;
    others.push_back(news.group);
    if (news.fresh()) marks->note_heard(news.group, replica_.wall());
  }
  if (health.current && table_.whole_at != 0) marks->begin(others);
}

}  // namespace moehub
