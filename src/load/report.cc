#include "load/report.h"

#include <cmath>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "load/json_lines.h"
#include "load/run_clock.h"

namespace moehub {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Histogram, buckets, count, sum, max)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TimelineStep, tokens, gaps)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FaultFigures, name, at, longest_pause, gaps, bystander_gaps)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Figures, begin, end, users, tokens, gaps, first_token_waits,
                                                slowest_rate, time_by_rate, timeline, faults, requests,
                                                completed, failed, refusals, resumes, failures,
                                                checked_answers, violations, cached_first_token_waits,
                                                sent_prompt_tokens, least_prompt_tokens)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ServerFigures, layout, round_trips_per_token, round_trip_us, counters)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(BenchReport, model_id, figures, server, generator_cores,
                                                computed_prompt_tokens)

namespace {

using nlohmann::json;

constexpr int kReportVersion = 1;
constexpr uint32_t kReadingPace = 25;

double to_ms(Micros duration) { return static_cast<double>(duration) / kMillisecond; }
double p99_ms(const Histogram& histogram) { return to_ms(histogram.quantile(0.99)); }
double rate(uint64_t count, Micros time) {
  return time > 0 ? static_cast<double>(count) / to_seconds(time) : 0;
}
double total_rate(const Figures& figures) { return rate(figures.tokens, figures.end - figures.begin); }
double mean_rate(const Figures& figures) { return rate(figures.gaps.count, figures.gaps.sum); }
double slowest_rate(const Figures& figures) { return std::min(figures.slowest_rate, mean_rate(figures)); }

// The mean number of answers under way at that many tokens a second or more.
double streams_at(const Figures& figures, uint32_t pace) {
  Micros total = 0;
  for (const auto& [rate, time] : figures.time_by_rate) total += rate >= pace ? time : 0;
  return rate(total, figures.end - figures.begin) / kSecond;
}

json spread_ms(const Histogram& histogram) {
  return {{"p50", to_ms(histogram.quantile(0.5))},
          {"p99", p99_ms(histogram)},
          {"p99.9", to_ms(histogram.quantile(0.999))},
          {"max", to_ms(histogram.max)}};
}

std::string spread_text(const Histogram& histogram) {
  return fmt::format("p50 {:.2f} ms, p99 {:.2f} ms, p99.9 {:.2f} ms", to_ms(histogram.quantile(0.5)),
                     p99_ms(histogram), to_ms(histogram.quantile(0.999)));
}

json time_budget_us(const ServerFigures& server) {
  json spans = json::array();
  double queue = 0;
  double compute = 0;
  for (size_t i = 0; server.counters.contains(fmt::format("/spans/{}/steps", i)); ++i) {
    spans.push_back({{"queue", server.ratio(fmt::format("/spans/{}/queue_us", i), "/timed_steps")},
                     {"compute", server.ratio(fmt::format("/spans/{}/compute_us", i), "/timed_steps")}});
    queue += spans.back()["queue"].get<double>();
    compute += spans.back()["compute"].get<double>();
  }
  return {{"wire", server.ratio("/wire_us", "/timed_steps")},
          {"queue", queue},
          {"compute", compute},
          {"sample", server.ratio("/sample_us", "/timed_steps")},
          {"paced", server.ratio("/paced_us", "/timed_steps")},
          {"save", server.ratio("/save_us", "/timed_saves")},
          {"spans", spans}};
}

json server_json(const ServerFigures& server) {
  if (server.layout.empty()) return nullptr;
  return {{"layout", server.layout},
          {"round_trips_per_token", server.round_trips_per_token},
          {"round_trip_us", server.round_trip_us},
          {"bytes_per_token", server.ratio("/link_bytes", "/tokens")},
          {"hedged_steps_per_token", server.ratio("/hedged_steps", "/tokens")},
          {"reused_prompt_tokens", server.counter("/reused_prompt_tokens")},
          {"guessed_tokens", server.counter("/guessed_tokens")},
          {"accepted_tokens", server.counter("/accepted_tokens")},
          {"replays", server.counter("/replays")},
          {"time_budget_us", time_budget_us(server)}};
}

double computed_over_least(const BenchReport& report) {
  return static_cast<double>(report.computed_prompt_tokens) / report.figures.least_prompt_tokens;
}

json reuse_json(const BenchReport& report) {
  const Figures& figures = report.figures;
  if (figures.least_prompt_tokens == 0) return nullptr;
  const bool known = report.computed_prompt_tokens > 0;
  return {{"sent", figures.sent_prompt_tokens},
          {"least", figures.least_prompt_tokens},
          {"computed", known ? json(report.computed_prompt_tokens) : json()},
          {"computed_over_least", known ? json(computed_over_least(report)) : json()},
          {"mostly_cached_turns", figures.cached_first_token_waits.count},
          {"mostly_cached_first_token_ms", spread_ms(figures.cached_first_token_waits)}};
}

json gap_histogram_json(const Histogram& gaps) {
  json pairs = json::array();
  for (size_t i = 0; i < gaps.buckets.size(); ++i) {
    if (gaps.buckets[i] > 0) pairs.push_back({to_ms(gaps.largest_in(i)), gaps.buckets[i]});
  }
  return pairs;
}

json timeline_json(const Figures& figures) {
  json steps = json::array();
  const TimelineStep empty;
  for (int64_t i = figures.begin / kTimelineStep; i * kTimelineStep < figures.end; ++i) {
    const auto found = figures.timeline.find(i);
    const TimelineStep& step = found == figures.timeline.end() ? empty : found->second;
    steps.push_back({{"second", to_seconds(i * kTimelineStep - figures.begin)},
                     {"tokens", step.tokens},
                     {"p99_gap_ms", p99_ms(step.gaps)},
                     {"longest_gap_ms", to_ms(step.gaps.max)}});
  }
  return steps;
}

json faults_json(const Figures& figures) {
  json faults = json::array();
  for (const FaultFigures& fault : figures.faults) {
    const Histogram& bystanders = fault.bystander_gaps;
    faults.push_back({{"fault", fault.name},
                      {"second", to_seconds(fault.at - figures.begin)},
                      {"longest_pause_ms", to_ms(fault.longest_pause)},
                      {"p99_gap_ms", p99_ms(fault.gaps)},
                      {"bystander_p99_gap_ms", bystanders.count > 0 ? json(p99_ms(bystanders)) : json()}});
  }
  return faults;
}

}  // namespace

