#pragma once

#include "base/result.h"

namespace moehub {

// Runs a small model on the active instruction set and compares with a pinned answer, in a few
// milliseconds. Also fails if MOEHUB_ISA names an instruction set that this processor lacks.
Result<> arithmetic_self_test();
// The same for version 4, which takes several times as long.
Result<> whole_row_self_test();
Result<> latent_self_test();

}  // namespace moehub
