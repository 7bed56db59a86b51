#include "streams/replication/voucher.h"

#include <algorithm>

#include "streams/erasure/follow_up_finder.h"

namespace moehub {

void Voucher::on_message(Seat from, const Envelope& envelope) {
  envelope.handle<AskIfKept>([&](AskIfKept& ask) { say_if_kept(from, std::move(ask)); });
  envelope.handle<AskRecords>([&](const AskRecords& asks) { say_what_is_lacked(from, asks); });
}

void Voucher::say_if_kept(Seat to, AskIfKept ask) {
  if (const auto erasure =
          table_.erasure_over(ask.question.id, ask.owner, ask.created_wall, ask.ended, ask.sources)) {
    group_.send(only(to), Erasures{.erasures = {*erasure}});
  } else if (!table_.may_have_expired(ask.question.id, ask.created_wall, ask.expires_wall) &&
             group_.trust_for({.request = {.sources = std::move(ask.sources)},
                               .boots = std::move(ask.boots),
                               .keyed = ask.keyed}) != Trust::kNone) {
    group_.send(only(to), StillKept{ask.question});
  }
}

void Voucher::say_what_is_lacked(Seat to, const AskRecords& asks) {
  Erasures gone;
  RecordsLacked lacked{.current = group_.current()};
  for (RecordQuestion question : asks.questions) {
    if (question.number == 0 || table_.holds(question.id)) continue;
    if (question.erased && !table_.has_saved_erasure_of(question.id)) continue;
    if (question.created_wall != 0) {
      // Its maker's machine may have been suspended, and would give it a life that is partly over.
      if (question.created_wall < group_.wall() - oldest_date_) continue;
      question.created_wall =
          std::max(question.created_wall,
                   table_.pledges().earliest_date_for(question.id, question.owner, question.sent_wall));
      if (!table_.pledges().note_date(question.id, question.owner, question.created_wall)) continue;
    }
    if (const std::optional<Erasure> erasure = table_.erasure_of(question.id)) {
      gone.erasures.push_back(*erasure);
      question.rests_on_time = erasure->expired_wall != 0;
    } else if (question.sent_wall < denials_.wall_of(question.id, group_.session(to)) ||
               table_.pledges().is_overtaken(question) ||
               (question.may_be_older && !group_.remembers_every_stream()) ||
               may_lack_an_erasure_of(question.sources, group_, table_)) {
      continue;
    } else if (question.for_client) {
      if (opener_.is_creating(question.id)) continue;
      denials_.add(question.id, group_.session(to));
    }
    question.sources.clear();
    lacked.questions.push_back(std::move(question));
  }
  if (!gone.erasures.empty()) group_.send(only(to), gone);
  if (!lacked.questions.empty()) group_.send(only(to), lacked);
}

}  // namespace moehub
