#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <initializer_list>
#include <map>
#include <string>
#include <string_view>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "base/result.h"

namespace moehub {

// Reads settings, and keeps the first complaint. Defaults are those of transformers.
class CheckpointSettings {
 public:
  using json = nlohmann::json;

  explicit CheckpointSettings(json object) : object_(std::move(object)) {
    // A null asks for these to be worked out. The tensors' names and shapes show whether that was right.
    for (const char* key :
         {"head_dim", "num_key_value_heads", "layer_types", "mlp_layer_types", "num_nextn_predict_layers"}) {
      if (get(key).is_null()) object_.erase(key);
    }
  }

  json get(const std::string& key, const json& fallback = nullptr) { return get_in(object_, key, fallback); }
  // A family's code takes any other null for false, or fails on it. So it means the default only if that is
  // off.
  json get_in(const json& object, const std::string& key, const json& fallback) {
    json value = object.value(key, fallback);
    if (!value.is_null()) return value;
    if (!fallback.empty() && fallback != false) refuse(key, value, "it to have a value, or to be left out");
    return fallback;
  }
  bool is_null(const std::string& key) const { return object_.contains(key) && object_[key].is_null(); }
  uint32_t count(const std::string& key, const json& fallback = nullptr) {
    return whole(key, get(key, fallback));
  }
  // For a number whose 0 would switch a mechanism off, or spoil other sizes, and so get those blamed.
  uint32_t at_least_one(const std::string& key) {
    const uint32_t number = count(key);
    if (number == 0) refuse(key, number, "at least 1");
    return number;
  }
  // A count that a model folder's config.json calls `field`.
  uint32_t count_as(const std::string& field, const std::string& key, const json& fallback = nullptr) {
    note_source(field, key);
    return count(key, fallback);
  }
  void note_source(const std::string& field, std::string source) { sources_[field] = std::move(source); }
  // A complaint of check_supported() begins with a field. This puts the field's source there.
  std::string with_source(const std::string& complaint) const {
    const std::string field = complaint.substr(0, complaint.find(" is "));
    return sources_.contains(field) ? sources_.at(field) + complaint.substr(field.size()) : complaint;
  }
  // Of one setting's spellings, the first that is given, or else the first. Families differ in which wins.
  std::string spelling(std::initializer_list<const char*> keys) {
    const auto is_given = [this](const char* key) { return !get(key).is_null(); };
    const auto first = std::ranges::find_if(keys, is_given);
    if (first == keys.end()) return *keys.begin();
    for (const char* key : keys) {
      if (is_given(key) && get(key) != get(*first))
        refuse(key, get(key), fmt::format("it to equal `{}`", *first));
    }
    return *first;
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
  bool flag(const std::string& key, bool fallback) { return boolean(key, get(key, fallback)); }
  bool boolean(const std::string& key, const json& value) {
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
  std::map<std::string, std::string> sources_;
  Result<> outcome_;
};

}  // namespace moehub
