#include "text/tokenizer_json.h"

#include <algorithm>
#include <set>

#include <fmt/core.h>
#include <boost/locale/encoding_utf.hpp>
#include <nlohmann/json.hpp>

#include "base/json_text.h"

namespace moehub {
namespace {

using nlohmann::json;

// What a ByteLevel step with `use_regex` splits by.
constexpr const char* kGpt2Pattern =
    R"('s|'t|'re|'ve|'m|'ll|'d| ?\p{L}+| ?\p{N}+| ?[^\s\p{L}\p{N}]+|\s+(?!\S)|\s+)";

// The file spells a printable byte as itself, and the others as the characters from U+0100 on.
std::optional<std::string> bytes_spelled(const std::string& spelling) {
  static const auto kByteOf = [] {
    boost::unordered_flat_map<char32_t, char> table;
    char32_t stand_in = 0x100;
    for (char32_t byte = 0; byte < 0x100; ++byte) {
      const bool printable = (byte > ' ' && byte < 0x7f) || (byte > 0xa0 && byte != 0xad);
      table[printable ? byte : stand_in++] = static_cast<char>(byte);
    }
    return table;
  }();
  std::string bytes;
  for (const char32_t character : boost::locale::conv::utf_to_utf<char32_t>(spelling)) {
    const auto byte = kByteOf.find(character);
    if (byte == kByteOf.end()) return {};
    bytes += byte->second;
  }
  return bytes;
}

// The steps of a stage such as `normalizer`, which is null, one step or a Sequence.
json steps_of(const json& file, const char* stage, const char* list) {
  const json step = file.value(stage, json());
  if (step.is_null()) return json::array();
  return step.at("type") == "Sequence" ? step.at(list) : json::array({step});
}

Result<> read_normalizer(const json& file, TokenizerVersion version, BytePairVocabulary& vocabulary) {
  for (const json& step : steps_of(file, "normalizer", "normalizers")) {
    if (Result<> known = check_settings(step, "normalizer.", R"({"type": ["NFC"]})"); !known) return known;
    using enum BytePairEncoder::Nfc;
    vocabulary.encoder.compose_characters(version == TokenizerVersion::kFirst ? kUnicode15 : kUnicode9);
    vocabulary.depends_on_version = true;
  }
  return {};
}

Result<> read_pre_tokenizer(const json& file, BytePairEncoder& encoder) {
  const json steps = steps_of(file, "pre_tokenizer", "pretokenizers");
  const bool splits_first = steps.size() == 2 && steps[0].at("type") == "Split";
  if (steps.size() != (splits_first ? 2 : 1) || steps.back().at("type") != "ByteLevel" ||
      steps.back().value("use_regex", true) == splits_first) {
    return fail("`pre_tokenizer` must be ByteLevel, with its own pattern or after one Split");
  }
  for (const json& step : steps) {
    const char* allowed = R"({"add_prefix_space": [false], "behavior": ["Isolated"], "invert": [false]})";
    if (Result<> known = check_settings(step, "pre_tokenizer.", allowed); !known) return known;
  }
  const std::string pattern = splits_first ? steps[0].at("pattern").at("Regex") : json(kGpt2Pattern);
  if (!encoder.set_word_pattern(pattern)) return fail("`pre_tokenizer` has a pattern that does not compile");
  return {};
}

Result<> check_no_token_is_added(const json& file) {
  for (const json& step : steps_of(file, "post_processor", "processors")) {
    if (step.at("type") == "ByteLevel") continue;
    if (step.at("type") == "TemplateProcessing" && step.at("single").size() == 1) continue;
    return fail("`post_processor` adds tokens to a text, which is not supported");
  }
  return {};
}

tl::unexpected<Error> past_vocabulary(uint64_t id, size_t size) {
  return fail(fmt::format("has token id {}, but the model's `vocab_size` is {}", id, size));
}

// The texts of the tokens that either file calls special, by a flag or by giving them a role.
std::set<std::string> special_texts(const json& file, const json& config) {
  std::set<std::string> texts;
  const auto add = [&](const json& token) {
    if (const json text = token.is_object() ? token.value("content", json()) : token; text.is_string())
      texts.insert(text.get<std::string>());
  };
  for (const auto& item : config.items()) {
    if (item.key().ends_with("_token")) add(item.value());
    if (item.key().ends_with("_special_tokens")) std::for_each(item.value().begin(), item.value().end(), add);
  }
  for (const json& token : file.value("added_tokens", json::array())) {
    if (token.value("special", false)) add(token);
  }
  return texts;
}

// By id. A special token counts as added even if only the model's vocabulary has it, unless it is a byte,
// which texts need.
json added_tokens_of(const json& file, const json& config, const TokenLimits& limits,
                     TokenizerVersion version) {
  json added = config.value("added_tokens_decoder", json::object());
  for (const json& token : file.value("added_tokens", json::array())) {
    added.emplace(std::to_string(json_count(token.at("id"))), token);
  }
  if (version == TokenizerVersion::kFirst) return added;
  const std::set<std::string> special = special_texts(file, config);
  const json& ids = file.at("model").at("vocab");
  for (const std::string& text : special) {
    if (ids.contains(text) && bytes_spelled(text).value_or(text).size() > 1)
      added.emplace(std::to_string(json_count(ids.at(text))), json{{"content", text}});
  }
  for (const auto& item : added.items()) {
    json& token = item.value();
    if (special.contains(token.at("content")) || limits.ends_answer(json_count(json::parse(item.key()))))
      token["special"] = true;
  }
  return added;
}

Result<> read_added_tokens(const json& file, const json& config, const TokenLimits& limits,
                           TokenizerVersion version, BytePairVocabulary& vocabulary) {
  const json added = added_tokens_of(file, config, limits, version);
  vocabulary.depends_on_version |= added_tokens_of(file, config, limits, TokenizerVersion::kFirst) !=
                                   added_tokens_of(file, config, limits, TokenizerVersion::kNewest);
  const bool normalizes = !steps_of(file, "normalizer", "normalizers").empty();
  for (const auto& item : added.items()) {
    const uint64_t id = json_count(json::parse(item.key()));
    const json& token = item.value();
    const std::string text = token.at("content");
    if (id >= vocabulary.token_bytes.size()) return past_vocabulary(id, vocabulary.token_bytes.size());
    if (text.empty()) return fail(fmt::format("`added_tokens` has no text for id {}", id));
    const char* allowed = R"({"lstrip": [false], "rstrip": [false], "single_word": [false]})";
    if (Result<> known = check_settings(token, "added_tokens.", allowed); !known) return known;
    if (normalizes && token.value("normalized", false)) {
      return fail("`added_tokens.normalized` is not supported together with a `normalizer`");
    }
    if (token.value("special", false)) {
      vocabulary.control_tokens[id] = text;
    } else {
      vocabulary.token_bytes[id] = text;
      vocabulary.encoder.add_literal(text, id);
    }
  }
  return {};
}

// Leaves out whatever would turn text into a control token.
Result<> read_model(const json& model, BytePairVocabulary& vocabulary) {
  const json& ids = model.at("vocab");
  const bool takes_whole_words = model.value("ignore_merges", json()) == true;
  for (const auto& item : ids.items()) {
    const uint64_t id = json_count(item.value());
    if (id >= vocabulary.token_bytes.size()) return past_vocabulary(id, vocabulary.token_bytes.size());
    if (vocabulary.control_tokens.contains(id)) continue;
    const std::optional<std::string> spelled = bytes_spelled(item.key());
    const std::string bytes = spelled.value_or(item.key());
    if (takes_whole_words && spelled && !bytes.empty()) vocabulary.encoder.add_word(bytes, id);
    if (bytes.size() == 1) vocabulary.encoder.add_byte(bytes[0], id);
    if (vocabulary.token_bytes[id].empty()) vocabulary.token_bytes[id] = bytes;
  }
  for (const json& merge : model.at("merges")) {
    // Older files write "left right".
    const std::string both = merge.is_string() ? merge.get<std::string>() : "";
    const std::string left = merge.is_string() ? json(both.substr(0, both.find(' '))) : merge.at(0);
    const std::string right = merge.is_string() ? json(both.substr(both.find(' ') + 1)) : merge.at(1);
    const Token merged = ids.at(left + right);
    if (vocabulary.control_tokens.contains(merged)) continue;
    vocabulary.encoder.add_merge(ids.at(left), ids.at(right), merged);
  }
  return {};
}

}  // namespace

Result<> check_settings(const json& object, std::string_view prefix, const char* allowed) {
  const json settings = json::parse(allowed);
  for (const auto& item : settings.items()) {
    const json value = object.value(item.key(), json());
    const json& values = item.value();
    if (value.is_null() || std::find(values.begin(), values.end(), value) != values.end()) continue;
    return fail(fmt::format("`{}{}` is {:.60}, which is not supported", prefix, item.key(), value.dump()));
  }
  return {};
}

Result<BytePairVocabulary> read_tokenizer_json(const json& file, const json& config,
                                               const TokenLimits& limits, TokenizerVersion version) {
  BytePairVocabulary vocabulary{.token_bytes = std::vector<std::string>(limits.vocabulary)};
  return check_settings(file.at("model"), "model.", R"({
        "type": ["BPE"], "dropout": [0], "unk_token": [], "byte_fallback": [false],
        "continuing_subword_prefix": [""], "end_of_word_suffix": [""]})")
      .and_then([&] { return read_normalizer(file, version, vocabulary); })
      .and_then([&] { return read_pre_tokenizer(file, vocabulary.encoder); })
      .and_then([&] { return check_no_token_is_added(file); })
      .and_then([&] { return check_settings(file.at("decoder"), "decoder.", R"({"type": ["ByteLevel"]})"); })
      .and_then([&] { return read_added_tokens(file, config, limits, version, vocabulary); })
      .and_then([&] { return read_model(file.at("model"), vocabulary); })
      .map([&] { return std::move(vocabulary); });
}

}  // namespace moehub
