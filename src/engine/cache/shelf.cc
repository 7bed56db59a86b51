#include "engine/cache/shelf.h"

#include <cstring>
#include <regex>

#include <fmt/format.h>
#include <xxhash.h>

#include "base/check.h"

namespace moehub {
namespace {

// Raise it when a page or a label is laid out differently. What is on disk is then dropped.
constexpr uint64_t kFormat = 1;
constexpr size_t kChecksumBytes = sizeof(uint64_t);
constexpr size_t kLabelBytes = 76;
// Reads wait for a wipe.
constexpr size_t kMostRangesInAWipe = 256;

uint64_t checksum_in(ByteView contents) {
  uint64_t sum = 0;
  std::memcpy(&sum, contents.data(), kChecksumBytes);
  return sum;
}

}  // namespace

Shelf::Shelf(const EngineContext& context, const SpanShape& shape, LayerKind kind)
    : disk_(context.machine.disk),
      shape_(shape),
      kind_(kind),
      rows_bytes_(kChecksumBytes + shape.copy_bytes(kind)) {
  const uint32_t last_layer = shape.first_layer + shape.layers[kFullLayers] + shape.layers[kWindowLayers] - 1;
  const std::string stem =
      fmt::format("layers-{}-{}-{}", shape.first_layer, last_layer, kind == kFullLayers ? "full" : "window");
  rows_file_ = stem + ".rows";
  labels_file_ = stem + ".labels";
  seed_ = XXH3_64bits_withSeed(stem.data(), stem.size(), context.model_fingerprint + kFormat);
}

// Up to 0.10.0 a file had one stream's rows, and was named by its id, perhaps a hash, its span and positions.
bool Shelf::is_a_cache_file(const std::string& name) {
  static const std::regex kNames(
      R"(layers-\d+-\d+-(full|window)\.(rows|labels)|[0-9a-f]{32}(-[0-9a-f]{16})?-\d+-\d{8}-\d{8})");
  return std::regex_match(name, kNames);
}

uint64_t Shelf::slot_bytes() const { return rows_bytes_ + kLabelBytes; }

// It covers everything that decides the rows, so those of another block, span or model cannot pass.
uint64_t Shelf::checksum(ByteView bytes, const BlockName& name) const {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), XXH3_64bits_withSeed(&name, sizeof name, seed_));
}

std::map<uint32_t, SlotLabel> Shelf::read_labels(const std::map<std::string, uint64_t>& sizes) const {
  std::map<uint32_t, SlotLabel> labels;
  if (!sizes.contains(rows_file_) || !sizes.contains(labels_file_)) return labels;
  // A power cut may have left either file short.
  const auto slots = std::min<uint64_t>(
      {sizes.at(rows_file_) / rows_bytes_, sizes.at(labels_file_) / kLabelBytes, kMostSlots});
  Bytes all(slots * kLabelBytes);
  if (!disk_->read(labels_file_, 0, all)) return labels;
  for (uint32_t slot = 0; slot < slots; ++slot) {
    const ByteView stored = ByteView(all).subspan(slot * kLabelBytes, kLabelBytes);
    const ByteView body = stored.subspan(kChecksumBytes);
    if (SlotLabel label; checksum_in(stored) == checksum(body) && wire::decode(body, label))
      labels.emplace_hint(labels.end(), slot, label);
  }
  return labels;
}

PageSetPtr Shelf::read(uint32_t slot, const BlockName& name, Bytes& buffer) const {
  buffer.resize(rows_bytes_);
  const ByteView body = ByteView(buffer).subspan(kChecksumBytes);
  PageSetPtr pages;
  if (disk_->read(rows_file_, slot * rows_bytes_, buffer)) {
    pages = std::make_shared<PageSet>(shape_, kind_);
    pages->copy_from(body.data());
  }
  // The checksum comes last, so it covers the rows until they have their parities.
  const bool is_whole = pages && checksum_in(buffer) == checksum(body, name);
  // The next read may hang.
  explicit_bzero(buffer.data(), buffer.size());
  return is_whole ? pages : nullptr;
}

