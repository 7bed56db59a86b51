#pragma once

// Python's values, as far as a template can make or see them. Everything here throws a TemplateError.

#include <cstdint>
#include <functional>
#include <initializer_list>
#include <memory>
#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>
#include <variant>
#include <vector>

namespace moehub::jinja {

struct TemplateError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// For what Jinja could do and we cannot.
[[noreturn]] void unsupported(std::string_view what);

// While one lives, it bounds this thread's work on values, and with that its time and memory. A step is one
// operation or item, or kBytesPerStep bytes of text. Making a value is charged, so no filter can forget to.
class Budget {
 public:
  static constexpr size_t kBytesPerStep = 32;

  static constexpr const char* kTooManySteps = "takes too many steps";

  explicit Budget(size_t steps);
  ~Budget();
  Budget(const Budget&) = delete;
  Budget& operator=(const Budget&) = delete;

  static void spend(size_t steps = 1);
  static void spend_on_bytes(size_t bytes) { spend(1 + bytes / kBytesPerStep); }

  // Held by whatever may run inside itself, to bound the stack.
  struct Level {
    Level();
    ~Level();
    Level(const Level&) = delete;
    Level& operator=(const Level&) = delete;
  };
};

// Charges for `more`, and under a Budget refuses to make a text longer than any prompt.
void append(std::string& text, std::string_view more);

class Value;
using Fields = std::vector<std::pair<std::string, Value>>;

struct Undefined {};
struct Text {
  std::string text;
  bool is_markup = false;  // `safe` made it, so `+` would escape the other side
};
// Past 64 bits, as a schema's bounds can be. It can only be printed.
struct LargeInteger {
  std::string digits;
};
struct List {
  // A view is a range or a dictionary's items. A generator is what `map` or `select` gives: it has no length,
  // and is true even if empty.
  enum class Form : uint8_t { kList, kTuple, kView, kGenerator };

  std::vector<Value> items;
  Form form = Form::kList;
  int depth = 1;
  mutable bool used_up = false;  // only a generator
};
struct Dictionary {
  Fields fields;  // in the order of their making
  int depth = 1;
};
// The one kind that changes, and is one thing under all its names.
struct Namespace {
  mutable Fields fields;
};
struct Loop {
  std::shared_ptr<const std::vector<Value>> items;
  size_t index = 0;
};
struct Arguments;
using Function = std::function<Value(const Arguments&)>;

// Cheap to copy. Lists, dictionaries and namespaces hold only data, so there are no cycles, and no macro
// outlives its scope.
class Value {
 public:
  Value() = default;
  Value(std::nullptr_t none) : held_(none) {}
  template <std::same_as<bool> Flag>
  Value(Flag flag) : held_(flag) {}
  Value(int64_t number) : held_(number) {}
  Value(double number) : held_(number) {}
  Value(std::string text) : Value(Text{std::move(text)}) {}
  Value(std::string_view text) : Value(std::string(text)) {}
  Value(const char* text) : Value(std::string(text)) {}
  Value(Text text);
  Value(std::vector<Value> items, List::Form form = List::Form::kList);
  // No name may repeat.
  Value(Fields fields);
  Value(LargeInteger number) : held_(std::make_shared<const LargeInteger>(std::move(number))) {}
  Value(Namespace space) : held_(std::make_shared<const Namespace>(std::move(space))) {}
  Value(Loop loop) : held_(std::make_shared<const Loop>(std::move(loop))) {}
  static Value of_function(Function function);

  // Null if it is of another kind.
  template <typename Kind>
  const Kind* as() const {
    if constexpr (std::is_scalar_v<Kind> || std::is_same_v<Kind, Undefined>) {
      return std::get_if<Kind>(&held_);
    } else {
      const auto* shared = std::get_if<Shared<Kind>>(&held_);
      return shared != nullptr ? shared->get() : nullptr;
    }
  }
  template <typename Kind>
  bool is() const {
    return as<Kind>() != nullptr;
  }
  bool is_defined() const { return !is<Undefined>(); }
  bool is_none() const { return is<std::nullptr_t>(); }
  // To Python, true is 1.
  bool is_integer() const { return is<int64_t>() || is<bool>(); }
  bool is_number() const { return is_integer() || is<double>(); }
  std::string_view kind_name() const;

  // These refuse another kind.
  const std::string& text() const;
  int64_t integer() const;
  double number() const;

  // A dictionary's field, or else undefined.
  Value field(std::string_view name) const;

 private:
  template <typename Kind>
  using Shared = std::shared_ptr<const Kind>;

  std::variant<Undefined, std::nullptr_t, bool, int64_t, double, Shared<LargeInteger>, Shared<Text>,
               Shared<List>, Shared<Dictionary>, Shared<Namespace>, Shared<Loop>, Shared<Function>>
      held_;
};

struct Arguments {
  // One value for each of `names`, which is undefined if it was not given. Refuses any other argument.
  std::vector<Value> bind(std::string_view function, std::initializer_list<std::string_view> names) const {
    return bind(function, std::vector<std::string_view>(names));
  }
  std::vector<Value> bind(std::string_view function, const std::vector<std::string_view>& names) const;

  std::vector<Value> positional;
  Fields named;
};

[[noreturn]] void wrong_kind(const Value& value, std::string_view wanted);

// Null if there is none.
const Value* find_in(const Fields& fields, std::string_view name);
void set_in(Fields& fields, const std::string& name, Value value);
// Refuses what no list, dictionary or namespace may hold.
Value storable(Value value);

inline bool is_given(const Value& value) { return value.is_defined() && !value.is_none(); }
bool is_true(const Value& value);
bool are_equal(const Value& left, const Value& right);
bool is_less(const Value& left, const Value& right);
int64_t length_of(const Value& value);
// As list() gives them.
std::vector<Value> items_in(const Value& value);
// The same, but refuses a string. A template that goes through one takes a message's content for a list of
// parts, and would silently drop it.
std::vector<Value> items_to_go_through(const Value& value);
// A dictionary's, as tuples of name and value.
std::vector<Value> pairs_in(const Value& dictionary);

}  // namespace moehub::jinja
