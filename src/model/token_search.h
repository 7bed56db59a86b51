#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "model/logit_slice.h"

namespace moehub {

struct Draw {
  ByteView hidden;  // hidden_bytes() long
  Sampling sampling;
  // Of the token being chosen, counting the prompt: one more than that of the row that gave `hidden`.
  // An answer's first token is at prompt.size().
  uint32_t position = 0;
  SteeredStream steered{};  // only if the stream has Extras
};

// For each of so many slices behind links. A trained model's likely tokens are mostly in the first.
constexpr uint32_t most_listed_by(uint32_t slices) { return std::max(1024U, 8192 / slices); }

// Finds the token and the scores that docs/reference/model.md defines, without sorting the logits or even
// having them. It asks the slices of the row, be there one or many:
//   1. for their best logits, which all weights depend on, and a sketch that shows about where the cutoff is;
//   2. for their exact masses, and their logits in a window round that place;
//   3. which token the drawn point falls in. Only one slice is asked that.
// The second is repeated with a narrower window if that has missed the cutoff, or holds too many to list.
class TokenSearch {
 public:
  // No slice is to list more logits than `most_listed`. It keeps nothing that `draw` refers to.
  TokenSearch(const SamplingKernels& kernel, const Draw& draw, uint32_t vocabulary, uint32_t most_listed);

  bool is_done() const {
    return !question_.opening && !question_.survey && !question_.pick && !question_.fine_mass_below;
  }
  bool asks(size_t slice) const { return question_.pick ? slice == picking_slice_ : !is_done(); }
  const SliceQuestion& question() const { return question_; }
  // One for each slice, by rising ids. Those that were not asked are ignored.
  void hear(std::span<const SliceAnswer> answers);
  // Once it is done: what to save, as AnswerLayout describes it. The last word is the token.
  void append_entry(std::vector<uint32_t>& words) const;

 private:
  using Answers = std::span<const SliceAnswer>;
  using Measure = int64_t Tally::*;
  // The shortest run from the best token that is long enough.
  struct Kept {
    Cutoff cutoff;
    int64_t mass = 0;
  };

  void hear_scores(const SliceQuestion& asked, Answers answers);
  void hear_opening(const Opening& opening, Answers answers);
  void hear_survey(Answers answers);
  // Empty if it has to ask about another window first.
  std::optional<Kept> keep_enough(Answers answers, Measure measure, int64_t wanted);
  void pick(Answers answers, Kept kept);

  const SamplingKernels* kernel_;
  Sampling sampling_;
  uint32_t min_p_;
  uint32_t position_;
  SliceQuestion question_;
  Survey survey_;
  LogitRange bracket_;         // the cutoff that is being sought is certainly in it
  std::optional<Kept> top_k_;  // once that is known
  size_t picking_slice_ = 0;
  RawLogit chosen_;
  std::optional<Scores> scores_;
};

}  // namespace moehub
