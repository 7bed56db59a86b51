#include "model/partials.h"

#include <algorithm>

#include "base/check.h"
#include "kernels/kernels.h"
#include "kernels/packed_outputs.h"

namespace moehub {
namespace {

bool is_sum(const ModelConfig& config, size_t bytes) {
  if (bytes == partial_bytes(config)) return true;
  MOEHUB_CHECK(bytes == PartialSizes(config, true).bytes(1));
  return false;
}

}  // namespace

bool PartialSizes::split(ByteView reply, std::span<const ExpertChoice> visits,
                         std::vector<Partial>& partials) const {
  partials.clear();
  for (auto first = visits.begin(); first != visits.end();) {
    const auto end = std::find_if(first, visits.end(), [&](auto& it) { return it.row != first->row; });
    const size_t size = bytes(end - first);
    if (reply.size() < size) return false;
    partials.push_back({first->row, reply.first(size), first->choice.weight});
    reply = reply.subspan(size);
    first = end;
  }
  return reply.empty();
}

void store_partial(const ModelConfig& config, const int32_t* total, std::span<uint8_t> partial) {
  if (!is_sum(config, partial.size())) return pack_output(total, config.hidden, partial.data());
  kernels(config.arithmetic).store_partial(total, config.hidden, partial.data());
}

void add_partial_to(const ModelConfig& config, const Partial& partial, int32_t* total) {
  if (!is_sum(config, partial.bytes.size()))
    return add_packed_output(partial.bytes.data(), partial.weight, config.hidden, total);
  kernels(config.arithmetic).add_partial(partial.bytes.data(), config.hidden, total);
}

}  // namespace moehub
