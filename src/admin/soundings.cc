#include "admin/soundings.h"

#include "admin/sounder.h"
#include "node/link_setup.h"
#include "node/model_supply.h"

namespace moehub {

Result<Soundings> take_soundings(const NetworkOptions& options, const ClusterConfig& config,
                                 const SoundingPlan& plan) {
  return Network::listen(options).map([&](const std::unique_ptr<Network>& network) {
    const SystemClock clock;
    Sounder sounder(network->lane(kControlLane), clock, plan);
    const std::future<void> finished = sounder.finished.get_future();
    network->lane(kControlLane).add(sounder);
    // For the checks of hosts that lack the model.
    const ModelSupply supply(*network, config, {});
    network->set_directory(directory_of(config));
    network->start();
    finished.wait();
    network->stop();
    return sounder.soundings();
  });
}

}  // namespace moehub
