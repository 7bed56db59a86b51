#pragma once
#include <cstdlib>
#define KNOB(name, def) ([] { static const long v = getenv(#name) ? atol(getenv(#name)) : (def); return v; }())
