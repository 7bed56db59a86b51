#pragma once

// How a node gets a model's files from the others. These messages pass between supply lanes, so they have
// links of their own. A holder keeps nothing about those who ask.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "protocol/actor.h"

namespace moehub {

constexpr Lane kSupplyLane = kLaneLimit - 1;
constexpr uint32_t kLargestChunk = 1 << 20;

// Which model belongs in a folder of the asker's cluster file? Answered by ThisModel.
struct WhichModel {
  static constexpr MessageKind kKind = 0x0701;
  std::string folder;
  // For a node whose file has other paths: whose model it is. Neither is set if it is only listed.
  std::optional<GroupId> group;
  bool is_top_level = false;
};

// A file that can be fetched. `checksum` is of a weight file's header, or of a whole description.
struct OfferedFile {
  std::string name;
  uint64_t bytes = 0;
  std::string checksum;
};

struct ThisModel {
  static constexpr MessageKind kKind = 0x0702;
  std::string folder;         // as asked
  bool lists_folder = false;  // if not, the rest is about the group's model
  bool has_started = false;
  uint64_t fingerprint = 0;  // of the model that it runs from there, or else has there; 0 if none
  // Its configuration, manifest and tokenizer as one file, if it has them intact.
  std::optional<OfferedFile> description;
};

// Answered by TheseFiles.
struct WhichFiles {
  static constexpr MessageKind kKind = 0x0703;
  uint64_t number = 0;
  uint64_t fingerprint = 0;
  std::vector<std::string> names;
};

struct TheseFiles {
  static constexpr MessageKind kKind = 0x0704;
  uint64_t number = 0;
  std::vector<std::string> names;  // which it has not checked beyond their sizes
  bool is_busy = false;            // with streams
};

// Answered by a Chunk, in any order.
struct SendChunk {
  static constexpr MessageKind kKind = 0x0705;
  uint64_t number = 0;
  uint64_t fingerprint = 0;
  std::string name;
  uint64_t offset = 0;
  uint32_t bytes = 0;
};

struct Chunk {
  static constexpr MessageKind kKind = 0x0706;
  uint64_t number = 0;
  bool is_busy = false;
  Bytes contents;  // empty if it cannot read them
};

// Answered by FileChecked, once the whole file has been read.
struct CheckFile {
  static constexpr MessageKind kKind = 0x0707;
  uint64_t number = 0;
  uint64_t fingerprint = 0;
  std::string name;
};

struct FileChecked {
  static constexpr MessageKind kKind = 0x0708;
  uint64_t number = 0;
  bool is_intact = false;
};

}  // namespace moehub
