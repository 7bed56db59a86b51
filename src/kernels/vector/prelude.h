#pragma once

// Everything that the shared kernel bodies use from outside. Each instruction set's file includes this before
// it switches target, so that no inline function of a library is compiled for a processor that may be absent.

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <limits>
#include <span>
#include <type_traits>
#include <utility>

#include <boost/container/static_vector.hpp>

#include "kernels/kernels.h"
#include "kernels/lane_tables.h"
#include "kernels/latent_chunks.h"
#include "kernels/parity.h"
#include "kernels/staged_rows.h"
#include "kernels/tile_list.h"
#include "kernels/vector/tables.h"
#include "kernels/whole_row.h"

#define MOEHUB_INLINE inline __attribute__((always_inline))
// A load spreads a value over the lanes for free, but GCC would rather take a register apart.
#define MOEHUB_IN_MEMORY(array) asm("" : "+m"(array))
#ifndef MOEHUB_UNROLL
#define MOEHUB_UNROLL _Pragma("GCC unroll 16")
#endif
