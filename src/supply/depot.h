#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "model/safetensors.h"
#include "protocol/supply.h"

namespace moehub {

// A model folder as a fetch sees it. A file grows as a draft in `.fetching/NODE`, and gets its name only once
// it is intact and synced. Nodes that share the folder therefore need no lock, and a draft says by its own
// checksums where to resume. Nothing is overwritten that may be another model's.
// Every call blocks, and any threads may make them.
class Depot {
 public:
  struct Needs {
    bool lacks_description = false;
    uint64_t fingerprint = 0;
    std::vector<OfferedFile> files;
  };

  struct Shortage {
    uint64_t bytes = 0;
    std::map<std::string, uint64_t> set_aside;  // the bytes of each
  };

  // It leaves `reserve_bytes` of the disk free.
  Depot(std::filesystem::path folder, const std::string& node, uint64_t reserve_bytes);

  // Those of the weight files that are absent or of the wrong size, or that fail any checksum if
  // `reads_them`. With a `fingerprint`, a folder of another model is an error.
  Result<Needs> find_needs(uint64_t fingerprint, const std::vector<std::string>& names,
                           bool reads_them) const;
  // Frees the room of other drafts. If the disk is still short, the `unneeded` files leave the folder for
  // now. Peers then cannot count on them, so no two nodes each delete a file because the other has it.
  Result<Shortage> look_for_room(const std::vector<OfferedFile>& files,
                                 const std::vector<std::string>& unneeded) const;
  // Deletes those of the files that were set aside, and puts the others back.
  void put_back_all_but(const std::vector<std::string>& names) const;
  // All at once, since others may share the disk.
  Result<> take_room(const std::vector<OfferedFile>& files) const;

  // Makes the draft if there is none, and returns what it lacks. If that is nothing, the file is now in
  // place.
  Result<std::vector<ByteRange>> complete(uint64_t fingerprint, const OfferedFile& file) const;
  Result<> write(const std::string& name, uint64_t offset, ByteView contents) const;
  void remove_drafts() const;

 private:
  uint64_t bytes_to_take(const std::vector<OfferedFile>& files) const;
  Result<> make_draft(const OfferedFile& file) const;
  Result<> place_weights(uint64_t fingerprint, const OfferedFile& file) const;
  Result<> place_description(uint64_t fingerprint, ByteView packed) const;
  Result<> check_may_replace(const std::string& name, const FileRecord& record) const;
  Result<> keep_aside(const std::string& name) const;
  Result<> place(const std::string& name) const;

  std::filesystem::path folder_;
  std::filesystem::path drafts_;
  std::filesystem::path set_aside_;
  uint64_t reserve_bytes_;
};

}  // namespace moehub
