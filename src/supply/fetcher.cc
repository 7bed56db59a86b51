#include "supply/fetcher.h"

#include <spdlog/spdlog.h>

#include "base/byte_text.h"
#include "base/check.h"
#include "supply/packed_description.h"

namespace moehub {
namespace {

// Each of its files is at most 64 MiB.
constexpr uint64_t kLargestDescription = 512 << 20;

// A spare has the top-level model, so it goes by the first group that does.
GroupId home_group(const ClusterConfig& config, const NodeConfig& self) {
  if (!self.spare) return self.group;
  for (const GroupId group : config.groups_in_service()) {
    if (config.model_of(group) == config.model) return group;
  }
  return config.groups().front();
}

WhichModel question_about(const std::string& folder, const ClusterConfig& config, GroupId home) {
  if (config.model_of(home) == folder) return {folder, home};
  for (const GroupId group : config.groups()) {
    if (config.model_of(group) == folder) return {folder, group};
  }
  return {.folder = folder, .is_top_level = folder == config.model};
}

// Its name becomes a draft's.
bool is_well_formed(const OfferedFile& description) {
  return description.name == description_name(description.checksum) && description.checksum.size() == 16 &&
         description.checksum.find_first_not_of("0123456789abcdef") == std::string::npos &&
         description.bytes > 0 && description.bytes <= kLargestDescription;
}

}  // namespace

void Fetcher::begin(const ClusterConfig& config, FetchOrder order, Done done) {
  const NodeConfig* self = config.find(context_.transport.self().node());
  MOEHUB_CHECK(self != nullptr && !done_);
  order_ = std::move(order);
  done_ = std::move(done);
  const GroupId home = home_group(config, *self);
  neighbours_.clear();
  for (const NodeConfig& node : config.nodes) {
    const bool is_near = node.own_group() == home;
    if (&node != self)
      neighbours_.push_back({node.id(), node.name, is_near, is_near && node.role == Role::kCoordinator});
  }
  votes_itself_ = self->role == Role::kCoordinator;
  question_ =
      order_.is_newly_listed ? WhichModel{order_.folder} : question_about(order_.folder, config, home);
  // A coordinator on the same disk stops taking streams below this.
  depot_.emplace(order_.folder, self->name, uint64_t{config.settings.min_free_disk_mib} << 20);
  has_fetched_description_ = false;
  look_at_folder();
}

void Fetcher::look_at_folder() {
  context_.errands.run(
      [&depot = *depot_, order = order_] {
        return depot.find_needs(order.fingerprint, order.files, order.suspects_damage);
      },
      [this](const Result<Depot::Needs>& needs) {
        if (!needs) return finish(tl::unexpected(local_fault(needs.error())));
        transfers_description_ = needs->lacks_description;
        if (!needs->lacks_description)
          return needs->files.empty() ? finish({}) : make_room(needs->fingerprint, needs->files);
        if (has_fetched_description_) return finish(tl::unexpected(SupplyFault{"the folder keeps changing"}));
        answers_.clear();
        canvass_.emplace(neighbours_, context_.clock, [this](NodeId node) {
          context_.transport.send(Address::of(node, kSupplyLane), question_);
        });
      });
}

void Fetcher::weigh_answers() {
  const Result<uint64_t> chosen =
      order_.fingerprint != 0 ? order_.fingerprint
                              : choose_model(answers_, neighbours_, votes_itself_, canvass_->is_complete());
  std::vector<OfferedFile> offers;
  for (const auto& [node, answer] : answers_) {
    if (chosen == answer.fingerprint && answer.description && is_well_formed(*answer.description))
      offers.push_back(*answer.description);
  }
  if (!offers.empty()) {
    canvass_.reset();
    order_.fingerprint = *chosen;
    make_room(*chosen, {offers[context_.random() % offers.size()]});
  } else if (canvass_->is_exhausted()) {
    const std::string why =
        chosen ? fmt::format("no node has model {:016x} intact", *chosen) : chosen.error().message;
    finish(tl::unexpected(SupplyFault{why + canvass_->describe_silence()}));
  }
}

void Fetcher::make_room(uint64_t fingerprint, const std::vector<OfferedFile>& files) {
  needs_ = {.fingerprint = fingerprint, .files = files};
  context_.errands.run(
      [&depot = *depot_, files, unneeded = order_.unneeded] { return depot.look_for_room(files, unneeded); },
      [this](const Result<Depot::Shortage>& shortage) {
        if (!shortage) return finish(tl::unexpected(local_fault(shortage.error())));
        if (shortage->set_aside.empty()) return start_transfer({});
        clearance_.emplace(context_, neighbours_, needs_.fingerprint, *shortage);
      });
}

void Fetcher::start_transfer(const std::vector<std::string>& to_delete) {
  context_.errands.run(
      [&depot = *depot_, files = needs_.files, to_delete] {
        depot.put_back_all_but(to_delete);
        return depot.take_room(files);
      },
      [this](const Result<>& taken) {
        if (!taken) return finish(tl::unexpected(local_fault(taken.error())));
        transfer_.emplace(context_, neighbours_, *depot_, needs_.fingerprint, needs_.files);
        transfer_began_ = context_.clock.now();
      });
  clearance_.reset();
}

void Fetcher::end_transfer(const Supplied<>& outcome) {
  const uint64_t bytes = transfer_->progress().total_bytes;
  transfer_.reset();
  if (!outcome) return finish(outcome);
  spdlog::info("fetched {} of {} into {} in {} ms", format_bytes(bytes),
               transfers_description_ ? "configuration and tokenizer" : "weights", order_.folder,
               (context_.clock.now() - transfer_began_) / kMillisecond);
  has_fetched_description_ = true;
  if (transfers_description_ && !order_.files.empty()) return look_at_folder();
  context_.errands.run(
      [&depot = *depot_] {
        depot.remove_drafts();
        return Supplied<>();
      },
      [this](const Supplied<>& removed) { finish(removed); });
}

void Fetcher::finish(const Supplied<>& outcome) {
  canvass_.reset();
  // In a large cluster, these links would add up.
  for (const Neighbour& neighbour : neighbours_) {
    if (!neighbour.is_near) context_.transport.hang_up(Address::of(neighbour.id, kSupplyLane));
  }
  std::exchange(done_, nullptr)(outcome.map_error([this](const SupplyFault& fault) {
    return SupplyFault{fmt::format("cannot fetch into {}: {}", order_.folder, fault.message), fault.is_local};
  }));
}

void Fetcher::on_message(const Envelope& envelope) {
  if (envelope.from.lane() != kSupplyLane) return;
  if (transfer_) transfer_->on_message(envelope);
  if (clearance_) clearance_->on_message(envelope);
  envelope.handle<ThisModel>([&](const ThisModel& answer) {
    if (canvass_ && answer.folder == order_.folder && canvass_->note_answer(envelope.from.node()))
      answers_[envelope.from.node()] = answer;
  });
}

void Fetcher::on_link_down(Address peer) {
  if (peer.lane() != kSupplyLane) return;
  if (transfer_) transfer_->on_link_down(peer);
  if (clearance_) clearance_->on_link_down(peer);
  if (canvass_) canvass_->note_link_down(peer.node());
}

Micros Fetcher::poll() {
  if (canvass_) {
    canvass_->poll();
    weigh_answers();
  }
  if (canvass_) return canvass_->poll();
  if (clearance_) {
    const Micros next = clearance_->poll();
    if (const auto& to_delete = clearance_->outcome()) start_transfer(*to_delete);
    return next;
  }
  if (!transfer_) return kNever;
  const Micros next = transfer_->poll();
  if (const std::optional<Supplied<>> outcome = transfer_->outcome()) end_transfer(*outcome);
  return next;
}

}  // namespace moehub
