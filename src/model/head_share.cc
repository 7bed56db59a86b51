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
  const MatrixSpec spec = head_spec(config).output;
  Matrix whole;
  return read_matrix(source, spec, whole).map([&] {
    const auto outputs = [&](Token first, Token end) {
      return whole.view().some_outputs(first, end - first);
    };
    MatrixView own = outputs(ids.first, ids.end());
    own.parity = whole.parity ^ outputs(0, ids.first).present_parity() ^
                 outputs(ids.end(), config.vocabulary).present_parity();
    HeadShare share;
    share.ids_ = ids;
    share.memory_ = allocate_huge_pages(bytes_for(config, ids));
    share.matrix_ = PackedMatrix::pack(own, share.memory_.get(), spec.name);
    config.check();
    return share;
  });
}

}  // namespace moehub
