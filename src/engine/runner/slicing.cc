#include "engine/runner/slicing.h"

#include <algorithm>
#include <cmath>

#include "protocol/scheduling.h"

namespace moehub {
namespace {

// At a short context. Fewer would delay the first token too much, even if one runner has to take them all.
constexpr double kRowsAlone = 88;
// What one runner can add to a round while the others' shared experts hide its lateness.
constexpr double kRowsOfAPart = 18;
// A crew that is short of aides takes more each, rather than another round.
constexpr double kStretch = 2;
// All streams also wait for these rows' experts, so a crew takes no more of a short prompt.
constexpr double kRowsOfACrew = 144;
// Prompts that come together share a round of this many rows for each stream, so that the gaps stay even.
constexpr double kRowsForAStream = 1.7;
// But none gets fewer than this: slower prompts would meet still more others.
constexpr double kRowsInACrowd = 72;
constexpr double kLeastRows = 8;

constexpr uint32_t divide_up(uint32_t value, uint32_t parts) { return (value + parts - 1) / parts; }

// Over an early row's. Late in a long prompt, attention is most of it.
double row_cost(const Slicing& it) {
  // A runner's other work for a row, with its shared expert, over its projections.
  constexpr double kOtherWork = 2.5;
  return std::max(1.0, 0.75 + attention_at(it.model, it.load.piece_position) / kOtherWork);
}

double rows_of_a_crew(const Slicing& it) {
  return it.load.rows_after_piece > kShortPromptRows ? 2 * kRowsOfACrew : kRowsOfACrew;
}

double fair_rows(const Slicing& it) {
  const double round = kRowsForAStream * std::max(it.team.streams, it.planned_streams);
  return std::max(round - it.team.streams, kRowsOfACrew) / std::max(it.team.prompts, 1U);
}

// Equal slices take no more rounds.
uint32_t slice_of(const Slicing& it, double usual_rows, double least_rows) {
  const uint32_t piece = prompt_rows_in_a_pass(it.model);
  const double backlog = std::max(1.0, it.load.pieces.ready_rows / (2.0 * piece));
  const double rows = std::min(usual_rows * backlog, std::max(fair_rows(it), kRowsInACrowd * backlog));
  const uint32_t most =
      it.team.streams == 0
          ? piece
          : std::min<double>(std::max(rows * it.share / kUsualPromptShare, least_rows), piece);
  const uint32_t left = it.load.piece_rows;
  return left <= most ? most : divide_up(left, divide_up(left, most));
}

// Over slow links a round is mostly wire, and so many rows fit in the prompts' share of its time.
uint32_t rows_beside_the_wire(const Slicing& it) {
  // For one row's experts and messages in a layer, which all runners wait for.
  constexpr double kTeamRowUs = 10;
  constexpr double kMostPiecesInARound = 6;
  const uint32_t prompts = std::max(it.team.prompts, 1U);
  const double row_us = it.load.layer_row_us.value_or(0) * row_cost(it) + kTeamRowUs * prompts;
  return std::min(1.0 * it.round_trip_us * it.share / (100 - it.share) / row_us,
                  kMostPiecesInARound * prompt_rows_in_a_pass(it.model) / prompts);
}

}  // namespace

uint32_t Slicing::runners_wanted() const {
  // A crew takes from only one piece in a round.
  if (std::min(rows_beside_the_wire(*this), load.pieces.ready_rows) > load.piece_rows) return 1;
  const uint32_t most = std::min(slice_of(*this, rows_of_a_crew(*this), kLeastRows), load.piece_rows);
  const uint32_t parts = std::ceil(most / std::max(kRowsOfAPart / row_cost(*this), kLeastRows / 2));
  const uint32_t runners = std::clamp(parts, 1U, kLargestCrew);
  if (!load.layer_row_us) return runners;
  // Each layer may have to wait for the keys and values, but for what its decoding rows hide.
  const double saved_us = (most * (1 - 1.0 / runners) * row_cost(*this) + own_streams) * *load.layer_row_us;
  return saved_us > round_trip_us / 2.0 ? runners : 1;
}

uint32_t Slicing::rows(uint32_t runners) const {
  const double usual = runners == 1 ? kRowsAlone : runners * kRowsOfAPart * kStretch;
  const double rows = std::min(usual / row_cost(*this), rows_of_a_crew(*this));
  // Where few runners have many streams each, more prompts come to each too.
  const uint32_t slice = slice_of(*this, std::max(rows, own_streams / row_cost(*this)),
                                  std::max(kLeastRows, runners * kLeastRows / 2));
  return std::max(slice, rows_beside_the_wire(*this));
}

}  // namespace moehub
