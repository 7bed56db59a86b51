#include "engine/hub/row_survey.h"

#include "engine/tuning/waits.h"
#include "protocol/block_names.h"

namespace moehub {

void RowSurvey::on_message(const Envelope& envelope, uint64_t era, Micros now) {
  envelope.handle<AskRows>([&](AskRows& ask) {
    surveys_[ask.question] = {.wanted_blocks = static_cast<uint32_t>(ask.names.size()),
                              .doubt_at = now + waits::kLocateRepeat,
                              .give_up_at = now + patience_for_rows(ask.names.size()),
                              .unanswered = routes_.runners()};
    const OfferRows question{ask.question, in_era(std::move(ask.names), era)};
    for (const Address runner : routes_.runners()) transport_.send(runner, question);
  });
  envelope.handle<RowsOffered>([&](const RowsOffered& answer) { on_offered(envelope.from, answer); });
}

void RowSurvey::on_offered(Address from, const RowsOffered& answer) {
  const auto found = surveys_.find(answer.question);
  if (found == surveys_.end() || routes_.runners().empty()) return;
  Survey& survey = found->second;
  std::erase(survey.unanswered, from);
  survey.found_blocks = std::max(survey.found_blocks, answer.coming_blocks);
  if (answer.offers.empty()) return;
  for (const SpanOffer& offer : answer.offers) survey.offers.push_back({from, offer});
  if (const auto start =
          find_start_point(survey.offers, routes_.wanted(0), survey.wanted_blocks * kBlockRows))
    survey.found_blocks = std::max(survey.found_blocks, start->position / kBlockRows);
}

bool RowSurvey::is_over(const Survey& survey, Micros now) const {
  return now >= survey.give_up_at || survey.found_blocks >= survey.wanted_blocks ||
         std::ranges::none_of(survey.unanswered, [this](Address runner) {
           return routes_.standing(runner) == RouteTable::Standing::kSound;
         });
}

Micros RowSurvey::poll(Micros now) {
  Micros next = kNever;
  for (auto entry = surveys_.begin(); entry != surveys_.end();) {
    auto& [question, survey] = *entry;
    if (is_over(survey, now)) {
      transport_.send(Address::of(transport_.self().node()), RowsHeld{question, survey.found_blocks});
      entry = surveys_.erase(entry);
      continue;
    }
    if (now >= survey.doubt_at) {
      survey.doubt_at = kNever;
      for (const Address runner : survey.unanswered) watch_.doubt(runner, waits::kLocateRepeat, now);
    }
    next = std::min({next, survey.doubt_at, survey.give_up_at});
    ++entry;
  }
  return next;
}

}  // namespace moehub
