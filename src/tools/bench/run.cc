#include "tools/bench/run.h"

#include <mutex>

#include "common/base/logging.h"
#include "common/io/system.h"
#include "tools/bench/load.h"
#include "tools/bench/search.h"
#include "tools/bench/station.h"

namespace lockstep::bench {
namespace {

constexpr Duration kConnectingTime = 300ms;
constexpr Duration kConnectingTimeEach = 100us;
constexpr Duration kMeetingTime = 1s;  // for word of the start to reach every part
constexpr Duration kStepWarmUp = 1s;
constexpr double kSearchStart = 10'000;

// Logs a line for each second once every thread has reported it.
class ProgressLog {
 public:
  ProgressLog(const Phase& phase, uint32_t threads) : phase_(phase), threads_(threads) {}

  void add(int64_t second, const Slice& slice) {
    const std::scoped_lock lock(mutex_);
    auto& [reports, sum] = seconds_[second];
    sum.merge(slice);
    if (++reports < threads_) return;
    const Duration elapsed = std::chrono::seconds(second + 1);
    const bool warming_up = elapsed <= phase_.warm_up;
    log_line(Severity::kInfo, progress_line((elapsed - (warming_up ? 0s : phase_.warm_up)) / 1s, warming_up, sum));
    seconds_.erase(second);
  }

 private:
  const Phase& phase_;
  uint32_t threads_;
  std::mutex mutex_;
  std::map<int64_t, std::pair<uint32_t, Slice>> seconds_;
};

class Run {
 public:
  Run(const Target& target, Crew& crew, const Dataset& data, const Mix& mix, const RunOptions& options)
      : target_(target), crew_(crew), data_(data), mix_(mix), options_(options), system_(io::make_system()) {}

  // Agrees with the other parts on the seed and on the time from which the active players turn over.
  Status prepare() {
    io::Loop& loop = system_->env().loop;
    const auto offers =
        crew_.gather(std::vector{options_.seed != 0 ? options_.seed : loop.entropy() >> 32, wall_stamp()});
    RETURN_IF_ERROR(offers.status());
    seed_ = offers->front().at(0);
    const Stamp began = std::min(offers->front().at(1), wall_stamp());
    clock_ = {loop.now() - Duration(wall_stamp() - began), began};
    for (uint32_t thread = 0; thread < crew_.threads(); ++thread) {
      choosers_.emplace_back(mix_, data_, crew_.share(thread), seed_);
      ledgers.emplace_back(crew_.share(thread), data_.board_size(), began,
                           std::chrono::seconds(mix_.options().lifetime_s));
    }
    return {};
  }

  Result<Trial> trial(double rate, Duration warm_up, Duration length) {
    if (options_.traffic.home >= target_.endpoints.size()) return failure("--home is past the end of --nodes");
    if (options_.traffic.one_of > 1 && (target_.endpoints.size() < 2 || rate == 0 || options_.traffic.home)) {
      return failure("--one-of needs a --rate and a second node, and does not go with --home");
    }
    const Duration lead = kConnectingTime + (crew_.alone() ? 0s : kMeetingTime) +
                          kConnectingTimeEach * options_.traffic.connections * target_.endpoints.size();
    const Result<std::vector<Stamp>> starts = crew_.gather<Stamp>(clock_.stamp(now() + lead));
    RETURN_IF_ERROR(starts.status());
    const Instant start = clock_.origin + Duration(std::ranges::max(*starts) - clock_.began);
    Phase phase{rate, start, warm_up, length, options_.operations};
    log_info("measuring from Unix time {:.3f}", static_cast<double>(clock_.stamp(phase.measured_from())) / 1e6);

    ProgressLog progress(phase, crew_.threads());
    std::vector<Stats> measured(crew_.threads());
    const auto job = [&](uint32_t thread) { return generate(thread, phase, progress, measured[thread]); };
    RETURN_IF_ERROR(in_threads(crew_.threads(), job, [] {}));
    Stats mine;
    for (const Stats& each : measured) mine.merge(each);
    Result<Stats> all = crew_.merge(std::move(mine));
    RETURN_IF_ERROR(all.status());
    if (phase.operations != 0) phase.length = std::max<Duration>(Duration(all->busy_us), 1us);
    return Trial(phase, *std::move(all), mix_, options_.limits);
  }

  uint64_t seed() const { return seed_; }

  std::vector<Ledger> ledgers;

 private:
  Instant now() { return system_->env().loop.now(); }

