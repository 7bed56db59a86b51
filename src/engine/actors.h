#pragma once

// The engine's actors. Each keeps the references that it is given.

#include <memory>

#include "engine/context.h"
#include "engine/holdings.h"
#include "model/layers.h"
#include "text/tokenizer.h"

namespace moehub {

// Drives streams for its node's control lane (protocol/driving.h): embeds, routes, samples and recovers. It
// needs each Roster. `tokenizer` may be null if no stream has stop strings.
std::unique_ptr<Actor> make_hub(const EngineContext& context, const HeadWeights& head,
                                const Tokenizer* tokenizer);

// Takes steps through the spans in `holdings`, and owns their caches. With shards it needs each Roster.
std::unique_ptr<Actor> make_span_runner(const EngineContext& context, Holdings& holdings);

// Answers calls for the shards in `holdings`.
std::unique_ptr<Actor> make_expert_server(const EngineContext& context, Holdings& holdings);

// Answers hubs' calls for the shares of a split output head, which come with the spans in `holdings`.
std::unique_ptr<Actor> make_head_server(const EngineContext& context, Holdings& holdings);

}  // namespace moehub
