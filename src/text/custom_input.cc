#include "text/custom_input.h"

#include <algorithm>
#include <utility>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "base/json_text.h"

namespace moehub {
namespace {

using nlohmann::json;

// Without its spaces.
constexpr std::string_view kOpening = R"({"input":")";

bool is_space(char next) { return std::string_view(" \t\r\n").find(next) != std::string_view::npos; }

bool is_whole_escape(std::string_view escape) {
  constexpr size_t kUnitBytes = sizeof R"(\u0000)" - 1;
  if (escape[1] != 'u') return true;
  const bool has_second_unit = escape.size() >= 4 && (escape[2] == 'd' || escape[2] == 'D') &&
                               std::string_view("89abAB").find(escape[3]) != std::string_view::npos;
  return escape.size() == (has_second_unit ? 2 : 1) * kUnitBytes;
}

std::string unescaped(const std::string& escape) {
  const json text = json::parse(fmt::format(R"("{}")", escape), nullptr, false);
  return text.is_string() ? text.get<std::string>() : escape;
}

}  // namespace

std::string arguments_for_input(std::string_view input) {
  std::string arguments = R"({"input": )";
  append_json_string(input, arguments);
  return arguments + '}';
}

std::optional<std::string> input_in(std::string_view arguments) {
  CustomInput reader;
  std::string input = reader.read(arguments);
  if (reader.has_fitted()) return input;
  const auto start = std::ranges::find_if_not(arguments, is_space);
  if (start == arguments.end()) return {};
  const bool is_sound = *start == '{' ? json::accept(arguments) && arguments.find('"') != arguments.npos
                                      : arguments.find(R"("input")") == arguments.npos;
  return is_sound ? std::optional(std::string(arguments)) : std::nullopt;
}

bool CustomInput::has_fitted() const {
  return state_ == State::kClosing && !has_guessed_ && std::ranges::count(held_, '}') == 1;
}

std::string CustomInput::read(std::string_view arguments) {
  std::string input;
  for (const char next : arguments) read(next, input);
  return input;
}

void CustomInput::read(char next, std::string& input) {
  const auto pass_on = [&](State state) {
    input += std::exchange(held_, {});
    state_ = state;
  };
  // The quotation mark was part of the text after all.
  if (state_ == State::kClosing && next != '}' && !is_space(next)) {
    has_guessed_ = true;
    pass_on(State::kInString);
  }
  held_ += next;
  switch (state_) {
    case State::kOpening:
      if (is_space(next)) return;
      if (next != kOpening[opening_read_]) return pass_on(State::kOther);
      if (++opening_read_ < kOpening.size()) return;
      held_.clear();
      return pass_on(State::kInString);
    case State::kInString:
      if (next != '\\' && next != '"') return pass_on(State::kInString);
      state_ = next == '"' ? State::kClosing : State::kInEscape;
      return;
    case State::kInEscape:
      if (!is_whole_escape(held_)) return;
      has_guessed_ |= held_.find('"', 2) != held_.npos;
      held_ = unescaped(held_);
      return pass_on(State::kInString);
    case State::kClosing:
      return;
    case State::kOther:
      return pass_on(State::kOther);
  }
}

}  // namespace moehub
