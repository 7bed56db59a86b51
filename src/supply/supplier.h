#pragma once

#include <atomic>

#include "supply/errands.h"
#include "supply/stock.h"

namespace moehub {

// Answers the cluster's nodes from this one's stock.
class Supplier final : public Actor {
 public:
  Supplier(Stock& stock, Errands& errands, Transport& transport, const std::atomic<bool>& is_busy)
      : stock_(stock), errands_(errands), transport_(transport), is_busy_(is_busy) {}

  void on_message(const Envelope& envelope) override {
    if (envelope.from.lane() != kSupplyLane) return;
    answer<WhichModel>(envelope);
    answer<WhichFiles>(envelope);
    answer<SendChunk>(envelope);
    answer<CheckFile>(envelope);
  }
  Micros poll() override { return kNever; }
  void drop_buffers() override { stock_.forget_unused(); }

 private:
  // Askers repeat their questions, which would otherwise pile up behind a disk that hangs.
  static constexpr size_t kMostUnanswered = 16'384;

  template <typename Question>
  void answer(const Envelope& envelope) {
    envelope.handle<Question>([&](const Question& question) {
      if (unanswered_ >= kMostUnanswered || stock_.config()->find(envelope.from.node()) == nullptr) return;
      ++unanswered_;
      errands_.run([&stock = stock_, question] { return stock.answer(question); },
                   [this, asker = envelope.from](auto&& answer) {
                     --unanswered_;
                     if constexpr (requires { answer.is_busy; }) answer.is_busy = is_busy_;
                     transport_.send(asker, answer);
                   });
    });
  }

  Stock& stock_;
  Errands& errands_;
  Transport& transport_;
  const std::atomic<bool>& is_busy_;
  size_t unanswered_ = 0;
};

}  // namespace moehub
