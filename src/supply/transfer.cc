#include "supply/transfer.h"

#include <algorithm>

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

namespace moehub {
namespace {

// Small files spend most of their time in fsync.
constexpr size_t kMostOpenFiles = 64;
// Enough for 25 Gbit/s through a round trip and a disk's wait of 2 ms together.
constexpr uint64_t kBytesFromEachHolder = 8 << 20;
constexpr uint64_t kBytesOnTheWay = 32 << 20;
// Beside streams, a step may queue behind whatever is on the wire. So a busy holder is asked for one small
// chunk at a time, and then rests for twice as long as that took. A busy fetcher has two on the way in all.
constexpr uint64_t kGentleChunk = 64 << 10;
constexpr uint64_t kGentleBytesOnTheWay = 2 * kGentleChunk;
// A holder with nothing else to send is then asked for the chunk too.
constexpr Micros kOverdue = kSecond;
constexpr Micros kSilenceOfAHolder = 20 * kSecond;
// Lets a broken link be made again.
constexpr Micros kWaitForAHolder = 2 * kSecond;
constexpr Micros kLookInterval = 100 * kMillisecond;

}  // namespace

Transfer::Transfer(FetchContext& context, const std::vector<Neighbour>& neighbours, const Depot& depot,
                   uint64_t fingerprint, std::vector<OfferedFile> files)
    : context_(context),
      depot_(depot),
      fingerprint_(fingerprint),
      canvass_(neighbours, context.clock,
               [this](NodeId node) {
                 WhichFiles question{first_number_, fingerprint_};
                 for (const File& file : files_) question.names.push_back(file.offered.name);
                 context_.transport.send(Address::of(node, kSupplyLane), question);
               }),
      first_number_(context.random()) {
  // Nodes that want the same files can then serve each other.
  std::ranges::shuffle(files, context.random);
  for (OfferedFile& file : files) files_.push_back({std::move(file)});
}

void Transfer::on_message(const Envelope& envelope) {
  const NodeId node = envelope.from.node();
  envelope.handle<TheseFiles>([&](const TheseFiles& answer) {
    if (answer.number != first_number_ || !canvass_.note_answer(node)) return;
    holders_[node].names = {answer.names.begin(), answer.names.end()};
    holders_[node].is_busy = answer.is_busy;
  });
  envelope.handle<Chunk>([&](Chunk& chunk) {
    if (const auto holder = holders_.find(node); holder != holders_.end())
      on_chunk(node, holder->second, chunk);
  });
}

void Transfer::on_chunk(NodeId node, Holder& holder, Chunk& chunk) {
  const auto answered = holder.requests.extract(chunk.number);
  if (!answered) return;
  const Request& request = answered.mapped();
  const auto [offset, bytes] = request.range;
  File& file = *request.file;
  const Micros now = context_.clock.now();
  holder.requested_bytes -= bytes;
  holder.waiting_since = now;
  holder.is_busy = chunk.is_busy;
  if (holder.is_busy) holder.rests_until = now + std::min(2 * (now - request.sent_at), kOverdue);
  if (chunk.contents.size() != bytes) {
    file.failed_holders.insert(node);
    return take_back(node, request);
  }
  const auto awaited = file.awaited.find(offset);
  if (outcome_ || request.pass != file.pass || awaited == file.awaited.end() ||
      awaited->second.bytes != bytes)
    return;
  file.awaited.erase(awaited);
  file.senders.insert(node);
  file.received_bytes += bytes;
  unwritten_bytes_ += bytes;
  ++file.errands;
  ++errands_;
  context_.errands.run([&depot = depot_, name = file.offered.name, offset = offset,
                        contents = std::move(chunk.contents)] { return depot.write(name, offset, contents); },
                       [this, &file, bytes = bytes](const Result<>& written) {
                         unwritten_bytes_ -= bytes;
                         --file.errands;
                         --errands_;
                         if (!written) give_up(local_fault(written.error()));
                       });
}

void Transfer::take_back(NodeId node, const Request& request) {
  File& file = *request.file;
  const auto awaited = file.awaited.find(request.range.offset);
  if (request.pass != file.pass || awaited == file.awaited.end() || awaited->second.holder != node) return;
  file.unasked.push_front({awaited->first, awaited->second.bytes});
  file.awaited.erase(awaited);
}

void Transfer::take_back_all(NodeId node, Holder& holder) {
  for (const auto& [number, request] : holder.requests) take_back(node, request);
  holder = {};
}

void Transfer::on_link_down(Address peer) {
  if (canvass_.note_link_down(peer.node())) take_back_all(peer.node(), holders_[peer.node()]);
}

// Only with no write on its way, so that none can follow the check.
void Transfer::check(File& file) {
  ++file.errands;
  ++errands_;
  context_.errands.run([&depot = depot_, fingerprint = fingerprint_,
                        offered = file.offered] { return depot.complete(fingerprint, offered); },
                       [this, &file](const Result<std::vector<ByteRange>>& lacking) {
                         --file.errands;
                         --errands_;
                         if (!lacking) return give_up(local_fault(lacking.error()));
                         begin_pass(file, *lacking);
                         if (lacking->empty()) std::erase(open_files_, &file);
                       });
}

void Transfer::begin_pass(File& file, const std::vector<ByteRange>& lacking) {
  uint64_t lacking_bytes = 0;
  for (const ByteRange& range : lacking) lacking_bytes += range.bytes;
  if (file.senders.size() == 1 && lacking_bytes >= file.lacked_bytes) {
    spdlog::warn("{} is damaged on {}", file.offered.name, canvass_.name_of(*file.senders.begin()));
    file.failed_holders.insert(*file.senders.begin());
  }
  // Without the header nothing could be checked, so those who failed may yet have the rest.
  if (file.lacked_bytes == file.offered.bytes && lacking_bytes < file.lacked_bytes)
    file.failed_holders.clear();
  ++file.pass;
  file.lacked_bytes = lacking_bytes;
  file.received_bytes = 0;
  file.unasked.assign(lacking.begin(), lacking.end());
  file.sole_holder = 0;
  file.senders.clear();
}

bool Transfer::can_send(NodeId node, const File& file) const {
  return !file.failed_holders.contains(node) && holders_.at(node).names.contains(file.offered.name);
}

void Transfer::find_holder(File& file) {
  std::vector<NodeId> able;
  for (const auto& [node, holder] : holders_) {
    if (can_send(node, file)) able.push_back(node);
  }
  if (!able.empty()) {
    file.unheld_since = kNever;
    if (file.pass > 1 && std::ranges::count(able, file.sole_holder) == 0)
      file.sole_holder = able[context_.random() % able.size()];
    return;
  }
  const Micros now = context_.clock.now();
  file.unheld_since = std::min(file.unheld_since, now);
  if (!canvass_.is_exhausted() || now - file.unheld_since < kWaitForAHolder) return;
  std::vector<std::string> failed;
  failed.reserve(file.failed_holders.size());
  for (const NodeId node : file.failed_holders) failed.push_back(canvass_.name_of(node));
  give_up({fmt::format(
      "no other node has {}{}{}", file.offered.name,
      failed.empty() ? "" : fmt::format(" intact, and {} sent a bad copy or none", fmt::join(failed, ", ")),
      canvass_.describe_silence())});
}

bool Transfer::has_room(const Holder& holder) const {
  if (requested_bytes_ + unwritten_bytes_ >= kBytesOnTheWay) return false;
  if (context_.is_busy && requested_bytes_ >= kGentleBytesOnTheWay) return false;
  if (holder.is_busy) return holder.requests.empty() && holder.rests_until <= context_.clock.now();
  return holder.requested_bytes < kBytesFromEachHolder;
}

// False if there is nothing that it could send.
bool Transfer::ask(NodeId node, Holder& holder) {
  for (File* file : open_files_) {
    if (file->unasked.empty() || !can_send(node, *file) || (file->pass > 1 && file->sole_holder != node))
      continue;
    ByteRange& rest = file->unasked.front();
    const uint64_t most = holder.is_busy || context_.is_busy ? kGentleChunk : kLargestChunk;
    const ByteRange range{rest.offset, std::min(rest.bytes, most)};
    rest = {rest.offset + range.bytes, rest.bytes - range.bytes};
    if (rest.bytes == 0) file->unasked.pop_front();
    request(node, holder, *file, range);
    return true;
  }
  if (!holder.requests.empty()) return false;
  for (File* file : open_files_) {
    for (const auto& [offset, awaited] : file->awaited) {
      if (context_.clock.now() - awaited.asked_at < kOverdue || !can_send(node, *file)) continue;
      request(node, holder, *file, {offset, awaited.bytes});
      return true;
    }
  }
  return false;
}

void Transfer::request(NodeId node, Holder& holder, File& file, ByteRange range) {
  const Micros now = context_.clock.now();
  if (holder.requests.empty()) holder.waiting_since = now;
  const auto awaited = file.awaited.try_emplace(range.offset, Awaited{range.bytes, now}).first;
  awaited->second.holder = node;
  holder.requests[++next_number_] = {&file, file.pass, range, now};
  holder.requested_bytes += range.bytes;
  requested_bytes_ += range.bytes;
  context_.transport.send(Address::of(node, kSupplyLane),
                          SendChunk{next_number_, fingerprint_, file.offered.name, range.offset,
                                    static_cast<uint32_t>(range.bytes)});
}

Micros Transfer::poll() {
  while (open_files_.size() < kMostOpenFiles && next_file_ < files_.size())
    open_files_.push_back(&files_[next_file_++]);
  if (open_files_.empty() && !outcome_) outcome_.emplace();
  if (outcome_) return kNever;

  const Micros now = context_.clock.now();
  Micros next = std::min(canvass_.poll(), now + kLookInterval);
  requested_bytes_ = 0;
  for (auto& [node, holder] : holders_) {
    if (now - holder.waiting_since < kOverdue) requested_bytes_ += holder.requested_bytes;
    if (holder.rests_until > now) next = std::min(next, holder.rests_until);
    if (holder.requests.empty() || now - holder.waiting_since < kSilenceOfAHolder) continue;
    for (const auto& [number, request] : holder.requests) request.file->failed_holders.insert(node);
    take_back_all(node, holder);
  }
  for (File* file : open_files_) {
    if (!file->unasked.empty() || !file->awaited.empty()) {
      find_holder(*file);
    } else if (file->errands == 0) {
      check(*file);
    }
  }
  // In turn, until none can be asked for more.
  auto turn = holders_.upper_bound(last_asked_);
  for (size_t in_vain = 0; !outcome_ && in_vain < holders_.size(); ++turn) {
    if (turn == holders_.end()) turn = holders_.begin();
    const bool is_asked = has_room(turn->second) && ask(turn->first, turn->second);
    if (is_asked) last_asked_ = turn->first;
    in_vain = is_asked ? 0 : in_vain + 1;
  }
  return next;
}

void Transfer::give_up(SupplyFault fault) {
  if (!outcome_) outcome_ = tl::unexpected(std::move(fault));
}

FetchProgress Transfer::progress() const {
  FetchProgress progress;
  for (const File& file : files_) {
    progress.total_bytes += file.offered.bytes;
    if (file.pass > 0) progress.done_bytes += file.offered.bytes - file.lacked_bytes + file.received_bytes;
  }
  return progress;
}

}  // namespace moehub
