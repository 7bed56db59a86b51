#include "model/sampler.h"

#include <algorithm>
#include <functional>

#include "base/check.h"
#include "base/wiping.h"
#include "kernels/kernels.h"

namespace moehub {
namespace {

constexpr uint64_t kMostWeightsForOneThread = 2 << 20;

struct SearchScratch {
  LogitSlice slice;
  SliceAnswer answer;
  TokenChoice choice;
};

void find_entry(const SamplingKernels& kernel, const Draw& draw, std::span<int32_t> logits,
                std::vector<uint32_t>& entry) {
  thread_local ThreadScratch<SearchScratch> scratch;
  scratch.slice.begin(logits, 0, scratch.choice.steering_at(draw.steered, draw.position, logits.size()));
  TokenSearch search(kernel, draw, logits.size(), /*most_listed=*/logits.size());
  while (!search.is_done()) {
    scratch.slice.answer(kernel, search.question(), scratch.answer);
    search.hear({&scratch.answer, 1});
  }
  entry.clear();
  search.append_entry(entry);
}

}  // namespace

Token Sampler::next_token(const OutputHead& head, ByteView hidden, const Sampling& sampling,
                          uint32_t position) {
  const Draw draw{hidden, sampling, position};
  Token token = 0;
  next_tokens(head, {&draw, 1}, {&token, 1});
  return token;
}

void Sampler::next_tokens(const OutputHead& head, std::span<const Draw> draws, std::span<Token> tokens,
                          ThreadPool* pool) {
  MOEHUB_CHECK(draws.size() == tokens.size());
  const bool is_large = head.vocabulary() > kLargestSmallVocabulary ||
                        uint64_t{head.vocabulary()} * head.width() > kMostWeightsForOneThread;
  // Few enough that a small vocabulary's logits stay in the second-level cache.
  const size_t draws_at_once = is_large ? 96 : 12;
  if (!is_large) pool = nullptr;
  entries_.resize(std::max(entries_.size(), draws.size()));
  for (size_t first = 0; first < draws.size(); first += draws_at_once) {
    const auto some = draws.subspan(first, std::min(draws_at_once, draws.size() - first));
    hidden_.clear();
    for (const Draw& draw : some) hidden_.push_back(draw.hidden);
    head.logits(hidden_, logits_, pool);
    const auto draw_one = [&](size_t index) {
      std::vector<uint32_t>& entry = entries_[first + index];
      find_entry(head.kernel().sampling, some[index], {logits_[index], head.vocabulary()}, entry);
      tokens[first + index] = entry.back();
    };
    if (pool != nullptr && some.size() > 1) {
      pool->run(some.size(), std::cref(draw_one));
    } else {
      for (size_t index = 0; index < some.size(); ++index) draw_one(index);
    }
  }
}

}  // namespace moehub
