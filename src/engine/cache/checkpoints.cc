#include "engine/cache/checkpoints.h"

#include <algorithm>
#include <cstring>
#include <memory>
#include <regex>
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
// A file passes through memory whole, beside its cache.
constexpr uint64_t kLargeFileBytes = 16 << 20;
// A file is deleted only after those that are queued before it, and its text must go within five minutes.
constexpr Micros kLongestWriteWait = 15 * kSecond;
constexpr Micros kEraseRetry = 5 * kSecond;
constexpr Micros kReadyRetry = kSecond;
constexpr size_t kChecksumBytes = sizeof(uint64_t);

size_t bytes_of(RowBlock block, const CacheRows& rows) {
  return (block.to - block.from) * rows.row_bytes(block.with_window_layers);
}

}  // namespace

Checkpoints::Checkpoints(const EngineContext& context)
    : context_(context),
      stride_(is_heavy(context.config) ? kHeavyStride : kLightStride),
      file_rows_(is_heavy(context.config) ? kHeavyStride : kLightFileRows) {
  if (!context.machine.disk) return;
  for (const Span span : context.layout.spans) shapes_.emplace_back(context.config, span, 1);
  take_up_disk();
}

// First the full layers alone, then all layers for the window before its end.
std::array<RowBlock, 2> Checkpoints::blocks_of(const File& file) const {
  const uint32_t window_rows = file.has_windows ? context_.config.window - 1 : 0;
  const uint32_t split = std::max(file.from, file.to - std::min(file.to, window_rows));
  return {{{file.from, split, false}, {split, file.to, true}}};
}

Checkpoints::File Checkpoints::file_for(PartId span, uint32_t from, uint32_t to, bool has_windows) const {
  File file{from, to, kChecksumBytes, has_windows};
  for (const RowBlock block : blocks_of(file)) file.bytes += bytes_of(block, shapes_[span]);
  return file;
}

