#include "streams/store/spare_names.h"

#include <algorithm>
#include <future>

#include <spdlog/spdlog.h>

#include "base/files.h"
#include "streams/store/disk_format.h"

namespace moehub {
namespace {

struct Names {
  std::vector<NodeId> members;
  NodeId self = 0;

  bool operator==(const Names&) const = default;
};

std::filesystem::path file_beside(const std::filesystem::path& folder) {
  return folder.parent_path() / "members";
}

// The file has them twice, so that damage to it cannot make up a group.
std::string text_of(const Names& names) {
  Bytes encoded;
  wire::encode(names, encoded);
  const std::string once(encoded.begin(), encoded.end());
  return once + once;
}

std::optional<Names> read_names(const std::filesystem::path& file) {
  const std::string text = read_file(file).value_or("");
  const Bytes bytes(text.begin(), text.end());
  Names names;
  if (!wire::decode(ByteView(bytes).first(bytes.size() / 2), names) || text_of(names) != text ||
      std::ranges::count(names.members, names.self) != 1)
    return std::nullopt;
  return names;
}

class StoreWithSpareNames final : public Store {
 public:
  StoreWithSpareNames(std::unique_ptr<Store> store, std::filesystem::path file)
      : store_(std::move(store)), file_(std::move(file)), names_(read_names(file_)) {}

  void write(Entries batch, WriteDone done) override {
    const auto entry = std::ranges::find(batch, key_of(KeyKind::kHeader), &Entry::key);
    if (StoredHeader header; entry != batch.end() && decode_entry(*entry, header))
      keep({std::move(header.standing.members), header.standing.self});
    store_->write(std::move(batch), std::move(done));
  }

  void scan(std::string first, std::string end, size_t limit, ReadDone done) override {
    store_->scan(std::move(first), std::move(end), limit,
                 [this, limit, done = std::move(done)](Result<Entries> found) {
                   if (found) supply_lost_header(*found, limit);
                   done(std::move(found));
                 });
  }

  void guard_end_of_log(bool guarded) override { store_->guard_end_of_log(guarded); }
  void read(std::vector<std::string> keys, ReadDone done) override {
    store_->read(std::move(keys), std::move(done));
  }
  void purge() override { store_->purge(); }
  const std::string& damage() const override { return store_->damage(); }
  bool damage_may_pass() const override { return store_->damage_may_pass(); }
  void salvage() override { store_->salvage(); }
  uint64_t place() const override { return store_->place(); }
  bool low_on_space() const override { return store_->low_on_space(); }
  void poll() override { store_->poll(); }
  Micros due_at() const override { return store_->due_at(); }

 private:
  void keep(Names names) {
    if (names_ == names) return;
    names_ = std::move(names);
    writing_ = std::async([file = file_, text = text_of(*names_), earlier = std::move(writing_)] {
      if (earlier.valid()) earlier.wait();
      if (const Result<> written = write_file_atomically(file, text, 0600); !written)
        spdlog::warn("the group's names have no spare copy: {}", written.error().message);
    });
  }

  void supply_lost_header(Entries& page, size_t limit) const {
    if (page.empty() || page.front().key != kSalvagedKey) return;
    const std::string key = key_of(KeyKind::kHeader);
    auto place = std::ranges::lower_bound(page, key, {}, &Entry::key);
    if (place != page.end() && place->key == key) {
      if (StoredHeader header; decode_entry(*place, header)) return;
      place = page.erase(place);
    }
    const Names names = names_.value_or(Names());
    page.insert(place, entry_of(key, StoredHeader{blank_standing(names.members, names.self)}));
    if (page.size() > limit) page.pop_back();
  }

  const std::unique_ptr<Store> store_;
  const std::filesystem::path file_;
  std::optional<Names> names_;
  std::future<void> writing_;
};

}  // namespace

std::unique_ptr<Store> with_spare_names(std::unique_ptr<Store> store, const std::filesystem::path& folder) {
  return std::make_unique<StoreWithSpareNames>(std::move(store), file_beside(folder));
}

bool is_a_peers_store(const std::filesystem::path& folder, const std::vector<NodeId>& members, NodeId self) {
  const std::optional<Names> names = read_names(file_beside(folder));
  return names && names->self != self && std::ranges::is_permutation(names->members, members);
}

}  // namespace moehub
