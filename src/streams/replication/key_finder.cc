#include "streams/replication/key_finder.h"

#include <algorithm>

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

KeyFinder::KeyFinder(ReplicaGroup& group, RecordTable& table, const Clock& clock,
                     const ReplicaOptions& options)
    : clock_(clock),
      group_(group),
      table_(table),
      searches_(clock, kAskForKeyAgain, options.open_timeout),
      claims_(clock, options) {}

void KeyFinder::find(KeyQuery query, FindDone done) {
  searches_.begin({std::move(query)}, [done = std::move(done)](const std::optional<FindOutcome>& outcome) {
    done(outcome.value_or(FindOutcome{}));
  });
}

bool KeyFinder::remembers_every_key() const { return table_.ready() && group_.remembers_every_stream(); }

std::optional<KeysHeld> KeyFinder::keys_held() const {
  return remembers_every_key() ? std::optional(table_.index().keys().held()) : std::nullopt;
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
    if (is_of_old_format(mark_of(id, query.owner).value_or(KeyMark{}))) return id;
  }
  return std::nullopt;
}

// A member that starts answers only once it has caught up, and by then this has reached it.
void KeyFinder::pass_claims_on() {
  for (Seat peer = 0; peer < group_.size(); ++peer) {
    const uint64_t session = (group_.live_peers() & only(peer)) != 0 ? group_.session(peer) : 0;
    if (std::exchange(told_in_session_[peer], session) == session || session == 0) continue;
    if (const KeyClaimsHeld held = claims_.held(); !held.claims.empty() || !held.targets.empty())
      group_.send(only(peer), held);
  }
}

KeyAnswer KeyFinder::answer(uint64_t search, const KeyQuery& query) {
  if (const uint32_t last = std::exchange(last_epoch_, query.epoch); last != 0 && last != query.epoch)
    epochs_differ_until_ = clock_.now() + kNewsLife;
  const bool has_rival = !claims_.note(query);
  return {search,
          look_up(query),
          table_.index().keys().old_keys().may_have_other_model(query.owner, query.unmarked.key_seconds,
                                                                query.unmarked.model_fingerprint),
          clock_.now() < epochs_differ_until_,
          has_rival,
          claims_.groups_of_other_epochs(query.epoch)};
}

void KeyFinder::on_message(Seat from, const Envelope& envelope) {
  envelope.handle<AskForKey>([&](const AskForKey& ask) {
    if (remembers_every_key()) group_.send(only(from), answer(ask.search, ask.query));
  });
  envelope.handle<KeyAnswer>([&](const KeyAnswer& answer) {
    if (Search* search = searches_.find(answer.search)) search->note(from, answer);
  });
  envelope.handle<KeyClaimsHeld>([this](const KeyClaimsHeld& held) { claims_.adopt(held); });
}

Micros KeyFinder::poll() {
  pass_claims_on();
  const auto ask = [this](uint64_t number, Search& search) {
    if (remembers_every_key()) search.note(group_.self(), answer(number, search.query));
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
