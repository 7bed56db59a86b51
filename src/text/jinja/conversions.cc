#include "text/jinja/conversions.h"

#include <algorithm>
#include <cmath>
#include <map>

#include <fmt/format.h>
#include <utf8proc.h>
#include <nlohmann/json.hpp>

#include "base/json_text.h"
#include "text/jinja/control_marks.h"
#include "text/jinja/strings.h"

namespace moehub::jinja {
namespace {

using nlohmann::json;

std::string number_text(const Value& value) {
  if (const LargeInteger* large = value.as<LargeInteger>()) return large->digits;
  if (value.is<int64_t>()) return std::to_string(value.integer());
  if (!value.is<double>()) wrong_kind(value, "plain data");
  if (!std::isfinite(value.number())) unsupported("an infinite number");
  // Both write the shortest digits that read back, with an exponent below 1e-4 and from 1e16.
  std::string text = fmt::format("{}", value.number());
  if (text.find_first_of(".e") == std::string::npos) text += ".0";
  return text;
}

// Between `quote`s. `escape` gives what stands for a character, or nothing if that stands for itself.
void append_quoted(std::string_view text, char quote, auto escape, std::string& out) {
  Budget::spend(text.size() / 8);
  std::string quoted(1, quote);
  while (!text.empty()) {
    const std::string_view character = take_character(text);
    if (character[0] == quote || character[0] == '\\') quoted += '\\';
    const bool is_plain = is_mark(character[0]) || (character[0] >= ' ' && character[0] <= '~');
    const std::string escaped = is_plain ? "" : escape(static_cast<uint32_t>(code_point_of(character)));
    if (!escaped.empty()) Budget::spend();
    quoted += escaped.empty() ? character : escaped;
  }
  append(out, quoted += quote);
}

std::string escaped_as_in_python(uint32_t point) {
  if (point == '\t' || point == '\n' || point == '\r')
    return point == '\t' ? "\\t" : point == '\n' ? "\\n" : "\\r";
  const char category = utf8proc_category_string(static_cast<int32_t>(point))[0];
  if (category != 'C' && category != 'Z') return "";
  if (point < 0x100) return fmt::format("\\x{:02x}", point);
  return point < 0x10000 ? fmt::format("\\u{:04x}", point) : fmt::format("\\U{:08x}", point);
}

void append_repr(std::string_view text, std::string& out) {
  const bool double_quotes = text.find('\'') != text.npos && text.find('"') == text.npos;
  append_quoted(text, double_quotes ? '"' : '\'', escaped_as_in_python, out);
}

void append_repr(const Value& value, std::string& out) {
  if (const Text* text = value.as<Text>()) {
    if (text->is_markup) unsupported("a `safe` string inside a printed value");
    append_repr(std::string_view(text->text), out);
  } else if (const List* list = value.as<List>()) {
    if (list->form > List::Form::kTuple) unsupported("a printed range, view or filter's result");
    const bool is_tuple = list->form == List::Form::kTuple;
    append(out, is_tuple ? "(" : "[");
    for (const Value& item : list->items) {
      if (&item != list->items.data()) append(out, ", ");
      append_repr(item, out);
    }
    append(out, !is_tuple ? "]" : list->items.size() == 1 ? ",)" : ")");
  } else if (const Dictionary* dictionary = value.as<Dictionary>()) {
    append(out, "{");
    for (const auto& field : dictionary->fields) {
      if (&field != dictionary->fields.data()) append(out, ", ");
      append_repr(std::string_view(field.first), out);
      append(out, ": ");
      append_repr(field.second, out);
    }
    append(out, "}");
  } else if (value.is<bool>()) {
    append(out, is_true(value) ? "True" : "False");
  } else {
    append(out, !value.is_defined() ? "Undefined" : value.is_none() ? "None" : number_text(value));
  }
}

class JsonWriter {
 public:
  explicit JsonWriter(const JsonStyle& style) : style_(style) {}

  void write(const Value& value) {
    if (value.is<Text>()) {
      write_string(value.text());
    } else if (const List* list = value.as<List>()) {
      if (list->form > List::Form::kTuple) wrong_kind(value, "plain data");
      write_all("[]", list->items, [this](const Value& item) { write(item); });
    } else if (const Dictionary* dictionary = value.as<Dictionary>()) {
      Fields fields = dictionary->fields;
      if (style_.sort_keys) std::ranges::sort(fields, {}, &Fields::value_type::first);
      write_all("{}", fields, [this](const auto& field) {
        write_string(field.first);
        append(text, style_.after_key);
        write(field.second);
      });
    } else if (value.is<bool>()) {
      append(text, is_true(value) ? "true" : "false");
    } else {
      append(text, value.is_none() ? "null" : number_text(value));
    }
  }

