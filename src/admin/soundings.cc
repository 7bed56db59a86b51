#include "admin/soundings.h"

#include "admin/sounder.h"

namespace moehub {

Result<Soundings> take_soundings(const NetworkOptions& options, const Directory& directory,
                                 const SoundingPlan& plan) {
  return Network::listen(options).map([&](const std::unique_ptr<Network>& network) {
    const SystemClock clock;
    Sounder sounder(network->lane(kControlLane), clock, plan);
    const std::future<void> finished = sounder.finished.get_future();
    network->lane(kControlLane).add(sounder);
    network->set_directory(directory);
    network->start();
    finished.wait();
    network->stop();
    return sounder.soundings();
  });
}

}  // namespace moehub
