#include "load/json_lines.h"

#include <cerrno>
#include <fstream>
#include <system_error>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/json_text.h"

namespace moehub {
namespace {

Result<> handle_line(const std::string& line, const std::function<Result<>(nlohmann::json&)>& handle) {
  try {
    Result<nlohmann::json> value = parse_json_line(line);
    return value ? handle(*value) : fail("it " + value.error().message);
  } catch (const nlohmann::json::exception& error) {
    return fail(error.what());
  }
}

}  // namespace

Result<> read_json_lines(const std::filesystem::path& path,
                         const std::function<Result<>(nlohmann::json&)>& handle) {
  std::ifstream file(path);
  std::string line;
  for (size_t number = 1; std::getline(file, line); ++number) {
    if (line.find_first_not_of(" \t\r") == std::string::npos) continue;
    if (const Result<> handled = handle_line(line, handle); !handled) {
      return fail(fmt::format("{}, line {}: {}", path.string(), number, handled.error().message));
    }
  }
  if (!file.eof()) return fail(fmt::format("{}: {}", path.string(), std::generic_category().message(errno)));
  return {};
}

}  // namespace moehub
