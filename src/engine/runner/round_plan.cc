#include "engine/runner/round_plan.h"

#include <algorithm>
#include <cmath>

#include "base/divide_up.h"
#include "base/probe.h"
#include "engine/tuning/costs.h"
#include "engine/tuning/rounds.h"
#include "plan/stage_costs.h"
#include "protocol/scheduling.h"

namespace moehub {
namespace {

// Over an early row's. Late in a long prompt, attention is most of it.
double row_cost(const RoundFacts& facts, bool is_shared = false) {
  // Of the last layer, a crew makes only the keys and values.
  const ModelConfig& model = facts.model;
  const bool skips_a_full_layer = is_shared && model.attends_to_all(model.layers - 1);
  const double part_attended = 1 - 1.0 * skips_a_full_layer * model.full_attention_period / model.layers;
  return std::max(
      1.0, 0.75 + part_attended * attention_at(model, facts.piece.position) / kOtherWorkOverProjections);
}

bool is_long(const WaitingPiece& piece) { return piece.rows_after > kShortPromptRows; }

double rows_of_a_crew(const RoundFacts& facts) {
  return is_long(facts.piece) ? 2 * kRowsOfACrew : kRowsOfACrew;
}

// For all the team's prompts together.
double prompt_rows_in_a_round(const RoundFacts& facts) {
  const uint32_t room = std::max(facts.team.streams, facts.planned_streams);
  return std::max(kPromptRowsForAStream * room + (room - facts.team.streams), kRowsOfACrew);
}

// Equal slices take no more rounds.
uint32_t slice_of(const RoundFacts& facts, double usual_rows, double least_rows) {
  const uint32_t piece = prompt_rows_in_a_pass(facts.model);
  const double backlog = std::max(1.0, facts.piece.ready_rows / (2.0 * piece));
  const double fair_rows = prompt_rows_in_a_round(facts) / std::max(facts.team.prompts, 1U);
  const double rows = std::min(usual_rows * backlog, std::max(fair_rows, kRowsInACrowd * backlog));
  const uint32_t most =
      facts.team.streams == 0
          ? piece
          : std::min<double>(std::max(rows * facts.piece.share / kUsualPromptShare, least_rows), piece);
  const uint32_t left = facts.piece.rows;
  return left <= most ? most : divide_up(left, divide_up(left, most));
}

// Over slow links a round is mostly wire, and so many rows fit in the prompts' share of its time.
uint32_t rows_beside_the_wire(const RoundFacts& facts) {
  const uint32_t prompts = std::max(facts.team.prompts, 1U);
  const double row_us =
      facts.costs.attention_row_us.value_or(0) * kDenseOverAttention * row_cost(facts) + kTeamRowUs * prompts;
  const double share = facts.piece.share;
  return std::min(facts.costs.round_trip_us * share / (100 - share) / row_us,
                  kMostPiecesInARound * prompt_rows_in_a_pass(facts.model) / prompts);
}

// A server's time for its part of a batch.
double experts_us(const RoundFacts& facts, double rows) {
  return facts.costs.experts.ns(experts_reached(facts.model, rows), rows * facts.model.experts_per_token) /
         facts.servers / 1000;
}

// A long prompt is in so many rounds that they set the p99 gap.
bool goes_by_time(const RoundFacts& facts) {
  return is_long(facts.piece) && facts.team.streams > 0 && facts.costs.attention_row_us > 0;
}

// Of a layer's time.
double rows_in_the_usual_share(const RoundFacts& facts, uint32_t crew) {
  const double streams = facts.team.streams;
  const double dense_row_us = kDenseOverAttention * *facts.costs.attention_row_us;
  const double bare_layer_us = facts.costs.round_trip_us + experts_us(facts, streams) +
                               dense_row_us * (streams / facts.runners + kDenseRowsWorthARead);
  const double experts_row_us =
      (experts_us(facts, streams + kRowsAlone) - experts_us(facts, streams)) / kRowsAlone;
  // Other prompts are on other runners, but share the experts.
  const double row_us = dense_row_us * row_cost(facts, crew > 1) / crew + experts_row_us * facts.team.prompts;
  return bare_layer_us * kUsualPromptShare / (100 - kUsualPromptShare) / row_us;
}

uint32_t slice_rows(const RoundFacts& facts, uint32_t crew) {
  const double usual = crew == 1 ? kRowsAlone : crew * kRowsOfAPart * kMostPartStretch;
  const double affordable =
      goes_by_time(facts) ? rows_in_the_usual_share(facts, crew) : usual / row_cost(facts);
  const double rows = std::min({usual, affordable, rows_of_a_crew(facts)});
  // Where few runners have many streams each, more prompts come to each too.
  const uint32_t slice = slice_of(facts, std::max(rows, facts.streams / row_cost(facts)),
                                  std::max(kLeastSliceRows, crew * kLeastSliceRows / 2));
  return std::max(slice, rows_beside_the_wire(facts));
}

uint32_t wanted_crew(const RoundFacts& facts) {
  // A crew takes from only one piece in a round.
  if (std::min(rows_beside_the_wire(facts), facts.piece.ready_rows) > facts.piece.rows) return 1;
  // A crew's messages grow with the square of its size, so a thin slice gets a small one.
  const bool by_time = goes_by_time(facts);
  const double most_rows = by_time
                               ? std::min(rows_of_a_crew(facts), rows_in_the_usual_share(facts, kLargestCrew))
                               : rows_of_a_crew(facts);
  const uint32_t rows = std::min(slice_of(facts, most_rows, kLeastSliceRows), facts.piece.rows);
  const uint32_t parts =
      std::ceil(rows / std::max(kRowsOfAPart / row_cost(facts, by_time), kLeastSliceRows / 2));
  const uint32_t crew = std::clamp(parts, by_time ? 2U : 1U, kLargestCrew);
  if (!facts.costs.attention_row_us) return crew;
  // Each layer has to wait for the keys and values. A short prompt beside streams would otherwise go in
  // thinner slices, and the others would wait only for those rows' attention.
  const double spread_rows = rows * (1 - 1.0 / crew);
  const double saved_rows = is_long(facts.piece) || facts.team.streams == 0
                                ? kDenseOverAttention * spread_rows
                                : spread_rows - rows + std::min(rows, slice_rows(facts, 1));
  const double saved_us = saved_rows * row_cost(facts) * *facts.costs.attention_row_us;
  return saved_us > facts.costs.idle_round_trip_us / 2.0 ? crew : 1;
}

bool is_quicker_alone(const RoundFacts& facts, uint32_t rows) {
  const double rows_passed_on = rows * facts.model.experts_per_token * (1 - 1.0 / facts.servers);
  const double saved_ns =
      facts.costs.experts.ns(reads_saved_by_sharing(facts.model, rows, facts.servers), rows_passed_on);
  return saved_ns / 1000 < exchange_us(facts.costs.round_trip_us, 0, facts.servers);
}

// A single batch leaves the workers idle for a round trip, less their shared experts. Two fill that time, but
// both read the experts.
bool gains_by_two(const RoundFacts& facts, double rows) {
  if (!facts.costs.attention_row_us) return false;
  const double shared_us = (kDenseOverAttention - 1) * *facts.costs.attention_row_us *
                           (rows / facts.runners + kDenseRowsWorthARead);
  return facts.costs.idle_round_trip_us - shared_us >
         2 * experts_us(facts, rows / 2) - experts_us(facts, rows);
}

// Dividing the runners, rather than each one's streams, adds no messages and no reads of dense weights. The
// first few join the prompts, until the micro-batches are even.
uint32_t micro_batch_of_streams(const RoundFacts& facts) {
  const double prompt_rows = std::min(facts.team.prompts * kRowsAlone, prompt_rows_in_a_round(facts));
  if (!gains_by_two(facts, facts.team.streams + prompt_rows)) return 0;
  if (facts.piece.rows > 0) return 1;
  const double streams_before = (facts.place + 0.5) * facts.team.streams / facts.runners;
  return 2 * streams_before + prompt_rows < facts.team.streams ? 0 : 1;
}

}  // namespace

RoundPlan plan_round(const RoundFacts& facts, uint32_t largest_crew) {
  RoundPlan plan{.micro_batch_of_streams = micro_batch_of_streams(facts)};
  if (facts.piece.rows > 0) {
    if (goes_by_time(facts)) MOEHUB_PROBE("engine.slice_planned_by_time");
    plan.crew = std::min(wanted_crew(facts), largest_crew);
    plan.slice_rows = slice_rows(facts, plan.crew);
  }
  plan.is_quicker_alone =
      is_quicker_alone(facts, facts.streams + std::min(plan.slice_rows, facts.piece.ready_rows));
  return plan;
}

}  // namespace moehub
