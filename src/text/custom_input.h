#pragma once

// Models know only functions, so a custom tool is shown as one whose only parameter is the string `input`.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace moehub {

std::string arguments_for_input(std::string_view input);
// Arguments of another shape are the input as they stand. Empty if they are a broken or empty object.
std::optional<std::string> input_in(std::string_view arguments);

// Finds the input in a call's arguments as they come. Whatever does not fit {"input": "..."} is passed on as
// the model wrote it.
class CustomInput {
 public:
  // What the input gains.
  std::string read(std::string_view arguments);
  // The arguments have ended, and had that string and no more.
  bool has_fitted() const;

 private:
  enum class State : uint8_t { kOpening, kInString, kInEscape, kClosing, kOther };

  void read(char next, std::string& input);

  State state_ = State::kOpening;
  size_t opening_read_ = 0;
  std::string held_;
  bool has_guessed_ = false;  // where the string ends
};

}  // namespace moehub
