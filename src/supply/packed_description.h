#pragma once

// A model's description travels as one file, so that all of it comes from folders that agree in every byte.

#include "base/tagged.h"
#include "model/checksum.h"
#include "model/description.h"
#include "protocol/supply.h"

namespace moehub {

struct PackedDescription {
  struct File {
    std::string name;
    std::string contents;
  };
  std::vector<File> files;
};

inline Bytes pack(const SmallFiles& files) {
  PackedDescription packed;
  for (const auto& [name, contents] : files) packed.files.push_back({name, contents});
  return tagged::encode(packed);
}

// Empty if it is malformed.
inline SmallFiles unpack(ByteView bytes) {
  SmallFiles files;
  if (PackedDescription packed; tagged::decode(bytes, packed)) {
    for (auto& [name, contents] : packed.files) files[name] = std::move(contents);
  }
  return files;
}

inline std::string description_name(const std::string& checksum) { return "description-" + checksum; }

inline OfferedFile offer_of_description(ByteView packed) {
  const std::string checksum = checksum_of(packed);
  return {description_name(checksum), packed.size(), checksum};
}

}  // namespace moehub
