#include "streams/replication/key_finder.h"

#include <algorithm>

#include "base/probe.h"
#include "protocol/groups.h"

namespace moehub {
namespace {

constexpr Micros kAskForKeyAgain = 40 * kMillisecond;

}  // namespace

// Two streams mean that one was never acknowledged. If the present id is among them, it was saved because no
// majority had the other.
void KeyFinder::Search::note(Seat from, const KeyAnswer& answer) {
  answered |= only(from);
  if (answer.id && (!found || *answer.id == query.id)) found = answer.id;
  may_be_unmarked |= answer.may_be_unmarked;
  epochs_differ |= answer.epochs_differ;
  if (!answer.has_rival) without_rival |= only(from);
  other_groups.insert(answer.other_groups.begin(), answer.other_groups.end());
}

KeyFinder::KeyFinder(ReplicaGroup& group, RecordTable& table, Eraser& eraser, const Clock& clock,
                     const ReplicaOptions& options)
    : clock_(clock),
      group_(group),
      table_(table),
      eraser_(eraser),
      searches_(clock, kAskForKeyAgain, options.open_timeout),
      claims_(clock, options),
      targets_(table.ledger()),
      unsaved_(table, clock, claims_.claim_life()) {}

void KeyFinder::find(KeyQuery query, FindDone done) {
  searches_.begin({std::move(query)}, [done = std::move(done)](const std::optional<FindOutcome>& outcome) {
    done(outcome.value_or(FindOutcome{}));
  });
}

bool KeyFinder::remembers_every_key() const { return table_.ready() && group_.remembers_every_stream(); }

std::optional<KeysHeld> KeyFinder::keys_held() const {
  if (!remembers_every_key()) return std::nullopt;
  KeysHeld held = table_.index().keys().held();
  if (!table_.erasures().stored().has_unseen()) return held;
  // Such an erasure may lack its mark, and be that of any attempt which was to be saved here.
  for (const auto& [target, time_left] :
       key_targets_in(table_.ledger(), group_.time().confirmed_wall(), /*only_own=*/true))
    held = {held.epoch == 0 || held.epoch == target.epoch ? target.epoch : KeyMark::kUnknownEpoch, true};
  return held;
}

std::vector<Lapsing<KeyTarget>> KeyFinder::targets() const {
  return key_targets_in(table_.ledger(), group_.time().confirmed_wall());
}

bool KeyFinder::has_lapsed(const StreamId& id, const RecordOrigin& origin,
                           const RecordProgress& progress) const {
  if (origin.key.digest == 0 || !is_only_a_candidate(progress)) return false;
  // A claim lasts at least kHoldTime longer than its request's date, though this member may have missed it.
  const Micros life = claims_.is_claimed(origin.key.digest, id) ? claims_.claim_life() : kHoldTime;
  return origin.request.created_wall < group_.wall() - life &&
         std::ranges::any_of(
             targets(), [&](const auto& target) { return target.fact.epoch != origin.key.epoch; });
}

// A denial fails if the attempt did reach a majority, and the vote then chooses it.
bool KeyFinder::keeps_out(const RecordCopy& copy) {
  if (!has_lapsed(copy.id, copy.origin, copy.progress)) return false;
  MOEHUB_PROBE("records.attempt_lapsed");
  if (denying_.insert(copy.id).second)
    eraser_.deny(copy.origin.request.owner, copy.id,
                 [this, id = copy.id](EraseOutcome) { denying_.erase(id); });
  return true;
}

std::optional<KeyMark> KeyFinder::mark_of(const StreamId& id, OwnerId owner) const {
  if (const std::optional<Erasure> erasure = table_.erasure_of(id))
    return erasure->owner == owner ? std::optional(erasure->key) : std::nullopt;
  const std::optional<EndedEntry> held = table_.entry_held(id);
  if (!held || held->owner != owner || table_.time().has_passed(held->expires_wall)) return std::nullopt;
  return held->key;
}

std::optional<StreamId> KeyFinder::look_up(const KeyQuery& query) const {
  // With another digest it may have named the model to which this one's name has since moved. If this one has
  // no stream of its own, it still joins that when it is submitted.
  const std::optional<KeyMark> mark = mark_of(query.id, query.owner);
  if (mark && (mark->digest == 0 || mark->digest == query.digest ||
               mark->digest == query.unmarked.digest_without_model))
    return query.id;
  for (const uint64_t digest : {query.digest, query.unmarked.digest_without_model}) {
    for (const StreamId& id : table_.index().keys().ids_with(digest)) {
      if (mark_of(id, query.owner)) return id;
    }
  }
  for (const StreamId& id : query.unmarked.ids) {
    // An erasure that a restore took from a log may have no mark at all.
    const std::optional<KeyMark> old = mark_of(id, query.owner);
    if (old && (old->digest == 0 || is_of_old_format(*old))) return id;
  }
  return erased_unseen(query);
}

// Its owner has deleted an attempt of which no copy was found. Under the same id, saving it is refused.
std::optional<StreamId> KeyFinder::erased_unseen(const KeyQuery& query) const {
  const auto is_erased = [&](const StreamId& id) {
    return id != query.id.in_group(query.target()) &&
           table_.erasures().find({id, query.owner, 0, Erasure::Cause::kErasedUnseen}) != nullptr;
  };
  std::vector<StreamId> ids = table_.index().keys().ids_with(query.digest);
  ids.push_back(query.id);
  ids.insert(ids.end(), query.unmarked.ids.begin(), query.unmarked.ids.end());
  const auto erased = std::ranges::find_if(ids, is_erased);
  return erased != ids.end() ? std::optional(*erased) : std::nullopt;
}

// A member that starts answers only once it has caught up, and by then this has reached it.
void KeyFinder::pass_claims_on() {
  for (Seat peer = 0; peer < group_.size(); ++peer) {
    const uint64_t session = (group_.live_peers() & only(peer)) != 0 ? group_.session(peer) : 0;
    if (std::exchange(told_in_session_[peer], session) == session || session == 0) continue;
    KeyClaimsHeld held = claims_.held();
    held.targets = key_targets_in(table_.ledger(), group_.wall());
    held.unsaved = unsaved_.all();
    if (!held.claims.empty() || !held.targets.empty()) group_.send(only(peer), held);
  }
}

std::optional<KeyAnswer> KeyFinder::answer(uint64_t search, const KeyQuery& query) {
  if (!remembers_every_key()) return std::nullopt;
  if (const uint32_t last = std::exchange(last_epoch_, query.epoch); last != 0 && last != query.epoch)
    epochs_differ_until_ = clock_.now() + kNewsLife;
  KeyAnswer answer{search, look_up(query),
                   table_.index().keys().old_keys().may_have_other_model(
                       query.owner, query.unmarked.key_seconds, query.unmarked.model_fingerprint),
                   clock_.now() < epochs_differ_until_, !claims_.note(query)};
  // It is about to be denied, or else chosen.
  if (const Record* found = answer.id ? table_.find(*answer.id) : nullptr;
      found != nullptr && has_lapsed(found->id, found->origin, found->progress)) {
    answer.id.reset();
    answer.has_rival = true;
  }
  if (!answer.id && !query.withdraws) {
    const bool is_kept = targets_.keep(query, later_by(group_.last_expiry_wall(), claims_.claim_life()));
    if (query.target() == query.id.group()) {
      unsaved_.note(query.id, {query.digest, query.epoch});
    } else if (!is_kept) {
      return std::nullopt;
    }
  }
  for (const auto& [target, time_left] : targets()) {
    if (target.epoch != query.epoch && target.group != query.id.group())
      answer.other_groups.push_back(target.group);
  }
  return answer;
}

void KeyFinder::on_message(Seat from, const Envelope& envelope) {
  envelope.handle<AskForKey>([&](const AskForKey& ask) {
    if (const auto given = answer(ask.search, ask.query)) group_.send(only(from), *given);
  });
  envelope.handle<KeyAnswer>([&](const KeyAnswer& answer) {
    if (Search* search = searches_.find(answer.search)) search->note(from, answer);
  });
  envelope.handle<KeyClaimsHeld>([this](const KeyClaimsHeld& held) {
    claims_.adopt(held);
    for (const auto& [id, mark] : held.unsaved) unsaved_.note(id, mark);
    // 0.12.0 has these only in memory, and reads none from its ledger.
    for (const auto& [target, time_left] : held.targets) {
      const LedgerRow row = row_of(target, later_by(group_.wall(), std::max<Micros>(time_left, 0)));
      if (table_.ready() && !table_.ledger().find(row.key)) table_.ledger().merge(row);
    }
  });
}

Micros KeyFinder::poll() {
  pass_claims_on();
  unsaved_.poll();
  const auto ask = [this](uint64_t number, Search& search) {
    if (const auto own = answer(number, search.query)) search.note(group_.self(), *own);
    group_.send(group_.peers() & ~search.answered, AskForKey{number, search.query});
  };
  return searches_.poll(ask, [this](const Search& search) -> std::optional<FindOutcome> {
    const bool has_rival = !group_.is_majority(search.without_rival);
    const bool may_yet_win =
        group_.is_majority(search.without_rival | (group_.live_peers() & ~search.answered));
    if (!group_.is_majority(search.answered) || (has_rival && may_yet_win && !search.found))
      return std::nullopt;
    return FindOutcome{true,
                       search.found,
                       search.may_be_unmarked,
                       search.epochs_differ,
                       has_rival,
                       {search.other_groups.begin(), search.other_groups.end()}};
  });
}

}  // namespace moehub
