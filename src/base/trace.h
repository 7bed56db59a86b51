#pragma once
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <fcntl.h>
#include <sys/mman.h>
inline long slot_now() { timespec t; clock_gettime(CLOCK_REALTIME_COARSE, &t); return t.tv_sec * 2 + t.tv_nsec / 500000000; }
#define TRACE(name, v) do { thread_local long s_, n_, t_; if (long x_ = slot_now(); x_ != s_) { if (n_) fprintf(stderr, "TRACE %ld " name " %ld %ld\n", s_, n_, t_); s_ = x_; n_ = t_ = 0; } ++n_; t_ += (v); } while (0)
inline volatile int* knobs() { static int none[4096]; static int* p = getenv("KNOBS") ? (int*)mmap(0, 16384, PROT_READ, MAP_SHARED, open(getenv("KNOBS"), O_RDONLY), 0) : none; return p; }
consteval int knob_id(const char* s) { int h = 0; while (*s) h = (h * 31 + *s++) % 4093; return h; }
#define XV(name, d) ({ int v_ = knobs()[knob_id(name)]; v_ ? v_ - 1 : (int)(d); })
inline long cpu_us() { timespec t; clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t); return t.tv_sec * 1000000 + t.tv_nsec / 1000; }
#include <cstring>
#include <unistd.h>
inline int odd() { static int v = [] { char b[999] = {}; int n = read(open("/proc/self/cmdline", 0), b, 998); auto p = (char*)memmem(b, n, "--name", 6); return p ? atoi(p + 8) % 2 : 0; }(); return v; }
inline bool runs() { static bool v = atoi(getenv("X_RUNS") ?: "0") >> odd() & 1; return v; }
