// Runs the whole-cluster simulation for many seeds, each in a process of its own, so that a crash is a finding too.
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <map>
#include <thread>

#include "common/base/logging.h"
#include "sim/cluster/trial.h"

namespace lockstep::sim {
namespace {

constexpr unsigned kSecondsPerSeedMax = 600;  // a loop that never ends is a finding as well

int try_seed(uint64_t seed, View bug, bool verbose) {
  alarm(kSecondsPerSeedMax);
  if (!verbose) set_least_severity(Severity::kFatal);
  const Trial trial = run_trial(seed, bug);
  if (verbose) {
    fmt::print("{} pushes acknowledged, {} snapshots installed, {} repairs, fingerprint {:016x}\n", trial.acknowledged,
               trial.snapshots_installed, trial.repairs, trial.fingerprint);
  }
  if (!trial.broken.empty()) fmt::print("seed {} {}\n", seed, trial.broken);
  std::fflush(stdout);
  return trial.broken.empty() ? 0 : 1;
}

int search(int argc, char** argv) {
  uint64_t first = 1;
  uint64_t seeds = 1;
  size_t jobs = std::thread::hardware_concurrency();
  Bytes bug;
  CLI::App app("Simulates whole clusters under load and faults. One seed alone is run here, with the members' logs.");
  app.add_option("--first", first, "The first seed.");
  app.add_option("--seeds", seeds, "How many seeds.");
  app.add_option("--jobs", jobs, "How many at once.");
  // Gains proof that the checks can find a bug: all six are found, the hardest in 37 to 136 seeds
  // (journal/simulation.md). Off, as it breaks the system on purpose. Turn it on after a change to the checks or
  // faults, as `make simulate` does.
  app.add_option("--plant", bug, "Plant this bug, stop once it is found, and succeed only then.");
  CLI11_PARSE(app, argc, argv);
  if (seeds == 1) return try_seed(first, bug, true);

  std::map<pid_t, uint64_t> running;
  uint64_t started = 0;
  uint64_t failed = 0;
  for (;;) {
    if (running.size() < jobs && started < seeds && (bug.empty() || failed == 0)) {
      const uint64_t seed = first + started++;
      const pid_t child = fork();
      if (child == 0) _exit(try_seed(seed, bug, false));
      running[child] = seed;
      continue;
    }
    if (running.empty()) break;
    int status = 0;
    const auto ended = running.extract(wait(&status));
    if (WIFSIGNALED(status)) fmt::print("seed {} ended with signal {}\n", ended.mapped(), WTERMSIG(status));
    std::fflush(stdout);
    failed += status != 0 ? 1 : 0;
  }
  if (bug.empty()) {
    fmt::print("{} passed, {} failed\n", started - failed, failed);
    return failed == 0 ? 0 : 1;
  }
  fmt::print("{} was {} in {} seeds\n", bug, failed > 0 ? "found" : "NOT found", started);
  return failed > 0 ? 0 : 1;
}

}  // namespace
}  // namespace lockstep::sim

int main(int argc, char** argv) { return lockstep::sim::search(argc, argv); }  // NOLINT(bugprone-exception-escape)
