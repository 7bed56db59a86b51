#include "unit/kernels/flip_during_reads.h"

#ifdef __x86_64__
#include <sys/mman.h>

#include <csignal>
#include <cstdlib>

namespace moehub {
namespace {

constexpr greg_t kSingleStep = 0x100;

struct Watch {
  uint8_t* page = nullptr;
  size_t flipped_read = 0;
  size_t reads = 0;
  uint8_t* flipped = nullptr;
};
volatile Watch watch;

greg_t& flags_of(void* context) { return static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_EFL]; }

void flip() { *watch.flipped ^= 1 << watch.flipped_read % 8; }

// Opens the page for one instruction, or for good after the flip.
void before_read(int /*signal*/, siginfo_t* info, void* context) {
  auto* const address = static_cast<uint8_t*>(info->si_addr);
  if (address < watch.page || address >= watch.page + kWatchedBytes) std::abort();
  mprotect(watch.page, kWatchedBytes, PROT_READ | PROT_WRITE);
  if (watch.reads == watch.flipped_read) {
    watch.flipped = address;
    flip();
  } else {
    flags_of(context) |= kSingleStep;
  }
  watch.reads = watch.reads + 1;
}

void after_read(int /*signal*/, siginfo_t* /*info*/, void* context) {
  flags_of(context) &= ~kSingleStep;
  mprotect(watch.page, kWatchedBytes, PROT_NONE);
}

class Handler {
 public:
  Handler(int signal, void (*handle)(int, siginfo_t*, void*)) : signal_(signal) {
    struct sigaction action{};
    action.sa_sigaction = handle;
    action.sa_flags = SA_SIGINFO;
    sigaction(signal, &action, &before_);
  }
  ~Handler() { sigaction(signal_, &before_, nullptr); }

 private:
  int signal_;
  struct sigaction before_{};
};

}  // namespace

size_t flip_during_reads(uint8_t* page, size_t flipped_read, const std::function<void()>& work) {
  const Handler reading(SIGSEGV, before_read);
  const Handler stepping(SIGTRAP, after_read);
  watch.page = page;
  watch.flipped_read = flipped_read;
  watch.reads = 0;
  watch.flipped = nullptr;
  mprotect(page, kWatchedBytes, PROT_NONE);
  work();
  mprotect(page, kWatchedBytes, PROT_READ | PROT_WRITE);
  if (watch.flipped != nullptr) flip();
  return watch.reads;
}

}  // namespace moehub
#endif
