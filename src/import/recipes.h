#pragma once

// Which of a checkpoint's tensors make each tensor of a model folder.

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "import/architecture.h"
#include "import/ingredient.h"
#include "kernels/fixed_point.h"

namespace moehub {

struct Recipe {
  std::vector<Ingredient> ingredients;  // none for a layer's norm or the final one
  std::string gains;                    // of this norm, or of the one before this matrix
  bool norm_keeps_root = true;          // else the matrix takes the whole gains
  uint32_t mixed_length = kBlockSize;   // of its input's blocks
};

// By the name of a matrix or of a gain tensor.
using Recipes = std::map<std::string, Recipe>;

// Fails unless the checkpoint has exactly the tensors that they need, in the right shapes.
Result<Recipes> recipes_for(const Architecture& architecture, const Checkpoint& checkpoint);

}  // namespace moehub
