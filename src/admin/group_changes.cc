#include "admin/group_changes.h"

#include <algorithm>
#include <ranges>

#include <fmt/format.h>

#include "admin/forgetting.h"
#include "admin/group_checks.h"
#include "admin/usage_report.h"
#include "api/shapes/made_with.h"
#include "base/edit_lock.h"
#include "model/model_folder.h"
#include "plan/group_edits.h"
#include "plan/pools.h"

namespace moehub {
namespace {

using nlohmann::json;
using Groups = std::vector<GroupId>;
using Nodes = std::vector<NodeConfig>;

bool has(const Groups& groups, GroupId group) { return std::ranges::count(groups, group) > 0; }

Result<> check_each(const Groups& groups, const std::function<Result<>(GroupId)>& check) {
  for (const GroupId group : groups) {
    if (Result<> passed = check(group); !passed) return passed;
  }
  return {};
}

// Other commands wait while this lives.
struct LockedFile {
  static Result<LockedFile> open(const std::string& path) {
    return lock_for_editing(path).and_then([&](Descriptor lock) {
      return read_cluster_config(path, Paths::kAsWritten).map([&](ClusterConfig config) {
        return LockedFile{std::move(lock), path, std::move(config)};
      });
    });
  }

  Result<> replace_by(const ClusterConfig& edited) const {
    return parse_cluster_config(format_cluster_config(edited), path).and_then([&](const ClusterConfig&) {
      return write_cluster_config(edited, path);
    });
  }

