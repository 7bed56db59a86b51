#pragma once

// The entries of version 4's Kernels that are plain loops.

#include "kernels/kernels.h"

namespace moehub::whole_row {

void make_cache_row_plainly(const int32_t* key, const int32_t* value, const Rotation& rotation,
                            HeadShape shape, uint8_t* row);
void attend_plainly(std::span<const Attention> attentions, int32_t* scratch);
void route_plainly(RowsView logits, const Router& router, Choice* choices);

}  // namespace moehub::whole_row
