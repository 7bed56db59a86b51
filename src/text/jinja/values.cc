#include "text/jinja/values.h"

#include <algorithm>
#include <array>

#include <fmt/core.h>

#include "text/jinja/control_marks.h"
#include "text/jinja/strings.h"

namespace moehub::jinja {
namespace {

constexpr size_t kLongestText = 64 << 20;
constexpr int kDeepestValue = 64;
// A macro that goes through a schema takes about 10 for each of JSON's 32 levels.
constexpr int kMostLevels = 400;

thread_local size_t steps_left = SIZE_MAX;
thread_local size_t longest_text = SIZE_MAX;
thread_local int levels = 0;

int depth_around(const Value& value) {
  const List* list = storable(value).as<List>();
  const Dictionary* dictionary = value.as<Dictionary>();
  const int inner = list != nullptr ? list->depth : dictionary != nullptr ? dictionary->depth : 0;
  if (inner == kDeepestValue) throw TemplateError(fmt::format("nests values over {} deep", kDeepestValue));
  return inner + 1;
}

bool is_sequence(const List* list) { return list != nullptr && list->form <= List::Form::kTuple; }

}  // namespace

void unsupported(std::string_view what) {
  throw TemplateError(fmt::format("uses {}, which is not supported", what));
}

void wrong_kind(const Value& value, std::string_view wanted) {
  throw TemplateError(fmt::format("uses {} in place of {}", value.kind_name(), wanted));
}

Budget::Budget(size_t steps) {
  steps_left = steps;
  longest_text = kLongestText;
}
Budget::~Budget() { steps_left = longest_text = SIZE_MAX; }

void Budget::spend(size_t steps) {
  if (steps > steps_left) throw TemplateError(kTooManySteps);
  steps_left -= steps;
}

Budget::Level::Level() {
  spend();
  if (levels == kMostLevels) throw TemplateError("calls macros too deeply");
  ++levels;
}
Budget::Level::~Level() { --levels; }

void append(std::string& text, std::string_view more) {
  if (text.size() + more.size() > longest_text)
    throw TemplateError(fmt::format("makes a text of over {} bytes", kLongestText));
  Budget::spend_on_bytes(more.size());
  text += more;
}

Value::Value(Text text) {
  Budget::spend_on_bytes(sizeof text + text.text.size());
  held_ = std::make_shared<const Text>(std::move(text));
}

Value::Value(std::vector<Value> items, List::Form form) {
  Budget::spend(2 + items.size());
  List list{std::move(items), form};
  for (const Value& item : list.items) list.depth = std::max(list.depth, depth_around(item));
  held_ = std::make_shared<const List>(std::move(list));
}

Value::Value(Fields fields) {
  Dictionary dictionary{std::move(fields)};
  for (const auto& [name, value] : dictionary.fields) {
    Budget::spend_on_bytes(Budget::kBytesPerStep + name.size());
    dictionary.depth = std::max(dictionary.depth, depth_around(value));
  }
  held_ = std::make_shared<const Dictionary>(std::move(dictionary));
}

Value Value::of_function(Function function) {
  Value value;
  value.held_ = std::make_shared<const Function>(std::move(function));
  return value;
}

std::string_view Value::kind_name() const {
  static constexpr std::array<std::string_view, std::variant_size_v<decltype(held_)>> kNames{
      "an undefined value", "none",   "a boolean",    "an integer",  "a fraction", "an integer past 64 bits",
      "a string",           "a list", "a dictionary", "a namespace", "`loop`",     "a function"};
  return kNames[held_.index()];
}

const std::string& Value::text() const {
  if (!is<Text>()) wrong_kind(*this, "a string");
  return as<Text>()->text;
}

int64_t Value::integer() const {
  if (!is_integer()) wrong_kind(*this, "an integer");
  return is<bool>() ? *as<bool>() : *as<int64_t>();
}

double Value::number() const {
  if (!is_number()) wrong_kind(*this, "a number");
  return is<double>() ? *as<double>() : static_cast<double>(integer());
}

Value Value::field(std::string_view name) const {
  const Value* found = is<Dictionary>() ? find_in(as<Dictionary>()->fields, name) : nullptr;
  return found != nullptr ? *found : Value();
}

std::vector<Value> Arguments::bind(std::string_view function,
                                   const std::vector<std::string_view>& names) const {
  Budget::spend(names.size() * (1 + named.size()));
  if (positional.size() > names.size())
    unsupported(fmt::format("`{}` with {} arguments", function, positional.size()));
  std::vector<Value> values = positional;
  values.resize(names.size());
  for (const auto& [name, value] : named) {
    const auto place = std::find(names.begin() + std::ssize(positional), names.end(), name);
    if (place == names.end()) unsupported(fmt::format("`{}` with the argument `{}`", function, name));
    values[place - names.begin()] = value;
  }
  return values;
}

const Value* find_in(const Fields& fields, std::string_view name) {
  Budget::spend(fields.size() * (1 + name.size() / Budget::kBytesPerStep) / 8);
  const auto found = std::ranges::find_if(fields, [&](const auto& field) { return field.first == name; });
  return found != fields.end() ? &found->second : nullptr;
}

void set_in(Fields& fields, const std::string& name, Value value) {
  if (const Value* found = find_in(fields, name)) {
    *const_cast<Value*>(found) = std::move(value);
  } else {
    fields.emplace_back(name, std::move(value));
  }
}

Value storable(Value value) {
  if (value.is<Namespace>() || value.is<Loop>() || value.is<Function>())
    unsupported(fmt::format("{} inside another value", value.kind_name()));
  return value;
}

bool is_true(const Value& value) {
  if (value.is_number()) return value.number() != 0;
  if (const Text* text = value.as<Text>()) return !text->text.empty();
  if (const List* list = value.as<List>())
    return !list->items.empty() || list->form == List::Form::kGenerator;
  if (const Dictionary* dictionary = value.as<Dictionary>()) return !dictionary->fields.empty();
  return is_given(value);
}

bool are_equal(const Value& left, const Value& right) {
  Budget::spend();
  if (left.is_integer() && right.is_integer()) return left.integer() == right.integer();
  if (left.is_number() && right.is_number()) return left.number() == right.number();
  if (left.kind_name() != right.kind_name()) return false;
  if (left.is<Text>()) {
    if (left.text().size() != right.text().size()) return false;
    Budget::spend_on_bytes(left.text().size());
    return left.text() == right.text();
  }
  if (const List *a = left.as<List>(), *b = right.as<List>(); is_sequence(a) || is_sequence(b))
    return a->form == b->form && std::ranges::equal(a->items, b->items, are_equal);
  if (const Dictionary *a = left.as<Dictionary>(), *b = right.as<Dictionary>(); a != nullptr) {
    return a->fields.size() == b->fields.size() && std::ranges::all_of(a->fields, [b](const auto& field) {
             const Value* other = find_in(b->fields, field.first);
             return other != nullptr && are_equal(field.second, *other);
           });
  }
  if (!left.is_defined() || left.is_none()) return true;
  unsupported(fmt::format("`==` on {} that is not plain data", left.kind_name()));
}

bool is_less(const Value& left, const Value& right) {
  if (left.is_integer() && right.is_integer()) return left.integer() < right.integer();
  if (!left.is<Text>()) return left.number() < right.number();
  Budget::spend_on_bytes(left.text().size() + right.text().size());
  return without_marks(left.text()) < without_marks(right.text());
}

int64_t length_of(const Value& value) {
  if (!value.is_defined()) return 0;
  if (value.is<Text>()) return count_characters(value.text());
  if (const Dictionary* dictionary = value.as<Dictionary>()) return std::ssize(dictionary->fields);
  const List* list = value.as<List>();
  if (list == nullptr || list->form == List::Form::kGenerator) wrong_kind(value, "something with a length");
  return std::ssize(list->items);
}

std::vector<Value> items_in(const Value& value) {
  if (value.is<Text>()) return characters_of(value.text());
  std::vector<Value> items;
  if (const Dictionary* dictionary = value.as<Dictionary>()) {
    for (const auto& field : dictionary->fields) items.emplace_back(field.first);
  } else if (const List* list = value.as<List>()) {
    if (list->form == List::Form::kGenerator && std::exchange(list->used_up, true))
      unsupported("a filter's result twice, without `list`");
    Budget::spend(list->items.size());
    items = list->items;
  } else if (value.is_defined()) {
    wrong_kind(value, "a list");
  }
  return items;
}

std::vector<Value> items_to_go_through(const Value& value) {
  if (value.is<Text>() && is_true(value)) unsupported("a loop over a string");
  return items_in(value);
}

std::vector<Value> pairs_in(const Value& dictionary) {
  if (!dictionary.is<Dictionary>()) wrong_kind(dictionary, "a dictionary");
  std::vector<Value> pairs;
  for (const auto& [name, value] : dictionary.as<Dictionary>()->fields)
    pairs.emplace_back(std::vector<Value>{name, value}, List::Form::kTuple);
  return pairs;
}

}  // namespace moehub::jinja
