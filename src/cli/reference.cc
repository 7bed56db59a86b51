#include "model/reference.h"

#include <iostream>
#include <memory>

#include <CLI/CLI.hpp>

#include "base/parallel.h"
#include "cli/command.h"
#include "model/answer_lines.h"
#include "model/safetensors.h"
#include "model/tensors.h"

namespace moehub {
namespace {

Result<> answer_standard_input(const std::string& dir, const AnswerLinesOptions& options) {
  const Result<ModelFolder> model = open_model(dir);
  if (!model) return tl::unexpected(model.error());
  // A larger model is verified only as far as the answers read it.
  if (total_bytes(model_tensors(model->config)) <= ReferenceModel::kDefaultMemoryLimit) {
    if (Result<> verified = verify_weights(*model); !verified) return verified;
  }
  std::ios::sync_with_stdio(false);
  std::cin.tie(nullptr);  // else the reading thread would flush the output under the writing one
  return answer_lines(*model, std::cin, std::cout, options);
}

CommandAction declare(CLI::App& app) {
  const auto dir = std::make_shared<std::string>();
  const auto options = std::make_shared<AnswerLinesOptions>(AnswerLinesOptions{.threads = available_cores()});
  app.add_option("--model", *dir, "The model folder")->required();
  app.add_option("--threads", options->threads, "Threads, shared by the lines that are being answered")
      ->check(CLI::Range(1, 1024))
      ->capture_default_str();
  app.add_option("--memory", options->memory_limit,
                 "Weights to keep, such as 20GiB; the rest are read at each use")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true))
      ->check(CLI::Range(size_t{0}, size_t{1} << 50).description(""))
      ->default_str("8GiB");
  app.add_flag("--checksums", options->checksums, "Add each token's hidden-state checksum");
  // Off, since those answers are wrong. Turn it on to check a cluster that has `allow_outdated_model` set.
  // See journal/outdated-folders.md.
  app.add_flag("--allow-outdated-model", options->allows_outdated_model,
               "Also answer what a folder from an earlier version's import gets wrong");
  app.footer(
      "Each line of standard input is a /v1/completions body, such as {\"prompt\": \"Hello\", \"seed\": 1}, "
      "or a chat's, whose answer is given as the model wrote it.");
  return [dir, options] { return answer_standard_input(*dir, *options); };
}

const Command kReference("reference", "Answer requests on this machine alone, with the plain reference",
                         declare);

}  // namespace
}  // namespace moehub
