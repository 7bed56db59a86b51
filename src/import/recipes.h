#pragma once

// Which of a checkpoint's tensors make each tensor of a model folder.

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "import/architecture.h"
#include "import/ingredient.h"
#include "import/latent_conversion.h"
#include "model/tensors.h"

namespace moehub {

// A norm's gains are shared between the norm and the columns of the matrices after it.
struct NormShare {
  enum class Keeps : uint8_t { kNothing, kRoot, kAll };

  std::string gains;
  Keeps keeps = Keeps::kRoot;
};

struct Recipe {
  enum class Kind : uint8_t {
    kMatrix,
    kCompactRows,  // version 4's embedding
    kNormGains,
    kVector,         // the ingredients' numbers, rounded. With none, each is the least allowed
    kCentredVector,  // the same, less their mean
  };

  Kind kind = Kind::kMatrix;
  std::vector<Ingredient> ingredients;
  NormShare norm;  // this one, or the one before this matrix
  MatrixSpec matrix;
  uint32_t mixed_heads = 0;               // the size of the heads that its input arrives mixed by, if it does
  std::optional<LatentPart> latent_part;  // gives the rows, instead of the ingredients themselves
};

// By the name of the first tensor that each makes.
using Recipes = std::map<std::string, Recipe>;

// Fails unless the checkpoint has exactly the tensors that they need, in the right shapes.
Result<Recipes> recipes_for(const Architecture& architecture, const Checkpoint& checkpoint);

}  // namespace moehub
