// Linked with all of moehub, this makes `moehub_bad_core`. It spoils one row of one batch in
// MOEHUB_SPOIL_ONE_IN, or with 0 every row alike. MOEHUB_SPOIL_KIND may be the number of the only SampleKind
// to spoil. With MOEHUB_SPOIL_SAME_BIT a row's error is always the same, so that a repeat may bear it out.

#include <cstdlib>

#include "node/assembly.h"
#include "support/spoil_row.h"

namespace moehub {
namespace {

int number_in(const char* variable, int otherwise) {
  const char* text = std::getenv(variable);
  return text != nullptr ? std::stoi(text) : otherwise;
}

void spoil(SampleKind kind, uint32_t batches, size_t rows, const std::function<ByteView(size_t)>& output_of) {
  static const int one_in = number_in("MOEHUB_SPOIL_ONE_IN", 100);
  static const int only_kind = number_in("MOEHUB_SPOIL_KIND", -1);
  static const bool spoils_all_rows = number_in("MOEHUB_SPOIL_ALL_ROWS", 0) != 0;
  // A repeat is a batch of one row, and so far likelier to show a fault than a sample of a larger one.
  static const size_t least_rows = number_in("MOEHUB_SPOIL_LEAST_ROWS", 1);
  static const bool errs_alike = one_in == 0 || number_in("MOEHUB_SPOIL_SAME_BIT", 0) != 0;
  thread_local std::mt19937 random{std::random_device()()};
  if (rows < least_rows || (only_kind >= 0 && only_kind != static_cast<int>(kind))) return;
  if (one_in > 0 && random() % one_in >= batches) return;
  const auto spoil_one = [&](size_t row) { spoil_row(kind, output_of(row), errs_alike ? 0 : random()); };
  if (one_in > 0 && !spoils_all_rows) return spoil_one(random() % rows);
  for (size_t row = 0; row < rows; ++row) spoil_one(row);
}

const bool kIsInstalled = []() noexcept {
  tampering_of_this_program() = spoil;
  return true;
}();

}  // namespace
}  // namespace moehub
