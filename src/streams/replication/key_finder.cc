#include "streams/replication/key_finder.h"

#include <algorithm>

#include "base/probe.h"
#include "protocol/groups.h"
#include "streams/ledger/loss_row.h"

namespace moehub {
namespace {

constexpr Micros kAskForKeyAgain = 40 * kMillisecond;

bool was_lost_in_a_removal(RecordTable& table, const StreamId& id) {
  const std::optional<Erasure> erasure = table.erasure_of(id);
  if (!erasure) return false;
  const std::optional<LedgerRow> loss = table.ledger().find(row_of_loss().key);
  return loss && erasure->made_at() <= static_cast<Micros>(loss->version);
}

KeyMark mark_in(const KeyQuery& query) {
  return {.digest = query.digest, .epoch = query.epoch, .key_hash = query.key_hash};
}

}  // namespace

// Two streams mean that one was never acknowledged. If the present id is among them, it was saved because no
// majority had the other.
void KeyFinder::Search::note(Seat from, const KeyAnswer& answer) {
  answered |= only(from);
  if (answer.id && (!found || *answer.id == query.id)) found = answer.id;
  joined = std::max(joined, answer.joined);
  is_taken |= answer.is_taken;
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
      targets_(table.ledger()) {}

void KeyFinder::find(KeyQuery query, FindDone done) {
  // The search that made the claim may still be asking, and would make it again.
  if (query.withdraws && query.claimant != 0) {
    searches_.for_each([&](Search& other) {
      other.query.withdraws |= other.query.claimant == query.claimant && other.query.id == query.id;
    });
  }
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
  if (origin.request.created_wall >= group_.wall() - life) return false;
  return !other_ids_of_key(origin.key.key_hash, id).empty() ||
         std::ranges::any_of(targets(),
                             [&](const auto& target) { return target.fact.epoch != origin.key.epoch; });
}

bool KeyFinder::has_lapsed(const StreamId& id) const {
  const Record* record = table_.find(id);
  return record != nullptr && has_lapsed(id, record->origin, record->progress);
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
  const KeyIndex& index = table_.index().keys();
  for (const uint64_t digest : {query.digest, query.unsalted_digest, query.unmarked.digest_without_model}) {
    for (const StreamId& id : index.ids_with(digest)) {
      if (mark_of(id, query.owner)) return id;
    }
  }
  for (const StreamId& id : index.ids_with(query.key_hash)) {
    const std::optional<KeyMark> salted = mark_of(id, query.owner);
    if (salted && salted->unsalted_digest == query.unsalted_digest) return id;
  }
  for (const StreamId& id : query.unmarked.ids) {
    // An erasure that a restore took from a log may have no mark at all.
    const std::optional<KeyMark> old = mark_of(id, query.owner);
    if (old && (old->digest == 0 || is_of_old_format(*old))) return id;
  }
  return erased_unseen(query);
}

std::vector<StreamId> KeyFinder::other_ids_of_key(uint64_t key_hash, const StreamId& id) const {
  std::vector<StreamId> ids = table_.index().keys().ids_with(key_hash);
  std::ranges::copy(table_.attempt_marks().ids_with(key_hash), std::back_inserter(ids));
  // A question for a group that has been removed comes here, with that group's number in its id.
  std::erase_if(ids, [&](const StreamId& other) { return other.in_group(id.group()) == id; });
  return ids;
}

bool KeyFinder::is_taken(const KeyQuery& query) const {
  return std::ranges::any_of(other_ids_of_key(query.key_hash, query.id), [&](const StreamId& id) {
    return mark_of(id, query.owner) || is_erased_unseen(id, query.owner);
  });
}

bool KeyFinder::is_erased_unseen(const StreamId& id, OwnerId owner) const {
  return table_.erasures().find({id, owner, 0, Erasure::Cause::kErasedUnseen}) != nullptr;
}

// Its owner has deleted an attempt of which no copy was found. Under the same id, saving it is refused.
std::optional<StreamId> KeyFinder::erased_unseen(const KeyQuery& query) const {
  const auto is_erased = [&](const StreamId& id) {
    return id != query.id.in_group(query.target()) && is_erased_unseen(id, query.owner);
  };
  std::vector<StreamId> ids = table_.index().keys().ids_with(query.digest);
  std::ranges::copy(table_.attempt_marks().ids_with(query.digest), std::back_inserter(ids));
  ids.push_back(query.id);
  std::ranges::copy_if(query.unmarked.ids, std::back_inserter(ids),
                       [&](const StreamId& id) { return !mark_of(id, query.owner); });
  const auto erased = std::ranges::find_if(ids, is_erased);
  return erased != ids.end() ? std::optional(*erased) : std::nullopt;
}

std::optional<StreamId> KeyFinder::joined_before(const KeyQuery& query) const {
  std::vector<StreamId> ids = table_.attempt_marks().ids_with(query.digest);
  // It would have joined this one, had the keys not moved.
  if (query.target() != query.id.group()) ids.push_back(query.id);
  for (const StreamId& id : ids) {
    if (mark_of(id, query.owner) && !has_lapsed(id)) return id;
  }
  return std::nullopt;
}

// Claims go when all who hold them restart. But the group in which an attempt is to be saved has its mark.
bool KeyFinder::may_have_lost_a_rival(const KeyQuery& query) const {
  if (!may_lack_claims()) return false;
  const auto is_lost = [&](const AttemptMarks::Attempt& attempt) {
    return attempt.id != query.id.in_group(query.target()) &&
           !marks_with_claims_.contains({attempt.mark.digest, attempt.id});
  };
  return std::ranges::any_of(table_.attempt_marks().like(query.id, mark_in(query)), is_lost);
}

// A member that starts answers only once it has caught up, and by then this has reached it.
void KeyFinder::pass_claims_on() {
  for (Seat peer = 0; peer < group_.size(); ++peer) {
    const uint64_t session = (group_.live_peers() & only(peer)) != 0 ? group_.session(peer) : 0;
    if (std::exchange(told_in_session_[peer], session) == session || session == 0) continue;
    if (const KeyClaimsHeld held = claims_.held(); !held.claims.empty()) group_.send(only(peer), held);
  }
}

void KeyFinder::on_asked(Seat from, uint64_t search, const KeyQuery& query) {
  const auto owed = owed_.find({from, search});
  if (!remembers_every_key() || (owed != owed_.end() && owed->second.session == group_.session(from))) return;
  if (const uint32_t last = std::exchange(last_epoch_, query.epoch); last != 0 && last != query.epoch)
    epochs_differ_until_ = clock_.now() + kNewsLife;
  KeyAnswer answer{search, look_up(query),
                   table_.index().keys().old_keys().may_have_other_model(
                       query.owner, query.unmarked.key_seconds, query.unmarked.model_fingerprint),
                   clock_.now() < epochs_differ_until_, !claims_.note(query) || may_have_lost_a_rival(query)};
  const bool has_own_attempt = answer.id.has_value();
  // It is about to be denied, or else chosen. Another body may have left one with this id.
  if (answer.id ? has_lapsed(*answer.id) : query.target() != query.id.group() && has_lapsed(query.id)) {
    answer.id.reset();
    answer.has_rival = true;
  }
  if (!answer.id) answer.joined = joined_before(query);
  answer.is_taken = !has_own_attempt && !answer.joined && is_taken(query);
  // Its key was free while this group was away, so a stream in another group comes first.
  if (answer.id && was_lost_in_a_removal(table_, *answer.id)) answer.joined = std::exchange(answer.id, {});
  std::optional<uint64_t> commit = 0;
  if (!answer.id && !answer.is_taken && !query.withdraws) {
    const Micros until_wall = later_by(group_.last_expiry_wall(), claims_.claim_life());
    const bool is_kept = targets_.keep(query, until_wall);
    if (query.target() != query.id.group()) {
      if (!is_kept) return;
    } else if (!answer.has_rival && !answer.joined) {
      // A member that cannot write would pile these up.
      if (!table_.error().empty()) return;
      if (may_lack_claims() &&
          std::ranges::count(table_.attempt_marks().ids_with(query.digest), query.id) == 0)
        marks_with_claims_.emplace(query.digest, query.id);
      commit = table_.attempt_marks().keep({query.id, query.owner, mark_in(query)}, until_wall);
      if (!commit) return;
    }
  }
  for (const auto& [target, time_left] : targets()) {
    if (target.epoch != query.epoch && target.group != query.id.group())
      answer.other_groups.push_back(target.group);
  }
  if (table_.ledger().is_committed(*commit)) return give(from, answer);
  owed_[{from, search}] = {group_.session(from), *commit, std::move(answer)};
}

void KeyFinder::give(Seat to, const KeyAnswer& answer) {
  to == group_.self() ? on_answer(to, answer) : group_.send(only(to), answer);
}

void KeyFinder::on_answer(Seat from, const KeyAnswer& answer) {
  if (Search* search = searches_.find(answer.search)) search->note(from, answer);
}

void KeyFinder::on_message(Seat from, const Envelope& envelope) {
  envelope.handle<AskForKey>([&](const AskForKey& ask) { on_asked(from, ask.search, ask.query); });
  envelope.handle<KeyAnswer>([&](const KeyAnswer& answer) { on_answer(from, answer); });
  envelope.handle<KeyClaimsHeld>([this](const KeyClaimsHeld& held) {
    claims_.adopt(held);
    for (const auto& [claim, time_left] : held.claims) marks_with_claims_.emplace(claim.digest, claim.id);
  });
}

Micros KeyFinder::poll() {
  pass_claims_on();
  if (!may_lack_claims()) marks_with_claims_.clear();
  std::erase_if(owed_, [this](const auto& entry) {
    const auto& [asked, owed] = entry;
    if (!table_.ledger().is_committed(owed.commit)) return false;
    if (group_.session(asked.first) == owed.session) give(asked.first, owed.answer);
    return true;
  });
  const auto ask = [this](uint64_t number, Search& search) {
    on_asked(group_.self(), number, search.query);
    group_.send(group_.peers() & ~search.answered, AskForKey{number, search.query});
  };
  return searches_.poll(ask, [this](const Search& search) -> std::optional<FindOutcome> {
    const bool has_rival = !group_.is_majority(search.without_rival);
    const bool may_yet_win = group_.is_majority(search.without_rival | (group_.alive() & ~search.answered));
    if (!group_.is_majority(search.answered) ||
        (has_rival && may_yet_win && !search.found && !search.is_taken))
      return std::nullopt;
    return FindOutcome{true,
                       search.found,
                       search.may_be_unmarked,
                       search.epochs_differ,
                       has_rival,
                       {search.other_groups.begin(), search.other_groups.end()},
                       search.joined,
                       search.is_taken};
  });
}

}  // namespace moehub
