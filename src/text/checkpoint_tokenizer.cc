// Tokenizer::from_checkpoint(): what each of a checkpoint's text files contributes.

#include <algorithm>
#include <set>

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
constexpr const char* kTemplateFile = "chat_template.jinja";
constexpr const char* kSpecialTokensFile = "special_tokens_map.json";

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

Result<> check_no_setting_is_ignored(const json& file) {
  static const std::set<std::string, std::less<>> kAppliedOrHarmless{"eos_token_id",
                                                                     "do_sample",
                                                                     "temperature",
                                                                     "top_p",
                                                                     "top_k",
                                                                     "min_p",
                                                                     "repetition_penalty",
                                                                     "bos_token_id",
                                                                     "pad_token_id",
                                                                     "decoder_start_token_id",
                                                                     "transformers_version",
                                                                     "_from_model_config",
                                                                     "_commit_hash",
                                                                     "use_cache",
                                                                     "cache_implementation",
                                                                     "cache_config",
                                                                     "compile_config",
                                                                     "disable_compile",
                                                                     "output_attentions",
                                                                     "output_hidden_states",
                                                                     "output_scores",
                                                                     "output_logits",
                                                                     "return_dict_in_generate",
                                                                     "renormalize_logits",
                                                                     "remove_invalid_values",
                                                                     "low_memory",
                                                                     "early_stopping",
                                                                     "length_penalty"};
  json neutral = json::parse(R"({
      "num_beams": [1], "num_beam_groups": [1], "num_return_sequences": [1], "diversity_penalty": [0],
      "no_repeat_ngram_size": [0], "encoder_no_repeat_ngram_size": [0], "encoder_repetition_penalty": [1],
      "typical_p": [1], "epsilon_cutoff": [0], "eta_cutoff": [0], "guidance_scale": [1], "penalty_alpha": [0],
      "min_length": [0], "min_new_tokens": [0], "suppress_tokens": [[]], "begin_suppress_tokens": [[]],
      "bad_words_ids": [[]], "sequence_bias": [[]], "stop_strings": [[]], "token_healing": [false]})");
  for (const auto& item : file.items()) {
    if (!kAppliedOrHarmless.contains(item.key())) neutral.emplace(item.key(), json::array());
  }
  return check_settings(file, "", neutral.dump().c_str()).map_error([](const Error& error) {
    return Error{error.message + "; remove it to import the model without it"};
  });
}

// The roles in special_tokens_map.json replace those in tokenizer_config.json, and its lists add to them.
json with_special_tokens(json config, const json& special) {
  for (const auto& item : special.items()) {
    if (item.key().ends_with("_token")) config[item.key()] = item.value();
    if (item.key().ends_with("_special_tokens")) config["mapped_" + item.key()] = item.value();
  }
  return config;
}

Result<json> read_config(const TextFiles& files) {
  const auto read = [](const json& file) {
    const char* allowed =
        R"({"add_bos_token": [false], "add_eos_token": [false], "add_prefix_space": [false]})";
    return check_settings(file, "", allowed).map([&] { return file; });
  };
  return with_file(files, "tokenizer_config.json", read).and_then([&](const json& config) {
    return with_file(files, kSpecialTokensFile,
                     [&](const json& special) { return Result<json>(with_special_tokens(config, special)); });
  });
}

Result<json> read_default_settings(const json& file, const TokenLimits& limits) {
  json settings = json::object();
  for (const char* field : {"temperature", "top_p", "top_k", "min_p", "repetition_penalty"}) {
    if (const json* value = find_field(file, field)) settings[field] = *value;
  }
  if (file.value("do_sample", json()) == false) settings["temperature"] = 0;
  const auto parsed = parse_sampling_settings(json::object(), settings, limits);
  if (!parsed) return fail(parsed.error().message);
  return settings;
}

// The text of each token that has a name, such as eos_token.
std::map<std::string, std::string> named_tokens(const json& config, TokenizerVersion version) {
  static const std::set<std::string> kNamesOfEveryVersion{"bos_token", "eos_token", "pad_token", "unk_token"};
  std::map<std::string, std::string> texts;
  const auto add = [&](const std::string& name, const json& token) {
    const json text = token.is_object() ? token.value("content", json()) : token;
    if (text.is_string() && (version >= TokenizerVersion::kThird || kNamesOfEveryVersion.contains(name)))
      texts[name] = text;
  };
  for (const auto& item : config.items()) {
    if (item.key().ends_with("_token")) add(item.key(), item.value());
    if (!item.key().ends_with("_special_tokens") || !item.value().is_object()) continue;
    for (const auto& extra : item.value().items()) add(extra.key(), extra.value());
  }
  return texts;
}

json template_source(const TextFiles& files, const json& config) {
  return files.contains(kTemplateFile) ? json(files.at(kTemplateFile))
                                       : config.value("chat_template", json());
}

bool template_needs_third_version(const TextFiles& files, const json& config) {
  const std::string source = template_source(files, config).dump();
  const auto older = named_tokens(config, TokenizerVersion::kSecond);
  return std::ranges::any_of(named_tokens(config, TokenizerVersion::kThird), [&](const auto& token) {
    return !older.contains(token.first) && source.find(token.first) != std::string::npos;
  });
}

