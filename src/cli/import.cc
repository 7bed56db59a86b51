#include <memory>

#include <CLI/CLI.hpp>

#include "base/files.h"
#include "cli/command.h"
#include "cli/model_writing.h"
#include "import/converted_weights.h"

namespace moehub {
namespace {

struct ImportOptions {
  std::string checkpoint;
  std::string out;
  std::string name;
};

Result<TextFiles> read_text_files(const std::filesystem::path& dir) {
  TextFiles files;
  for (const char* name : kTextFileNames) {
    if (std::error_code ignored; !std::filesystem::exists(dir / name, ignored)) continue;
    Result<std::string> contents = read_file(dir / name);
    if (!contents) return tl::unexpected(contents.error());
    files[name] = std::move(*contents);
  }
  return text_files_to_import(std::move(files));
}

Result<> import_checkpoint(const ImportOptions& options) {
  const Result<TextFiles> text = read_text_files(options.checkpoint);
  if (!text) return tl::unexpected(text.error());
  return ConvertedWeights::open(options.checkpoint, *text, options.name)
      .and_then([&](const auto& weights) {
        return write_imported_model(*weights, *text, options.out, {.progress = progress_printer()});
      })
      .and_then([&] { return print_written(options.out); });
}

CommandAction declare(CLI::App& app) {
  const auto options = std::make_shared<ImportOptions>();
  app.add_option("checkpoint", options->checkpoint, "A GraniteMoE or Qwen3-MoE folder from Hugging Face")
      ->required();
  app.add_option("--out", options->out, "The folder to write")->required();
  app.add_option("--name", options->name, "What clients call the model; by default its model_type");
  return [options] { return import_checkpoint(*options); };
}

const Command kImport("import", "Convert a trained checkpoint into a model folder", declare);

}  // namespace
}  // namespace moehub