  Descriptor lock;
  std::string path;
  ClusterConfig config;
};

Nodes nodes_only_in(const ClusterConfig& larger, const ClusterConfig& smaller) {
  Nodes nodes;
  std::ranges::copy_if(larger.nodes | std::views::reverse, std::back_inserter(nodes),
                       [&](const NodeConfig& node) { return smaller.find(node.name) == nullptr; });
  return nodes;
}

// Each model's name is asked of its groups, and else of its folder: this host need not have the folders, and
// a group may be dead.
Result<OwnNames> own_names_in(const LockedFile& file, const RepliesByGroup& statuses) {
  OwnNames own;
  for (const auto& [group, replies] : statuses) {
    if (const Result<json> status = status_of(group, statuses))
      own.emplace(file.config.model_of(group), status->at("model"));
  }
  for (const Offer& offer : offers_of(file.config)) {
    const bool matters = offer.use != Offer::Use::kOnlyRead || offer.folder == file.config.model;
    if (own.contains(offer.folder) || !matters) continue;
    const Result<ModelFolder> model = open_model(anchored(offer.folder, file.path));
    if (!model)
      return fail("neither its groups nor its folder tell a model's name: " + model.error().message);
    own[offer.folder] = model->config.name;
  }
  return own;
}

// One try at an edit.
struct EditAttempt {
  const ClusterClient& cluster;
  const LockedFile& file;
  const RepliesByGroup& statuses;
  const OwnNames& own;
  const ClusterConfig& edited;
};

using Edit = std::function<Result<ClusterConfig>(const OwnNames&, const ClusterConfig&)>;

void tell_of_moves(NameMap before, const NameMap& after) {
  for (const auto& [name, folder] : after.folders) {
    if (before.folders[name] != folder) fmt::print(stderr, "{} now leads to {}\n", name, folder);
  }
  if (before.default_folder != after.default_folder)
    fmt::print(stderr, "the default model is now {}\n", after.default_folder);
}

Result<> check_numbers(const Groups& leaving, const Groups& coming, const LockedFile& file) {
  const ClusterConfig& config = file.config;
  for (const auto* numbers : {&leaving, &coming}) {
    for (const GroupId group : *numbers) {
      if (config.coordinators(group).empty())
        return fail(fmt::format("{} has no group {}", file.path, group));
    }
  }
  for (const GroupId group : coming) {
    if (config.workers(group).empty()) return fail(fmt::format("group {} has no workers", group));
    if (has(leaving, group)) return fail(fmt::format("group {} is in both --from and --to", group));
  }
  for (const GroupId group : leaving) {
    if (coming.empty() && !config.is_standby(group))
      return fail(fmt::format("group {} is in service; `moehub group switch` puts it on standby", group));
  }
  const auto stays_with_workers = [&](GroupId group) {
    return !has(leaving, group) && !config.workers(group).empty();
  };
  if (std::ranges::none_of(config.groups(), stays_with_workers)) return fail("no other group has workers");
  return {};
}

// Saves the edit once `prepare` has passed. Waiting mends neither wrong numbers nor an edit that fails.
Result<Nodes> carry_out(const Groups& leaving, const Groups& coming, const Edit& edit,
                        const std::function<Result<>(const EditAttempt&)>& prepare, const std::string& path,
                        const ClusterClient& client, Micros timeout) {
  Result<Nodes> outcome;
  const auto give_up = [&](const Error& error) {
    outcome = tl::unexpected(error);
    return Result<>();
  };
  const auto attempt = [&]() -> Result<> {
    const Result<LockedFile> file = LockedFile::open(path);
    if (!file) return give_up(file.error());
    if (const Result<> valid = check_numbers(leaving, coming, *file); !valid) return give_up(valid.error());
    const ClusterClient cluster = client.as_listed_in(file->config);
    const RepliesByGroup statuses = cluster.every_status();
    return own_names_in(*file, statuses).and_then([&](const OwnNames& own) {
      const Result<ClusterConfig> edited = edit(own, file->config);
      if (!edited) return give_up(edited.error());
      return prepare({cluster, *file, statuses, own, *edited}).map([&] {
        outcome = file->replace_by(*edited).map([&] {
          tell_of_moves(names_in(file->config, own), names_in(*edited, own));
          return nodes_only_in(file->config, *edited);
        });
      });
    });
  };
  return try_until_it_works(attempt, timeout).and_then([&] { return outcome; });
}

GroupReplies ask_what_it_holds(GroupId group, const ClusterClient& cluster) {
  return cluster.post_to_group(group, "/admin/closure", json::object());
}

// An opening is saved even if the group is open, since a closing may yet be on its way.
GroupReplies put_in_state(GroupId group, const std::string& state, const ClusterClient& cluster) {
  GroupReplies replies = ask_what_it_holds(group, cluster);
  json latest{{"version", 0}, {"state", "open"}};
  for (const Result<json>& reply : replies) {
    if (reply && reply->at("version") > latest["version"]) latest = *reply;
  }
  if (!check_majority_answers(group, replies)) return replies;
  if ((latest["state"] == state && state != "open") || (latest["state"] == "stopped" && state == "closed"))
    return replies;
  return cluster.post_to_group(
      group, "/admin/closure",
      {{"group", group}, {"version", latest["version"].get<uint64_t>() + 1}, {"state", state}});
}

// Other nodes read the folder again at the switch.
Result<> check_runs_its_folder(const EditAttempt& attempt, GroupId group) {
  const std::string& folder = attempt.edited.model_of(group);
  const Result<ModelFolder> model = open_model(anchored(folder, attempt.file.path));
  if (!model || status_of(group, attempt.statuses)->at("model_fingerprint") ==
                    fmt::format("{:016x}", model->fingerprint))
    return {};
  return fail(fmt::format("group {} runs another model than {} now holds; restart its nodes", group, folder));
}

Result<> reopen(const EditAttempt& attempt, GroupId group) {
  return check_is_open(group, put_in_state(group, "open", attempt.cluster));
}

Result<> prepare_switch(const Groups& from, const Groups& to, const EditAttempt& attempt) {
  return check_can_take_over(from, to, attempt.statuses)
      .and_then([&] { return check_each(to, std::bind_front(check_runs_its_folder, attempt)); })
      .and_then([&] { return pass_on_removed_usage(to, attempt.cluster); })
      .and_then([&] { return check_each(to, std::bind_front(reopen, attempt)); });
}

Result<> close(const EditAttempt& attempt, GroupId group) {
  const GroupReplies replies = put_in_state(group, "closed", attempt.cluster);
  return check_is_closed(group, replies).and_then([&] { return check_has_no_guests(group, replies); });
}

Result<> check_workers_may_go(const EditAttempt& attempt, GroupId group) {
  if (attempt.file.config.workers(group).empty()) return {};
  return check_computes_nothing(group, attempt.statuses)
      .and_then([&] { return are_last_workers(group, attempt.statuses, attempt.edited); })
      .and_then([&](bool are_last) {
        return check_each(are_last ? attempt.file.config.groups() : Groups(), [&](GroupId keeper) {
          const GroupReplies held = ask_what_it_holds(keeper, attempt.cluster);
          const json status = *status_of(group, attempt.statuses);
          return check_none_unfinished(keeper, held, status).and_then([&] {
            return check_no_list_waits(held, attempt.statuses, status);
          });
        });
      });
}

// A list may have begun just before the group closed, and can be finished only while it is open.
Result<> stay_open_for_lists(const EditAttempt& attempt, GroupId group) {
  if (attempt.file.config.workers(group).empty()) return {};
  return are_last_workers(group, attempt.statuses, attempt.edited).and_then([&](bool are_last) {
    return check_each(are_last ? attempt.file.config.groups() : Groups(), [&](GroupId keeper) {
      const GroupReplies held = ask_what_it_holds(keeper, attempt.cluster);
      Result<> none = check_none_half_begun(keeper, held, *status_of(group, attempt.statuses));
      if (none) return check_majority_answers(keeper, held);
      const auto is_closed = [](const Result<json>& reply) {
        return reply && reply->at("state") == "closed";
      };
      if (std::ranges::any_of(ask_what_it_holds(group, attempt.cluster), is_closed))
        put_in_state(group, "open", attempt.cluster);
      return none;
    });
  });
}

// A group that gets no more requests is first left to finish, since the rest of a list that has begun could
// go to no other model. One to which a name still leads might never be idle.
Result<> check_may_close(const EditAttempt& attempt, GroupId group) {
  if (attempt.file.config.workers(group).empty()) return {};
  return are_last_workers(group, attempt.statuses, attempt.edited).and_then([&](bool are_last) {
    const bool is_named =
        names_in(attempt.file.config, attempt.own).leads_to(attempt.file.config.model_of(group));
    return are_last && is_named ? Result<>() : check_workers_may_go(attempt, group);
  });
}

Result<> bring_to_rest(Removal removal, const ClusterClient& cluster, GroupId group) {
  const bool loses_streams = removal == Removal::kLosingStreams;
  const GroupReplies replies = put_in_state(group, loses_streams ? "stopped" : "closed", cluster);
  return check_is_closed(group, replies)
      .and_then([&] { return loses_streams ? Result<>() : check_holds_no_streams(group, replies); })
      .and_then([&] { return check_usage_is_final(group, replies); });
}

bool words_alike(const std::string& one, const std::string& other, const LockedFile& file) {
  const auto wording_of = [&](const std::string& folder) {
    return open_model(anchored(folder, file.path)).map([](const ModelFolder& model) {
      const MadeWith made_with = MadeWith::of(model.config, *model.tokenizer);
      return std::pair(made_with.vocabulary, made_with.control_edges);
    });
  };
  const auto first = wording_of(one);
  return one == other || (first && wording_of(other) == *first);
}

// Other groups save a model's keyed streams, which can be read only while one with its vocabulary is listed.
Result<> check_model_may_go(const EditAttempt& attempt, GroupId group) {
  for (const Offer& offer : offers_of(attempt.edited)) {
    if (words_alike(offer.folder, attempt.file.config.model_of(group), attempt.file)) return {};
  }
  return status_of(group, attempt.statuses).and_then([&](const json& status) {
    return check_each(attempt.edited.groups(), [&](GroupId keeper) {
      return check_none_readable(keeper, ask_what_it_holds(keeper, attempt.cluster), status);
    });
  });
}

// Closes first, so that what it then counts can only fall.
Result<> prepare_removal(const Groups& groups, Removal removal, const EditAttempt& attempt) {
  Result<> idle = check_all_know_of_standby(groups, attempt.statuses);
  for (const auto step :
       {stay_open_for_lists, check_may_close, close, check_workers_may_go, stay_open_for_lists}) {
    if (step == stay_open_for_lists && removal == Removal::kLosingStreams) continue;
    idle = idle.and_then([&] { return check_each(groups, std::bind_front(step, attempt)); });
  }
  if (removal == Removal::kWorkers) return idle;
  if (idle && removal == Removal::kWholeGroup)
    idle = check_each(groups, std::bind_front(check_model_may_go, attempt));
  return idle
      .and_then([&] {
        return check_each(groups, std::bind_front(bring_to_rest, removal, std::cref(attempt.cluster)));
      })
      .and_then([&] { return hand_over_usage(groups, attempt.edited.groups(), attempt.cluster); })
      // They have no stream left to show.
      .and_then([&] { return forget_groups(groups, attempt.cluster, /*accepts_undone_erasures=*/true); });
}

// The nodes that an earlier run with this design has added, if they are all still on standby.
Nodes nodes_added_for(const ClusterConfig& design, const ClusterConfig& config) {
  Nodes nodes;
  for (const NodeConfig& node : design.nodes | std::views::reverse) {
    const auto twin = std::ranges::find(config.nodes, node.link, &NodeConfig::link);
    if (twin == config.nodes.end() || !config.is_standby(twin->group)) return {};
    const ClusterConfig pool = pool_of(config, twin->group);
    if (std::tie(pool.model, pool.cut, twin->role, twin->memory, twin->threads) !=
        std::tie(design.model, design.cut, node.role, node.memory, node.threads))
      return {};
    nodes.push_back(*twin);
  }
  return nodes;
}

}  // namespace

Result<Nodes> add_groups(const std::string& path,
                         const std::function<Result<ClusterConfig>(const Settings&)>& make_design) {
  return LockedFile::open(path).and_then([&](const LockedFile& file) {
    return make_design(file.config.settings).and_then([&](ClusterConfig design) -> Result<Nodes> {
      design.model = spelling_in(file.config, design.model, path);
      if (Nodes added = nodes_added_for(design, file.config); !added.empty()) return added;
      // No node is asked, so a folder that this host lacks counts as having a name that no other has.
      OwnNames own;
      std::vector<Offer> offers = offers_of(file.config);
      offers.push_back({design.model});
      for (const Offer& offer : offers) {
        const Result<ModelFolder> model = open_model(anchored(offer.folder, path));
        own[offer.folder] = model ? model->config.name : offer.folder;
      }
      return with_standby_groups(design, own, file.config).and_then([&](const ClusterConfig& edited) {
        return file.replace_by(edited).map([&] { return nodes_only_in(edited, file.config); });
      });
    });
  });
}

Result<> switch_groups(const Groups& from, const Groups& to, const std::string& path,
                       const ClusterClient& cluster, Micros timeout) {
  return carry_out(from, to, std::bind_front(switched, from, to), std::bind_front(prepare_switch, from, to),
                   path, cluster, timeout)
      .map([](const Nodes&) {});
}

Result<Nodes> remove_groups(Groups groups, Removal removal, const std::string& path,
                            const ClusterClient& cluster, Micros timeout) {
  const auto edit = [&](const OwnNames& own, const ClusterConfig& config) {
    return without_workers(groups, own, config).and_then([&](const ClusterConfig& edited) {
      return removal == Removal::kWorkers ? edited : without_coordinators(groups, own, edited);
    });
  };
  return read_cluster_config(path).and_then([&](const ClusterConfig& config) {
    std::erase_if(groups, [&](GroupId group) {
      return !has(config.groups(), group) && has_handed_over_usage(group, cluster);
    });
    if (groups.empty()) return Result<Nodes>();
    return carry_out(groups, {}, edit, std::bind_front(prepare_removal, groups, removal), path, cluster,
                     timeout);
  });
}

}  // namespace moehub
