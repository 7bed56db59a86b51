#pragma once

// Lets the compiler vectorise a function's plain loops for the processor at hand. The loader chooses
// the clone before ThreadSanitizer has started, which crashes code that it has instrumented.
#if defined(__x86_64__) && !defined(__clang__) && !defined(__SANITIZE_THREAD__)
#define MOEHUB_CLONED __attribute__((target_clones("default", "arch=x86-64-v3", "arch=x86-64-v4")))
#else
#define MOEHUB_CLONED
#endif
