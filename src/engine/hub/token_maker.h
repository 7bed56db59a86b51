#pragma once

#include <functional>
#include <vector>

#include "engine/context.h"
#include "engine/hub/mask_queue.h"
#include "model/sampler.h"
#include "protocol/driving.h"

namespace moehub {

// Turns the last layer's rows into tokens and scores, and sends those to be saved.
class TokenMaker {
 public:
  // It may erase the stream.
  using OnToken = std::function<void(HubStream&, Finish, Micros now)>;

  TokenMaker(const EngineContext& context, const HeadWeights& head, HubStreams& streams, HubReport& report,
             OnToken on_token);

  void add(const HubStream& stream, ByteView last_row);
  // `rows` end at position `end`.
  void score_prompt(HubStream& stream, ByteView rows, uint32_t end);
  // Returns when to call it again.
  Micros poll();

 private:
  void queue_draw(const HubStream& stream, ByteView hidden);
  void draw();
  void add_entry(HubStream& stream, std::span<const uint32_t> entry);
  void make_tokens();
  void add_token(HubStream& stream, Token token);

  EngineContext context_;
  const HeadWeights& head_;
  HubStreams& streams_;
  HubReport& report_;
  OnToken on_token_;
  Address control_;
  size_t row_bytes_;
  Micros now_ = 0;  // after the last draw
  MaskQueue masks_;
  Sampler sampler_;
  std::vector<Ticket> to_sample_;
  Bytes last_hiddens_;
  std::vector<HubStream*> drawing_;
  std::vector<Sampler::Draw> draws_;
  std::vector<Token> drawn_;
  TokensMade made_;
};

}  // namespace moehub
