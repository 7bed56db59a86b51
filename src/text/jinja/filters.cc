// Filters and tests.

#include <algorithm>
#include <map>

#include <fmt/core.h>

#include "text/jinja/builtins.h"
#include "text/jinja/conversions.h"
#include "text/jinja/strings.h"

namespace moehub::jinja {
namespace {

constexpr auto kGenerator = List::Form::kGenerator;

// `path` is an index or names with dots between them.
Value at_path(Value value, const Value& path) {
  if (!is_given(path)) return value;
  if (!path.is<Text>()) return item_of(value, path);
  for (const Value& part : split(path.text(), ".", -1)) {
    const std::string& name = part.text();
    const bool is_index =
        !name.empty() && name.size() < 10 && name.find_first_not_of("0123456789") == name.npos;
    value = item_of(value, is_index ? Value(int64_t{std::stoi(name)}) : part);
  }
  return value;
}

Arguments after_first(size_t count, Arguments arguments) {
  if (arguments.positional.size() < count) throw TemplateError("gives a filter too few arguments");
  arguments.positional.erase(arguments.positional.begin(), arguments.positional.begin() + count);
  return arguments;
}

std::vector<Value> items_if_true(const Value& value) {
  return is_true(value) ? items_to_go_through(value) : std::vector<Value>();
}

Value selected(std::string_view name, const Value& value, const Arguments& arguments) {
  const bool by_attribute = name.ends_with("attr");
  const Arguments test = after_first(by_attribute ? 1 : 0, arguments);
  std::vector<Value> items = items_if_true(value);
  std::erase_if(items, [&](const Value& item) {
    const Value tested = by_attribute ? at_path(item, arguments.positional[0]) : item;
    const bool passes = test.positional.empty()
                            ? is_true(tested)
                            : passes_test(test.positional[0].text(), tested, after_first(1, test));
    return passes == name.starts_with("reject");
  });
  return {std::move(items), kGenerator};
}

Value mapped(const Value& value, const Arguments& arguments) {
  const Budget::Level level;
  std::vector<Value> items = items_if_true(value);
  for (Value& item : items) {
    if (!arguments.positional.empty()) {
      item = apply_filter(arguments.positional[0].text(), item, after_first(1, arguments));
      continue;
    }
    const auto given = arguments.bind("map", {"attribute", "default"});
    item = at_path(item, given[0].is_defined() ? given[0] : given[0].text());
    if (!item.is_defined() && is_given(given[1])) item = given[1];
  }
  return {std::move(items), kGenerator};
}

Value key_of(const Value& item, const Value& path, const Value& case_sensitive) {
  const Value key = at_path(item, path);
  return key.is<Text>() && !is_true(case_sensitive) ? in_case(key.text(), Case::kLower) : key;
}

Value sorted(const std::vector<Value>& items, const Value& path, const Value& case_sensitive,
             const Value& reverse) {
  std::vector<std::pair<Value, Value>> keyed;
  keyed.reserve(items.size());
  for (const Value& item : items) keyed.emplace_back(key_of(item, path, case_sensitive), item);
  std::ranges::stable_sort(keyed, [&](const auto& a, const auto& b) {
    Budget::spend();
    return is_true(reverse) ? is_less(b.first, a.first) : is_less(a.first, b.first);
  });
  std::vector<Value> ordered;
  ordered.reserve(items.size());
  for (auto& pair : keyed) ordered.push_back(std::move(pair.second));
  return ordered;
}

Value unique(const Value& value, const Arguments& arguments) {
  const auto given = arguments.bind("unique", {"case_sensitive", "attribute"});
  std::vector<Value> keys;
  std::vector<Value> items;
  for (const Value& item : items_in(value)) {
    const Value key = key_of(item, given[1], given[0]);
    if (key.is<List>() || key.is<Dictionary>()) wrong_kind(key, "a key");
    if (std::ranges::any_of(keys, [&](const Value& seen) { return are_equal(seen, key); })) continue;
    keys.push_back(key);
    items.push_back(item);
  }
  return {std::move(items), kGenerator};
}

// A count of spaces, or a string.
std::string indentation_of(const Value& width) {
  return (width.is<Text>() ? width : apply_operator("*", " ", width.integer())).text();
}

// As `transformers` defines it.
Value as_json(const Value& value, const Arguments& arguments) {
  const auto given = arguments.bind("tojson", {"ensure_ascii", "indent", "separators", "sort_keys"});
  JsonStyle style{.ensure_ascii = is_true(given[0]), .sort_keys = is_true(given[3])};
  if (is_given(given[1])) {
    style.indent = indentation_of(given[1]);
    style.after_item.pop_back();  // no space at a line's end
  }
  if (is_given(given[2])) {
    const std::vector<Value> separators = items_in(given[2]);
    if (separators.size() != 2) throw TemplateError("gives `tojson` other than two separators");
    style.after_item = separators[0].text();
    style.after_key = separators[1].text();
  }
  return to_json(value, style);
}

std::optional<Value> apply_plain_filter(std::string_view name, const Value& value) {
  if (name == "string") return value.is<Text>() ? value : printed(value);
  if (name == "safe") return Text{printed(value), true};
  if (name == "length" || name == "count") return length_of(value);
  if (name == "list") return items_in(value);
  if (name == "items") return Value(value.is_defined() ? pairs_in(value) : std::vector<Value>(), kGenerator);
  if (name == "first") return item_of(items_in(value), int64_t{0});
  if (name == "last") return item_of(items_in(value), length_of(value) - 1);
  if (name == "reverse") {
    const Value backwards = slice_of(value.is<Text>() ? value : items_in(value), {}, {}, int64_t{-1});
    return value.is<Text>() ? backwards : Value(items_in(backwards), kGenerator);
  }
  if (name == "abs")
    return value.number() < 0 ? apply_operator("-", int64_t{0}, value)
                              : apply_operator("+", int64_t{0}, value);
  if (name == "int" && value.is_integer()) return value.integer();
  return {};
}

}  // namespace

Value apply_filter(std::string_view name, const Value& value, const Arguments& arguments) {
  Budget::spend(1 + arguments.positional.size() + arguments.named.size());
  const auto call_as_method = [&](std::string_view method, const Arguments& given) {
    const Value text = value.is<Text>() ? value : printed(value);
    return (*method_of(text, std::string(method))->as<Function>())(given);
  };
  if (name == "tojson") return as_json(value, arguments);
  if (name == "trim") return call_as_method("strip", arguments);
  if (name == "lower" || name == "upper" || name == "capitalize") return call_as_method(name, arguments);
  if (name == "replace") {
    auto given = arguments.bind(name, {"old", "new", "count"});
    return call_as_method(name,
                          {{printed(given[0]), printed(given[1]), is_given(given[2]) ? given[2] : Value()}});
  }
  if (name == "default" || name == "d") {
    const auto given = arguments.bind(name, {"default_value", "boolean"});
    if (is_true(given[1]) ? is_true(value) : value.is_defined()) return value;
    return arguments.positional.empty() && !given[0].is_defined() ? "" : given[0];
  }
  if (name == "join") {
    const auto given = arguments.bind(name, {"d", "attribute"});
    std::vector<Value> items = items_in(value);
    for (Value& item : items) item = printed(at_path(item, given[1]));
    return joined(items, printed(given[0]));
  }
  if (name == "map") return mapped(value, arguments);
  if (name == "select" || name == "reject" || name == "selectattr" || name == "rejectattr")
    return selected(name, value, arguments);
  if (name == "unique") return unique(value, arguments);
  if (name == "sort") {
    const auto given = arguments.bind(name, {"reverse", "case_sensitive", "attribute"});
    return sorted(items_in(value), given[2], given[1], given[0]);
  }
  if (name == "dictsort") {
    const auto given = arguments.bind(name, {"case_sensitive", "by", "reverse"});
    return sorted(pairs_in(value), int64_t{are_equal(given[1], "value")}, given[0], given[2]);
  }
  const std::optional<Value> result = apply_plain_filter(name, value);
  if (!result) unsupported(fmt::format("the filter `{:.40}` on {}", name, value.kind_name()));
  arguments.bind(name, {});
  return *result;
}

bool passes_test(std::string_view name, const Value& value, const Arguments& arguments) {
  static const std::map<std::string_view, std::string_view> kComparisons{
      {"==", "=="}, {"eq", "=="}, {"equalto", "=="},    {"!=", "!="}, {"ne", "!="}, {"in", "in"},
      {"<", "<"},   {"lt", "<"},  {"lessthan", "<"},    {"<=", "<="}, {"le", "<="}, {">=", ">="},
      {">", ">"},   {"gt", ">"},  {"greaterthan", ">"}, {"ge", ">="}};
  Budget::spend(1 + arguments.positional.size() + arguments.named.size());
  const auto other = [&] { return arguments.bind(name, {"other"})[0]; };
  const auto leaves = [&](const Value& divisor, int64_t remainder) {
    return are_equal(apply_operator("%", value, divisor), remainder);
  };
  if (const auto comparison = kComparisons.find(name); comparison != kComparisons.end())
    return is_true(apply_operator(comparison->second, value, other()));
  if (name == "divisibleby") return leaves(other(), 0);
  if (name == "sameas" && (other().is_none() || other().is<bool>()))
    return value.kind_name() == other().kind_name() && are_equal(value, other());
  const bool is_collection = !value.is_defined() || value.is<Text>() || value.is<Dictionary>();
  const List* list = value.as<List>();
  std::optional<bool> passes;
  if (name == "defined" || name == "undefined") passes = value.is_defined() == (name == "defined");
  if (name == "none") passes = value.is_none();
  if (name == "true" || name == "false") passes = value.is<bool>() && is_true(value) == (name == "true");
  if (name == "boolean") passes = value.is<bool>();
  if (name == "integer") passes = value.is<int64_t>() || value.is<LargeInteger>();
  if (name == "float") passes = value.is<double>();
  if (name == "number") passes = value.is_number() || value.is<LargeInteger>();
  if (name == "string") passes = value.is<Text>();
  if (name == "mapping") passes = value.is<Dictionary>();
  if (name == "iterable") passes = is_collection || list != nullptr || value.is<Loop>();
  if (name == "sequence" && (list == nullptr || list->form != List::Form::kView))
    passes = is_collection || (list != nullptr && list->form != kGenerator);
  if (name == "callable") passes = !value.is_defined() || value.is<Function>() || value.is<Loop>();
  if (name == "odd" || name == "even") passes = leaves(int64_t{2}, name == "odd");
  if (!passes) unsupported(fmt::format("the test `{:.40}` on {}", name, value.kind_name()));
  arguments.bind(name, {});
  return *passes;
}

}  // namespace moehub::jinja
