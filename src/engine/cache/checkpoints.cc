#include "engine/cache/checkpoints.h"

#include <algorithm>
#include <cstring>
#include <memory>
#include <sstream>

#include <fmt/format.h>
#include <xxhash.h>

#include "base/probe.h"
#include "engine/waits.h"
#include "plan/cost_model.h"

namespace moehub {
namespace {

// Checkpoints are at the multiples of this, so that those of all spans meet.
constexpr uint32_t kHeavyStride = 128;
// Copying rows out takes as long for a light model, whose arithmetic is much quicker.
constexpr uint32_t kLightStride = 256;
// A new file for each took 5% of a light model's time. So its last file is overwritten with a longer one, up
// to a multiple of this. Spans whose last files differ still meet there.
constexpr uint32_t kLightFileRows = 512;
// Past this the disk is behind, and checkpoints are skipped.
constexpr uint64_t kMostUnwrittenBytes = 64 << 20;
constexpr size_t kChecksumBytes = sizeof(uint64_t);

// A file's two blocks: first the full layers alone, then all layers for the window before its end.
std::array<RowBlock, 2> blocks_of(uint32_t from, uint32_t to, uint32_t window) {
  const uint32_t split = std::max(from, to - std::min(to, window - 1));
  return {{{from, split, false}, {split, to, true}}};
}

size_t bytes_of(RowBlock block, const CacheRows& rows) {
  return (block.to - block.from) * rows.row_bytes(block.with_window_layers);
}

}  // namespace

Checkpoints::Checkpoints(const EngineContext& context)
    : context_(context),
      disk_(context.machine.disk),
      stride_(is_heavy(context.config) ? kHeavyStride : kLightStride),
      file_rows_(is_heavy(context.config) ? kHeavyStride : kLightFileRows) {
  if (!disk_) return;
  for (const Span span : context.layout.spans) shapes_.emplace_back(context.config, span, 1);
  adopt_files();
}

uint64_t Checkpoints::bytes_for(PartId span, uint32_t from, uint32_t to) const {
  const auto [old, recent] = blocks_of(from, to, context_.config.window);
  return kChecksumBytes + bytes_of(old, shapes_[span]) + bytes_of(recent, shapes_[span]);
}

std::string Checkpoints::file_name(const Name& name, const File& file) {
  return fmt::format("{}-{}-{:08}-{:08}", name.first.to_string(), name.second, file.from, file.to);
}

// It covers everything that decides the rows, so a file of another stream, span or model cannot pass.
uint64_t Checkpoints::checksum(const Name& name, const File& file, ByteView body) const {
  Bytes label;
  wire::encode(file_name(name, file), label);
  wire::encode(context_.layout.spans[name.second], label);
  return XXH3_64bits_withSeed(body.data(), body.size(),
                              XXH3_64bits_withSeed(label.data(), label.size(), context_.model_fingerprint));
}

// Names sort by their first position. Whatever does not continue a chain from position 0 is of no use, nor
// is a file that a power cut has left short.
void Checkpoints::adopt_files() {
  for (const auto& [text, size] : disk_->list()) {
    std::istringstream fields(text);
    std::string id;
    Name name;
    File file{.bytes = size};
    char dash = 0;
    std::getline(fields, id, '-') >> name.second >> dash >> file.from >> dash >> file.to;
    name.first = StreamId::parse(id).value_or(StreamId{});
    const auto kept = kept_.find(name);
    if (text != file_name(name, file) || !context_.layout.is_span(name.second) || file.to <= file.from ||
        file.from != (kept == kept_.end() ? 0 : kept->second.files.back().to) ||
        size != bytes_for(name.second, file.from, file.to)) {
      on_disk_thread([this, text = text] { disk_->erase(text); });
      continue;
    }
    kept_[name].files.push_back(file);
    kept_[name].last_used = context_.clock.now();
    bytes_ += size;
  }
}

void Checkpoints::note_step(const StreamCache& cache, uint32_t rows, bool is_inside_prompt, Micros now) {
  const uint32_t length = cache.rows().length();
  const uint32_t past = length % (is_inside_prompt ? file_rows_ : stride_);
  // A prompt's last piece makes up for those before it.
  if (past < rows || (rows > 1 && !is_inside_prompt)) save(cache, length - past, now);
}

void Checkpoints::save(const StreamCache& cache, uint32_t to, Micros now) {
  const CacheRows& rows = cache.rows();
  if (!disk_ || to == 0 || !rows.can_step(to)) return;
  const Name name{cache.id(), cache.span()};
  const auto kept = kept_.find(name);
  const File last = kept == kept_.end() ? File{} : kept->second.files.back();
  if (last.to >= to) return;
  const bool grows = last.to % file_rows_ != 0 && last.to - last.from < file_rows_;
  const uint32_t from = grows ? last.from : last.to;
  const File file{from, to, bytes_for(cache.span(), from, to)};
  const uint64_t added_bytes = file.bytes - (grows ? last.bytes : 0);
  if (bytes_ + added_bytes > uint64_t{context_.settings.checkpoint_disk_mib} << 20 ||
      unwritten_bytes_ > kMostUnwrittenBytes) {
    return;
  }

  Bytes contents(kChecksumBytes);
  contents.reserve(file.bytes);
  for (const RowBlock block : blocks_of(from, to, context_.config.window)) rows.export_block(block, contents);
  Kept& grown = kept_[name];
  (grows ? grown.files.back() : grown.files.emplace_back()) = file;
  grown.last_used = now;
  bytes_ += added_bytes;
  unwritten_bytes_ += file.bytes;
  on_disk_thread(
      [this, name, file, last, grows, contents = std::move(contents)]() mutable {
        const uint64_t sum = checksum(name, file, ByteView(contents).subspan(kChecksumBytes));
        std::memcpy(contents.data(), &sum, kChecksumBytes);
        if (grows) disk_->rename(file_name(name, last), file_name(name, file));
        disk_->write(file_name(name, file), contents);
      },
      [this, file] { unwritten_bytes_ -= file.bytes; });
}

std::vector<uint32_t> Checkpoints::positions(const StreamId& id, PartId span, Micros now) {
  std::vector<uint32_t> ends;
  if (const auto kept = kept_.find({id, span}); kept != kept_.end()) {
    kept->second.last_used = now;
    for (const File& file : kept->second.files) ends.push_back(file.to);
  }
  return ends;
}

bool Checkpoints::load(const Name& name, const File& file, CacheRows& rows) const {
  const Bytes contents = disk_->read(file_name(name, file));
  ByteView body = contents;
  uint64_t sum = 0;
  if (!wire::decode_prefix(body, sum) || sum != checksum(name, file, body)) return false;
  const auto [old, recent] = blocks_of(file.from, file.to, context_.config.window);
  const size_t split = std::min(bytes_of(old, rows), body.size());
  return rows.import_block(old, body.first(split)) && rows.import_block(recent, body.subspan(split));
}

void Checkpoints::restore(const CachePtr& cache, uint32_t position, std::function<void()> then) {
  struct Restored {
    CacheRows rows;
    uint32_t sound_to = 0;
  };
  const Name name{cache->id(), cache->span()};
  const auto restored = std::make_shared<Restored>();
  on_disk_thread(
      [this, name, position, restored, files = kept_.at(name).files, capacity = cache->rows().capacity()] {
        restored->rows = CacheRows(context_.config, context_.layout.spans[name.second], capacity);
        for (const File& file : files) {
          if (file.to > position || !load(name, file, restored->rows)) break;
          restored->sound_to = file.to;
        }
      },
      [this, name, position, restored, cache, then = std::move(then)] {
        if (restored->sound_to < position) {
          MOEHUB_PROBE("engine.checkpoint_damaged");
          drop_after(name, restored->sound_to);
        } else if (!cache->is_retired()) {
          MOEHUB_PROBE("engine.checkpoint_restored");
          cache->replace_rows(std::move(restored->rows));
        }
        then();
      });
}

void Checkpoints::drop_after(const Name& name, uint32_t position) {
  const auto kept = kept_.find(name);
  if (kept == kept_.end()) return;
  std::vector<std::string> dropped;
  auto& files = kept->second.files;
  for (; !files.empty() && files.back().to > position; files.pop_back()) {
    bytes_ -= files.back().bytes;
    dropped.push_back(file_name(name, files.back()));
  }
  if (files.empty()) kept_.erase(kept);
  on_disk_thread([this, dropped = std::move(dropped)] {
    for (const std::string& file : dropped) disk_->erase(file);
  });
}

void Checkpoints::sweep(const std::function<bool(const StreamId&, PartId)>& has_cache, Micros now) {
  for (auto next = kept_.begin(); next != kept_.end();) {
    const auto& [name, kept] = *next++;
    if (now - kept.last_used > waits::kLeftoverLife && !has_cache(name.first, name.second))
      drop_after(Name(name), 0);
  }
}

void Checkpoints::on_disk_thread(std::function<void()> work, std::function<void()> then) {
  DiskJob& job = jobs_.emplace_back();
  job.work = std::move(work);
  job.then = std::move(then);
  context_.machine.disk_executor->start(job);
}

void Checkpoints::poll() {
  for (; !jobs_.empty() && jobs_.front().is_done; jobs_.pop_front()) {
    if (jobs_.front().then) jobs_.front().then();
  }
}

}  // namespace moehub
