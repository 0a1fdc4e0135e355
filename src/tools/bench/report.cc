#include "tools/bench/report.h"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

namespace lockstep::bench {
namespace {

using Json = nlohmann::ordered_json;

constexpr double kClassFactor = 4;
constexpr double kTailFactor = 10;
constexpr double kLagP99MaxMs = 1;

double seconds(Duration time) { return std::chrono::duration<double>(time).count(); }
int64_t write_pause_ms(const Trial& trial) { return trial.stats.longest_write_pause(trial.phase.length) / 1ms; }

void hold(std::vector<Bytes>& misses, View name, const Latencies& times, double percent, double limit_ms) {
  const double ms = times.percentile_ms(percent);
  if (ms > limit_ms) misses.push_back(fmt::format("{} p{} is {:.1f} ms, over {}", name, percent, ms, limit_ms));
}

void hold(std::vector<Bytes>& misses, const Portion<Latencies>& portion, const Limits& limits) {
  const uint64_t total = portion.reads.count() + portion.writes.count() + portion.failed;
  if (total == 0) misses.emplace_back("no operation was made");
  if (static_cast<double>(portion.failed) > limits.failed_share * static_cast<double>(total)) {
    misses.push_back(fmt::format("{} of {} operations failed", portion.failed, total));
  }
  hold(misses, "read", portion.reads, 99, limits.read_p99_ms);
  hold(misses, "write", portion.writes, 99, limits.write_p99_ms);
  hold(misses, "read", portion.reads, 99.9, kTailFactor * limits.read_p99_ms);
  hold(misses, "write", portion.writes, 99.9, kTailFactor * limits.write_p99_ms);
}

Bytes row(View name, const Latencies& times) {
  if (times.count() == 0) return {};
  return fmt::format("{:<18}{:>11}{:>10.2f}{:>10.2f}{:>10.2f}{:>10.2f}\n", name, times.count(), times.percentile_ms(50),
                     times.percentile_ms(99), times.percentile_ms(99.9), times.percentile_ms(100));
}

Bytes lines(View label, const Findings& findings) {
  Bytes text;
  for (const Bytes& example : findings.examples) text += fmt::format("{}: {}\n", label, example);
  return text;
}

Bytes trial_text(const Trial& trial, const Mix& mix) {
  const Stats& stats = trial.stats;
  Bytes text =
      fmt::format("{:<18}{:>11}{:>10}{:>10}{:>10}{:>10}\n", "class", "count", "p50 ms", "p99 ms", "p99.9 ms", "max ms");
  for (size_t kind = 0; kind < mix.classes().size(); ++kind) text += row(mix.classes()[kind].name, stats.kinds[kind]);
  text += row("all reads", trial.reads) + row("all writes", trial.writes) + row("seen elsewhere", stats.visibility);
  std::vector<Bytes> outcomes;
  outcomes.reserve(kOutcomeNames.size());
  for (size_t outcome = 0; outcome < kOutcomeNames.size(); ++outcome) {
    outcomes.push_back(fmt::format("{} {}", stats.outcomes[outcome], kOutcomeNames[outcome]));
  }
  text += fmt::format("outcomes: {}\n", fmt::join(outcomes, ", "));
  for (const auto& [cause, count] : stats.failures) text += fmt::format("{} failed: {}\n", count, cause);
  text += lines("error", stats.errors);
  if (trial.writes.count() > 0) text += fmt::format("longest write pause: {} ms\n", write_pause_ms(trial));
  if (trial.phase.rate == 0) return text;
  return text + fmt::format("{} (it started operations {:.2f} ms late at p99)\n",
                            trial.generator_kept_up()
                                ? "the generator kept up"
                                : "THE GENERATOR FELL BEHIND: give it more threads, cores or parts",
                            stats.lag.percentile_ms(99));
}

Json to_json(const Latencies& times) {
  return {{"count", times.count()},
          {"p50_ms", times.percentile_ms(50)},
          {"p90_ms", times.percentile_ms(90)},
          {"p99_ms", times.percentile_ms(99)},
          {"p999_ms", times.percentile_ms(99.9)},
          {"max_ms", times.percentile_ms(100)}};
}

Json to_json(const Findings& findings) { return {{"count", findings.count}, {"examples", findings.examples}}; }

Json outline(const Trial& trial) {
  return {{"offered_rate", trial.phase.rate},
          {"achieved_rate", trial.achieved_rate()},
          {"seconds", seconds(trial.phase.length)},
          {"passed", trial.passed()},
          {"misses", trial.misses},
          {"failed", trial.stats.failed()},
          {"reads", to_json(trial.reads)},
          {"writes", to_json(trial.writes)},
          {"visibility", to_json(trial.stats.visibility)},
          {"generator_kept_up", trial.generator_kept_up()},
          {"generator_lag", to_json(trial.stats.lag)}};
}

Json series(const Trial& trial) {
  Json columns = {{"slice_s", seconds(trial.phase.slice())}};
  for (const Slice& slice : trial.stats.series) {
    for (const auto& [name, times] : {std::pair("read", &slice.reads), std::pair("write", &slice.writes)}) {
      columns[fmt::format("{}s", name)].push_back(times->count());
      columns[fmt::format("{}_p99_ms", name)].push_back(times->percentile_ms(99));
      columns[fmt::format("{}_max_ms", name)].push_back(times->percentile_ms(100));
    }
    columns["failed"].push_back(slice.failed);
  }
  return columns;
}

Json node_json(const Trial& trial, size_t node) {
  const auto& [reads, writes, failed] = trial.stats.nodes[node];
  Latencies both = reads;
  both.merge(writes);
  Json json = to_json(both);
  json.update({{"reads", to_json(reads)},
               {"writes", to_json(writes)},
               {"failed", failed},
               {"misses", trial.node_misses[node]}});
  return json;
}

Json detail(const Trial& trial, const Mix& mix, const Target& target) {
  const Stats& stats = trial.stats;
  Json json = outline(trial);
  json["longest_write_pause_ms"] = write_pause_ms(trial);
  for (size_t i = 0; i < kOutcomeNames.size(); ++i) json["outcomes"][Bytes(kOutcomeNames[i])] = stats.outcomes[i];
  for (size_t i = 0; i < mix.classes().size(); ++i) {
    if (stats.kinds[i].count() > 0) json["classes"][mix.classes()[i].name] = to_json(stats.kinds[i]);
  }
  for (size_t i = 0; i < target.endpoints.size(); ++i) json["nodes"][target.endpoints[i]] = node_json(trial, i);
  json["failures"] = stats.failures;
  json["errors"] = to_json(stats.errors);
  json["series"] = series(trial);
  return json;
}

}  // namespace

Trial::Trial(const Phase& phase, Stats measured, const Mix& mix, const Limits& limits)
    : phase(phase), stats(std::move(measured)) {
  const std::vector<Class>& classes = mix.classes();
  for (size_t i = 0; i < classes.size(); ++i) (classes[i].writes ? writes : reads).merge(stats.kinds[i]);
  if (stats.wrong.count > 0) misses.push_back(fmt::format("{} wrong answers", stats.wrong.count));
  hold(misses, {reads, writes, stats.failed()}, limits);
  for (const Portion<Latencies>& node : stats.nodes) hold(node_misses.emplace_back(), node, limits);
  hold(misses, "visibility", stats.visibility, 99, limits.visible_p99_ms);
  for (size_t i = 0; i < classes.size(); ++i) {
    hold(misses, classes[i].name, stats.kinds[i], 99,
         kClassFactor * (classes[i].writes ? limits.write_p99_ms : limits.read_p99_ms));
  }
}

bool Trial::generator_kept_up() const { return stats.lag.percentile_ms(99) <= kLagP99MaxMs; }

double Trial::achieved_rate() const { return static_cast<double>(stats.finished_in_time) / seconds(phase.length); }

Bytes Trial::summary() const {
  return fmt::format("{}, achieved {:.0f} ops/s, read p99 {:.2f} ms, write p99 {:.2f} ms: {}{}",
                     phase.rate > 0 ? fmt::format("offered {:.0f} ops/s", phase.rate) : "closed loop", achieved_rate(),
                     reads.percentile_ms(99), writes.percentile_ms(99),
                     passed() ? "within the limits" : fmt::format("MISSED ({})", misses.front()),
                     generator_kept_up() ? "" : "; the generator fell behind");
}

Bytes Report::text(const Mix& mix) const {
  Bytes text = trials.empty() ? "" : trial_text(trials.back(), mix);
  text += lines("WRONG", wrong);
  if (audit) {
    text += fmt::format("verification {}: {} reads{}\n", audit->wrong.count == 0 ? "passed" : "FAILED", audit->reads,
                        audit->digest.empty() ? "" : ", and the digests agree");
  }
  if (!trials.empty()) text += trials.back().summary() + "\n";
  return text;
}

Bytes Report::json(const Mix& mix, const Target& target) const {
  Json json = {{"job", job}, {"wrong", to_json(wrong)}};
  if (audit) {
    json["verification"] = {{"passed", audit->wrong.count == 0}, {"reads", audit->reads}, {"digest", audit->digest}};
  }
  for (const Trial& trial : trials) json["trials"].push_back(outline(trial));
  if (!trials.empty()) json["result"] = detail(trials.back(), mix, target);
  return json.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

Bytes progress_line(int64_t second, bool warming_up, const Slice& slice) {
  return fmt::format("{} {:>3} s: {:>8} ops/s, read p99 {:>7.2f} ms, write p99 {:>7.2f} ms, {} failed",
                     warming_up ? "warm-up" : "running", second, slice.reads.count() + slice.writes.count(),
                     slice.reads.percentile_ms(99), slice.writes.percentile_ms(99), slice.failed);
}

}  // namespace lockstep::bench