  std::string text;

 private:
  void write_string(std::string_view string) {
    const auto escape = [this](uint32_t point) -> std::string {
      constexpr std::string_view kShort = "\b\f\n\r\t";
      if (point < ' ' && kShort.find(static_cast<char>(point)) != kShort.npos)
        return {'\\', "bfnrt"[kShort.find(static_cast<char>(point))]};
      if (point >= ' ' && !style_.ensure_ascii) return "";
      if (point < 0x10000) return fmt::format("\\u{:04x}", point);
      return fmt::format("\\u{:04x}\\u{:04x}", 0xd7c0 + (point >> 10), 0xdc00 + (point & 0x3ff));
    };
    append_quoted(string, '"', escape, text);
  }

  void write_all(std::string_view brackets, const auto& items, auto write_item) {
    append(text, brackets.substr(0, 1));
    ++depth_;
    for (const auto& item : items) {
      if (&item != items.data()) append(text, style_.after_item);
      break_line();
      write_item(item);
    }
    --depth_;
    if (!items.empty()) break_line();
    append(text, brackets.substr(1));
  }

  void break_line() {
    if (!style_.indent) return;
    append(text, "\n");
    for (int level = 0; level < depth_; ++level) append(text, *style_.indent);
  }

  const JsonStyle& style_;
  int depth_ = 0;
};

// The library's own ordered objects take quadratic time to fill.
class JsonReader final : public json::json_sax_t {
 public:
  explicit JsonReader(size_t free_levels) : free_levels_(free_levels) {}

  bool null() override { return add(nullptr); }
  bool boolean(bool flag) override { return add(flag); }
  bool number_integer(int64_t number) override { return add(number); }
  bool number_unsigned(uint64_t number) override {
    return number <= INT64_MAX ? add(static_cast<int64_t>(number))
                               : add(LargeInteger{std::to_string(number)});
  }
  bool number_float(double number, const std::string& text) override {
    return text.find_first_of(".eE") != std::string::npos ? add(number) : add(LargeInteger{text});
  }
  bool string(std::string& text) override { return add(std::move(text)); }
  bool binary(json::binary_t&) override { return false; }
  bool start_object(size_t) override { return open(); }
  bool start_array(size_t) override { return open(); }
  bool key(std::string& name) override {
    Open& object = open_.back();
    const auto [place, is_new] = object.places.try_emplace(name, object.fields.size());
    if (is_new) object.fields.emplace_back(name, Value());
    object.next_field = place->second;
    return true;
  }
  bool end_object() override { return close(std::move(open_.back().fields)); }
  bool end_array() override { return close(std::move(open_.back().items)); }
  bool parse_error(size_t, const std::string&, const json::exception&) override { return false; }

  Value value() const { return open_.front().items.front(); }

 private:
  struct Open {
    std::vector<Value> items;
    Fields fields;
    std::map<std::string, size_t> places;
    size_t next_field = 0;
  };

  bool open() {
    open_.emplace_back();
    return open_.size() <= kMaxJsonDepth + free_levels_ + 1;
  }
  bool close(Value whole) {
    open_.pop_back();
    return add(std::move(whole));
  }
  bool add(Value value) {
    Open& outer = open_.back();
    (outer.fields.empty() ? outer.items.emplace_back() : outer.fields[outer.next_field].second) =
        std::move(value);
    return true;
  }

  size_t free_levels_;
  std::vector<Open> open_{1};
};

}  // namespace

std::string printed(const Value& value) {
  std::string text;
  if (value.is<Text>()) {
    append(text, value.text());
  } else if (value.is_defined()) {
    append_repr(value, text);
  }
  return text;
}

std::string to_json(const Value& value, const JsonStyle& style) {
  JsonWriter writer(style);
  writer.write(value);
  return std::move(writer.text);
}

Value from_json(std::string_view text, size_t free_levels) {
  JsonReader reader(free_levels);
  // The library would take a NUL for the end of the text.
  return text.find('\0') == text.npos && json::sax_parse(text, &reader) ? reader.value() : Value();
}

}  // namespace moehub::jinja
