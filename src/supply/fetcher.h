#pragma once

#include <functional>
#include <optional>

#include "plan/cluster_config.h"
#include "supply/clearance.h"
#include "supply/model_choice.h"
#include "supply/transfer.h"

namespace moehub {

// What a model folder must have: its description, and these weight files.
struct FetchOrder {
  std::string folder;
  uint64_t fingerprint = 0;  // 0 takes the folder's own model, or else the cluster's
  std::vector<std::string> files;
  bool suspects_damage = false;  // otherwise a file of the right size is taken for intact
  // An edit has just named the folder, so the model that others have at another path is the old one.
  bool is_newly_listed = false;
  std::vector<std::string> unneeded;  // may be deleted to make room, if another node has them
};

// Carries out one order at a time: looks at the folder, asks which model belongs there if it does not say,
// makes room, and transfers what is lacking.
class Fetcher final : public Actor {
 public:
  using Done = std::function<void(Supplied<>)>;

  explicit Fetcher(const FetchContext& context) : context_(context) {}

  // `config` lists this node. `done` is called from a later turn, and always is.
  void begin(const ClusterConfig& config, FetchOrder order, Done done);
  FetchProgress progress() const { return transfer_ ? transfer_->progress() : FetchProgress(); }

  void on_message(const Envelope& envelope) override;
  void on_link_down(Address peer) override;
  Micros poll() override;

 private:
  void look_at_folder();
  void weigh_answers();
  void make_room(uint64_t fingerprint, const std::vector<OfferedFile>& files);
  void start_transfer(const std::vector<std::string>& to_delete);
  void end_transfer(const Supplied<>& outcome);
  void finish(const Supplied<>& outcome);

  FetchContext context_;
  FetchOrder order_;
  Done done_;
  std::vector<Neighbour> neighbours_;
  bool votes_itself_ = false;
  WhichModel question_;
  std::optional<Depot> depot_;
  std::optional<Canvass> canvass_;  // while it asks for the model
  ModelAnswers answers_;
  bool has_fetched_description_ = false;
  bool transfers_description_ = false;
  Depot::Needs needs_;  // of the next transfer
  std::optional<Clearance> clearance_;
  std::optional<Transfer> transfer_;
  Micros transfer_began_ = 0;
};

}  // namespace moehub
