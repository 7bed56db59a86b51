#pragma once

// What Jinja's operators, filters, tests, methods and functions do. docs/using/text.md lists them.

#include <optional>
#include <string>
#include <string_view>

#include "text/jinja/values.h"

namespace moehub::jinja {

// Any binary operator but `and` and `or`.
Value apply_operator(std::string_view name, const Value& left, const Value& right);
// a[b], which tries a method last.
Value item_of(const Value& container, const Value& key);
// a.b, which tries a method first.
Value attribute_of(const Value& container, const std::string& name);
// a[start:stop:step], where any of the three may be undefined or none.
Value slice_of(const Value& sequence, const Value& start, const Value& stop, const Value& step);

// Empty if Python has none, and undefined if the sandbox hides it. One that we lack fails only when called.
std::optional<Value> method_of(const Value& self, const std::string& name);
// range, namespace and the like.
const Fields& global_functions();

Value apply_filter(std::string_view name, const Value& value, const Arguments& arguments);
bool passes_test(std::string_view name, const Value& value, const Arguments& arguments);

}  // namespace moehub::jinja