std::string report_table(const BenchReport& report) {
  const Figures& figures = report.figures;
  const ServerFigures& server = report.server;
  std::string table;
  const auto row = [&table]<typename... Args>(std::string_view label, fmt::format_string<Args...> format,
                                              Args&&... args) {
    table += fmt::format("{:<24}{}\n", label, fmt::format(format, std::forward<Args>(args)...));
  };
  row("Run", "{}, {} users, {:.1f} s measured", report.model_id, figures.users,
      to_seconds(figures.end - figures.begin));
  row("Gap between tokens", "{}", spread_text(figures.gaps));
  row("Longest pause", "{:.1f} ms", to_ms(figures.gaps.max));
  row("Time to first token", "{}", spread_text(figures.first_token_waits));
  if (figures.least_prompt_tokens > 0) {
    row("  if mostly cached", "{}, in {} turns", spread_text(figures.cached_first_token_waits),
        figures.cached_first_token_waits.count);
    row("Prompt positions", "{} sent, {} needed, {}", figures.sent_prompt_tokens, figures.least_prompt_tokens,
        report.computed_prompt_tokens == 0
            ? "but not every group told how many it computed"
            : fmt::format("{} computed: {:.2f} times the least", report.computed_prompt_tokens,
                          computed_over_least(report)));
  }
  row("Rate of a stream", "mean {:.1f} tokens/s, slowest {:.1f}", mean_rate(figures), slowest_rate(figures));
  row("Streams held", "{:.0f}, of which {:.0f} at {} tokens/s or more", streams_at(figures, 0),
      streams_at(figures, kReadingPace), kReadingPace);
  row("Total rate", "{:.0f} tokens/s", total_rate(figures));
  row("Requests", "{} made, {} complete, {} failed, {} refusals, {} resumes", figures.requests,
      figures.completed, figures.failed, figures.refusals, figures.resumes);
  for (const auto& [cause, count] : figures.failures) row("  failed", "{} x {}", count, cause);
  row("Check", "{} answers compared with the reference, {} violations", figures.checked_answers,
      figures.violations);
  if (!server.layout.empty()) {
    const json budget = time_budget_us(server);
    const auto ms = [&budget](const char* part) { return budget[part].get<double>() / kMillisecond; };
    row("Cluster", "{} layout, {:g} round trips and {:.0f} bytes a token, round trip {:.2f} ms",
        server.layout, server.round_trips_per_token, server.ratio("/link_bytes", "/tokens"),
        server.round_trip_us / kMillisecond);
    row("A token's time",
        "{:.2f} ms: wire {:.2f}, queue {:.2f}, compute {:.2f}, sample {:.2f}, waiting its turn {:.2f}; then "
        "saving {:.2f}",
        ms("wire") + ms("queue") + ms("compute") + ms("sample") + ms("paced"), ms("wire"), ms("queue"),
        ms("compute"), ms("sample"), ms("paced"), ms("save"));
    row("Speculation", "{:.3f} tokens guessed and {:.3f} accepted for each made",
        server.ratio("/guessed_tokens", "/tokens"), server.ratio("/accepted_tokens", "/tokens"));
    row("Repeated work", "{:.3f} hedged steps a token, {} replays", server.ratio("/hedged_steps", "/tokens"),
        server.counter("/replays"));
  }
  for (const FaultFigures& fault : figures.faults) {
    const Histogram& bystanders = fault.bystander_gaps;
    row(fmt::format("{:.1f} s: {}", to_seconds(fault.at - figures.begin), fault.name),
        "longest pause {:.1f} ms, p99 gap {:.2f} ms{}", to_ms(fault.longest_pause), p99_ms(fault.gaps),
        bystanders.count > 0 ? fmt::format(", on other coordinators {:.2f} ms", p99_ms(bystanders)) : "");
  }
  row("Load generator", "{:.2f} cores", report.generator_cores);
  return table;
}

