#pragma once

// Each instruction set's kernels, for kernels_for() and latent::chunk_kernels().

#include "kernels/kernels.h"
#include "kernels/latent_chunks.h"

namespace moehub {

namespace plain_tiles {
const Kernels& kernels(Arithmetic arithmetic);
}
namespace portable {
const Kernels& kernels(Arithmetic arithmetic);
extern const latent::ChunkKernels kLatentKernels;
}  // namespace portable
namespace avx2 {
const Kernels& kernels(Arithmetic arithmetic);
extern const latent::ChunkKernels kLatentKernels;
}  // namespace avx2
namespace avx512 {
const Kernels& kernels(Arithmetic arithmetic);
extern const latent::ChunkKernels kLatentKernels;
}  // namespace avx512
namespace amx {
const Kernels& kernels(Arithmetic arithmetic);
}

}  // namespace moehub
