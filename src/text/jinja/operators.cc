#include <algorithm>
#include <cmath>

#include <fmt/core.h>

#include "text/jinja/builtins.h"
#include "text/jinja/conversions.h"
#include "text/jinja/strings.h"

namespace moehub::jinja {
namespace {

bool contains(const Value& container, const Value& item) {
  if (container.is<Text>())
    return find_text(searched_for(item.text(), container.text()), item.text()) != SIZE_MAX;
  if (const Dictionary* dictionary = container.as<Dictionary>()) {
    if (item.is<List>() || item.is<Dictionary>()) wrong_kind(item, "a key");
    return item.is<Text>() && find_in(dictionary->fields, item.text()) != nullptr;
  }
  return std::ranges::any_of(items_in(container), [&](const Value& each) { return are_equal(each, item); });
}

bool is_sequence(const Value& value) {
  return value.is<List>() && value.as<List>()->form <= List::Form::kTuple;
}

Value sum_of_texts(const Text& left, const Text& right) {
  const Text& other = left.is_markup ? right : left;
  if (left.is_markup != right.is_markup && other.text.find_first_of("&<>'\"") != std::string::npos)
    unsupported("`+` on a `safe` string, where it escapes HTML");
  Text sum{"", left.is_markup || right.is_markup};
  append(sum.text, left.text);
  append(sum.text, right.text);
  return sum;
}

Value sum_of_lists(const List& left, const Value& right) {
  if (!right.is<List>() || right.as<List>()->form != left.form) wrong_kind(right, "a list of the same kind");
  std::vector<Value> items = left.items;
  std::ranges::copy(right.as<List>()->items, std::back_inserter(items));
  return {std::move(items), left.form};
}

Value repeated(const Value& sequence, int64_t times) {
  std::string text;
  std::vector<Value> items;
  for (; times > 0; --times) {
    Budget::spend();
    if (sequence.is<Text>()) {
      append(text, sequence.text());
    } else {
      std::ranges::move(items_in(sequence), std::back_inserter(items));
    }
  }
  return sequence.is<Text>() ? Value(std::move(text)) : Value(std::move(items), sequence.as<List>()->form);
}

Value operate_on_integers(std::string_view name, int64_t a, int64_t b) {
  __int128 result = 1;
  if (name == "+") result = __int128{a} + b;
  if (name == "-") result = __int128{a} - b;
  if (name == "*") result = __int128{a} * b;
  if (name == "%" || name == "//") {
    const __int128 remainder = (__int128{a} % b + b) % b;
    result = name == "%" ? remainder : (a - remainder) / b;
  }
  if (name == "**") {
    if (b < 0 || b > 64) unsupported("an exponent outside 0 to 64");
    for (; b > 0 && result == static_cast<int64_t>(result); --b) result *= a;
  }
  if (result != static_cast<int64_t>(result)) unsupported("an integer past 64 bits");
  return static_cast<int64_t>(result);
}

Value operate_on_numbers(std::string_view name, const Value& left, const Value& right) {
  const double a = left.number();
  const double b = right.number();
  if (b == 0 && (name == "/" || name == "//" || name == "%")) throw TemplateError("divides by zero");
  if (name == "/") return a / b;
  if (left.is_integer() && right.is_integer())
    return operate_on_integers(name, left.integer(), right.integer());
  if (name == "+") return a + b;
  if (name == "-") return a - b;
  if (name == "*") return a * b;
  unsupported(fmt::format("`{}` on a fraction", name));
}

Value attribute_of_loop(const Loop& loop, const std::string& name) {
  const auto index = static_cast<int64_t>(loop.index);
  const int64_t length = std::ssize(*loop.items);
  if (name == "index0") return index;
  if (name == "index") return index + 1;
  if (name == "revindex0") return length - index - 1;
  if (name == "revindex") return length - index;
  if (name == "first") return index == 0;
  if (name == "last") return index + 1 == length;
  if (name == "length") return length;
  if (name == "depth" || name == "depth0") return int64_t{name == "depth"};
  if (name == "previtem" && index > 0) return (*loop.items)[index - 1];
  if (name == "nextitem" && index + 1 < length) return (*loop.items)[index + 1];
  return {};
}

// The items that an index or a slice counts in.
std::vector<Value> indexable(const Value& sequence) {
  if (!sequence.is<Text>() && !is_sequence(sequence)) wrong_kind(sequence, "a list or a string");
  return items_in(sequence);
}

}  // namespace

Value apply_operator(std::string_view name, const Value& left, const Value& right) {
  if (name == "==" || name == "!=") return are_equal(left, right) == (name == "==");
  if (name == "in" || name == "not") return contains(right, left) == (name == "in");
  if (name == "<" || name == ">=") return is_less(left, right) == (name == "<");
  if (name == ">" || name == "<=") return is_less(right, left) == (name == ">");
  if (name == "~") return sum_of_texts({printed(left)}, {printed(right)});
  if (name == "+" && left.is<Text>()) {
    if (!right.is<Text>()) wrong_kind(right, "a string");
    return sum_of_texts(*left.as<Text>(), *right.as<Text>());
  }
  if (name == "+" && is_sequence(left)) return sum_of_lists(*left.as<List>(), right);
  if (name == "*" && (left.is<Text>() || is_sequence(left))) return repeated(left, right.integer());
  if (name == "*" && (right.is<Text>() || is_sequence(right))) return repeated(right, left.integer());
  return operate_on_numbers(name, left, right);
}

Value item_of(const Value& container, const Value& key) {
  if (!container.is_defined()) wrong_kind(container, "a list or a dictionary");
  if (key.is<Text>()) {
    const Value field = container.field(key.text());
    return field.is_defined() ? field : attribute_of(container, key.text());
  }
  if (!key.is_integer() || (!container.is<Text>() && !container.is<List>())) return {};
  const auto pick = [&](const std::vector<Value>& items) {
    const int64_t index = key.integer() + (key.integer() < 0 ? std::ssize(items) : 0);
    return index >= 0 && index < std::ssize(items) ? items[index] : Value();
  };
  return is_sequence(container) ? pick(container.as<List>()->items) : pick(indexable(container));
}

Value attribute_of(const Value& container, const std::string& name) {
  if (!container.is_defined()) wrong_kind(container, fmt::format("something with `{:.40}`", name));
  if (std::optional<Value> method = method_of(container, name)) return *method;
  if (const Loop* loop = container.as<Loop>()) return attribute_of_loop(*loop, name);
  if (const Namespace* space = container.as<Namespace>()) {
    const Value* found = find_in(space->fields, name);
    return found != nullptr ? *found : Value();
  }
  return container.field(name);
}

Value slice_of(const Value& sequence, const Value& start, const Value& stop, const Value& step) {
  const std::vector<Value> all = indexable(sequence);
  const int64_t size = std::ssize(all);
  const int64_t stride = is_given(step) ? std::clamp(step.integer(), -size - 1, size + 1) : 1;
  if (stride == 0) throw TemplateError("has a slice with step 0");
  const int64_t lowest = stride > 0 ? 0 : -1;
  const auto bound = [&](const Value& given, bool upper) {
    if (!is_given(given)) return lowest + (upper ? size : 0);
    return std::clamp(given.integer() + (given.integer() < 0 ? size : 0), lowest, lowest + size);
  };
  std::vector<Value> items;
  for (int64_t i = bound(start, stride < 0), end = bound(stop, stride > 0); (end - i) * stride > 0;
       i += stride)
    items.push_back(all[i]);
  return sequence.is<Text>() ? Value(joined(items, "")) : Value(std::move(items), sequence.as<List>()->form);
}

}  // namespace moehub::jinja
