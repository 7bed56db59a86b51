#include <memory>

#include <CLI/CLI.hpp>

#include "base/files.h"
#include "cli/command.h"
#include "cli/model_writing.h"
#include "import/converted_weights.h"
#include "import/output_folder.h"
#include "import/trial.h"
#include "text/chat_format.h"
#include "text/chat_template.h"

namespace moehub {
namespace {

struct ImportOptions {
  std::string checkpoint;
  std::string out;
  std::string name;
  Encoding encoding;
};

Result<TextFiles> read_text_files(const std::filesystem::path& dir) {
  TextFiles files;
  std::vector names(std::begin(kTextFileNames), std::end(kTextFileNames));
  names.push_back(kAddedTokensFile);
  for (const char* name : names) {
    if (is_absent(dir / name)) continue;
    Result<std::string> contents = read_file(dir / name);
    if (!contents) return tl::unexpected(contents.error());
    files[name] = std::move(*contents);
  }
  return text_files_to_import(std::move(files));
}

void warn_of_unknown_calls(const Tokenizer& tokenizer) {
  const ChatTemplate* const chat = tokenizer.chat_template();
  if (chat == nullptr || !chat->reads("tools") || ChatFormat::of(tokenizer).calls != CallSyntax::kNone)
    return;
  fmt::print(stderr,
             "warning: the chat template takes tools, but writes calls in a way that moehub does not know; "
             "requests with tools will be refused\n");
}

Result<> write_and_try(const ConvertedWeights& weights, const TextFiles& text, const std::string& out) {
  if (Result<> written = write_imported_model(weights, text, out, {.progress = progress_printer()}); !written)
    return written;
  if (const std::optional<double> error = weights.four_bit_error()) {
    fmt::print(
        stderr,
        "rounding to 4 bits moved the experts' weights by {:.1f}%, where 8 bits move them by under 1%; "
        "docs/operating/trained-models.md says what that costs\n",
        100 * *error);
  }
  const auto progress = once_a_second([](uint64_t done, uint64_t total) {
    fmt::print(stderr, "trying the model: {} of {} layers\n", done, total);
  });
  return open_model(out)
      .and_then([&](const ModelFolder& model) {
        warn_of_unknown_calls(*model.tokenizer);
        return check_saturation(*model.weights, progress);
      })
      .and_then([&](const std::string& verdict) {
        fmt::print(stderr, "{}\n", verdict);
        return print_written(out);
      });
}

Result<> import_checkpoint(const ImportOptions& options) {
  const Result<TextFiles> text = read_text_files(options.checkpoint);
  if (!text) return tl::unexpected(text.error());
  const auto weights = ConvertedWeights::open(options.checkpoint, *text, options.name, options.encoding);
  if (!weights) return tl::unexpected(weights.error());
  OutputFolder folder(options.out);
  Result<> outcome = folder.prepare((*weights)->config(), *text).and_then([&] {
    return write_and_try(**weights, *text, options.out);
  });
  if (!outcome) folder.undo();
  return outcome;
}

CommandAction declare(CLI::App& app) {
  const auto options = std::make_shared<ImportOptions>();
  app.add_option("checkpoint", options->checkpoint,
                 "A gpt-oss, GLM, DeepSeek, Qwen3-MoE or GraniteMoE folder from Hugging Face")
      ->required();
  app.add_option("--out", options->out, "The folder to write")->required();
  app.add_option("--name", options->name, "What clients call the model; by default its model_type");
  // 4 halves the experts' memory. It is off unless they come in MXFP4, since rounding to it changes about a
  // tenth of the top tokens. Turn it on when a model does not fit otherwise. See journal/arithmetic-4.md.
  app.add_option("--expert-bits", options->encoding.expert_bits,
                 "By default 4 for MXFP4 and else 8; rounding to 4 loses accuracy")
      ->check(CLI::IsMember({4, 8}));
  // 3 gives Granite and Qwen3 the bytes that 0.10.0 gave them. It is off since it is slower. Turn it on
  // to make another copy of a folder that a cluster already serves. See journal/staged-products.md.
  app.add_option("--arithmetic", options->encoding.arithmetic_version,
                 "3 repeats an import made by 0.10.0 [4]")
      ->check(CLI::IsMember({3, 4}));
  return [options] { return import_checkpoint(*options); };
}

const Command kImport("import", "Convert a trained checkpoint into a model folder", declare);

}  // namespace
}  // namespace moehub
