// What one request costs a data node, with no cluster and no kernel: see testing/request_rig.h. tools/counts.py runs it
// natively and under callgrind, and prints one table.
//
//   perf record --call-graph dwarf request_bench --cases get --batches 1 --requests 500000
//   perf report --no-children --parent counted_turn --exclude-other
#include <sys/wait.h>
#include <unistd.h>
#include <valgrind/callgrind.h>

#include <CLI/CLI.hpp>

#include "testing/quiet.h"
#include "testing/request_rig.h"

namespace lockstep::testing {
namespace {

struct Options {
  std::vector<Bytes> cases;
  std::vector<size_t> batches = {1, 32};
  size_t requests = 1024;
  size_t jobs = 1;
  bench::Dataset data{.players = 6000, .board = 100'000};
};

[[gnu::noinline]] void counted_turn(Visitor<void()> turn) {
  CALLGRIND_TOGGLE_COLLECT;
  turn();
  CALLGRIND_TOGGLE_COLLECT;
}

// Prints a line of JSON. Under callgrind it also dumps a profile, which has the same name.
void measure(RequestRig& rig, const RequestCase& wanted, size_t batch, size_t requests) {
  constexpr size_t kCountedRequests = 512;
  const Bytes name = fmt::format("{}.{}", wanted.name, batch);
  rig.prepare(wanted, batch);
  const RequestRig::Costs costs = rig.count(kCountedRequests);

  CALLGRIND_START_INSTRUMENTATION;
  rig.run(2 * RequestRig::kBatchMax, [](Visitor<void()> turn) { turn(); });  // the simulated caches start empty
  std::chrono::duration<double, std::nano> taken{};
  rig.run(requests, [&](Visitor<void()> turn) {
    const auto began = std::chrono::steady_clock::now();
    counted_turn(turn);
    taken += std::chrono::steady_clock::now() - began;
  });
  CALLGRIND_DUMP_STATS_AT(name.c_str());
  fmt::print(R"({{"name": "{}", "ns": {:.0f}, "allocations": {:.2f}, "clock_reads": {:.2f}, "disk_reads": {:.2f}, )"
             R"("turns": {:.2f}}})"
             "\n",
             name, taken.count() / static_cast<double>(requests), costs.allocations, costs.clock_reads,
             costs.disk_reads, costs.turns);
}

// Each measurement has a process of its own, so all start from the same state, which is loaded once.
bool measure_all(const Options& options) {
  RequestRig rig(options.data);
  size_t running = 0;
  bool succeeded = true;
  const auto await_one = [&] {
    int status = 0;
    wait(&status);
    --running;
    if (status != 0) fmt::print(stderr, "a measurement ended with wait status {}\n", status);
    succeeded = succeeded && status == 0;
  };
  for (const RequestCase& wanted : kRequestCases) {
    if (std::ranges::count(options.cases, wanted.name) == 0) continue;
    for (const size_t batch : options.batches) {
      if (running == options.jobs) await_one();
      ++running;
      if (fork() != 0) continue;
      measure(rig, wanted, batch, options.requests);
      _exit(std::fflush(stdout));
    }
  }
  while (running > 0) await_one();
  return succeeded;
}

}  // namespace
}  // namespace lockstep::testing

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  using namespace lockstep::testing;
  Options options;
  for (const RequestCase& each : kRequestCases) options.cases.emplace_back(each.name);
  CLI::App app("Measures what one request costs a data node.");
  app.add_option("--cases", options.cases)->delimiter(',')->check(CLI::IsMember(std::vector(options.cases)));
  app.add_option("--batches", options.batches, "how many requests arrive together")
      ->delimiter(',')
      ->check(CLI::Range(size_t{1}, RequestRig::kBatchMax));
  app.add_option("--requests", options.requests)->check(CLI::PositiveNumber);
  app.add_option("--jobs", options.jobs, "how many measurements run at once")->check(CLI::PositiveNumber);
  app.add_option("--players", options.data.players)->check(CLI::Range(6000, 1'000'000));
  app.add_option("--board", options.data.board, "its members");
  CLI11_PARSE(app, argc, argv);
  quiet_logs();
  return measure_all(options) ? 0 : 1;
}
