// What writes pay for readers on other threads, and how fast those read meanwhile. All data is in memory. The threads
// are real, and each figure is the processor time of its own thread.
#include <CLI/CLI.hpp>
#include <ctime>
#include <thread>

#include "testing/machine_rig.h"

namespace lockstep::machine {
namespace {

using testing::Words;

constexpr uint64_t kKeys = 100'000;
constexpr uint64_t kWritesPerEntry = 32;

struct Options {
  size_t readers = 0;
  uint64_t writes = 400'000;
  bool replies = false;
  std::vector<Bytes> kinds = {"set", "hincrby", "zincrby"};
};

double thread_ns() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return (static_cast<double>(time.tv_sec) * 1e9) + static_cast<double>(time.tv_nsec);
}

uint64_t skewed_key(Rng& rng) { return rng.below(1 + rng.below(1 + rng.below(kKeys))); }

Words write_of(View kind, uint64_t number) {
  const Bytes key = std::to_string(number);
  if (kind == "set") return {"SET", key, Bytes(300, 'v')};
  return kind == "hincrby" ? Words{"HINCRBY", key, "field", "1"} : Words{"ZINCRBY", "board", key, key};
}

Words read_of(View kind, uint64_t number) {
  const Bytes key = std::to_string(number);
  return kind == "set" ? Words{"GET", key} : kind == "hincrby" ? Words{"HGETALL", key} : Words{"ZRANK", "board", key};
}

double read_until(const std::stop_token& stop, Machine& machine, View kind, size_t thread) {
  Rng rng(thread);
  std::deque<testing::Parsed> reads;
  while (reads.size() < 4096) reads.emplace_back(std::vector<Words>{read_of(kind, skewed_key(rng))});
  Bytes out;
  uint64_t answered = 0;
  const double start = thread_ns();
  for (size_t next = 0; !stop.stop_requested(); out.clear()) {
    resp::Reply reply(out, resp::Protocol::kResp2);
    Outcome outcome;
    answered += machine.read_aside(reads[next++ % 4096].request, {.thread = thread}, reply, outcome) ? 1 : 0;
  }
  return (thread_ns() - start) / static_cast<double>(answered);
}

void measure(const Options& options, View kind) {
  sim::World world(1);
  testing::MachineRig rig(world, {});
  testing::WrittenLog log;
  const auto log_writes = [&](uint64_t count, Visitor<uint64_t(uint64_t)> key_of) {
    for (uint64_t number = 0; number < count;) {
      std::vector<Words> entry;
      while (entry.size() < kWritesPerEntry) entry.push_back(write_of(kind, key_of(number++)));
      log.write(entry);
    }
  };
  if (options.replies) rig.restart_as_sender();
  log.upgrade();
  log_writes(kKeys, std::identity());
  rig.play(log);

  Rng rng(1);
  std::vector<double> read_ns(options.readers);
  std::vector<std::jthread> readers;
  readers.reserve(options.readers);
  for (double& ns : read_ns) {
    readers.emplace_back([&, thread = readers.size() + 1](const std::stop_token& stop) {
      ns = read_until(stop, *rig.machine, kind, thread);
    });
  }
  log_writes(options.writes, [&](uint64_t /*number*/) { return skewed_key(rng); });
  const double start = thread_ns();
  while (rig.machine->state().position < log.entries.size()) rig.play(log, rig.machine->state().position + 1);
  const double write_ns = (thread_ns() - start) / static_cast<double>(options.writes);
  readers.clear();
  fmt::print("{:8} ns: a write {:.0f}", kind, write_ns);
  for (const double ns : read_ns) fmt::print(", a read {:.0f}", ns);
  fmt::print("\n");
}

}  // namespace
}  // namespace lockstep::machine

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  lockstep::machine::Options options;
  CLI::App app("Measures writes beside readers on other threads.");
  app.add_option("--readers", options.readers)->check(CLI::Range(size_t{0}, lockstep::io::kClientThreadsMax - 1));
  app.add_option("--writes", options.writes)->check(CLI::PositiveNumber);
  app.add_option("--replies", options.replies, "whether each write is this node's own, and so is published by itself");
  app.add_option("--kinds", options.kinds)->check(CLI::IsMember(options.kinds));
  CLI11_PARSE(app, argc, argv);
  for (const lockstep::Bytes& kind : options.kinds) lockstep::machine::measure(options, kind);
}
