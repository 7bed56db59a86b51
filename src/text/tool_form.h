#pragma once

#include <string>
#include <string_view>

namespace moehub {

// How a response's client knows a tool, which a model is always shown as a plain function. It is saved, so
// fields may only be appended.
struct ToolForm {
  std::string space;       // its namespace, if it is in one
  bool is_custom = false;  // see custom_input.h

  std::string shown_name(const std::string& own_name) const {
    return space.empty() ? own_name : space + "__" + own_name;
  }
  std::string own_name(std::string_view shown) const {
    return std::string(shown.starts_with(shown_name("")) ? shown.substr(shown_name("").size()) : shown);
  }
  bool operator==(const ToolForm&) const = default;
};

struct FormedTool {
  std::string shown_name;
  ToolForm form;
};

}  // namespace moehub
