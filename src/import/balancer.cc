#include "import/balancer.h"

#include <algorithm>
#include <cmath>

namespace moehub {
namespace {

// A channel that is out by one octave costs nothing measurable, and a trained model's own unevenness is
// best left alone (journal/balancing-channels.md).
constexpr int kLeastShift = 2;
constexpr int kMostShift = 64;

// Moving an octave from maker to user divides the ratio of their energies by 16. This rounds to the nearest.
int8_t shift_for(double ratio_over_usual) {
  const int shift = std::clamp((std::ilogb(ratio_over_usual) + 2) >> 2, -kMostShift, kMostShift);
  return static_cast<int8_t>(std::abs(shift) < kLeastShift ? 0 : shift);
}

std::vector<int8_t> shifts_between(const std::vector<double>& made, const std::vector<double>& used) {
  const auto is_live = [&](size_t channel) { return made[channel] > 0 && used[channel] > 0; };
  std::vector<double> ratios;
  for (size_t channel = 0; channel < made.size(); ++channel) {
    if (is_live(channel)) ratios.push_back(made[channel] / used[channel]);
  }
  std::ranges::sort(ratios);
  std::vector<int8_t> shifts(made.size());
  for (size_t channel = 0; channel < made.size(); ++channel) {
    if (is_live(channel))
      shifts[channel] = shift_for(made[channel] / used[channel] / ratios[ratios.size() / 2]);
  }
  return shifts;
}

}  // namespace

Balancer::Balancer(const Checkpoint& checkpoint, const Recipes& recipes) : checkpoint_(checkpoint) {
  for (const auto& [name, recipe] : recipes) {
    for (const Ingredient& ingredient : recipe.ingredients) {
      if (!ingredient.channels) continue;
      Link& link = links_[ingredient.channels->link];
      (ingredient.channels->makes ? link.maker : link.user) = {&ingredient, recipe.norm.gains};
    }
  }
}

Result<std::vector<double>> Balancer::energies(const End& end) const {
  const Ingredient& ingredient = *end.ingredient;
  const ChannelEnd& channels = ingredient.channels.value();
  std::vector<float> gains(ingredient.columns(), 1);
  if (!end.gains.empty()) {
    if (const Result<> read = checkpoint_.read(end.gains, 0, gains); !read)
      return tl::unexpected(read.error());
  }
  std::vector<double> of_lines(channels.along_columns ? gains.size() : ingredient.rows);
  const auto add = [&](const WeightRow& row) -> Result<> {
    for (size_t column = 0; column < gains.size(); ++column) {
      const double weight = row.multiplier * row.weights[column] * gains[column];
      of_lines[channels.along_columns ? column : row.number] += weight * weight;
    }
    if (!channels.along_columns) of_lines[row.number] += row.bias * row.bias;
    return {};
  };
  return for_each_row(checkpoint_, ingredient, add).map([&] {
    std::vector<double> of_channels(of_lines.size() / channels.span * channels.period);
    for (size_t line = 0; line < of_lines.size(); ++line)
      of_channels[channels.channel(line)] += of_lines[line];
    return of_channels;
  });
}

Result<Balancer::Shifts> Balancer::shifts_of(const std::string& link) const {
  if (const std::lock_guard lock(mutex_); shifts_.contains(link)) return shifts_.at(link);
  const auto made = energies(links_.at(link).maker);
  if (!made) return tl::unexpected(made.error());
  return energies(links_.at(link).user).map([&](const std::vector<double>& used) {
    Shifts shifts = shifts_between(*made, used);
    const std::lock_guard lock(mutex_);
    return shifts_[link] = std::move(shifts);
  });
}

Result<> Balancer::for_each_balanced_row(const Ingredient& ingredient, const RowVisitor& visit) const {
  if (!ingredient.channels) return for_each_row(checkpoint_, ingredient, visit);
  const ChannelEnd& channels = *ingredient.channels;
  return shifts_of(channels.link).and_then([&](const Shifts& shifts) {
    std::vector<float> factors(channels.along_columns ? ingredient.columns() : ingredient.rows);
    for (size_t line = 0; line < factors.size(); ++line)
      factors[line] = std::ldexp(1.0F, (channels.makes ? -1 : 1) * shifts[channels.channel(line)]);
    return for_each_row(checkpoint_, ingredient, [&](WeightRow row) {
      for (size_t column = 0; column < row.weights.size(); ++column)
        row.weights[column] *= factors[channels.along_columns ? column : row.number];
      if (!channels.along_columns) row.bias *= factors[row.number];
      return visit(row);
    });
  });
}

}  // namespace moehub
