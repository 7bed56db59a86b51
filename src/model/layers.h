#pragma once

// The whole batched fast path. Its bits equal the reference's however rows and experts are grouped.

#include "kernels/isa.h"
#include "model/batch.h"
#include "model/hidden.h"
#include "model/sampler.h"
#include "model/span_cache.h"
#include "model/weights.h"
