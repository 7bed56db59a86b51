#include "api/erasing/erase_steps.h"

#include "api/http/no_client.h"

namespace moehub {

SendErase sender_for(Reading reading, Readers& readers) {
  return [reading = std::move(reading), &readers](Erase order, TakeErasure take) {
    Reading step = reading;
    step.id = order.id;
    step.take_erasure = std::move(take);
    readers.erase(std::move(step), std::move(order));
  };
}

void delete_for(Reading reading, FollowUps follow_ups, Readers& readers, DeleteDone done) {
  const std::shared_ptr<HttpExchange> client = reading.exchange;
  reading.exchange = std::make_shared<NoClient>([](bool) {}, client->waited());
  const AbandonDelete abandon =
      delete_stream({reading.id, reading.caller->owner(), follow_ups, readers.groups()},
                    sender_for(reading, readers), std::move(done));
  if (client->closed()) return abandon();
  client->watch([abandon, weak = std::weak_ptr(client)] {
    if (const std::shared_ptr<HttpExchange> changed = weak.lock(); changed && changed->closed()) abandon();
  });
}

}  // namespace moehub
