#pragma once

// Each instruction set's kernels, for kernels_for().

#include "kernels/kernels.h"

namespace moehub {

namespace plain_tiles {
const Kernels& kernels(Arithmetic arithmetic);
}
namespace portable {
const Kernels& kernels(Arithmetic arithmetic);
}
namespace avx2 {
const Kernels& kernels(Arithmetic arithmetic);
}
namespace avx512 {
const Kernels& kernels(Arithmetic arithmetic);
}
namespace amx {
const Kernels& kernels(Arithmetic arithmetic);
}

}  // namespace moehub
