#include "streams/replication/opener.h"

#include <algorithm>

#include "base/probe.h"
#include "streams/erasure/follow_up_finder.h"
#include "streams/replication/quorum.h"

namespace moehub {
namespace {

constexpr Micros kOpenRetry = 40 * kMillisecond;

}  // namespace

void Opener::watch(const StreamId& id, std::optional<Creation> creation, bool for_client) {
  const Record* record = table_.find(id);
  if (record != nullptr && record->watch == WatchState::kOpened) return;
  const auto [place, added] = openings_.try_emplace(id);
  Opening& opening = place->second;
  if (!added && (!creation || opening.creation)) return;
  opening = {.number = ++questions_,
             .fail_at = clock_.now() + open_timeout_,
             .creation = std::move(creation),
             .for_client = for_client};
  advance_at_ = 0;
}

void Opener::create(const StreamId& id, Creation creation) {
  // A list's time runs from its arrival, so that no choice is served once another has been refused.
  if (Request& request = creation.origin.request; request.refusable_for > 0)
    request.refusable_for -=
        std::clamp<Micros>(request.created_wall - creation.sent_wall, 0, request.refusable_for - 1);
  watch(id, std::move(creation), false);
}

void Opener::close(const StreamId& id) {
  openings_.erase(id);
  if (Record* record = table_.find(id)) {
    record->watch = WatchState::kNone;
    record->calling = Finish::kNone;
    table_.release(*record);
  }
}

bool Opener::is_creating(const StreamId& id) const {
  const auto found = openings_.find(id);
  return found != openings_.end() && found->second.creation;
}

void Opener::on_record_changed(Record& record) {
  // It may be a stray attempt, which must make way for the one that was acknowledged.
  if (record.dropped && record.watch == WatchState::kOpening) record.watch = WatchState::kNone;
  if (record.watch != WatchState::kNone || !openings_.contains(record.id) || table_.is_expired(record))
    return;
  record.watch = WatchState::kOpening;
  if (is_new(record, openings_.at(record.id))) return;
  // Peers that hold it already have nothing to commit, and so would not report.
  exchange_.ask({record.id});
  ask_if_kept(record, openings_.at(record.id));
}

void Opener::on_message(Seat from, const Envelope& envelope) {
  envelope.handle<StillKept>([&](const StillKept& kept) {
    Opening* opening = asker_of(kept.question);
    if (opening == nullptr) return;
    opening->keeping |= only(from);
    if (Record* record = table_.find(kept.question.id)) exchange_.announce(*record);
  });
  envelope.handle<RecordsLacked>([&](const RecordsLacked& lacked) {
    for (const RecordQuestion& question : lacked.questions) on_lacked(from, question, lacked.current);
  });
}

void Opener::poll() {
  advance();
  tell_listener();
}

Opener::Opening* Opener::asker_of(const RecordQuestion& question) {
  const auto found = openings_.find(question.id);
  return found != openings_.end() && found->second.number == question.number ? &found->second : nullptr;
}

void Opener::on_lacked(Seat from, const RecordQuestion& question, bool surely) {
  Opening* opening = asker_of(question);
  if (opening == nullptr) return;
  if (opening->creation && question.created_wall != 0) {
    date_no_earlier(*opening, question.created_wall);
    if (question.created_wall < opening->creation->origin.request.created_wall) return;
  }
  const bool awaited = opening->creation && !may_create(*opening);
  // An answer about an erasure is from a peer that has not heard the request's date.
  if (!opening->creation || !question.erased) opening->lacking |= only(from);
  if (question.erased) opening->erasing |= only(from);
  if (question.erased && !question.rests_on_time) opening->erasing_for_good |= only(from);
  if (surely) opening->surely_lacking |= only(from);
  if (awaited && may_create(*opening)) opening->retry_at = 0;
  advance_at_ = 0;
}

// Every other reader must ask whether the record is still kept, even one that brings the request again.
bool Opener::is_new(const Record& record, const Opening& opening) {
  return opening.made_first_copy && !record.origin.keyed;
}

// This member may have missed an erasure, even of a record that it knows to have ended.
void Opener::ask_if_kept(const Record& record, const Opening& opening) {
  group_.send(group_.peers() & ~opening.keeping,
              AskIfKept{{record.id, opening.number},
                        record.origin.boots,
                        record.origin.keyed && !record.origin.boots_came_first,
                        record.origin.request.owner,
                        record.origin.request.created_wall,
                        expiry_of(record.origin, record.progress),
                        record.ended(),
                        record.origin.request.sources});
}

// A majority must hear the date that a request is saved with, so that a later denial can cover it.
void Opener::date_no_earlier(Opening& opening, Micros wall) {
  Micros& created_wall = opening.creation->origin.request.created_wall;
  if (wall <= created_wall || opening.sent) return;
  MOEHUB_PROBE("records.dated_later");
  created_wall = wall;
  opening.lacking = 0;
  opening.retry_at = advance_at_ = 0;
}

// Only members that could acknowledge it count, so a follow-up that would be held up is refused unsaved.
bool Opener::is_lacked_by_majority(const Opening& opening) const {
  const bool abstains = may_lack_an_erasure_of(opening.creation->origin.request.sources, group_, table_);
  return group_.is_majority(opening.lacking | (abstains ? 0 : only(group_.self())));
}

bool Opener::is_surely_lacked_by_majority(const Opening& opening) const {
  return group_.is_majority(opening.surely_lacking | (group_.current() ? only(group_.self()) : 0));
}

// An old disk may have forgotten an attempt. Beginning again is harmless only with the same prompt.
bool Opener::may_create(const Opening& opening) const {
  return is_lacked_by_majority(opening) &&
         (!opening.creation->origin.request.prompt_is_dated || is_surely_lacked_by_majority(opening));
}

bool Opener::is_kept_by_majority(const Record& record) const {
  const Opening& opening = openings_.at(record.id);
  const bool keeps = group_.trust_for(record.origin) != Trust::kNone &&
                     !table_.may_have_expired(record.id, record.origin.request.created_wall,
                                              expiry_of(record.origin, record.progress));
  return is_new(record, opening) || group_.is_majority(opening.keeping | (keeps ? only(group_.self()) : 0));
}

// A majority has saved an attempt, and choosing one takes as long again.
bool Opener::awaits_vote(const StreamId& id) {
  const Record* record = table_.find(id);
  return record != nullptr && !is_attempt_chosen(*record, group_) &&
         group_.is_majority(answered(*record, group_, Trust::kSaves) & group_.alive());
}

void Opener::advance() {
  const Micros now = clock_.now();
  if (now < advance_at_) return;
  advance_at_ = kNever;
  std::vector<std::pair<StreamId, OpenFailure>> failures;
  for (auto& [id, opening] : openings_) {
    if (now >= opening.fail_at && awaits_vote(id) && !std::exchange(opening.prolonged, true))
      opening.fail_at += open_timeout_;
    if (const std::optional<OpenFailure> why = judge_absence(id, opening, now)) {
      if (why == OpenFailure::kNoSuchStream) MOEHUB_PROBE("records.no_such_stream");
      failures.emplace_back(id, *why);
    } else if (now >= opening.fail_at) {
      MOEHUB_PROBE("records.open_timed_out");
      failures.emplace_back(id, opening.sent ? OpenFailure::kOutcomeUnknown : OpenFailure::kUnavailable);
    } else {
      if (now >= opening.retry_at) {
        opening.retry_at = now + kOpenRetry;
        if (table_.ready()) try_opening(id, opening);
      }
      advance_at_ = std::min({advance_at_, opening.retry_at, opening.fail_at});
    }
  }
  const uint32_t asked = questions_;
  for (const auto& [id, why] : failures) {
    // An earlier event may have made the listener close this one, or take it over.
    const auto found = openings_.find(id);
    if (found == openings_.end() || found->second.number > asked) continue;
    close(id);
    listener_.on_open_failed(id, why);
  }
}

// Whether a majority has saved it, in a form that no clock undoes. An expiry gets that form only once a
// majority's own times have passed it, so that one wrong clock deletes nothing elsewhere.
bool Opener::settle(Erasure erasure, Opening& opening) {
  const MemberSet own = table_.has_saved_erasure_of(erasure.id) ? only(group_.self()) : 0;
  if (erasure.expired_wall == 0) return group_.is_majority(opening.erasing_for_good | own);
  if (!group_.is_majority(opening.erasing | only(group_.self()))) return false;
  MOEHUB_PROBE("records.expiry_made_final");
  erasure.make_final();
  table_.erase(erasure);
  opening.retry_at = 0;
  return false;
}

// The one gate before any reader's 404. Empty while the record may yet open.
std::optional<OpenFailure> Opener::judge_absence(const StreamId& id, Opening& opening, Micros now) {
  if (const std::optional<Erasure> erasure = table_.erasure_of(id)) {
    if (!settle(*erasure, opening)) return std::nullopt;
    if (erasure->is_about_every_attempt()) return OpenFailure::kNoSuchStream;
  } else if (opening.creation || opening.retry_at == 0 || table_.holds(id) ||
             !is_surely_lacked_by_majority(opening)) {
    return std::nullopt;
  }
  if (!opening.for_client) return OpenFailure::kNoSuchStream;
  // Any one member may hold a request whose outcome was unknown, and would pass it on.
  const MemberSet unheard = group_.peers() & ~opening.lacking;
  // A live peer may be too slow to answer, and then counts as away.
  if ((unheard & group_.alive()) != 0 && now < opening.fail_at) return std::nullopt;
  denials_.add(id);
  return unheard == 0 ? OpenFailure::kNoSuchStream : OpenFailure::kNotInReach;
}

void Opener::try_opening(const StreamId& id, Opening& opening) {
  if (Record* record = table_.find(id); record != nullptr && !table_.is_expired(*record)) {
    opening.sent = opening.creation.has_value();
    if (!is_new(*record, opening)) ask_if_kept(*record, opening);
    const bool unwatched = std::exchange(record->watch, WatchState::kOpening) == WatchState::kNone;
    if (record->ended()) return exchange_.announce(*record);
    if (unwatched) exchange_.reread(*record);
  } else if (table_.find_ended(id)) {
    table_.load(id);
  } else if (const std::optional<Erasure> erasure = table_.erasure_of(id)) {
    group_.send(group_.peers(), Erasures{.erasures = {*erasure}});
    exchange_.ask({.id = id, .number = opening.number, .erased = true});
  } else if (opening.creation) {
    try_creating(id, opening);
  } else {
    exchange_.ask({id, opening.number, opening.for_client});
    if (group_.size() == 1) advance_at_ = 0;
  }
}

void Opener::try_creating(const StreamId& id, Opening& opening) {
  const Request& request = opening.creation->origin.request;
  date_no_earlier(opening,
                  table_.pledges().earliest_date_for(id, request.owner, opening.creation->sent_wall));
  // A key's second stream, once made, would replace a first that only an absent member remembers.
  const bool may_be_older =
      opening.creation->origin.keyed && opening.creation->boots_mark != group_.boots_mark();
  const RecordQuestion question{.id = id,
                                .number = opening.number,
                                .sent_wall = opening.creation->sent_wall,
                                .owner = request.owner,
                                .created_wall = request.created_wall,
                                .may_be_older = may_be_older,
                                .copies_from_wall = opening.creation->copies_from_wall,
                                .sources = request.sources};
  // This member may have missed a cut-off, or an earlier attempt, whose deadline saving this would move.
  if (!may_create(opening) || (may_be_older && !group_.remembers_every_stream()))
    return exchange_.ask(question);
  if (Record* expired = table_.find(id)) {
    expired->watch = WatchState::kNone;
    return table_.release(*expired);
  }
  if (table_.committer().is_full()) return;
  if (!group_.has_majority() || !table_.budget().has_room_for(request.owner)) return;
  if (opening.sent || table_.pledges().is_overtaken(question)) return;
  table_.tally().stamp(opening.creation->origin, group_);
  opening.creation->origin.boots = group_.boots();
  opening.creation->origin.boots_came_first = opening.creation->boots_mark == group_.boots_mark();
  opening.made_first_copy = !opening.creation->origin.keyed;
  table_.absorb({id, opening.creation->origin});
  Record* record = table_.find(id);
  if (record == nullptr) return;
  opening.sent = true;
  // A follow-up's accepted ballot shows a member that has rebooted that it may have been acknowledged.
  if (opening.creation->may_differ || !request.sources.empty()) exchange_.nominate(*record);
  exchange_.push(*record);
}

void Opener::tell_listener() {
  exchange_.take_news(news_);
  for (const StreamId& id : news_) {
    Record* record = table_.find(id);
    if (record == nullptr) continue;
    record->has_news = false;
    if (record->watch == WatchState::kOpened) {
      listener_.on_changed(id);
    } else if (record->watch == WatchState::kOpening && !table_.is_expired(*record) &&
               (record->ended() ||
                (is_read_from_majority(*record, group_) && is_attempt_chosen(*record, group_))) &&
               is_kept_by_majority(*record)) {
      record->watch = WatchState::kOpened;
      openings_.erase(id);
      listener_.on_opened(id);
    }
  }
}

}  // namespace moehub