  Status generate(uint32_t thread, const Phase& phase, ProgressLog& progress, Stats& measured) {
    Station station;
    RETURN_IF_ERROR(station.open(target_));
    Game game(data_, mix_, ledgers[thread], target_.strict);
    Generator generator(station.env(),
                        {target_, options_.traffic, mix_, clock_, crew_.share(thread), choosers_[thread], game}, phase,
                        [&](int64_t second, const Slice& slice) { progress.add(second, slice); });
    station.run();
    measured = generator.take_stats();
    return {};
  }

  const Target& target_;
  Crew& crew_;
  const Dataset& data_;
  const Mix& mix_;
  const RunOptions& options_;
  std::unique_ptr<io::System> system_;
  uint64_t seed_ = 0;
  RunClock clock_;
  std::vector<Chooser> choosers_;
};

Status make_trials(Run& run, const RunOptions& options, Report& report) {
  Search search(options.rate > 0 ? options.rate : kSearchStart);
  for (auto step = options.search ? search.next() : Search::Step{options.rate, true}; step; step = search.next()) {
    const Duration warm_up = options.operations != 0 ? 0s : from_seconds(options.warm_up_s);
    Result<Trial> trial = run.trial(step->rate, report.trials.empty() ? warm_up : std::min(warm_up, kStepWarmUp),
                                    from_seconds(step->confirms ? options.seconds : options.step_s));
    RETURN_IF_ERROR(trial.status());
    report.wrong.merge(trial->stats.wrong);
    report.trials.push_back(*std::move(trial));
    if (!options.search || report.wrong.count > 0) break;
    log_info("search: {}", report.trials.back().summary());
    search.record(report.trials.back().passed());
  }
  return {};
}

Status check_fit(const Dataset& data, const Mix& mix, Share share) {
  const uint32_t players = mix.options().players == 0 ? data.players : mix.options().players;
  if (players > data.players) return failure("--players is {}, but only {} are loaded", players, data.players);
  if (players < 2 * share.count) return failure("{} threads in all need {} players", share.count, 2 * share.count);
  return {};
}

Result<Report> with_audit(Report report, Result<Audit> found) {
  RETURN_IF_ERROR(found.status());
  report.wrong.merge(found->wrong);
  report.audit = *std::move(found);
  return report;
}

}  // namespace

Result<Report> run(const Target& target, const CrewOptions& crew_options, const Mix& mix, const RunOptions& options) {
  std::optional<Dataset> data;
  if (mix.needs_game_data() || options.traffic.logins > 0) {
    const Result<Dataset> loaded = loaded_dataset(target);
    RETURN_IF_ERROR(loaded.status());
    data = *loaded;
  } else {
    RETURN_IF_ERROR(ask_any(target, {"PING"}).status());
  }
  const Dataset shape = data.value_or(Dataset());
  Crew crew(target, crew_options);
  RETURN_IF_ERROR(check_fit(shape, mix, crew.share(0)));
  Report report{fmt::format("rate {}{}, {} s after {} s, {} nodes, {} {}connections each, pipeline {}, {:.1f}% writes",
                            options.rate, options.search ? " and search" : "", options.seconds, options.warm_up_s,
                            target.endpoints.size(), options.traffic.connections,
                            options.traffic.multiplexed ? "multiplexed " : "", options.traffic.pipeline,
                            100 * mix.write_share())};
  RETURN_IF_ERROR(crew.assemble(report.job));
  Run run(target, crew, shape, mix, options);
  RETURN_IF_ERROR(run.prepare());
  report.job += fmt::format(", seed {}{}", run.seed(), data ? ", on " + data->manifest() : "");
  log_line(Severity::kInfo, report.job);
  RETURN_IF_ERROR(make_trials(run, options, report));
  if (options.audit.scope == Scope::kNothing) return report;
  log_info("before verification: {}", report.trials.back().summary());
  return with_audit(std::move(report), audit(target, crew, data, run.ledgers, options.audit));
}

Result<Report> verify(const Target& target, const CrewOptions& crew_options, AuditOptions options) {
  const Result<Dataset> data = loaded_dataset(target);
  RETURN_IF_ERROR(data.status());
  Crew crew(target, crew_options);
  Report report{"verify " + data->manifest()};
  RETURN_IF_ERROR(crew.assemble(report.job));
  std::vector<Ledger> empty;
  empty.reserve(crew.threads());
  for (uint32_t thread = 0; thread < crew.threads(); ++thread) {
    empty.emplace_back(crew.share(thread), data->board_size(), wall_stamp(), 0s);
  }
  options.scope = Scope::kEverything;
  return with_audit(std::move(report), audit(target, crew, *data, empty, options));
}

}  // namespace lockstep::bench
