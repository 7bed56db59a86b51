// The methods of values, and the global functions.

#include <algorithm>

#include <fmt/core.h>

#include "text/jinja/builtins.h"
#include "text/jinja/strings.h"

namespace moehub::jinja {
namespace {

// As in Jinja's sandbox.
constexpr int64_t kLongestRange = 100'000;

// Each name has a space on both sides.
struct MethodNames {
  std::string_view allowed;
  std::string_view hidden;  // by the sandbox, since they would change the value
};

MethodNames method_names_of(const Value& self) {
  if (self.is<Dictionary>())
    return {" copy fromkeys get items keys values ", " clear pop popitem setdefault update "};
  if (self.is<Text>()) {
    return {
        " capitalize casefold center count encode endswith expandtabs find format format_map index isalnum "
        "isalpha isascii isdecimal isdigit isidentifier islower isnumeric isprintable isspace istitle "
        "isupper "
        "join ljust lower lstrip maketrans partition removeprefix removesuffix replace rfind rindex rjust "
        "rpartition rsplit rstrip split splitlines startswith strip swapcase title translate upper zfill "};
  }
  if (const List* list = self.as<List>(); list != nullptr && list->form <= List::Form::kTuple)
    return {list->form == List::Form::kList ? " copy count index " : " count index "};
  if (self.is<Loop>()) return {" changed cycle "};
  if (self.is<double>()) return {" as_integer_ratio conjugate fromhex hex imag is_integer real "};
  if (!self.is_integer()) return {};
  return {
      " as_integer_ratio bit_count bit_length conjugate denominator from_bytes imag numerator real "
      "to_bytes "};
}

bool lists(std::string_view names, std::string_view name) {
  if (name.empty() || name.find(' ') != name.npos) return false;
  for (size_t at = names.find(name); at != names.npos; at = names.find(name, at + 1)) {
    if (names[at - 1] == ' ' && names[at + name.size()] == ' ') return true;
  }
  return false;
}

int64_t limit_in(const Value& given) { return given.is_defined() ? given.integer() : -1; }

bool has_end(const std::string& text, const Value& ends, bool at_start) {
  const bool is_tuple = ends.is<List>() && ends.as<List>()->form == List::Form::kTuple;
  const auto is_there = [&](const Value& end) {
    const std::string searched = searched_for(end.text(), text);
    return at_start ? searched.starts_with(end.text()) : searched.ends_with(end.text());
  };
  return is_tuple ? std::ranges::any_of(items_in(ends), is_there) : is_there(ends);
}

std::optional<Value> call_on_text(const std::string& name, const std::string& text,
                                  const Arguments& arguments) {
  if (name.ends_with("strip"))
    return stripped(text, arguments.bind(name, {"chars"})[0], name != "rstrip", name != "lstrip");
  if (name.ends_with("swith")) return has_end(text, arguments.bind(name, {"end"})[0], name == "startswith");
  if (name == "split") {
    const auto given = arguments.bind(name, {"sep", "maxsplit"});
    return split(text, given[0], limit_in(given[1]));
  }
  if (name == "replace") {
    const auto given = arguments.bind(name, {"old", "new", "count"});
    return joined(split(text, given[0].text(), limit_in(given[2])), given[1].text());
  }
  if (name == "join") return joined(items_in(arguments.bind(name, {"iterable"})[0]), text);
  if (name == "count")
    return std::ssize(split(text, arguments.bind(name, {"sub"})[0].text(), -1)) - int64_t{1};
  if (name == "find") {
    const Value wanted = arguments.bind(name, {"sub"})[0];
    const std::string searched = searched_for(wanted.text(), text);
    const size_t place = find_text(searched, wanted.text());
    return place == std::string::npos ? int64_t{-1} : count_characters(searched.substr(0, place));
  }
  if (name != "lower" && name != "upper" && name != "capitalize") return {};
  arguments.bind(name, {});
  return in_case(text, name == "lower" ? Case::kLower : name == "upper" ? Case::kUpper : Case::kCapitalized);
}

std::optional<Value> call_on_dictionary(const std::string& name, const Value& self,
                                        const Arguments& arguments) {
  const Fields& fields = self.as<Dictionary>()->fields;
  if (name == "get") {
    const auto given = arguments.bind(name, {"key", "default"});
    if (is_true(apply_operator("in", given[0], self))) return self.field(given[0].text());
    return arguments.positional.size() > 1 ? given[1] : nullptr;
  }
  arguments.bind(name, {});
  if (name == "copy") return self;
  if (name == "items") return Value(pairs_in(self), List::Form::kView);
  if (name == "keys") return Value(items_in(self), List::Form::kView);
  if (name != "values") return {};
  std::vector<Value> values;
  for (const auto& field : fields) values.push_back(field.second);
  return Value(std::move(values), List::Form::kView);
}

Value call_method(const std::string& name, const Value& self, const Arguments& arguments) {
  std::optional<Value> result;
  if (const Text* text = self.as<Text>(); text != nullptr && !text->is_markup)
    result = call_on_text(name, text->text, arguments);
  if (self.is<Dictionary>()) result = call_on_dictionary(name, self, arguments);
  if (name == "cycle" && !arguments.positional.empty())
    result = arguments.positional[self.as<Loop>()->index % arguments.positional.size()];
  if (!result) unsupported(fmt::format("the method `{}`", name));
  return *result;
}

Value range_of(const Arguments& arguments) {
  const auto given = arguments.bind("range", {"start", "stop", "step"});
  const bool has_start = arguments.positional.size() > 1;
  const int64_t stop = given[has_start ? 1 : 0].integer();
  const int64_t step = arguments.positional.size() > 2 ? given[2].integer() : 1;
  if (step == 0) throw TemplateError("has a range with step 0");
  std::vector<Value> numbers;
  for (__int128 i = has_start ? given[0].integer() : 0; step > 0 ? i < stop : i > stop; i += step) {
    if (std::ssize(numbers) == kLongestRange) throw TemplateError("has a range of over 100,000 numbers");
    numbers.emplace_back(static_cast<int64_t>(i));
  }
  return {std::move(numbers), List::Form::kView};
}

// As dict() takes them.
Fields fields_in(const Arguments& arguments) {
  Fields fields;
  if (arguments.positional.size() > 1) unsupported("`dict` or `namespace` with several unnamed arguments");
  for (const Value& given : arguments.positional) {
    for (const Value& pair : pairs_in(given))
      fields.emplace_back(pair.as<List>()->items[0].text(), pair.as<List>()->items[1]);
  }
  for (const auto& [name, value] : arguments.named) set_in(fields, name, storable(value));
  return fields;
}

}  // namespace

std::optional<Value> method_of(const Value& self, const std::string& name) {
  const MethodNames names = method_names_of(self);
  if (lists(names.hidden, name)) return Value();
  if (!lists(names.allowed, name)) return {};
  return Value::of_function([name, self](const Arguments& given) { return call_method(name, self, given); });
}

const Fields& global_functions() {
  static const Fields functions = [] {
    Fields all{{"range", Value::of_function(range_of)},
               {"dict", Value::of_function([](const Arguments& given) { return fields_in(given); })},
               {"namespace",
                Value::of_function([](const Arguments& given) { return Namespace{fields_in(given)}; })}};
    for (const char* name : {"cycler", "joiner", "lipsum"}) {
      all.emplace_back(name, Value::of_function([name](const Arguments&) -> Value {
                         unsupported(fmt::format("the function `{}`", name));
                       }));
    }
    return all;
  }();
  return functions;
}

}  // namespace moehub::jinja
