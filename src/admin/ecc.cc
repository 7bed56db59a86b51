#include "admin/ecc.h"

#include <cpuid.h>

#include <algorithm>
#include <fstream>
#include <string>
#include <vector>

namespace moehub {
namespace {

namespace fs = std::filesystem;

std::vector<fs::path> entries_of(const fs::path& folder, std::string_view prefix) {
  std::vector<fs::path> found;
  std::error_code missing;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder, missing)) {
    if (entry.path().filename().string().starts_with(prefix)) found.push_back(entry.path());
  }
  return found;
}

std::string text_of(const fs::path& path) {
  std::ifstream file(path, std::ios::binary);
  std::string text(64, 0);
  text.resize(file.read(text.data(), std::ssize(text)).gcount());
  return text;
}

// One module without it is one too many.
Ecc of_all(const std::vector<Ecc>& modules) {
  if (std::ranges::count(modules, Ecc::kAbsent) > 0) return Ecc::kAbsent;
  return std::ranges::count(modules, Ecc::kPresent) > 0 ? Ecc::kPresent : Ecc::kUnknown;
}

Ecc by_edac(const fs::path& sys) {
  std::vector<Ecc> modules;
  for (const fs::path& controller : entries_of(sys / "devices/system/edac/mc", "mc")) {
    for (const fs::path& module : entries_of(controller, "")) {
      // Such as SECDED or S8ECD16ED. Parity and EC only detect.
      const std::string mode = text_of(module / "dimm_edac_mode");
      if (mode.starts_with('S')) modules.push_back(Ecc::kPresent);
      if (mode == "None\n" || mode == "PARITY\n" || mode == "EC\n") modules.push_back(Ecc::kAbsent);
    }
  }
  return of_all(modules);
}

// SMBIOS's type 16 is a physical memory array.
Ecc by_firmware(const fs::path& sys) {
  constexpr size_t kUse = 5;
  constexpr size_t kCorrection = 6;
  constexpr char kSystemMemory = 3;
  enum : uint8_t { kNone = 3, kParity, kSingleBit, kMultiBit };
  std::vector<Ecc> arrays;
  for (const fs::path& entry : entries_of(sys / "firmware/dmi/entries", "16-")) {
    const std::string raw = text_of(entry / "raw");
    if (raw.size() <= kCorrection || raw[kUse] != kSystemMemory) continue;
    if (raw[kCorrection] == kSingleBit || raw[kCorrection] == kMultiBit) arrays.push_back(Ecc::kPresent);
    if (raw[kCorrection] == kNone || raw[kCorrection] == kParity) arrays.push_back(Ecc::kAbsent);
  }
  return of_all(arrays);
}

bool has_hypervisor() {
  unsigned unused = 0;
  unsigned features = 0;
  return __get_cpuid(1, &unused, &unused, &features, &unused) != 0 && features >> 31 != 0;
}

}  // namespace

Ecc find_ecc(const fs::path& sys, bool is_virtual) {
  const Ecc found = by_edac(sys);
  return found != Ecc::kUnknown || is_virtual ? found : by_firmware(sys);
}

Ecc ecc_of_this_machine() { return find_ecc("/sys", has_hypervisor()); }

}  // namespace moehub
