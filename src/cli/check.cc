#include <memory>

#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include "cli/command.h"
#include "load/history_file.h"
#include "load/verify.h"

namespace moehub {
namespace {

struct CheckArguments {
  std::vector<std::filesystem::path> histories;
  std::filesystem::path model;
  size_t limit = SIZE_MAX;
};

Result<> check(const CheckArguments& arguments) {
  std::optional<ModelFolder> model;
  if (!arguments.model.empty()) {
    Result<ModelFolder> opened = open_model(arguments.model);
    if (!opened) return tl::unexpected(opened.error());
    model = std::move(*opened);
  }
  History history;
  for (const std::filesystem::path& path : arguments.histories) {
    if (Result<> read = read_history(path, history); !read) return read;
  }
  return verify_history(history, model, arguments.limit).and_then([&](const Verdict& verdict) {
    fmt::print("{} streams in {} exchanges, {} compared with the reference: {} violations\n", verdict.streams,
               history.exchanges.size(), verdict.checked_answers, verdict.violations.size());
    return judge(verdict);
  });
}

CommandAction declare(CLI::App& app) {
  const auto arguments = std::make_shared<CheckArguments>();
  app.add_option("histories", arguments->histories, "Files from --history, checked as one")->required();
  CLI::Option* model = app.add_option("--model", arguments->model, "The model folder, for the reference");
  app.add_option("--limit", arguments->limit, "Run the reference for only this many requests")->needs(model);
  return [arguments] { return check(*arguments); };
}

const Command kCheck("check", "Verifies the promises in recorded histories", declare);

}  // namespace
}  // namespace moehub