std::string Checkpoints::file_name(const Name& name, const File& file) {
  return fmt::format("{}-{:016x}-{}-{:08}-{:08}", name.first.stream.to_string(), name.first.generation_hash,
                     name.second, file.from, file.to);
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
// is a file that a power cut has left short. A file with another kind of name is not ours to delete.
void Checkpoints::take_up_disk() {
  // As up to 0.9.0, which does not say whose rows they are.
  static const std::regex kNamedByIdAlone(R"([0-9a-f]{32}-\d+-\d{8}-\d{8})");
  if (!context_.machine.disk->is_ready()) return;
  disk_ = context_.machine.disk;
  for (const auto& [text, size] : disk_->list()) {
    if (std::regex_match(text, kNamedByIdAlone)) {
      erase_files({text});
      continue;
    }
    std::istringstream fields(text);
    std::string id;
    Name name;
    File file{.bytes = size};
    char dash = 0;
    std::getline(fields, id, '-') >> std::hex >> name.first.generation_hash >> std::dec >> dash >>
        name.second >> dash >> file.from >> dash >> file.to;
    name.first.stream = StreamId::parse(id).value_or(StreamId{});
    if (text != file_name(name, file)) continue;
    const auto kept = kept_.find(name);
    const bool continues = context_.layout.is_span(name.second) && file.to > file.from &&
                           file.from == (kept == kept_.end() ? 0 : kept->second.files.back().to);
    file.has_windows = continues && size == file_for(name.second, file.from, file.to, true).bytes;
    if (!continues || size != file_for(name.second, file.from, file.to, file.has_windows).bytes) {
      erase_files({text});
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

// After a failover or a reused prefix, everything before `to` is new to this disk.
std::optional<Checkpoints::File> Checkpoints::next_file(const StreamCache& cache, const File& last,
                                                        uint32_t to) const {
  if (last.to >= to) return std::nullopt;
  const CacheRows& rows = cache.rows();
  const bool grows = last.to % file_rows_ != 0 && last.to - last.from < file_rows_;
  const uint32_t from = grows ? last.from : last.to;
  const uint32_t window_rows = rows.row_bytes(true) == rows.row_bytes(false) ? 0 : context_.config.window - 1;
  const uint64_t most_rows =
      std::max<uint64_t>(kLargeFileBytes / std::max<size_t>(rows.row_bytes(false), 1), file_rows_);
  const uint64_t cut = (from + most_rows) / file_rows_ * file_rows_;
  if (cut > last.to && cut + std::max(window_rows, file_rows_) <= to)
    return file_for(cache.span(), from, cut, window_rows == 0);
  if (!last.has_windows && to - from < window_rows) return std::nullopt;
  return file_for(cache.span(), from, to, true);
}

void Checkpoints::save(const StreamCache& cache, uint32_t to, Micros now) {
  if (!disk_ || !cache.rows().can_step(to)) return;
  while (unwritten_bytes_ <= kMostUnwrittenBytes) {
    const auto kept = kept_.find({cache.name(), cache.span()});
    const File last = kept == kept_.end() ? File{} : kept->second.files.back();
    const std::optional<File> file = next_file(cache, last, to);
    if (!file) return;
    const uint64_t total = bytes_ + file->bytes - (file->from < last.to ? last.bytes : 0);
    if (total > uint64_t{context_.settings.checkpoint_disk_mib} << 20) return;
    bytes_ = total;
    write(cache, last, *file, now);
  }
}

void Checkpoints::write(const StreamCache& cache, const File& last, const File& file, Micros now) {
  const Name name{cache.name(), cache.span()};
  const bool grows = file.from < last.to;
  Unwritten& unwritten = unwritten_.emplace_back();
  unwritten.give_up_at = now + kLongestWriteWait;
  Bytes& contents = unwritten.contents;
  contents.reserve(file.bytes);
  contents.resize(kChecksumBytes);
  for (const RowBlock block : blocks_of(file)) {
    if (block.from < block.to) cache.rows().export_block(block, contents);
  }
  Kept& grown = kept_[name];
  (grows ? grown.files.back() : grown.files.emplace_back()) = file;
  grown.last_used = now;
  unwritten_bytes_ += file.bytes;
  on_disk_thread(
      [this, name, file, last, grows, &unwritten, &contents] {
        unwritten.left_old_file = grows && !disk_->rename(file_name(name, last), file_name(name, file));
        std::unique_lock lock(unwritten.mutex);
        if (contents.empty()) return;
        const uint64_t sum = checksum(name, file, ByteView(contents).subspan(kChecksumBytes));
        std::memcpy(contents.data(), &sum, kChecksumBytes);
        unwritten.is_with_the_disk = true;
        lock.unlock();
        disk_->write(file_name(name, file), contents);
      },
      [this, name, file, last] {
        unwritten_bytes_ -= file.bytes;
        if (unwritten_.front().left_old_file) undeleted_.push_back(file_name(name, last));
        unwritten_.pop_front();
        given_up_writes_ -= given_up_writes_ > 0;
      });
}

std::vector<uint32_t> Checkpoints::positions(const CacheName& cache, PartId span, Micros now) {
  std::vector<uint32_t> ends;
  if (const auto kept = kept_.find({cache, span}); kept != kept_.end()) {
    kept->second.last_used = now;
    for (const File& file : kept->second.files) {
      if (file.has_windows && now < hangs_at()) ends.push_back(file.to);
    }
  }
  return ends;
}

bool Checkpoints::import(const Name& name, const File& file, ByteView contents, CacheRows& rows) const {
  ByteView body = contents;
  uint64_t sum = 0;
  if (!wire::decode_prefix(body, sum) || sum != checksum(name, file, body)) return false;
  const auto [old, recent] = blocks_of(file);
  const size_t split = std::min(bytes_of(old, rows), body.size());
  return rows.import_block(old, body.first(split)) && rows.import_block(recent, body.subspan(split));
}

void Checkpoints::load(const Name& name, const File& file, Restored& restored) const {
  std::unique_lock lock(restored.mutex);
  if (restored.is_given_up || restored.sound_to != file.from) return;
  lock.unlock();
  const Bytes contents = disk_->read(file_name(name, file), file.bytes);
  lock.lock();
  if (!restored.is_given_up && import(name, file, contents, restored.rows)) restored.sound_to = file.to;
}

// A job for each file, so that a long chain is not taken for a disk that hangs.
void Checkpoints::restore(const CachePtr& cache, uint32_t position, std::function<void()> then) {
  const Name name{cache->name(), cache->span()};
  const Span layers = context_.layout.spans[name.second];
  const uint32_t capacity = cache->rows().capacity();
  // Rows that were never written take no memory, so the stream is never here twice.
  cache->replace_rows({context_.config, layers, capacity});
  const auto restored = std::make_shared<Restored>();
  on_disk_thread([=, this] {
    const std::lock_guard lock(restored->mutex);
    restored->rows = CacheRows(context_.config, layers, capacity);
  });
  for (const File& file : kept_.at(name).files) {
    if (file.to > position) break;
    on_disk_thread([=, this] { load(name, file, *restored); });
  }
  const uint64_t number = ++restores_begun_;
  restores_[number] = {name, restored, cache, std::move(then),
                       context_.clock.now() + waits::longest_restore(context_.settings.stall_timeout)};
  const auto finish = [=, this] {
    const auto awaited = restores_.extract(number);
    if (!awaited) return;
    if (restored->sound_to < position) {
      MOEHUB_PROBE("engine.checkpoint_damaged");
      drop_after(name, restored->sound_to);
    } else if (!awaited.mapped().cache->is_retired()) {
      MOEHUB_PROBE("engine.checkpoint_restored");
      awaited.mapped().cache->replace_rows(std::move(restored->rows));
    }
    awaited.mapped().then();
  };
  on_disk_thread([] {}, finish);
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
  erase_files(std::move(dropped));
}

void Checkpoints::erase_files(std::vector<std::string> names) {
  const auto left = std::make_shared<std::vector<std::string>>(std::move(names));
  on_disk_thread(
      [this, left] { std::erase_if(*left, [this](const auto& name) { return disk_->erase(name); }); },
      [this, left] { undeleted_.insert(undeleted_.end(), left->begin(), left->end()); });
}

void Checkpoints::sweep(const std::function<bool(const CacheName&, PartId)>& has_cache, Micros now) {
  for (auto next = kept_.begin(); next != kept_.end();) {
    const auto& [name, kept] = *next++;
    if (now - kept.last_used > waits::kLeftoverLife && !has_cache(name.first, name.second))
      drop_after(Name(name), 0);
  }
}

void Checkpoints::on_disk_thread(std::function<void()> work, std::function<void()> then) {
  if (jobs_.empty()) first_job_since_ = context_.clock.now();
  DiskJob& job = jobs_.emplace_back();
  job.work = std::move(work);
  job.then = std::move(then);
  context_.machine.disk_executor->start(job);
}

Micros Checkpoints::hangs_at() const {
  return jobs_.empty() || jobs_.front().is_done ? kNever : first_job_since_ + waits::kUntilDiskHangs;
}

Micros Checkpoints::poll() {
  if (disk_ != context_.machine.disk) {
    take_up_disk();
    return context_.clock.now() + kReadyRetry;
  }
  if (jobs_.empty() && undeleted_.empty()) return kNever;
  const Micros now = context_.clock.now();
  for (; !jobs_.empty() && jobs_.front().is_done; jobs_.pop_front()) {
    first_job_since_ = now;
    if (jobs_.front().then) jobs_.front().then();
  }
  return std::min({give_up_late_restores(now), give_up_late_writes(now), erase_files_again(now)});
}

Micros Checkpoints::give_up_late_restores(Micros now) {
  while (!restores_.empty()) {
    const Micros give_up_at = std::min(hangs_at(), restores_.begin()->second.give_up_at);
    if (now < give_up_at) return give_up_at;
    MOEHUB_PROBE("engine.restore_given_up");
    const auto late = restores_.extract(restores_.begin());
    {
      Restored& restored = *late.mapped().restored;
      const std::lock_guard lock(restored.mutex);
      restored.is_given_up = true;
      restored.rows = {};
    }
    // Or the hub would ask for them again.
    drop_after(late.mapped().name, 0);
    late.mapped().then();
  }
  return kNever;
}

// The file then counts as damaged, if it is ever read.
Micros Checkpoints::give_up_late_writes(Micros now) {
  for (; given_up_writes_ < unwritten_.size(); ++given_up_writes_) {
    Unwritten& late = unwritten_[given_up_writes_];
    if (now < late.give_up_at) return late.give_up_at;
    MOEHUB_PROBE("engine.checkpoint_given_up");
    const std::lock_guard lock(late.mutex);
    late.is_with_the_disk ? explicit_bzero(late.contents.data(), late.contents.size())
                          : Bytes().swap(late.contents);
  }
  return kNever;
}

Micros Checkpoints::erase_files_again(Micros now) {
  if (undeleted_.empty()) return kNever;
  if (now < erase_again_at_) return erase_again_at_;
  MOEHUB_PROBE("engine.checkpoint_erased_again");
  erase_files(std::exchange(undeleted_, {}));
  erase_again_at_ = now + kEraseRetry;
  return kNever;
}

}  // namespace moehub
