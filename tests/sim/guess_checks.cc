#include "sim/guess_checks.h"

#include <fmt/core.h>

#include "base/probe.h"
#include "kernels/layouts.h"
#include "protocol/driving.h"
#include "protocol/steps.h"

namespace moehub {

void GuessChecks::observe(const Envelope& envelope, const ModelConfig& model) {
  envelope.handle<StartStream>([this](const StartStream& start) {
    texts_[start.id].prompt_length = start.generation.prompt.size();
    note_length(start.id, start.generation.prompt.size() + start.tokens.size());
  });
  envelope.handle<TokensMade>([this](const TokensMade& made) {
    for (const TokenMade& token : made.tokens)
      note_length(token.id, texts_[token.id].prompt_length + token.index + 1);
  });
  envelope.handle<BatchDone>([&](const BatchDone& done) {
    const auto builds_on_a_guess = [](const Guess& it) { return !it.borne_out.empty(); };
    if (model.is_latent() && std::ranges::any_of(done.guesses, builds_on_a_guess))
      MOEHUB_PROBE("sim.latent_guess_borne_out");
    for (size_t index = 0; index < done.drawn.size(); ++index) {
      const Step& step = done.steps[index];
      if (const size_t drawn = done.drawn[index].entry.size(); drawn > 0)
        note_length(step.id, step.position + step.count + drawn);
    }
  });
  envelope.handle<MirrorRows>([this](const MirrorRows& rows) {
    for (const MirrorEntry& entry : rows.entries) {
      check(entry.name.stream, entry.block.to, "mirrored");
      if (entry.outline)
        check(entry.name.stream, (entry.outline->first_block + entry.outline->names.size()) * kBlockRows,
              "named");
    }
  });
  envelope.handle<Located>([this](const Located& located) {
    for (const SpanOffer& offer : located.offers) check(located.name.stream, offer.length, "offered");
  });
}

void GuessChecks::note_length(const StreamId& id, uint32_t length) {
  texts_[id].length = std::max(texts_[id].length, length);
}

void GuessChecks::check(const StreamId& id, uint32_t rows, std::string_view deed) {
  if (rows <= texts_[id].length) return;
  violation_(fmt::format("guesses: stream {}: row {} was {} before its token was drawn", id.to_string(),
                         rows - 1, deed));
}

}  // namespace moehub
