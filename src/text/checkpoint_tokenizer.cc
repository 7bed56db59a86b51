// Tokenizer::from_checkpoint(): what each of a checkpoint's text files contributes.

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "base/json_text.h"
#include "text/chat_template.h"
#include "text/sampling_settings.h"
#include "text/tokenizer.h"
#include "text/tokenizer_json.h"

namespace moehub {
namespace {

using nlohmann::json;

constexpr size_t kMaxValuesInFile = 1 << 22;

// Gives `read` the file as an object, empty if there is no such file, and names the file in any error.
template <typename Reader>
auto with_file(const TextFiles& files, const std::string& name, Reader read) -> decltype(read(json())) {
  try {
    return parse_json_object(files.contains(name) ? files.at(name) : "{}", kMaxValuesInFile)
        .and_then(read)
        .map_error([&](const Error& error) { return Error{fmt::format("{}: {}", name, error.message)}; });
  } catch (const json::exception& error) {
    return fail(fmt::format("{} is malformed: {:.200}", name, error.what()));
  }
}

Result<json> read_default_settings(const json& file, const TokenLimits& limits) {
  const Result<> known = check_settings(file, "", R"({
      "num_beams": [1], "no_repeat_ngram_size": [0], "typical_p": [1], "epsilon_cutoff": [0], "eta_cutoff": [0],
      "min_length": [0], "min_new_tokens": [0], "suppress_tokens": [[]], "begin_suppress_tokens": [[]],
      "bad_words_ids": [[]], "sequence_bias": [[]], "stop_strings": [[]], "forced_bos_token_id": []})");
  if (!known) return tl::unexpected(known.error());
  json settings = json::object();
  for (const char* field : {"temperature", "top_p", "top_k", "min_p", "repetition_penalty"}) {
    if (const json* value = find_field(file, field)) settings[field] = *value;
  }
  if (file.value("do_sample", json()) == false) settings["temperature"] = 0;
  const auto parsed = parse_sampling_settings(json::object(), settings, limits);
  if (!parsed) return fail(parsed.error().message);
  return settings;
}

// Null if the checkpoint has none.
Result<std::shared_ptr<const ChatTemplate>> read_chat_template(const TextFiles& files, const json& config,
                                                               const std::map<Token, std::string>& controls) {
  const auto own_file = files.find("chat_template.jinja");
  const json source =
      own_file != files.end() ? json(own_file->second) : config.value("chat_template", json());
  if (source.is_null()) return nullptr;
  if (!source.is_string()) return fail("`chat_template` must be one template, not a list");
  std::map<std::string, std::string> variables;
  for (const char* name : {"bos_token", "eos_token", "pad_token", "unk_token"}) {
    if (const json* token = find_field(config, name)) {
      variables[name] = token->is_object() ? token->at("content") : *token;
    }
  }
  Result<ChatTemplate> chat = ChatTemplate::compile(source, controls, variables);
  if (chat) return std::make_shared<const ChatTemplate>(std::move(*chat));
  return fail(fmt::format("{} {}", own_file != files.end() ? "its chat_template.jinja" : "`chat_template`",
                          chat.error().message));
}

}  // namespace

Result<std::shared_ptr<const Tokenizer>> Tokenizer::from_checkpoint(const TextFiles& files,
                                                                    const TokenLimits& limits) {
  if (!files.contains("tokenizer.json")) return fail("tokenizer.json is missing");
  const Result<json> config = with_file(files, "tokenizer_config.json", [](const json& file) {
    const char* allowed =
        R"({"add_bos_token": [false], "add_eos_token": [false], "add_prefix_space": [false]})";
    return check_settings(file, "", allowed).map([&] { return file; });
  });
  if (!config) return tl::unexpected(config.error());
  Result<BytePairVocabulary> vocabulary = with_file(files, "tokenizer.json", [&](const json& file) {
    return read_tokenizer_json(file, *config, limits.vocabulary);
  });
  if (!vocabulary) return tl::unexpected(vocabulary.error());
  const auto chat = with_file(files, "tokenizer_config.json", [&](const json& file) {
    return read_chat_template(files, file, vocabulary->control_tokens);
  });
  if (!chat) return tl::unexpected(chat.error());
  const Result<json> settings = with_file(
      files, "generation_config.json", [&](const json& file) { return read_default_settings(file, limits); });
  if (!settings) return tl::unexpected(settings.error());

  Tokenizer tokenizer;
  tokenizer.encode_ = [encoder = std::move(vocabulary->encoder)](std::string_view text) {
    return encoder.encode(text);
  };
  tokenizer.set_token_bytes(std::move(vocabulary->token_bytes));
  tokenizer.control_tokens_ = std::move(vocabulary->control_tokens);
  tokenizer.eos_token_ = limits.eos_token;
  tokenizer.chat_template_ = *chat;
  tokenizer.default_settings_ = std::make_shared<const json>(*settings);
  return std::make_shared<const Tokenizer>(std::move(tokenizer));
}

}  // namespace moehub
