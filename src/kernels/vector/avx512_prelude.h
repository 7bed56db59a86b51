#pragma once

// What follows this is compiled for AVX-512 with VNNI.

// GCC 12 mistakes the intrinsics' deliberately undefined vectors for uninitialized ones.
#pragma GCC diagnostic ignored "-Wuninitialized"
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#endif
#include <immintrin.h>

#include "kernels/vector/prelude.h"

#pragma GCC target("avx512f,avx512bw,avx512cd,avx512dq,avx512vl,avx512vnni,bmi,bmi2,lzcnt")
