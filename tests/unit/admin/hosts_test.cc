#include "admin/hosts.h"

#include <set>

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "admin/deployment.h"
#include "model/presets.h"
#include "plan/planner.h"

namespace moehub {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(Hosts, AreReadWithTheirPlacesInAnyOrder) {
  EXPECT_THAT(
      parse_hosts("\xEF\xBB\xBF# ours\r\n a\track=1  site=east # old\r\n\r\nb site=west rack=1\nc site=west")
          .value(),
      ElementsAre(Host{"a", "east/1", "east"}, Host{"b", "west/1", "west"}, Host{"c", "", "west"}));
}

TEST(Hosts, ALineThatCouldBeMisreadIsRefusedByNumber) {
  for (const char* line :
       {"b r1", "b rack=", "b rack=1 rack=2", "b rack=1,site=x", "b Rack=1", "b rack = 1", "b site=x"})
    EXPECT_THAT(parse_hosts(std::string("a\n") + line).error().message, HasSubstr("line 2")) << line;
}

TEST(Hosts, OtherSystemsFilesAreReadOrNamed) {
  EXPECT_THAT(parse_hosts("# ours\ra\rb\r").value(), ElementsAre(Host{"a"}, Host{"b"}));
  EXPECT_THAT(parse_hosts({"\xFF\xFE\x61\0\n\0", 6}).error().message, HasSubstr("UTF-16"));
}

TEST(Hosts, PlacesThatDifferOnlyInCaseAreRefused) {
  for (const char* text : {"a site=north\nb site=North", "a rack=A1\nb rack=a1"})
    EXPECT_THAT(parse_hosts(text).error().message, HasSubstr("line 2")) << text;
}

ClusterConfig deployed(const char* unit, const std::vector<int>& sizes, uint32_t groups) {
  std::string text;
  for (size_t place = 0; place < sizes.size(); ++place) {
    for (int host = 0; host < sizes[place]; ++host)
      text += fmt::format("10.0.{0}.{1} {2}=p{0}\n", place, host + 1, unit);
  }
  return design_deployment(
             {.hosts = parse_hosts(text).value(),
              .model = "/model",
              .machine_memory = uint64_t{8} << 30,
              .groups = groups,
              .overrides = {"workers.max_expert_share=1/2", "layout=spans", "planned_streams=8"}},
             find_preset("tiny").value())
      .value();
}

RC_GTEST_PROP(Hosts, NoOneOfThreePlacesGetsAMajorityOrEveryCopy, (bool by_site)) {
  const int groups = *rc::gen::inRange(1, 4);
  const auto sizes = *rc::gen::container<std::vector<int>>(*rc::gen::inRange(3, 6),
                                                           rc::gen::inRange(2 * groups, 2 * groups + 6));
  ClusterConfig config = deployed(by_site ? "site" : "rack", sizes, groups);
  const auto unit = by_site ? &NodeConfig::site : &NodeConfig::machine;
  const ModelConfig model = find_preset("tiny").value();
  const Layout layout = settle_layout(config, model).value();
  for (const GroupId group : config.groups()) {
    std::set<std::string> coordinators;
    for (const NodeConfig* node : config.coordinators(group)) coordinators.insert(node->*unit);
    RC_ASSERT(coordinators.size() == 3U);
    std::vector<std::set<std::string>> places(layout.part_count());
    const std::vector<WorkerSeat> seats = place_group(config, group, model, layout).value();
    for (const WorkerSeat& seat : seats) {
      for (const PartId part : seat.parts) places[part].insert(config.find(seat.node)->*unit);
    }
    for (const auto& holders : places) RC_ASSERT(holders.size() >= 2U);
  }
  RC_ASSERT(find_crowded_coordinators(config).empty());
}

TEST(Hosts, TwoSitesGetAWarning) {
  EXPECT_THAT(find_crowded_coordinators(deployed("site", {4, 2}, 1)),
              ElementsAre("p0 has most of the coordinators of group 0"));
}

}  // namespace
}  // namespace moehub
