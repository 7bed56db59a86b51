#pragma once

#include <vector>

#include <nlohmann/json.hpp>

#include "api/shapes/presentation.h"
#include "text/request_fields.h"

namespace moehub {

// Their ids must fit in the 4 KiB that proxies allow a response's head.
constexpr size_t kMaxChoices = 100;

struct ChoiceCount {
  size_t prompts = 1;
  size_t per_prompt = 1;

  size_t in_all() const { return prompts * per_prompt; }
};

Parsed<ChoiceCount> count_choices(const nlohmann::json& body, Shape shape);

struct Choices {
  std::vector<nlohmann::json> prompts;  // each a value for `prompt`; empty unless the body lists several
  size_t per_prompt = 1;
};

// Takes `n` and a list of prompts out of `body`, which then asks for one answer.
Parsed<Choices> take_choices(nlohmann::json& body, Shape shape);

}  // namespace moehub
