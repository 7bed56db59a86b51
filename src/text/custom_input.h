#pragma once

// Models know only functions, so a custom tool is shown as one whose only parameter is the string `input`.

#include <cstdint>
#include <string>
#include <string_view>

namespace moehub {

std::string arguments_for_input(std::string_view input);

// Finds the input in a call's arguments as they come. Whatever does not fit {"input": "..."} is passed on as
// the model wrote it.
class CustomInput {
 public:
  // What the input gains.
  std::string read(std::string_view arguments);

 private:
  enum class State : uint8_t { kOpening, kInString, kInEscape, kClosing, kOther };

  void read(char next, std::string& input);

  State state_ = State::kOpening;
  size_t opening_read_ = 0;
  std::string held_;
};

}  // namespace moehub
