#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "import/recipes.h"

namespace moehub {

// A block of values shares one scale, so a channel that is made large and used faintly would cost the rest of
// its block their precision. This evens such channels out by powers of two, which round nothing. Thread-safe.
class Balancer {
 public:
  // Both must outlive it.
  Balancer(const Checkpoint& checkpoint, const Recipes& recipes);

  // As for_each_row(), but with the ingredient's channels evened out.
  Result<> for_each_balanced_row(const Ingredient& ingredient, const RowVisitor& visit) const;

 private:
  struct End {
    const Ingredient* ingredient = nullptr;
    std::string gains;  // of the norm before it
  };
  struct Link {
    End maker;
    End user;
  };
  // For each channel, the octaves that its maker gives up.
  using Shifts = std::vector<int8_t>;

  Result<std::vector<double>> energies(const End& end) const;
  Result<Shifts> shifts_of(const std::string& link) const;

  const Checkpoint& checkpoint_;
  std::map<std::string, Link> links_;
  mutable std::mutex mutex_;
  mutable std::map<std::string, Shifts> shifts_;
};

}  // namespace moehub
