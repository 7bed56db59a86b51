#include "text/jinja/values.h"

#include <algorithm>

#include <fmt/core.h>
#include <boost/algorithm/string.hpp>

#include "text/jinja/control_marks.h"

namespace moehub::jinja {
namespace {

using nlohmann::json;

// As in Jinja's sandbox.
constexpr int64_t kLongestRange = 100'000;
// The field that tells a namespace from a dictionary. No name or request can spell it.
const std::string kNamespaceField(1, kControlEnds);

bool is_namespace(const Value& value) {
  return value && value->is_object() && value->contains(kNamespaceField);
}

const std::string& text_of(const Value& value) {
  if (!defined(value).is_string()) unsupported(fmt::format("a {} in place of a string", value->type_name()));
  return value->get_ref<const std::string&>();
}

// Small enough that no operator overflows.
int64_t integer_of(const Value& value) {
  if (!defined(value).is_number_integer() || *value > INT32_MAX || *value < INT32_MIN) {
    unsupported(fmt::format("a {} in place of a small integer", value->type_name()));
  }
  return *value;
}

// Takes any of `characters` off the chosen ends.
std::string_view stripped(std::string_view text, std::string_view characters, bool left, bool right) {
  const auto continues = [](char byte) { return (byte & 0xc0) == 0x80; };
  while (left && !text.empty()) {
    const size_t length = std::find_if_not(text.begin() + 1, text.end(), continues) - text.begin();
    if (characters.find(text.substr(0, length)) == std::string_view::npos) break;
    text.remove_prefix(length);
  }
  while (right && !text.empty()) {
    size_t start = text.size() - 1;
    while (start > 0 && continues(text[start])) --start;
    if (characters.find(text.substr(start)) == std::string_view::npos) break;
    text = text.substr(0, start);
  }
  return text;
}

constexpr std::string_view kPythonSpaces =
    "\t\n\v\f\r\x1c\x1d\x1e\x1f \u0085\u00a0\u1680\u2000\u2001\u2002\u2003\u2004\u2005\u2006\u2007\u2008"
    "\u2009\u200a\u2028\u2029\u202f\u205f\u3000";

// Plain text is also found inside a control token, but a control token is found in no plain text.
std::string searched_for(const Value& wanted, const Value& text) {
  return has_marks(text_of(wanted)) ? text_of(text) : without_marks(text_of(text));
}

// To Python, true is 1.
bool are_equal(const json& left, const json& right) {
  if (left.is_array() && right.is_array()) return std::ranges::equal(left, right, are_equal);
  if (left.is_boolean() == right.is_boolean()) return left == right;
  return left.is_boolean() ? right == static_cast<int>(left == true) : are_equal(right, left);
}

json split_of(const Value& text, const Value& separator) {
  std::vector<std::string> parts;
  boost::iter_split(parts, text_of(text), boost::first_finder(text_of(separator)));
  const auto cuts_a_token = [](const std::string& part) {
    return std::ranges::count(part, kControlBegins) != std::ranges::count(part, kControlEnds);
  };
  std::vector<std::string> plain_parts;
  const std::string plain = searched_for(separator, text);
  boost::iter_split(plain_parts, plain, boost::first_finder(text_of(separator)));
  if (parts.size() != plain_parts.size() || std::ranges::any_of(parts, cuts_a_token))
    unsupported("`split` inside a control token");
  return parts;
}

json strip_of(const Value& text, const std::string& characters, bool left, bool right) {
  const auto strip = [&](std::string_view whole) {
    return std::string(stripped(whole, without_marks(characters), left, right));
  };
  std::string rest = strip(text_of(text));
  if (without_marks(rest) != strip(without_marks(text_of(text)))) unsupported("`strip` on a control token");
  return rest;
}

bool contains(const Value& container, const Value& item) {
  if (!container) return false;
  if (container->is_array())
    return item && std::ranges::any_of(*container, [&](const json& each) { return are_equal(each, *item); });
  if (container->is_object()) return container->contains(text_of(item));
  return searched_for(item, container).find(text_of(item)) != std::string::npos;
}

json sum_of(const Value& left, const Value& right) {
  if (defined(left).is_string()) return text_of(left) + text_of(right);
  if (!left->is_array() || !defined(right).is_array()) return integer_of(left) + integer_of(right);
  json joined = *left;
  joined.insert(joined.end(), right->begin(), right->end());
  return joined;
}

json operate(std::string_view name, const Value& left, const Value& right) {
  if (name == "==" || name == "!=")
    return (left && right ? are_equal(*left, *right) : left == right) == (name == "==");
  if (name == "in" || name == "not") return contains(right, left) == (name == "in");
  if (name == "~") return printed(left) + printed(right);
  if (name == "+") return sum_of(left, right);
  const int64_t a = integer_of(left);
  const int64_t b = integer_of(right);
  if (name == "-") return a - b;
  if (name == "*") return a * b;
  if (name == "%" && b != 0) return (a % b + b) % b;
  if (name == "<") return a < b;
  if (name == "<=") return a <= b;
  if (name == ">") return a > b;
  if (name == ">=") return a >= b;
  unsupported(fmt::format("the operator `{}`", name));
}

}  // namespace

void unsupported(std::string_view what) {
  throw TemplateError(fmt::format("uses {}, which is not supported", what));
}

const json& defined(const Value& value) {
  if (!value) throw TemplateError("uses an undefined value");
  return *value;
}

const json& copyable(const Value& value) {
  if (is_namespace(value)) unsupported("a namespace inside another value");
  return defined(value);
}

Value new_namespace() { return value_of({{kNamespaceField, true}}); }

void set_field(const Value& space, const std::string& field, const Value& value) {
  if (!is_namespace(space)) unsupported("an assignment outside a namespace");
  (*std::const_pointer_cast<json>(space))[field] = copyable(value);
}

std::string_view without_spaces(std::string_view text, bool left, bool right) {
  return stripped(text, kPythonSpaces, left, right);
}

bool is_true(const Value& value) {
  if (!value || value->is_boolean()) return value && *value == true;
  if (value->is_string()) return !text_of(value).empty();
  return value->is_number() ? *value != 0 : !value->empty();
}

std::string printed(const Value& value) {
  if (!value) return "";
  if (value->is_null()) return "None";
  if (value->is_boolean()) return *value == true ? "True" : "False";
  return value->is_number_integer() ? value->dump() : text_of(value);
}

Value item_of(const Value& container, const Value& key) {
  if (defined(container).is_object()) {
    const auto found = container->find(text_of(key));
    if (found == container->end()) return nullptr;
    return is_namespace(container) ? value_of(*found) : Value(container, &*found);
  }
  if (defined(key).is_string()) return nullptr;
  if (!container->is_array()) unsupported(fmt::format("an index into a {}", container->type_name()));
  const int64_t index = integer_of(key) + (integer_of(key) < 0 ? std::ssize(*container) : 0);
  return index >= 0 && index < std::ssize(*container) ? Value(container, &(*container)[index]) : nullptr;
}

Value slice_of(const Value& list, const Value& start, const Value& stop, const Value& step) {
  if (!defined(list).is_array()) unsupported(fmt::format("a slice of a {}", list->type_name()));
  const int64_t size = std::ssize(*list);
  const int64_t stride = step ? integer_of(step) : 1;
  if (stride == 0) unsupported("a slice with step 0");
  const int64_t lowest = stride > 0 ? 0 : -1;
  const auto bound = [&](const Value& given, bool upper) {
    if (!given) return lowest + (upper ? size : 0);
    return std::clamp(integer_of(given) + (integer_of(given) < 0 ? size : 0), lowest, lowest + size);
  };
  json items = json::array();
  for (int64_t i = bound(start, stride < 0); (bound(stop, stride > 0) - i) * stride > 0; i += stride) {
    items.push_back((*list)[i]);
  }
  return value_of(std::move(items));
}

Value apply_operator(std::string_view name, const Value& left, const Value& right) {
  return value_of(operate(name, left, right));
}

Value apply_filter(std::string_view name, const Value& value, const std::vector<Value>& arguments) {
  if (name == "default" && arguments.size() == 1) return value ? value : arguments[0];
  if (!arguments.empty()) unsupported(fmt::format("the filter `{}` with arguments", name));
  if (name == "string") return value_of(printed(value));
  if (name == "trim") return value_of(without_spaces(printed(value), true, true));
  if (name == "length" && (!value || copyable(value).is_structured()))
    return value_of(value ? value->size() : 0);
  unsupported(fmt::format("the filter `{}`", name));
}

bool passes_test(std::string_view name, const Value& value) {
  if (name == "defined") return value != nullptr;
  if (name == "undefined") return value == nullptr;
  if (name == "none") return value && value->is_null();
  if (name == "true" || name == "false") return value && *value == (name == "true");
  if (name == "string") return value && value->is_string();
  if (name == "mapping") return value && value->is_object() && !is_namespace(value);
  if (name == "iterable")
    return !value || value->is_array() || value->is_string() || passes_test("mapping", value);
  unsupported(fmt::format("the test `{}`", name));
}

Value call_method(std::string_view name, const Value& self, const std::vector<Value>& arguments) {
  if (name.ends_with("strip") && arguments.size() <= 1) {
    const std::string characters(arguments.empty() ? kPythonSpaces : text_of(arguments[0]));
    return value_of(strip_of(self, characters, name != "rstrip", name != "lstrip"));
  }
  if (arguments.size() == 1) {
    if (name == "startswith")
      return value_of(searched_for(arguments[0], self).starts_with(text_of(arguments[0])));
    if (name == "endswith")
      return value_of(searched_for(arguments[0], self).ends_with(text_of(arguments[0])));
    if (name == "split") return value_of(split_of(self, arguments[0]));
  }
  if (name == "get" && !arguments.empty() && defined(self).is_object()) {
    const Value item = item_of(self, arguments[0]);
    return item ? item : arguments.size() > 1 ? arguments[1] : value_of(nullptr);
  }
  unsupported(fmt::format("the method `{}` with {} arguments", name, arguments.size()));
}

Value range_of(const std::vector<Value>& arguments) {
  if (arguments.empty()) unsupported("`range` without arguments");
  const int64_t stop = integer_of(arguments[arguments.size() > 1 ? 1 : 0]);
  const int64_t step = arguments.size() > 2 ? integer_of(arguments[2]) : 1;
  json numbers = json::array();
  for (int64_t i = arguments.size() > 1 ? integer_of(arguments[0]) : 0; (stop - i) * step > 0; i += step) {
    if (std::ssize(numbers) == kLongestRange) unsupported("a range of over 100,000 numbers");
    numbers.push_back(i);
  }
  return value_of(std::move(numbers));
}

}  // namespace moehub::jinja
