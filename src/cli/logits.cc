#include <iostream>
#include <memory>

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "base/parallel.h"
#include "cli/command.h"
#include "import/trial.h"
#include "model/hidden.h"
#include "model/model_folder.h"

namespace moehub {
namespace {

constexpr size_t kRowsAtOnce = 64;

Result<std::vector<Token>> read_tokens(const ModelConfig& config) {
  std::vector<Token> tokens;
  for (int64_t id = 0; !std::cin.eof() && !(std::cin >> std::ws).eof(); tokens.push_back(id)) {
    if (!(std::cin >> id) || id < 0 || id >= config.vocabulary)
      return fail(fmt::format("word {} of the input is not a token id below {}", tokens.size() + 1,
                              config.vocabulary));
    if (tokens.size() == config.context_limit)
      return fail(
          fmt::format("the input has more than the model's context of {} tokens", config.context_limit));
  }
  if (tokens.empty()) return fail("the input has no token ids");
  return tokens;
}

Result<> write_logits(const ModelFolder& model) {
  const Result<std::vector<Token>> tokens = read_tokens(model.config);
  if (!tokens) return tl::unexpected(tokens.error());
  ThreadPool pool(available_cores());
  const Result<Trial> trial = try_text(*model.weights, *tokens, pool);
  if (!trial) return tl::unexpected(trial.error());
  fmt::print(stderr, "{}\n", trial->verdict());
  const Result<HeadWeights> head = HeadWeights::load(*model.weights);
  if (!head) return tl::unexpected(head.error());
  const size_t row_bytes = hidden_bytes(model.config);
  Rows<int32_t> logits;
  for (ByteView rest = trial->hidden; !rest.empty();) {
    std::vector<ByteView> rows;
    for (; !rest.empty() && rows.size() < kRowsAtOnce; rest = rest.subspan(row_bytes))
      rows.push_back(rest.first(row_bytes));
    head->logits(rows, logits, &pool);
    for (size_t row = 0; row < rows.size(); ++row)
      std::cout.write(reinterpret_cast<const char*>(logits[row]), model.config.vocabulary * sizeof(int32_t));
  }
  return std::cout.flush() ? Result<>() : fail("cannot write the logits");
}

CommandAction declare(CLI::App& app) {
  const auto dir = std::make_shared<std::string>();
  app.add_option("--model", *dir, "The model folder")->required();
  app.footer(
      "Standard input is token ids. For each, the output has an int32 for every id of the vocabulary: its "
      "logit times 1,024.");
  return [dir] { return open_model(*dir).and_then(write_logits); };
}

const Command kLogits("logits", "Write a text's logits, to compare an import with its checkpoint", declare);

}  // namespace
}  // namespace moehub
