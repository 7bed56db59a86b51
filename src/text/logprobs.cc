#include "text/logprobs.h"

#include <algorithm>
#include <iterator>

#include <fmt/format.h>

#include "base/json_text.h"

namespace moehub {
namespace {

// The fields around a token's name, with its logprob.
constexpr size_t kBytesPerScore = 80;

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

size_t most_json_bytes(std::string_view text) {
  size_t bytes = 0;
  for (const uint8_t byte : text)
    bytes += byte == '"' || byte == '\\' || byte == '\n' ? 2
             : byte >= ' ' && byte < 0x7f                ? 1
                                                         : sizeof "\\uXXXX" - 1;
  return bytes;
}

Logprobs::Logprobs(const Tokenizer& tokenizer, const Generation& generation)
    : tokenizer_(tokenizer),
      generation_(generation),
      layout_(generation),
      first_shown_(generation.extras && generation.extras->echo ? 0 : layout_.prompt_length()) {
  for (const Token token : std::span(generation.prompt).subspan(first_shown_)) note_offset_of(token);
  characters_.end_text();
}

std::vector<Token> Logprobs::add(std::span<const uint32_t> words) {
  const uint32_t known = layout_.answer_tokens_in(words_.size());
  uint32_t position = layout_.position_after(words_.size());
  words_.insert(words_.end(), words.begin(), words.end());
  for (; position < layout_.position_after(words_.size()); ++position) {
    most_bytes_ += most_bytes_of(entry_at(position));
    if (position < layout_.prompt_length()) most_prompt_bytes_ = most_bytes_;
  }
  std::vector<Token> tokens = layout_.answer_in(words_, known);
  for (const Token token : tokens) note_offset_of(token);
  return tokens;
}

std::span<const uint32_t> Logprobs::entry_at(uint32_t position) const {
  return std::span(words_).subspan(layout_.words_before(position), layout_.entry_words());
}

// A list has each token's name and its bytes as numbers, and an object can have a name twice.
size_t Logprobs::most_bytes_of(std::span<const uint32_t> entry) const {
  size_t total = 0;
  for (size_t i = 1; i < entry.size(); i += 2) {
    const std::string_view bytes = bytes_of(entry[i]);
    total += kBytesPerScore + 2 * most_json_bytes(bytes) + 3 * bytes.size();
  }
  return total;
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
  append_each(first, end, out, [&](uint32_t index) {
    const std::span<const uint32_t> entry = entry_at(layout_.prompt_length() + index);
    append_fields(entry.back(), entry[0], out);
    out += R"(,"top_logprobs":)";
    append_each(1, entry.size() / 2, out, [&](size_t rank) {
      append_fields(entry[2 * rank - 1], entry[2 * rank], out);
      out += '}';
    });
    out += '}';
  });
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
