#pragma once

// One runner's caches without a model: a test writes their rows, and plays the coordinator and the disk.

#include <gtest/gtest.h>

#include "engine/cache/cache_desk.h"
#include "model/hidden.h"
#include "model/presets.h"
#include "protocol/membership.h"
#include "support/sim_executor.h"

namespace moehub {

// Calls `meanwhile` where a real disk would hang.
struct FaultyDisk final : MemoryCheckpointDisk {
  bool write(const std::string& name, uint64_t offset, ByteView contents) override {
    if (name.ends_with(".rows")) meanwhile(contents);
    return !is_read_only && MemoryCheckpointDisk::write(name, offset, contents);
  }
  bool read(const std::string& name, uint64_t offset, std::span<uint8_t> out) override {
    if (name.ends_with(".rows")) meanwhile({});
    return MemoryCheckpointDisk::read(name, offset, out);
  }
  bool wipe(const std::string& name, uint64_t offset, uint64_t bytes) override {
    return !is_read_only && MemoryCheckpointDisk::wipe(name, offset, bytes);
  }
  bool cut(const std::string& name, uint64_t bytes) override {
    return !is_read_only && MemoryCheckpointDisk::cut(name, bytes);
  }

  bool is_read_only = false;
  std::function<void(ByteView)> meanwhile = [](ByteView) {};
};

// A stream's text has a letter for each block, and every key and value of that block is that letter.
class DeskRig : public testing::Test {
 protected:
  DeskRig() {
    holdings_.parts[0].weights = std::make_shared<PartWeights>();
    holdings_.cache_capacity_bytes = 1 << 30;
    network_.on_send = [this](Address, const Envelope& envelope) {
      envelope.handle<AskWhichKept>([this](const AskWhichKept& it) { questions_.push_back(it); });
      std::ignore = envelope.read(held_);
      has_located_ |= envelope.kind == Located::kKind;
    };
    restart();
  }

  void restart(bool disk_hangs = false) {
    disk_thread_.emplace(network_, lane_, 1, kMillisecond);
    disk_thread_->set_hung(disk_hangs);
    desk_.emplace(EngineContext{config_,
                                layout_,
                                settings_,
                                lane_,
                                lane_,
                                delays_,
                                {.disk = &disk_, .disk_executor = &*disk_thread_}},
                  holdings_, [](Located&) {});
    desk_->poll(lane_.now());
  }

  void deliver(const auto& message) {
    Bytes body;
    encode_message(message, body);
    desk_->on_message({Address::of(2), message.kKind, body});
  }

  void run_for(Micros duration) {
    constexpr Micros kTurn = 50 * kMillisecond;
    for (; duration > 0; duration -= kTurn) {
      network_.run_for(kTurn);
      deliver(RollCall{});
      for (const AskWhichKept& question : std::exchange(questions_, {})) {
        FoundKept answer{question.serial};
        for (const Claimant& stream : question.streams) {
          answer.is_kept.push_back(!erased_.contains(stream.id));
          answer.expires_wall.push_back(stream.created_wall +
                                        (unstored_.contains(stream.id) ? 60 : 3600) * kSecond);
        }
        if (!is_cut_off_) deliver(answer);
      }
      desk_->poll(lane_.now());
    }
  }

  static std::vector<BlockName> names_of(std::string_view text) {
    std::vector<BlockName> names;
    while (names.size() < text.size()) names.push_back({XXH3_64bits(text.data(), names.size() + 1), 1});
    return names;
  }

  Step first_step(std::string_view text) {
    const auto length = static_cast<uint32_t>(text.size() * kBlockRows);
    return {.id = {++last_id_},
            .stamp = {last_id_, 1},
            .count = kBlockRows,
            .capacity = length,
            .outline = Outline{.names = names_of(text)}};
  }

  // As a primary would. It stays leased.
  CachePtr compute(std::string_view text) {
    Step step = first_step(text);
    const CachePtr cache = desk_->open(step, 0);
    cache->note_use(step.stamp, lane_.now());
    for (const char letter : text) {
      Bytes rows(kBlockRows * shape_.row_bytes(true), letter);
      for (size_t end = 0; end < rows.size();) rows[(end += head_row_bytes(config_)) - 1] = 0;
      Bytes hidden(kBlockRows);
      const uint32_t end = step.position + kBlockRows;
      cache->begin_step();
      cache->prepare_step(step, hidden);
      EXPECT_TRUE(cache->lend(end)->import_rows(step.position, end, true, seal(rows)));
      cache->note_result(end, hidden, 1, 0);
      desk_->keep_rows(cache, {.route = {Hop{}}}, step, step.position, seal(rows), lane_.now());
      cache->end_step();
      step.position = end;
      for (const BlockHalf& half : cache->lease().blocks()[end / kBlockRows - 1]->halves)
        pages_.emplace(letter, half.pages);
      desk_->poll(lane_.now());
    }
    return cache;
  }

  StreamId finish(std::string_view text) {
    const CachePtr cache = compute(text);
    deliver(Release{cache->name(), cache->newest()});
    desk_->poll(lane_.now());
    return cache->name().stream;
  }

  // For another request with the same id as the next.
  void reserve_for_a_twin(std::string_view text) {
    deliver(Reserve{.name = {{last_id_ + 1}},
                    .capacity = static_cast<uint32_t>(text.size() * kBlockRows),
                    .names = names_of(text)});
  }

  // For a new request.
  uint32_t blocks_offered(std::string_view text, bool only_in_memory = false) {
    const Step step = first_step(text);
    deliver(HoldPrefixes{step.id, 1, step.capacity, names_of(text)});
    deliver(Unreserve{step.id});
    if (held_.offers.empty()) return 0;
    const std::vector<BlockRange>& starts =
        only_in_memory ? held_.offers[0].in_memory : held_.offers[0].anywhere;
    return starts.empty() ? 0 : starts.back().last;
  }

  bool answers_a_hub() {
    has_located_ = false;
    deliver(Locate{{{++last_id_}}, {last_id_, 1}, kBlockRows});
    return has_located_;
  }

  // Its length tells later whether the disk gave all of `text` back.
  CachePtr begin_restore(std::string_view text) {
    const CachePtr cache = desk_->open(first_step(text), 0);
    cache->begin_step();
    desk_->restore(cache, text.size() * kBlockRows, [cache] { cache->end_step(); });
    return cache;
  }

  bool is_in_memory(char letter) const {
    return std::ranges::any_of(pages_,
                               [&](const auto& it) { return it.first == letter && !it.second.expired(); });
  }
  bool is_on_disk(char letter) const {
    return std::ranges::any_of(
        disk_.files, [&](const auto& it) { return !std::ranges::search_n(it.second, 64, letter).empty(); });
  }

  const ModelConfig config_ = *find_preset("tiny");
  const SpanShape shape_{config_, 0, config_.layers};
  const Layout layout_{LayoutKind::kSpans, {{0, config_.layers}}, {}};
  Settings settings_;
  SimNetwork network_;
  SimLane& lane_ = network_.lane(Address::of(1));
  LinkDelays delays_{lane_, lane_};
  FaultyDisk disk_;
  Holdings holdings_{layout_};
  std::optional<CacheDesk> desk_;
  std::optional<SimExecutor> disk_thread_;
  std::set<StreamId> erased_;
  std::set<StreamId> unstored_;
  bool is_cut_off_ = false;

 private:
  uint64_t last_id_ = 0;
  std::vector<AskWhichKept> questions_;
  PrefixesHeld held_;
  bool has_located_ = false;
  std::multimap<char, std::weak_ptr<PageSet>> pages_;
};

}  // namespace moehub
