#include "model/logit_slice.h"

#include <algorithm>
#include <array>

#include "base/wiping.h"
#include "kernels/rows.h"

namespace moehub {
namespace {

// Of the largest vocabulary.
constexpr int64_t kMostCount = 1 << 18;
constexpr int64_t kMostMass = kMostCount << 22;
constexpr uint64_t kMostFineMass = kMostCount << 30;

bool is_logit(int32_t logit) { return logit >= kForbiddenLogit && logit <= -kForbiddenLogit; }

bool weighs(Softmax softmax, int32_t logit) {
  constexpr int32_t kHighestRate = softmax_rate(1);
  return is_logit(softmax.best) && softmax.rate >= 0 && softmax.rate <= kHighestRate &&
         logit >= softmax.lowest() && logit <= softmax.best;
}

bool is_tally(Tally tally) {
  return tally.count >= 0 && tally.count <= kMostCount && tally.mass >= 0 && tally.mass <= kMostMass;
}

std::span<int32_t> gathered(const SamplingKernels& kernel, Logits logits, LogitRange range) {
  thread_local ThreadScratch<Rows<int32_t>> scratch;
  scratch.reshape(1, round_up(logits.size(), kTile));
  return {scratch[0], kernel.gather(logits, range, scratch[0])};
}

}  // namespace

bool SliceQuestion::is_sound() const {
  if (survey && !survey->window.empty() &&
      !(weighs(survey->softmax, survey->window.low) && weighs(survey->softmax, survey->window.high)))
    return false;
  return (!opening || weighs({0, opening->rate}, 0)) && (!survey || weighs(survey->softmax, survey->floor)) &&
         (!pick || (weighs(pick->softmax, pick->cutoff.logit) && pick->point >= 0)) &&
         is_logit(fine_mass_below.value_or(0));
}

bool SliceAnswer::is_sound(const SliceQuestion& question, IdRange ids) const {
  const auto is_ours = [&](RawLogit it) { return ids.contains(it.token) && is_logit(it.logit); };
  bool must_pick = question.pick.has_value();
  if (const std::optional<Opening>& opening = question.opening) {
    must_pick |= opening->picks_best || (opening->picks && ids.contains(*opening->picks));
    if (weighty.empty() || !is_logit(weighty.low) || !is_logit(weighty.high) ||
        std::ssize(sketch) > Buckets::kMost || likeliest.size() != std::min(opening->likeliest, ids.count))
      return false;
  }
  if (question.survey && !(tallies && is_tally(tallies->all) && is_tally(tallies->above) &&
                           is_tally(tallies->through) && is_tally({0, tallies->floor_mass})))
    return false;
  return (picked ? is_ours(*picked) : !must_pick) && std::ranges::all_of(likeliest, is_ours) &&
         std::ssize(buckets) <= Buckets::kMost && std::ranges::all_of(buckets, is_tally) &&
         (!question.fine_mass_below || (fine_mass && *fine_mass <= kMostFineMass));
}

void LogitSlice::begin(std::span<int32_t> logits, Token first, const std::optional<Steering>& steering) {
  logits_ = logits;
  first_ = first;
  raw_.clear();
  if (!steering) return;
  if (steering->is_scored) raw_.assign(logits.begin(), logits.end());
  steering->apply(logits, first);
}

void LogitSlice::answer(const SamplingKernels& kernel, const SliceQuestion& question,
                        SliceAnswer& out) const {
  out.sketch.clear();
  out.likeliest.clear();
  out.tallies.reset();
  out.listed.clear();
  out.buckets.clear();
  out.picked.reset();
  out.fine_mass.reset();
  if (question.opening) open(kernel, *question.opening, out);
  if (question.survey) survey(kernel, *question.survey, out);
  if (const std::optional<Pick>& pick = question.pick)
    out.picked = raw_at(kernel.place_at(logits_, pick->softmax, pick->cutoff, pick->point));
  if (question.fine_mass_below) out.fine_mass = fine_mass(raw(), *question.fine_mass_below);
}

void LogitSlice::open(const SamplingKernels& kernel, const Opening& opening, SliceAnswer& out) const {
  const LogitRange extent = kernel.extent(logits_);
  const Softmax softmax{extent.high, opening.rate};
  out.weighty = {std::max(extent.low, softmax.lowest()), extent.high};
  find_likeliest(raw(), first_, opening.likeliest, out.likeliest);
  if (opening.picks_best) out.picked = raw_at(kernel.place_at(logits_, softmax, {softmax.best}, 0));
  if (opening.picks && *opening.picks - first_ < logits_.size()) out.picked = raw_at(*opening.picks - first_);
  if (opening.sketch == Opening::Sketch::kNone) return;

  const Buckets buckets = Buckets::covering(out.weighty);
  std::array<Tally, Buckets::kMost> tallies{};
  kernel.add_to_buckets(gathered(kernel, logits_, out.weighty), softmax, buckets, tallies.data());
  for (const Tally& tally : std::span(tallies).first(buckets.index_of(out.weighty.low) + 1))
    out.sketch.push_back(Rough::of(opening.sketch == Opening::Sketch::kCounts ? tally.count : tally.mass));
}

void LogitSlice::survey(const SamplingKernels& kernel, const Survey& survey, SliceAnswer& out) const {
  const auto& [softmax, window, floor, most_listed] = survey;
  const int32_t lowest = softmax.lowest();
  // Usually so few that only this pass and the next are long.
  std::span<int32_t> near;
  if (!window.empty()) near = gathered(kernel, logits_, {window.low, softmax.best});
  const bool all_are_near = !window.empty() && window.low == lowest;
  WindowTallies& tallies = out.tallies.emplace();
  tallies.all = kernel.tally_from(all_are_near ? near : logits_, softmax, lowest);
  tallies.floor_mass = floor == lowest ? tallies.all.mass : kernel.tally_from(logits_, softmax, floor).mass;
  if (near.empty()) return;

  tallies.through = all_are_near ? tallies.all : kernel.tally_from(near, softmax, window.low);
  if (window.high < softmax.best) {
    tallies.above = kernel.tally_from(near, softmax, window.high + 1);
    near = near.first(kernel.gather(near, window, near.data()));
  }
  if (near.size() <= most_listed) return out.listed.assign(near.begin(), near.end());
  out.buckets.resize(Buckets::kMost);
  kernel.add_to_buckets(near, softmax, Buckets::covering(window), out.buckets.data());
}

}  // namespace moehub
