#include "kernels/isa.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <string>

#include "base/check.h"
#include "kernels/isa_choice.h"
#include "kernels/vector/tables.h"

namespace moehub {

namespace {

std::atomic<Isa>& active() {
  static std::atomic<Isa> isa = configured_isa().value_or(*choose_isa("", supported_isas()));
  return isa;
}

}  // namespace

std::string_view isa_name(Isa isa) {
  constexpr std::string_view kNames[] = {"plain_tiles", "portable", "avx2", "avx512", "amx"};
  return kNames[static_cast<size_t>(isa)];
}

std::vector<Isa> supported_isas() {
  std::vector<Isa> isas{Isa::kPlainTiles, Isa::kPortable};
#ifdef __x86_64__
  if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("bmi2") || !__builtin_cpu_supports("fma"))
    return isas;
  isas.push_back(Isa::kAvx2);
  if (__builtin_cpu_supports("avx512vnni") && __builtin_cpu_supports("avx512bw") &&
      __builtin_cpu_supports("avx512cd") && __builtin_cpu_supports("avx512dq") &&
      __builtin_cpu_supports("avx512vl")) {
    isas.push_back(Isa::kAvx512);
    // Linux lets a process use tiles only once it has asked, and refuses if there are none.
    constexpr int kRequestPermission = 0x1023;
    constexpr int kTileData = 18;
    if (syscall(SYS_arch_prctl, kRequestPermission, kTileData) == 0) isas.push_back(Isa::kAmx);
  }
#endif
  return isas;
}

bool is_amd_processor() {
#ifdef __x86_64__
  return __builtin_cpu_is("amd");
#else
  return false;
#endif
}

Result<Isa> choose_isa(std::string_view name, std::span<const Isa> supported) {
  if (name.empty()) return supported.back();
  std::string names;
  for (const Isa isa : supported) {
    if (isa_name(isa) == name) return isa;
    names.append(names.empty() ? "" : ", ").append(isa_name(isa));
  }
  return fail("MOEHUB_ISA is \"" + std::string(name) + "\", but this processor runs only: " + names);
}

Result<Isa> configured_isa() {
  const char* name = std::getenv("MOEHUB_ISA");
  return choose_isa(name == nullptr ? "" : name, supported_isas());
}

Isa active_isa() { return active().load(std::memory_order_relaxed); }

void force_isa(Isa isa) {
  MOEHUB_CHECK(isa <= supported_isas().back());
  active().store(isa, std::memory_order_relaxed);
}

const Kernels& kernels_for(Isa isa, Arithmetic arithmetic) {
#ifdef __x86_64__
  if (isa == Isa::kAmx) return amx::kernels(arithmetic);
  if (isa == Isa::kAvx512) return avx512::kernels(arithmetic);
  if (isa == Isa::kAvx2) return avx2::kernels(arithmetic);
#endif
  return isa == Isa::kPortable ? portable::kernels(arithmetic) : plain_tiles::kernels(arithmetic);
}

const Kernels& kernels(Arithmetic arithmetic) { return kernels_for(active_isa(), arithmetic); }

// Tiles have none of their own.
const latent::ChunkKernels& latent::chunk_kernels() {
#ifdef __x86_64__
  if (active_isa() >= Isa::kAvx512) return avx512::kLatentKernels;
  if (active_isa() == Isa::kAvx2) return avx2::kLatentKernels;
#endif
  return portable::kLatentKernels;
}

}  // namespace moehub
