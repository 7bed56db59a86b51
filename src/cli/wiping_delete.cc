// The program's operator delete, which overwrites what a worker frees. The array and nothrow forms call
// these. glibc's M_PERTURB would miss small blocks, and fill OpenSSL's 16 KB twice for every message.

#include <malloc.h>

#include <cstdlib>
#include <cstring>
#include <new>

#include "base/wiping.h"

// The sanitizers need their own.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)

// NOLINTBEGIN(misc-new-delete-overloads): the library's operator new takes its blocks from malloc
void operator delete(void* block) noexcept {
  if (block != nullptr && moehub::is_wiping()) explicit_bzero(block, malloc_usable_size(block));
  std::free(block);
}

void operator delete(void* block, size_t /*size*/) noexcept { operator delete(block); }
void operator delete(void* block, std::align_val_t /*alignment*/) noexcept { operator delete(block); }
void operator delete(void* block, size_t /*size*/, std::align_val_t /*alignment*/) noexcept {
  operator delete(block);
}
// NOLINTEND(misc-new-delete-overloads)

#endif