void Shelf::encode(const PageSet& pages, const BlockName& name, Bytes& contents) const {
  contents.resize(rows_bytes_);
  pages.copy_to(contents.data() + kChecksumBytes);
  const uint64_t sum = checksum(ByteView(contents).subspan(kChecksumBytes), name);
  std::memcpy(contents.data(), &sum, kChecksumBytes);
  // After hashing, or the checksum could vouch for a flipped bit for good.
  pages.check_copy(contents.data() + kChecksumBytes);
}

bool Shelf::write(uint32_t slot, const SlotLabel& label, ByteView contents) const {
  return disk_->write(rows_file_, slot * rows_bytes_, contents) && write_label(slot, label);
}

bool Shelf::write_label(uint32_t slot, const SlotLabel& label) const {
  Bytes stored(kChecksumBytes);
  wire::encode(label, stored);
  MOEHUB_CHECK(stored.size() == kLabelBytes);
  const uint64_t sum = checksum(ByteView(stored).subspan(kChecksumBytes));
  std::memcpy(stored.data(), &sum, kChecksumBytes);
  return disk_->write(labels_file_, slot * kLabelBytes, stored);
}

bool Shelf::wipe(const Wipe& wipe) const {
  bool is_done = true;
  for (const auto& [file, bytes] :
       {std::pair(&rows_file_, rows_bytes_), std::pair(&labels_file_, kLabelBytes)}) {
    for (const auto& [first, end] : wipe.ranges)
      is_done &= disk_->wipe(*file, first * bytes, (end - first) * bytes);
    is_done &= disk_->cut(*file, wipe.end * bytes);
  }
  return is_done;
}

void FreeSlots::begin_with(const std::vector<uint32_t>& used) {
  end_ = used.empty() ? 0 : std::ranges::max(used) + 1;
  used_ = used.size();
  free_ += Slots::interval_type(0, end_);
  for (const uint32_t slot : used) free_ -= slot;
  unwiped_ = free_;
  unwiped_count_ = end_ - used_;
  may_have_a_tail_ = true;
}

uint32_t FreeSlots::take() {
  ++used_;
  if (free_.empty()) return end_++;
  const uint32_t slot = free_.begin()->lower();
  free_ -= slot;
  unwiped_count_ -= boost::icl::contains(unwiped_, slot);
  unwiped_ -= slot;
  return slot;
}

void FreeSlots::give_back(uint32_t slot) {
  MOEHUB_CHECK(slot < end_ && !boost::icl::contains(free_, slot));
  --used_;
  free_ += slot;
  unwiped_ += slot;
  ++unwiped_count_;
}

Wipe FreeSlots::next_wipe() {
  if (!free_.empty() && free_.rbegin()->upper() == end_) {
    const Slots::interval_type tail = *free_.rbegin();
    free_ -= tail;
    unwiped_ -= tail;
    end_ = tail.lower();
  }
  Wipe wipe{.end = end_};
  for (; !unwiped_.empty() && wipe.ranges.size() < kMostRangesInAWipe; unwiped_.erase(unwiped_.begin())) {
    const uint32_t first = unwiped_.begin()->lower();
    const uint32_t end = unwiped_.begin()->upper();
    // With its free neighbours, or the disk's own blocks that they share would never be given back.
    wipe.ranges.emplace_back(first - (first > 0 && boost::icl::contains(free_, first - 1)),
                             end + boost::icl::contains(free_, end));
  }
  unwiped_count_ = boost::icl::length(unwiped_);
  may_have_a_tail_ = false;
  return wipe;
}

void FreeSlots::wipe_failed(const Wipe& wipe) {
  for (const auto& [first, end] : wipe.ranges) unwiped_ += Slots::interval_type(first, end);
  unwiped_count_ = boost::icl::length(unwiped_);
  may_have_a_tail_ = true;
}

}  // namespace moehub
