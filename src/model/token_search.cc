#include "model/token_search.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/wiping.h"
#include "kernels/rows.h"
#include "model/cutoff_guess.h"

namespace moehub {
namespace {

WindowTallies tallies_of(const SliceAnswer& answer) { return answer.tallies.value_or(WindowTallies()); }

WindowTallies sum_of(std::span<const SliceAnswer> answers) {
  WindowTallies sum;
  for (const SliceAnswer& answer : answers) {
    const auto [all, above, through, floor_mass] = tallies_of(answer);
    sum = {sum.all + all, sum.above + above, sum.through + through, sum.floor_mass + floor_mass};
  }
  return sum;
}

// Padded for the kernels, and valid until the next call.
std::span<int32_t> listed_in(std::span<const SliceAnswer> answers) {
  thread_local ThreadScratch<Rows<int32_t>> scratch;
  size_t count = 0;
  for (const SliceAnswer& answer : answers) count += answer.listed.size();
  scratch.reshape(1, round_up(count, kTile));
  int32_t* next = scratch[0];
  for (const SliceAnswer& answer : answers) next = std::ranges::copy(answer.listed, next).out;
  return {scratch[0], count};
}

LogitRange overlap(LogitRange a, LogitRange b) { return {std::max(a.low, b.low), std::min(a.high, b.high)}; }

// Weights never rise as logits fall.
int32_t least_logit_weighing(Softmax softmax, int32_t weight) {
  LogitRange range{softmax.lowest(), softmax.best};
  while (weight > 0 && range.low < range.high) {
    const int32_t middle = range.low + (range.high - range.low) / 2;
    range =
        softmax.weight(middle) >= weight ? LogitRange{range.low, middle} : LogitRange{middle + 1, range.high};
  }
  return range.low;
}

}  // namespace

TokenSearch::TokenSearch(const SamplingKernels& kernel, const Draw& draw, uint32_t vocabulary,
                         uint32_t most_listed)
    : kernel_(&kernel),
      sampling_(draw.sampling),
      min_p_(draw.steered.extras != nullptr ? draw.steered.extras->min_p : 0),
      position_(draw.position),
      survey_{.most_listed = most_listed} {
  if (sampling_.top_k >= vocabulary) sampling_.top_k = 0;
  Opening& opening = question_.opening.emplace();
  if (const Extras* extras = draw.steered.extras; extras != nullptr && extras->top_logprobs)
    opening.likeliest = scores_.emplace(Scores{*extras->top_logprobs}).wanted();
  if (position_ < draw.steered.prompt_length) {
    opening.picks = draw.steered.text[position_];
  } else if (sampling_.temperature == 0) {
    opening.picks_best = true;
  } else {
    opening.rate = softmax_rate(sampling_.temperature);
    if (most_listed < vocabulary && sampling_.top_p < Sampling::kOne)
      opening.sketch = Opening::Sketch::kMasses;
    if (most_listed < vocabulary && sampling_.top_k != 0) opening.sketch = Opening::Sketch::kCounts;
  }
}

void TokenSearch::hear(Answers answers) {
  const SliceQuestion asked = std::exchange(question_, {});
  hear_scores(asked, answers);
  if (asked.opening) hear_opening(*asked.opening, answers);
  if (asked.survey) hear_survey(answers);
  if (asked.pick) chosen_ = answers[picking_slice_].picked.value_or(chosen_);
}

void TokenSearch::append_entry(std::vector<uint32_t>& words) const {
  if (scores_) scores_->append(chosen_.logit, words);
  words.push_back(chosen_.token);
  check_tables();
}

void TokenSearch::hear_scores(const SliceQuestion& asked, Answers answers) {
  if (!scores_ || (!asked.opening && !asked.fine_mass_below)) return;
  Scores& scores = *scores_;
  for (const SliceAnswer& answer : answers) {
    for (const RawLogit next : answer.likeliest) note_if_likeliest(next, scores.wanted(), scores.likeliest);
    scores.fine_mass += answer.fine_mass.value_or(0);
  }
  if (asked.opening) question_.fine_mass_below = scores.likeliest.front().logit;
}

void TokenSearch::hear_opening(const Opening& opening, Answers answers) {
  const SliceAnswer& best = *std::ranges::max_element(
      answers, {}, [](const SliceAnswer& it) { return std::pair(it.picked.has_value(), it.weighty.high); });
  if (best.picked) {
    chosen_ = *best.picked;
    return;
  }
  const Softmax softmax = survey_.softmax = {best.weighty.high, opening.rate};
  survey_.floor = least_logit_weighing(softmax, least_weight(min_p_));
  bracket_ = {softmax.lowest(), softmax.best};
  if (opening.sketch == Opening::Sketch::kMasses) {
    survey_.window = CutoffGuess(answers, softmax, opening.sketch).around_top_p(sampling_.top_p);
  } else if (opening.sketch == Opening::Sketch::kCounts) {
    survey_.window = CutoffGuess(answers, softmax, opening.sketch).around_top_k(sampling_.top_k);
    // Then the same window holds top_p's cutoff.
    if (2 * sampling_.top_k <= survey_.most_listed) survey_.window.high = softmax.best;
  } else if (sampling_.top_k != 0 || sampling_.top_p < Sampling::kOne) {
    survey_.window = bracket_;
  }
  question_.survey = survey_;
}

void TokenSearch::hear_survey(Answers answers) {
  const Softmax softmax = survey_.softmax;
  if (!top_k_) {
    const Tally all = sum_of(answers).all;
    const bool keeps_all = sampling_.top_k == 0 || sampling_.top_k >= all.count;
    top_k_ = keeps_all ? Kept{{INT32_MIN}, all.mass} : keep_enough(answers, &Tally::count, sampling_.top_k);
    if (!top_k_) return;
    bracket_ = {std::max(softmax.lowest(), top_k_->cutoff.logit), softmax.best};
  }
  const auto wanted = static_cast<int64_t>(nucleus_mass(std::max<int64_t>(top_k_->mass, 1), sampling_.top_p));
  const std::optional<Kept> kept =
      wanted < top_k_->mass ? keep_enough(answers, &Tally::mass, wanted) : top_k_;
  if (kept) pick(answers, *kept);
}

std::optional<TokenSearch::Kept> TokenSearch::keep_enough(Answers answers, Measure measure, int64_t wanted) {
  const auto ask_about = [&](LogitRange range) {
    survey_.window = bracket_ = overlap(bracket_, range);
    question_.survey = survey_;
    return std::nullopt;
  };
  const Softmax softmax = survey_.softmax;
  const WindowTallies sum = sum_of(answers);
  LogitRange range = survey_.window;
  Tally above = sum.above;
  if (wanted <= above.*measure) return ask_about({range.high + 1, softmax.best});
  if (wanted > sum.through.*measure) return ask_about({softmax.lowest(), range.low - 1});

  std::span<int32_t> listed = listed_in(answers);
  if (range.low < range.high && above.count + std::ssize(listed) < sum.through.count) {
    const Buckets buckets = Buckets::covering(range);
    std::array<Tally, Buckets::kMost> tallies{};
    listed = listed.first(kernel_->gather(listed, range, listed.data()));
    kernel_->add_to_buckets(listed, softmax, buckets, tallies.data());
    for (const SliceAnswer& answer : answers)
      std::ranges::transform(answer.buckets, tallies, tallies.begin(), std::plus());
    int32_t index = 0;
    while (index + 1 < Buckets::kMost && (above + tallies[index]).*measure < wanted)
      above = above + tallies[index++];
    return ask_about(overlap(range, buckets.range_of(index)));
  }

  // Bisects, and drops the half that the cutoff is not in, so that only the first few passes are long.
  while (range.low < range.high && listed.size() != 1) {
    const int32_t middle = range.high - (range.high - range.low) / 2;
    const Tally through = above + kernel_->tally_from(listed, softmax, middle);
    if (through.*measure >= wanted) {
      range.low = middle;
    } else {
      range.high = middle - 1;
      above = through;
    }
    listed = listed.first(kernel_->gather(listed, range, listed.data()));
  }
  const int32_t logit = listed.empty() ? range.low : std::min(std::max(listed[0], range.low), range.high);
  const Tally each{1, softmax.weight(logit)};
  const int64_t ties = (wanted - above.*measure - 1) / std::max<int64_t>(each.*measure, 1) + 1;
  return Kept{{logit, static_cast<uint32_t>(ties)}, above.mass + ties * each.mass};
}

// The cutoff is in the window that `answers` are about, or else below the floor.
void TokenSearch::pick(Answers answers, Kept kept) {
  const Softmax softmax = survey_.softmax;
  const bool ends_at_floor = kept.cutoff.logit < survey_.floor;
  if (ends_at_floor) kept = {{survey_.floor}, sum_of(answers).floor_mass};
  Pick pick{softmax, kept.cutoff, static_cast<int64_t>(draw_below(kept.mass, sampling_.seed, position_))};
  for (picking_slice_ = 0; picking_slice_ + 1 < answers.size(); ++picking_slice_) {
    const WindowTallies tallies = tallies_of(answers[picking_slice_]);
    int64_t mass = tallies.floor_mass;
    int64_t ties = 0;
    if (!ends_at_floor) {
      // A window of one logit needs no list.
      const Logits listed = listed_in(answers.subspan(picking_slice_, 1));
      const int32_t logit = pick.cutoff.logit;
      const Tally above = tallies.above + kernel_->tally_from(listed, softmax, logit + 1);
      const Tally through = logit == survey_.window.low
                                ? tallies.through
                                : tallies.above + kernel_->tally_from(listed, softmax, logit);
      ties = std::min<int64_t>(through.count - above.count, pick.cutoff.ties);
      mass = above.mass + ties * softmax.weight(logit);
    }
    if (pick.point < mass) break;
    pick.point -= mass;
    pick.cutoff.ties -= ties;
  }
  question_.pick = pick;
}

}  // namespace moehub