// Null if the checkpoint has none.
Result<std::shared_ptr<const ChatTemplate>> read_chat_template(const TextFiles& files, const json& config,
                                                               const std::map<Token, std::string>& controls,
                                                               TokenizerVersion version) {
  const json source = template_source(files, config);
  if (source.is_null()) return nullptr;
  if (!source.is_string()) return fail("`chat_template` must be one template, not a list");
  Result<ChatTemplate> chat = ChatTemplate::compile(source, controls, named_tokens(config, version));
  if (chat) return std::make_shared<const ChatTemplate>(std::move(*chat));
  return fail(fmt::format("{} {}",
                          files.contains(kTemplateFile) ? "its chat_template.jinja" : "`chat_template`",
                          chat.error().message));
}

Result<> check_no_token_is_left_out(const TextFiles& files) {
  return with_file(files, "tokenizer.json",
                   [](const json& file) -> Result<json> {
                     json ids = file.at("model").at("vocab");
                     for (const json& token : file.value("added_tokens", json::array()))
                       ids[token.at("content").get<std::string>()] = token.at("id");
                     return ids;
                   })
      .and_then([&](const json& ids) {
        return with_file(files, kAddedTokensFile, [&](const json& added) -> Result<> {
          for (const auto& token : added.items()) {
            if (ids.value(token.key(), json()) != token.value())
              return fail(fmt::format("`{:.60}` is not in tokenizer.json with that id", token.key()));
          }
          return {};
        });
      });
}

// A special_tokens_map.json that was not kept may have named any added token.
Result<json> with_doubtful_tokens(const TextFiles& files, json config) {
  return with_file(files, "tokenizer.json", [&](const json& file) -> Result<json> {
    for (const json& token : file.value("added_tokens", json::array())) {
      if (!token.value("special", false)) config["doubtful_special_tokens"].push_back(token);
    }
    return std::move(config);
  });
}

// With `added_tokens_decoder`, `transformers` ignores special_tokens_map.json and added_tokens.json.
bool reads_older_files(const json& config) { return !config.contains("added_tokens_decoder"); }

}  // namespace

Result<TextFiles> text_files_to_import(TextFiles files) {
  return with_file(files, "generation_config.json", check_no_setting_is_ignored)
      .and_then([&] { return read_config(files); })
      .and_then([&](const json& config) {
        if (!reads_older_files(config)) files.erase(kSpecialTokensFile);
        return reads_older_files(config) && files.contains(kAddedTokensFile)
                   ? check_no_token_is_left_out(files)
                   : Result<>();
      })
      .map([&] {
        files.erase(kAddedTokensFile);
        return std::move(files);
      });
}

Result<std::shared_ptr<const Tokenizer>> Tokenizer::from_checkpoint(const TextFiles& files,
                                                                    const TokenLimits& limits,
                                                                    TokenizerVersion version,
                                                                    bool may_lack_special_tokens) {
  if (!files.contains("tokenizer.json")) return fail("tokenizer.json is missing");
  const Result<json> config = read_config(files);
  if (!config) return tl::unexpected(config.error());
  const Result<json> wary_config =
      may_lack_special_tokens && reads_older_files(*config) ? with_doubtful_tokens(files, *config) : config;
  if (!wary_config) return tl::unexpected(wary_config.error());
  const auto read_vocabulary = [&](const json& settings, TokenizerVersion rules) {
    return with_file(files, "tokenizer.json",
                     [&](const json& file) { return read_tokenizer_json(file, settings, limits, rules); });
  };
  const auto read_template = [&](const BytePairVocabulary& vocabulary, TokenizerVersion rules) {
    return with_file(files, "tokenizer_config.json", [&](const json& /*file*/) {
      return read_chat_template(files, *config, vocabulary.control_tokens, rules);
    });
  };
  Result<BytePairVocabulary> vocabulary = read_vocabulary(*config, version);
  if (!vocabulary) return tl::unexpected(vocabulary.error());
  const auto chat = read_template(*vocabulary, version);
  if (!chat) return tl::unexpected(chat.error());
  const Result<json> settings = with_file(
      files, "generation_config.json", [&](const json& file) { return read_default_settings(file, limits); });
  if (!settings) return tl::unexpected(settings.error());

  const auto assemble = [&](BytePairVocabulary& read, std::shared_ptr<const ChatTemplate> chat_template) {
    Tokenizer made;
    made.encode_ = [encoder = std::move(read.encoder)](std::string_view text) {
      return encoder.encode(text);
    };
    made.set_token_bytes(std::move(read.token_bytes));
    made.control_tokens_ = read.control_tokens;
    made.eos_token_ = limits.eos_token;
    made.chat_template_ = std::move(chat_template);
    made.default_settings_ = std::make_shared<const json>(*settings);
    return made;
  };
  Tokenizer tokenizer = assemble(*vocabulary, *chat);
  if (vocabulary->depends_on_version || files.contains(kSpecialTokensFile) || *wary_config != *config)
    tokenizer.version_needed_ = TokenizerVersion::kSecond;
  if (template_needs_third_version(files, *config)) tokenizer.version_needed_ = TokenizerVersion::kThird;
  if (version < tokenizer.version_needed_) {
    if (Result<BytePairVocabulary> newest = read_vocabulary(*wary_config, TokenizerVersion::kNewest)) {
      tokenizer.by_newest_rules_ = std::make_shared<const Tokenizer>(
          assemble(*newest, read_template(*newest, TokenizerVersion::kNewest).value_or(nullptr)));
    }
  }
  return std::make_shared<const Tokenizer>(std::move(tokenizer));
}

}  // namespace moehub
