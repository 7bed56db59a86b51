#include "unit/engine/engine_cluster.h"

namespace moehub {
namespace {

TEST(Buffers, DroppingThemAtAnyMomentChangesNoAnswer) {
  Layout in_step = EngineCluster::mixed_layout();
  in_step.in_step = true;
  for (const Layout& layout : {EngineCluster::spans_layout(), EngineCluster::per_layer_layout(),
                               EngineCluster::mixed_layout(), in_step}) {
    EngineCluster cluster(layout, 4, 2);
    cluster.start_many(6, 400, 30);
    for (int turn = 0; turn < 500; ++turn) {
      cluster.network.run_for(170);
      cluster.drop_buffers();
    }
    cluster.expect_reference_answers();
  }
}

}  // namespace
}  // namespace moehub
