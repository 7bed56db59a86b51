#pragma once

#include <functional>

#include "base/result.h"

namespace CLI {
class App;
}

namespace moehub {

// Runs after parsing. An error is printed and the exit code is 1.
using CommandAction = std::function<Result<>()>;

// One subcommand. Each file in this folder defines a constant of this type, which adds it to the program.
struct Command {
  // `declare` adds the options to the subcommand and returns what to run.
  Command(const char* name, const char* summary, CommandAction (*declare)(CLI::App&)) noexcept;
};

}  // namespace moehub
