#include "text/logprobs.h"

#include <algorithm>
#include <iterator>

#include <fmt/format.h>

#include "base/json_text.h"

namespace moehub {
namespace {

// A double holds it exactly.
void append_logprob(uint32_t word, std::string& out) {
  if (word == 0) return void(out += "0.0");
  fmt::format_to(std::back_inserter(out), "{}", static_cast<int32_t>(word) / double{Sampling::kOne});
}

void append_each(uint32_t first, uint32_t end, std::string& out, const auto& append) {
  out += '[';
  for (uint32_t i = first; i < end; ++i) {
    if (i > first) out += ',';
    append(i);
  }
  out += ']';
}

}  // namespace

Logprobs::Logprobs(const Tokenizer& tokenizer, const Generation& generation)
    : tokenizer_(tokenizer),
      generation_(generation),
      layout_(generation),
      first_shown_(generation.extras && generation.extras->echo ? 0 : layout_.prompt_length()) {}

std::vector<Token> Logprobs::add(std::span<const uint32_t> words) {
  const uint32_t known = layout_.answer_tokens_in(words_.size());
  words_.insert(words_.end(), words.begin(), words.end());
  return layout_.answer_in(words_, known);
}

void Logprobs::count_characters(uint32_t end) const {
  for (uint32_t at = first_shown_ + offsets_.size(); at < layout_.prompt_length() + end; ++at) {
    if (at == layout_.prompt_length()) characters_.end_text();
    offsets_.push_back(
        characters_.add(bytes_of(at < layout_.prompt_length() ? generation_.prompt[at] : token_at(at))));
  }
}

std::span<const uint32_t> Logprobs::entry_at(uint32_t position) const {
  return std::span(words_).subspan(layout_.words_before(position), layout_.entry_words());
}

Token Logprobs::token_at(uint32_t position) const {
  return position == 0 ? generation_.prompt[0] : entry_at(position).back();
}

std::string Logprobs::name_of(Token token) const {
  if (tokenizer_.control_tokens().contains(token)) return valid_utf8(tokenizer_.control_tokens().at(token));
  const std::string_view bytes = bytes_of(token);
  if (bytes.empty()) return fmt::format("token_id:{}", token);
  if (std::string text = valid_utf8(bytes); text == bytes) return text;
  std::string name = "bytes:";
  for (const uint8_t byte : bytes) name += fmt::format("\\x{:02x}", byte);
  return name;
}

void Logprobs::append_object(uint32_t first, uint32_t end, std::string& out) const {
  count_characters(end);
  const auto column = [&](std::string_view start, const auto& append) {
    out += start;
    append_each(first == 0 ? first_shown_ : layout_.prompt_length() + first, layout_.prompt_length() + end,
                out, append);
  };
  // Nothing comes before the first token, so it has no score.
  const auto or_null = [&](const auto& append) {
    return [&, append](uint32_t at) { at == 0 ? void(out += "null") : append(entry_at(at)); };
  };
  column(R"({"tokens":)", [&](uint32_t at) { append_json_string(name_of(token_at(at)), out); });
  column(R"(,"token_logprobs":)", or_null([&](auto entry) { append_logprob(entry[0], out); }));
  column(R"(,"top_logprobs":)", or_null([&](auto entry) { append_top_object(entry, out); }));
  column(R"(,"text_offset":)", [&](uint32_t at) { out += std::to_string(offsets_[at - first_shown_]); });
  out += '}';
}

// The alternatives, and the token itself if it is not among them.
void Logprobs::append_top_object(std::span<const uint32_t> entry, std::string& out) const {
  std::vector<std::string> names;
  for (size_t i = 1; i < entry.size(); i += 2) {
    std::string name = name_of(entry[i]);
    if (std::ranges::count(names, name) > 0) continue;
    out += names.empty() ? '{' : ',';
    append_json_string(names.emplace_back(std::move(name)), out);
    out += ':';
    append_logprob(entry[(i + 1) % entry.size()], out);
  }
  out += '}';
}

void Logprobs::append_list(uint32_t first, uint32_t end, std::string& out) const {
  append_each(first, end, out, [&](uint32_t index) { append_listed(index, out); });
}

void Logprobs::append_list(std::span<const uint32_t> indexes, std::string& out) const {
  append_each(0, indexes.size(), out, [&](uint32_t i) { append_listed(indexes[i], out); });
}

void Logprobs::append_listed(uint32_t index, std::string& out) const {
  const std::span<const uint32_t> entry = entry_of(index);
  append_fields(entry.back(), entry[0], out);
  out += R"(,"top_logprobs":)";
  append_each(1, entry.size() / 2, out, [&](size_t rank) {
    append_fields(entry[2 * rank - 1], entry[2 * rank], out);
    out += '}';
  });
  out += '}';
}

// Leaves the object open.
void Logprobs::append_fields(Token token, uint32_t logprob, std::string& out) const {
  out += R"({"token":)";
  append_json_string(name_of(token), out);
  out += R"(,"logprob":)";
  append_logprob(logprob, out);
  out += R"(,"bytes":)";
  const std::string_view bytes = bytes_of(token);
  append_each(0, bytes.size(), out, [&](size_t i) { out += std::to_string(static_cast<uint8_t>(bytes[i])); });
}

}  // namespace moehub
