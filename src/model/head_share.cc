#include "model/head_share.h"

#include <cmath>

#include "model/tensors.h"

namespace moehub {

IdRange IdRange::part(double from, double to) const {
  const size_t units = round_up(count, kUnit) / kUnit;
  const auto offset = [&](double fraction) {
    return std::min<uint32_t>(std::lround(fraction * units) * kUnit, count);
  };
  return {first + offset(from), offset(to) - offset(from)};
}

size_t HeadShare::bytes_for(const ModelConfig& config, IdRange ids) {
  return PackedMatrix::bytes_for(ids.count, config.hidden, head_spec(config).output.form);
}

Result<HeadShare> HeadShare::load(const TensorSource& source, IdRange ids) {
  if (ids.count == 0) return HeadShare();
  const ModelConfig& config = source.config();
  Matrix whole;
  return read_matrix(source, head_spec(config).output, whole).map([&] {
    const auto cut = [&](const auto& all) {
      const size_t each = all.size() / config.vocabulary;
      return std::span(all).subspan(ids.first * each, ids.count * each);
    };
    HeadShare share;
    share.ids_ = ids;
    share.memory_ = allocate_huge_pages(bytes_for(config, ids));
    share.matrix_ =
        PackedMatrix::pack({cut(whole.weights), cut(whole.scales), cut(whole.biases)}, share.memory_.get());
    return share;
  });
}

}  // namespace moehub