std::string report_json(const BenchReport& report) {
  const Figures& figures = report.figures;
  return json{{"moehub_bench", kReportVersion},
              {"model", report.model_id},
              {"users", figures.users},
              {"seconds", to_seconds(figures.end - figures.begin)},
              {"tokens", figures.tokens},
              {"tokens_per_second", total_rate(figures)},
              {"stream_rate", {{"mean", mean_rate(figures)}, {"slowest", slowest_rate(figures)}}},
              {"streams", streams_at(figures, 0)},
              {"streams_at_25", streams_at(figures, kReadingPace)},
              {"gap_ms", spread_ms(figures.gaps)},
              {"longest_pause_ms", to_ms(figures.gaps.max)},
              {"first_token_ms", spread_ms(figures.first_token_waits)},
              {"reuse", reuse_json(report)},
              {"requests", figures.requests},
              {"completed", figures.completed},
              {"failed", figures.failed},
              {"failures", figures.failures},
              {"refusals", figures.refusals},
              {"resumes", figures.resumes},
              {"checked_answers", figures.checked_answers},
              {"violations", figures.violations},
              {"generator_cores", report.generator_cores},
              {"cluster", server_json(report.server)},
              {"faults", faults_json(figures)},
              {"gap_histogram", gap_histogram_json(figures.gaps)},
              {"timeline", timeline_json(figures)},
              {"raw", report}}
             .dump(-1, ' ', false, json::error_handler_t::replace) +
         "\n";
}

Result<BenchReport> merge_reports(const std::vector<std::filesystem::path>& files) {
  BenchReport total;
  Micros last_begin = 0;
  Micros first_end = kNever;
  for (const std::filesystem::path& file : files) {
    const Result<> read = read_json_lines(file, [&](const json& line) -> Result<> {
      if (line.value("moehub_bench", 0) != kReportVersion) {
        return fail(fmt::format("it is not a bench report of version {}", kReportVersion));
      }
      const BenchReport report = line.at("raw");
      total.model_id = report.model_id;
      total.figures.merge(report.figures);
      total.server.merge(report.server);
      total.generator_cores += report.generator_cores;
      total.computed_prompt_tokens = std::max(total.computed_prompt_tokens, report.computed_prompt_tokens);
      last_begin = std::max(last_begin, report.figures.begin);
      first_end = std::min(first_end, report.figures.end);
      return {};
    });
    if (!read) return tl::unexpected(read.error());
  }
  if (first_end == kNever) return fail("there are no reports to merge");
  if (first_end <= last_begin) return fail("the runs were not at the same time; give them one --measure-at");
  return total;
}

}  // namespace moehub
