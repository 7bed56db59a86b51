#pragma once

#include <nlohmann/json.hpp>

namespace moehub {

// A tokenizer.json whose ids are bytes: a line break, printable ASCII, and those that can continue a
// character.
inline nlohmann::json byte_tokenizer_file() {
  auto file =
      nlohmann::json::parse(R"({"pre_tokenizer": {"type": "ByteLevel"}, "decoder": {"type": "ByteLevel"},
      "model": {"type": "BPE", "merges": [], "vocab": {"Ġ": 32, "Ċ": 10}}})");
  nlohmann::json& vocabulary = file["model"]["vocab"];
  for (char letter = '!'; letter <= '~'; ++letter) vocabulary[std::string(1, letter)] = int{letter};
  for (int byte = 0x80; byte < 0xC0; ++byte) {
    const int letter = byte == 0xAD ? 0x143 : byte <= 0xA0 ? byte + 0xA2 : byte;
    vocabulary[std::string{static_cast<char>(0xC0 | letter >> 6),
                           static_cast<char>(0x80 | (letter & 0x3F))}] = byte;
  }
  return file;
}

}  // namespace moehub
