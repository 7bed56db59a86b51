#pragma once

#include <cmath>
#include <cstdint>
#include <string>
#include <string_view>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "base/result.h"

namespace moehub {

// Reads settings, and keeps the first complaint. A null counts as absent; defaults are those of transformers.
class CheckpointSettings {
 public:
  using json = nlohmann::json;

  explicit CheckpointSettings(json object) : object_(std::move(object)) {}

  json get(const std::string& key, const json& fallback = nullptr) const {
    const json value = object_.value(key, json());
    return value.is_null() ? fallback : value;
  }
  uint32_t count(const std::string& key, const json& fallback = nullptr) {
    return whole(key, get(key, fallback));
  }
  uint32_t whole(const std::string& key, const json& value) {
    const double number = value.is_number() ? value.get<double>() : -1;
    if (number >= 0 && number <= UINT32_MAX && number == std::floor(number))
      return static_cast<uint32_t>(number);
    refuse(key, value, "a whole number");
    return 1;
  }
  double positive(const std::string& key, double fallback) { return above_zero(key, get(key, fallback)); }
  double above_zero(const std::string& key, const json& value) {
    if (value.is_number() && value > 0) return value;
    refuse(key, value, "a positive number");
    return 1;
  }
  bool flag(const std::string& key, bool fallback) {
    const json value = get(key, fallback);
    if (!value.is_boolean()) refuse(key, value, "true or false");
    return value == true;
  }
  void expect(const std::string& key, const json& wanted) { expect(key, wanted, wanted); }
  void expect(const std::string& key, const json& wanted, const json& fallback) {
    if (const json value = get(key, fallback); value != wanted) refuse(key, value, wanted.dump());
  }
  void refuse(const std::string& key, const json& value, std::string_view wanted) {
    if (outcome_)
      outcome_ =
          fail(fmt::format("has `{}` {:.80}, but moehub needs {}", key, value.dump(-1, ' ', true), wanted));
  }
  const Result<>& outcome() const { return outcome_; }

 private:
  json object_;
  Result<> outcome_;
};

}  // namespace moehub
