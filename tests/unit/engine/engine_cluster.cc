#include "unit/engine/engine_cluster.h"
#include "engine/experts/expert_job.h"
#include "engine/runner/span_pass.h"

namespace moehub {
namespace {

// Only grammars need one.
const Tokenizer* tokenizer_for(const ModelConfig& model) {
  const Tokenizer* synthetic = Tokenizer::synthetic().get();
  return model.vocabulary == synthetic->size() ? synthetic : nullptr;
}

}  // namespace

void FakeControl::on_message(const Envelope& envelope) {
  envelope.handle<TokensMade>([&](const TokensMade& batch) {
    TokensSaved saved;
    for (const TokenMade& token : batch.tokens) {
      made[token.id].push_back(token);
      Micros& last = last_token_at_.try_emplace(token.id, lane_.now()).first->second;
      longest_pause = std::max(longest_pause, lane_.now() - std::exchange(last, lane_.now()));
      saved.streams.push_back({token.id, token.index + 1});
    }
    if (saves) lane_.send(envelope.from, saved);
  });
  envelope.handle<Superseded>([&](const Superseded&) { ++superseded; });
  envelope.handle<RoomFound>(on_room_found);
  envelope.handle<HubReport>([&](const HubReport& latest) { report = latest; });
}

void HiddenWatcher::on_message(const Envelope& envelope) {
  envelope.handle<BatchDone>([&](const BatchDone& done) {
    for (size_t index = 0; const Step& step : done.steps) {
      const size_t size = done.hidden.size() / done.steps.size();
      const uint32_t end = step.position + step.count;
      note(step.id, end, {}, done.hidden.subspan(index * size, size).last(row_bytes_));
      const Guess guess = done.guesses.empty() ? Guess() : done.guesses[index];
      for (size_t row = 0; row < guess.tokens.size(); ++row)
        note(step.id, end, {guess.tokens.begin(), guess.tokens.begin() + row + 1}, guess.row(row));
      ++index;
    }
  });
}

void HiddenWatcher::note(const StreamId& id, uint32_t end, std::vector<Token> guessed, ByteView hidden) {
  const uint64_t checksum = hidden_checksum(hidden);
  EXPECT_EQ(checksums_.try_emplace({id, end, std::move(guessed)}, checksum).first->second, checksum);
}

EngineCluster::EngineCluster(Layout layout, uint32_t workers, uint32_t copies, uint64_t seed,
                             const ModelConfig& model, const Settings& settings)
    : network(seed), source_(model), layout_(std::move(layout)), random_(seed), settings_(settings) {
  const bool spans_on_hubs = layout_.kind == LayoutKind::kPerLayer;
  for (PartId part = 0; part < layout_.part_count(); ++part) {
    weights_.push_back(*load_part(source_, layout_, part));
    for (uint32_t copy = 0; copy < copies && !(spans_on_hubs && part == 0); ++copy) {
      parts_of_[kFirstWorker + (part * copies + copy) % workers].push_back(part);
    }
  }
  for (const NodeId hub : {kHub, kOtherHub})
    parts_of_[hub] = spans_on_hubs ? std::vector<PartId>{0} : std::vector<PartId>{};
  for (const auto& [node, parts] : parts_of_) boot(node);
  publish_roster();
}

void EngineCluster::boot(NodeId id) {
  Node& node = nodes_[id] = Node{std::make_unique<Holdings>(layout_)};
  node.holdings->cache_capacity_bytes = 1 << 30;
  for (const PartId part : parts_of_[id]) node.holdings->parts[part].weights = weights_[part];
  const bool is_hub = id < kFirstWorker;
  SimLane& lane = network.lane(Address::of(id, is_hub ? kFirstHubLane : kControlLane));
  // With two threads the lane computes too, and with three it does not.
  if (!is_hub && draw_time_ > 0) {
    node.executor = std::make_unique<SimExecutor>(network, lane, 3, 100);
    node.executor->set_least_slice([time = draw_time_](const Job& job) {
      const bool attends = job.takes_team && job.ranking.rank == 0 && !dynamic_cast<const ExpertJob*>(&job) &&
                           !dynamic_cast<const SpanPass*>(&job);
      return attends || job.goes_first || dynamic_cast<const TokenDrawer*>(&job) ? time : 0;
    });
    if (are_jobs_timed_) node.executor->let_jobs_time_themselves();
  } else if (!is_hub && id % 2 == 1) {
    node.executor = std::make_unique<SimExecutor>(network, lane, 2 + id / 2 % 2, 100);
  }
  if (!is_hub) node.disk_executor = std::make_unique<SimExecutor>(network, lane, 1, kMillisecond);
  const EngineMachine machine{nullptr, node.executor.get(), is_hub ? nullptr : &disks_[id],
                              node.disk_executor.get(), guesses_.get()};
  auto delays = std::make_unique<LinkDelays>(lane, lane);
  const EngineContext context{source_.config(), layout_, settings_, lane, lane, *delays, machine, random_()};
  if (!is_hub || layout_.kind == LayoutKind::kPerLayer)
    node.actors.push_back(make_span_runner(context, *node.holdings));
  node.actors.push_back(is_hub ? make_hub(context, head_, tokenizer_for(config()))
                               : make_expert_server(context, *node.holdings));
  if (!is_hub) node.actors.push_back(make_head_server(context, *node.holdings));
  if (is_hub) node.actors.push_back(std::make_unique<HiddenWatcher>(checksums_, hidden_bytes(config())));
  node.actors.push_back(std::move(delays));
  for (const auto& actor : node.actors) lane.add(*actor);
  if (is_hub) node.control = std::make_unique<FakeControl>(network.lane(Address::of(id)));
}

void EngineCluster::let_draws_take(Micros time, bool are_timed) {
  are_jobs_timed_ = are_timed;
  draw_time_ = time;
  for (const auto& [id, parts] : parts_of_) {
    if (id < kFirstWorker) continue;
    network.crash(id);
    boot(id);
  }
  publish_roster();
}

void EngineCluster::script_guesses() {
  guesses_ = std::make_unique<KnownAnswers>(config().vocabulary, random_());
  for (const auto& [id, parts] : parts_of_) {
    network.crash(id);
    boot(id);
  }
  publish_roster();
}

void EngineCluster::give_every_worker(PartId part) {
  for (auto& [id, parts] : parts_of_) {
    if (id < kFirstWorker || holdings(id).holds(part)) continue;
    parts.insert(std::ranges::lower_bound(parts, part), part);
    holdings(id).parts[part].weights = weights_[part];
  }
  publish_roster();
}

void EngineCluster::kill(NodeId id) {
  network.crash(id);
  nodes_.erase(id);
  publish_roster();
}

void EngineCluster::publish_roster(NodeId leaving) {
  Roster roster;
  for (const auto& [id, node] : nodes_) {
    if (unlisted.contains(id)) continue;
    Holder& holder = roster.holders.emplace_back(Holder{id, id});
    (id == leaving ? holder.leaving : holder.parts) = parts_of_[id];
  }
  for (const auto& [id, node] : nodes_) {
    network.lane(Address::of(id)).send(Address::of(id, node.control ? kFirstHubLane : kControlLane), roster);
  }
}

Generation EngineCluster::random_generation(uint32_t prompt_length, uint32_t max_tokens) {
  Generation generation{.sampling = {.seed = random_()}, .max_tokens = max_tokens, .ignore_eos = true};
  for (uint32_t i = 0; i < prompt_length; ++i)
    generation.prompt.push_back(random_() % source_.config().vocabulary);
  return generation;
}

StreamId EngineCluster::start(const Generation& generation, OwnerId owner, NodeId hub) {
  const StreamId id{random_(), random_()};
  start_as(id, generation, owner, hub);
  return id;
}

void EngineCluster::start_as(const StreamId& id, const Generation& generation, OwnerId owner, NodeId hub) {
  std::erase_if(checksums_, [&](const auto& entry) { return std::get<StreamId>(entry.first) == id; });
  generations_[id] = generation;
  send_start(hub, {id, ++last_driver_, owner, generation, {}, true});
}

StreamId EngineCluster::request(const Generation& generation, NodeId hub, OwnerId owner,
                                const std::string& salt) {
  const StreamId id{random_(), random_()};
  unsaved_[id] = {.id = id, .owner = owner, .generation = generation, .fresh = true, .cache_salt = salt};
  control(hub).on_room_found = [this, hub](const RoomFound& found) {
    const auto waiting = unsaved_.extract(found.id);
    if (!waiting || !found.fits) return;
    StartStream& start = waiting.mapped();
    while_saving(start);
    generations_[found.id] = start.generation;
    start.driver = ++last_driver_;
    start.cached_tokens = cached_tokens[found.id] = found.cached_tokens;
    if (saving_takes == 0) return send_start(hub, start);
    network.after(saving_takes, [this, hub, start] { send_start(hub, start); });
  };
  network.lane(Address::of(hub))
      .send(Address::of(hub, kFirstHubLane), FindRoom{id, generation, ++last_driver_, false, owner, salt});
  return id;
}

void EngineCluster::start_many(uint32_t count, uint32_t longest_prompt, uint32_t max_tokens) {
  for (uint32_t i = 0; i < count; ++i) start(random_generation(1 + random_() % longest_prompt, max_tokens));
}

void EngineCluster::take_over(uint32_t unsaved) {
  for (auto [id, made] : control().made) {
    made.resize(made.size() - unsaved);
    StartStream start{id, ++last_driver_, 0, generations_[id]};
    for (const TokenMade& token : made) start.tokens.push_back(token.token);
    control(kOtherHub).made[id] = made;
    send_start(kOtherHub, start);
  }
}

bool EngineCluster::run_to_token(uint32_t count, NodeId hub) {
  const auto reached = [&](const auto& stream) {
    const Generation& generation = stream.second;
    const auto all = AnswerLayout(generation).words_before(generation.prompt.size() + generation.max_tokens);
    const std::vector<TokenMade>& made = control(hub).made[stream.first];
    return made.size() >= std::min<uint64_t>(count, all) ||
           (!made.empty() && made.back().finish == Finish::kStop);
  };
  return network.run_until([&] { return std::ranges::all_of(generations_, reached); }, 60 * kSecond);
}

void EngineCluster::expect_reference_answers(NodeId hub) {
  ASSERT_TRUE(run_to_token(UINT32_MAX, hub));
  for (const auto& [id, generation] : generations_) {
    const Answer expected = *reference_answer(reference_, tokenizer_for(config()), generation);
    Answer made;
    for (const TokenMade& token : control(hub).made[id]) {
      EXPECT_EQ(token.index, made.words.size());
      made.words.push_back(token.token);
    }
    EXPECT_EQ(made.words, expected.words);
    check_hidden_states(id, generation.prompt.size(), expected);
    EXPECT_EQ(control(hub).made[id].back().finish, expected.finish);
  }
  network.run_for(kSecond);
}

// Each has come back at least once, as a sure row or after a right guess, and never otherwise than expected.
void EngineCluster::check_hidden_states(const StreamId& id, uint32_t prompt_length,
                                        const Answer& expected) const {
  for (uint32_t index = 0; index < expected.tokens.size(); ++index) {
    std::set<uint64_t> seen;
    for (uint32_t sure = index - std::min(index, kMostGuessedTokens); sure <= index; ++sure) {
      const auto found = checksums_.find(
          {id, prompt_length + sure, {expected.tokens.begin() + sure, expected.tokens.begin() + index}});
      if (found != checksums_.end()) seen.insert(found->second);
    }
    EXPECT_EQ(seen, std::set{expected.checksums[index]}) << index;
  }
}

void EngineCluster::drop_buffers() {
  for (auto& [id, node] : nodes_) {
    for (const auto& actor : node.actors) actor->drop_buffers();
  }
}

void EngineCluster::send_start(NodeId hub, const StartStream& start) {
  if (guesses_ && start.fresh) {
    guesses_->add(start.generation.prompt,
                  reference_answer(reference_, tokenizer_for(config()), start.generation)->tokens);
  }
  network.lane(Address::of(hub)).send(Address::of(hub, kFirstHubLane), start);
}

}  // namespace moehub
