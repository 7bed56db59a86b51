#include "engine/cache/block_disk.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "base/probe.h"
#include "engine/tuning/waits.h"

namespace moehub {
namespace {

// Past this the disk is behind, and blocks are skipped.
constexpr uint64_t kMostUnwrittenBytes = 64 << 20;
// Small, so that a long queue is not taken for a disk that hangs.
constexpr uint64_t kMostJobBytes = 4 << 20;
constexpr size_t kMostTransfers = 64;
constexpr Micros kLongestWait = 15 * kSecond;
// Under load a freed slot is overwritten sooner than this.
constexpr Micros kWipeDelay = 500 * kMillisecond;
constexpr Micros kWipeRetry = 5 * kSecond;
constexpr Micros kReadyRetry = kSecond;

SlotLabel label_of(const Block& block, const Claimant& claimant) {
  return {block.name, block.parent ? block.parent->name : BlockName{}, block.number, claimant};
}

}  // namespace

BlockDisk::BlockDisk(const EngineContext& context, BlockStore& store, Claims& claims)
    : context_(context), store_(store), claims_(claims) {
  if (!context.machine.disk) return;
  for (PartId span = 0; span < context.layout.spans.size(); ++span) {
    for (const LayerKind kind : kLayerKinds) shelves_.emplace_back(context, store.shape(span), kind);
  }
  slots_.resize(shelves_.size());
  poll(context.clock.now());
}

void BlockDisk::start(std::unique_ptr<DiskJob> job, Micros now) {
  MOEHUB_CHECK(!job_);
  job_ = std::move(job);
  job_since_ = now;
  last_job_was_a_wipe_ = false;
  context_.machine.disk_executor->start(*job_);
}

Micros BlockDisk::hangs_at() const {
  return job_ && !job_->is_done ? job_since_ + waits::kUntilDiskHangs : kNever;
}

// A file with another kind of name is not ours to delete.
void BlockDisk::take_up(Micros now) {
  const std::map<std::string, uint64_t> sizes = context_.machine.disk->list();
  const auto labels = std::make_shared<std::vector<std::map<uint32_t, SlotLabel>>>();
  auto job = std::make_unique<DiskJob>();
  job->work = [=, this](DiskJob&) {
    for (const Shelf& shelf : shelves_) labels->push_back(shelf.read_labels(sizes));
  };
  job->then = [=, this](DiskJob&) {
    for (PartId span = 0; span < context_.layout.spans.size(); ++span)
      take_up_span(span, std::span(*labels).subspan(shelf_of(span, kFullLayers), kLayerKinds.size()));
    for (const auto& file : sizes) {
      const auto owns_it = [&](const Shelf& shelf) { return shelf.owns(file.first); };
      if (Shelf::is_a_cache_file(file.first) && std::ranges::none_of(shelves_, owns_it))
        useless_files_.push_back(file.first);
    }
    evict_to(room());
    wipe_at_ = labels_due_at_ = 0;
  };
  is_taken_up_ = true;
  if (sizes.empty()) return;
  labels_due_at_ = now + waits::kUntilDiskHangs;
  start(std::move(job), now);
}

// Whatever does not continue a chain from position 0 is of no use.
void BlockDisk::take_up_span(PartId span, std::span<const std::map<uint32_t, SlotLabel>> labels) {
  struct Found {
    const SlotLabel* label = nullptr;
    LayerKind kind = kFullLayers;
    uint32_t slot = 0;
    BlockPtr block;
    Micros used_wall = 0;  // when the latest stream that is known to contain it began
  };
  std::vector<Found> found;
  for (const LayerKind kind : kLayerKinds) {
    for (const auto& [slot, label] : labels[kind]) found.push_back({&label, kind, slot});
  }
  std::ranges::stable_sort(found, {}, [](const Found& it) { return it.label->number; });
  for (Found& it : found) {
    Block* parent = it.label->number == 0 ? nullptr : store_.find(span, it.label->parent);
    if (it.label->number == (parent ? parent->number + 1 : 0))
      it.block = store_.find_or_add(span, parent, it.label->name);
  }
  std::erase_if(found, [](const Found& it) { return !it.block; });

  struct Heirs {
    Micros latest_wall = 0;
    std::optional<Claimant> claimant;  // whose claim on a later block covers this one
  };
  boost::unordered_flat_map<const Block*, Heirs> heirs;
  std::vector<std::pair<BlockPtr, Claimant>> claims;
  for (size_t index = found.size(); index-- > 0;) {
    Found& it = found[index];
    const Claimant& claimant = it.label->claimant;
    if (heirs[it.block.get()].claimant != claimant) claims.emplace_back(it.block, claimant);
    it.used_wall = std::max(heirs[it.block.get()].latest_wall, claimant.created_wall);
    for (const Block* block : {it.block.get(), it.block->parent})
      heirs[block] = {std::max(heirs[block].latest_wall, it.used_wall), claimant};
  }
  std::ranges::stable_sort(found, {},
                           [](const Found& it) { return std::pair(it.used_wall, ~it.label->number); });
  std::array<std::vector<uint32_t>, 2> used;
  for (const Found& it : found) {
    if (it.block->halves[it.kind].slot) continue;
    store_.set_slot(it.block->halves[it.kind], used[it.kind].emplace_back(it.slot));
    bytes_ += shelves_[shelf_of(span, it.kind)].slot_bytes();
  }
  for (const LayerKind kind : kLayerKinds) slots_[shelf_of(span, kind)].begin_with(used[kind]);
  for (const auto& [block, claimant] : claims) claims_.add(block, claimant, context_.clock.now());
}

void BlockDisk::save(BlockHalf& half, const Claimant& claimant, Micros now) {
  if (half.slot || half.awaits_disk || !half.pages || !is_taken_up_ || room() == 0 ||
      unwritten_bytes_ > kMostUnwrittenBytes)
    return;
  half.awaits_disk = true;
  unwritten_bytes_ += shelves_[shelf_of(half)].slot_bytes();
  unwritten_.push_back({Pin(half), claimant, now + kLongestWait});
}

void BlockDisk::erase(BlockHalf& half) {
  half.awaits_disk = false;
  store_.free_slot(half);
}

BlockDisk::Unwritten BlockDisk::next_unwritten() {
  Unwritten next = std::move(unwritten_.front());
  unwritten_.pop_front();
  unwritten_bytes_ -= shelves_[shelf_of(*next.half)].slot_bytes();
  return next;
}

void BlockDisk::load(std::vector<Pin> halves, std::function<void()> then) {
  const auto longer =
      std::ranges::find_if(loads_, [&](const Load& it) { return it.halves.size() > halves.size(); });
  loads_.insert(longer, {std::move(halves), 0, std::move(then),
                         context_.clock.now() + waits::longest_restore(context_.settings.stall_timeout)});
}

void BlockDisk::give_back(size_t shelf, uint32_t slot) {
  slots_[shelf].give_back(slot);
  bytes_ -= shelves_[shelf].slot_bytes();
  if (wipe_at_ == kNever) wipe_at_ = context_.clock.now() + kWipeDelay;
}

void BlockDisk::collect_freed_slots() {
  for (const auto& [span, kind, slot] : store_.freed_slots()) give_back(shelf_of(span, kind), slot);
  store_.freed_slots().clear();
}

// A sixteenth is for the file system's own blocks at the edges of holes.
uint64_t BlockDisk::room() const {
  const uint32_t runners = context_.tuning.runs_at_hubs ? context_.settings.hub_lanes : 1;
  return (uint64_t{context_.settings.checkpoint_disk_mib} << 20) / runners / 16 * 15;
}

bool BlockDisk::evict_oldest() {
  BlockHalf* oldest = store_.oldest_on_disk();
  if (!oldest) return false;
  store_.free_slot(*oldest);
  collect_freed_slots();
  return true;
}

void BlockDisk::evict_to(uint64_t bytes) {
  while (bytes_ > bytes && evict_oldest()) {
  }
}

// Freed slots take room until they are wiped.
bool BlockDisk::must_wipe_before_using(size_t shelf) const {
  if (slots_[shelf].next_is_unwiped()) return false;
  uint64_t bytes = bytes_ + shelves_[shelf].slot_bytes();
  for (size_t other = 0; other < shelves_.size(); ++other)
    bytes += slots_[other].unwiped() * shelves_[other].slot_bytes();
  return bytes > room();
}

bool BlockDisk::make_room(size_t shelf) {
  // More than it needs, so that not every write waits for a wipe.
  if (bytes_ + shelves_[shelf].slot_bytes() > room())
    evict_to(room() - std::min(room(), shelves_[shelf].slot_bytes() + std::min(kMostJobBytes, room() / 64)));
  while (slots_[shelf].used() == Shelf::kMostSlots && evict_oldest()) {
  }
  return bytes_ + shelves_[shelf].slot_bytes() <= room() && slots_[shelf].used() < Shelf::kMostSlots;
}

void BlockDisk::start_wipe(Micros now) {
  struct Work {
    std::vector<std::pair<size_t, Wipe>> wipes;
    std::vector<std::string> files;
  };
  const auto left = std::make_shared<Work>(Work{.files = std::exchange(useless_files_, {})});
  wipe_at_ = kNever;
  for (size_t shelf = 0; shelf < shelves_.size(); ++shelf) {
    if (slots_[shelf].needs_wipe()) left->wipes.emplace_back(shelf, slots_[shelf].next_wipe());
    if (slots_[shelf].needs_wipe()) wipe_at_ = now;
  }
  if (left->wipes.empty() && left->files.empty()) return;
  auto job = std::make_unique<DiskJob>();
  job->work = [=, this](DiskJob&) {
    std::erase_if(left->wipes, [this](const auto& it) { return shelves_[it.first].wipe(it.second); });
    std::erase_if(left->files,
                  [this](const std::string& name) { return context_.machine.disk->cut(name, 0); });
  };
  job->then = [=, this](DiskJob&) {
    has_failed_to_wipe_ = !left->wipes.empty() || !left->files.empty();
    if (!has_failed_to_wipe_) return;
    MOEHUB_PROBE("engine.checkpoint_erased_again");
    for (const auto& [shelf, wipe] : left->wipes) slots_[shelf].wipe_failed(wipe);
    useless_files_ = std::move(left->files);
    wipe_at_ = context_.clock.now() + kWipeRetry;
  };
  start(std::move(job), now);
  last_job_was_a_wipe_ = true;
}

void BlockDisk::start_reads(Micros now) {
  auto job = std::make_unique<DiskJob>();
  const Load& load = loads_.front();
  uint64_t bytes = 0;
  for (const Pin& half : std::span(load.halves).subspan(load.next)) {
    if (bytes >= kMostJobBytes || job->halves.size() == kMostTransfers) break;
    const std::optional<uint32_t> slot = half->slot;
    if (half->pages || !slot) continue;
    job->halves.emplace_back(*half);
    bytes += job->transfers.emplace_back(Transfer{&shelves_[shelf_of(*half)], *slot, {half->block->name}})
                 .shelf->slot_bytes();
  }
  job->work = [](DiskJob& self) {
    Bytes buffer;
    for (Transfer& transfer : self.transfers) {
      if (self.is_given_up) return;
      PageSetPtr pages = transfer.shelf->read(transfer.slot, transfer.label.name, buffer);
      const std::lock_guard lock(self.mutex);
      if (!self.is_given_up) transfer.pages = std::move(pages);
    }
  };
  job->then = [this](DiskJob& self) {
    for (size_t index = 0; index < self.halves.size(); ++index) {
      BlockHalf& half = *self.halves[index];
      if (!self.transfers[index].pages) {
        MOEHUB_PROBE("engine.checkpoint_damaged");
        store_.free_slot(half);
      } else if (!half.pages) {
        store_.set_pages(half, std::move(self.transfers[index].pages));
      }
    }
  };
  start(std::move(job), now);
}

void BlockDisk::start_writes(Micros now) {
  auto job = std::make_unique<DiskJob>();
  for (uint64_t bytes = 0;
       !unwritten_.empty() && bytes < kMostJobBytes && job->halves.size() < kMostTransfers;) {
    BlockHalf& half = *unwritten_.front().half;
    const size_t shelf = shelf_of(half);
    // It is here twice if it was erased and saved again while it waited.
    const bool is_wanted =
        half.awaits_disk && std::ranges::none_of(job->halves, [&](const Pin& it) { return &*it == &half; });
    bool fits = is_wanted && !half.slot && make_room(shelf);
    if (fits && must_wipe_before_using(shelf)) {
      if (!job->halves.empty()) break;
      if (!has_failed_to_wipe_) return start_wipe(now);
      fits = false;
    }
    Unwritten next = next_unwritten();
    if (is_wanted) half.awaits_disk = fits;
    if (!fits) continue;
    job->transfers.push_back(
        {&shelves_[shelf], slots_[shelf].take(), label_of(*half.block, next.claimant), half.pages});
    job->halves.push_back(std::move(next.half));
    bytes += shelves_[shelf].slot_bytes();
    bytes_ += shelves_[shelf].slot_bytes();
  }
  if (job->halves.empty()) return;
  job->work = [](DiskJob& self) {
    for (Transfer& transfer : self.transfers) {
      std::unique_lock lock(self.mutex);
      if (self.is_given_up) return;
      transfer.shelf->encode(*transfer.pages, transfer.label.name, self.buffer);
      lock.unlock();
      transfer.is_done = transfer.shelf->write(transfer.slot, transfer.label, self.buffer);
    }
  };
  job->then = [this](DiskJob& self) {
    for (size_t index = 0; index < self.transfers.size(); ++index) {
      const Transfer& transfer = self.transfers[index];
      if (!self.is_given_up && std::exchange(self.halves[index]->awaits_disk, false) && transfer.is_done) {
        store_.set_slot(*self.halves[index], transfer.slot);
      } else {
        give_back(transfer.shelf - shelves_.data(), transfer.slot);
      }
    }
  };
  start(std::move(job), now);
}

// A slot that is freed meanwhile is wiped or used again only by a later job.
void BlockDisk::start_labels(Micros now) {
  auto job = std::make_unique<DiskJob>();
  auto& labels = claims_.new_labels();
  while (!labels.empty() && job->transfers.size() < kMostTransfers) {
    const auto next = labels.extract(labels.begin());
    const Block* block = store_.find(next.key().first, next.key().second);
    if (const std::optional<uint32_t> slot = block ? block->halves[kFullLayers].slot : std::nullopt)
      job->transfers.push_back(
          {&shelves_[shelf_of(block->span, kFullLayers)], *slot, label_of(*block, next.mapped())});
  }
  job->work = [](DiskJob& self) {
    for (const Transfer& transfer : self.transfers)
      transfer.shelf->write_label(transfer.slot, transfer.label);
  };
  job->then = [](DiskJob&) {};
  start(std::move(job), now);
}

void BlockDisk::finish_loads(Micros now) {
  std::list<Load> finished;
  for (auto next = loads_.begin(); next != loads_.end();) {
    const auto load = next++;
    while (load->next < load->halves.size() && load->halves[load->next]->pages) ++load->next;
    if (load->next == load->halves.size()) {
      MOEHUB_PROBE("engine.checkpoint_restored");
    } else if (now >= std::min(load->give_up_at, hangs_at())) {
      MOEHUB_PROBE("engine.restore_given_up");
      // Or the hub would ask for it again.
      store_.free_slot(*load->halves[load->next]);
    } else if (load->halves[load->next]->slot) {
      continue;
    }
    finished.splice(finished.end(), loads_, load);
  }
  for (const Load& load : finished) load.then();
}

void BlockDisk::give_up_late_work(Micros now) {
  while (!unwritten_.empty() && now >= unwritten_.front().give_up_at)
    next_unwritten().half->awaits_disk = false;
  if (!job_ || job_->halves.empty() || now < job_since_ + kLongestWait) return;
  MOEHUB_PROBE("engine.checkpoint_given_up");
  for (const Pin& half : std::exchange(job_->halves, {})) half->awaits_disk = false;
  const std::lock_guard lock(job_->mutex);
  job_->is_given_up = true;
  for (Transfer& transfer : job_->transfers) transfer.pages = nullptr;
  if (!job_->buffer.empty()) explicit_bzero(job_->buffer.data(), job_->buffer.capacity());
}

Micros BlockDisk::poll(Micros now) {
  if (!context_.machine.disk) return kNever;
  if (!is_taken_up_) {
    if (!context_.machine.disk->is_ready()) return now + kReadyRetry;
    take_up(now);
  }
  if (job_ && job_->is_done) {
    const std::unique_ptr<DiskJob> done = std::exchange(job_, nullptr);
    done->then(*done);
  }
  give_up_late_work(now);
  finish_loads(now);
  collect_freed_slots();
  if (!job_ && now >= wipe_at_ && (loads_.empty() || !last_job_was_a_wipe_)) start_wipe(now);
  if (!job_ && !loads_.empty()) start_reads(now);
  if (!job_ && !claims_.new_labels().empty()) start_labels(now);
  if (!job_ && !unwritten_.empty()) start_writes(now);
  if (!job_) return wipe_at_;
  Micros next = job_->halves.empty() ? kNever : job_since_ + kLongestWait;
  if (!unwritten_.empty()) next = std::min(next, unwritten_.front().give_up_at);
  for (const Load& load : loads_) next = std::min({next, load.give_up_at, hangs_at()});
  return next;
}

}  // namespace moehub
