#pragma once

// What Jinja's operators, filters, tests and methods do, on JSON values. All throw a TemplateError.

#include <memory>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include <nlohmann/json.hpp>

namespace moehub::jinja {

struct TemplateError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

[[noreturn]] void unsupported(std::string_view what);

// Null is Jinja's undefined. A part of a value shares its owner, so looking into the messages copies nothing.
using Value = std::shared_ptr<const nlohmann::json>;

inline Value value_of(nlohmann::json value) { return std::make_shared<nlohmann::json>(std::move(value)); }
const nlohmann::json& defined(const Value& value);
// Refuses a namespace, which must stay one thing under all its names.
const nlohmann::json& copyable(const Value& value);
Value new_namespace();
void set_field(const Value& space, const std::string& field, const Value& value);
// By Python's idea of a space.
std::string_view without_spaces(std::string_view text, bool left, bool right);
bool is_true(const Value& value);
std::string printed(const Value& value);

// a[b] or a.b
Value item_of(const Value& container, const Value& key);
// a[start:stop:step], where any of the three may be undefined.
Value slice_of(const Value& list, const Value& start, const Value& stop, const Value& step);
// Any binary operator but `and` and `or`.
Value apply_operator(std::string_view name, const Value& left, const Value& right);
Value apply_filter(std::string_view name, const Value& value, const std::vector<Value>& arguments);
bool passes_test(std::string_view name, const Value& value);
Value call_method(std::string_view name, const Value& self, const std::vector<Value>& arguments);
Value range_of(const std::vector<Value>& arguments);

}  // namespace moehub::jinja
