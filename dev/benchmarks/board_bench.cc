// One large leaderboard under a game's traffic, over a store in memory: what an operation costs in processor time, disk
// reads and bytes written, for a given size of cache. The time means most when the cache holds the whole board.
#include <CLI/CLI.hpp>
#include <boost/random/discrete_distribution.hpp>
#include <cmath>

#include "node/machine/behaviour.h"
#include "testing/session.h"

namespace lockstep::types {
namespace {

struct Options {
  uint64_t members = 1'000'000;
  uint64_t active = 50'000;
  uint64_t operations = 2'000'000;
  uint64_t increments_per_checkpoint = 225'000;
  std::vector<uint64_t> cache_mib = {1024};
  uint64_t node_mib = 256;  // which decides whether the board is buffered
  double cold_share = 0.1;
  Bytes prefix = "p";
  uint64_t seed = 1;
};

class Board {
 public:
  explicit Board(const Options& options)
      : options_(options),
        rng_(options.seed),
        ranks_(options.active, 0.5, static_cast<double>(options.active) + 0.5,
               [](double rank) { return std::pow(rank, -0.99); }) {}

  void load() {
    session_.catalog.behaviour = machine::kBehaviourVersion;
    session_.catalog.capacity.memory_bytes = options_.node_mib * kMiB;
    session_.cache().set_budget(options_.members * 64);
    std::vector<Bytes> command;
    for (uint64_t player = 0; player < options_.members;) {
      command = {"ZADD", "board"};
      for (; player < options_.members && command.size() < 2000; ++player) {
        command.push_back(std::to_string(rng_.below(1 + rng_.below(10'000))));
        command.push_back(member(player));
      }
      session_(command);
    }
    session_.checkpoint();
    const auto members = static_cast<double>(options_.members);
    fmt::print("{} members in {} records: {:.1f} bytes each stored, {:.1f} in memory\n", options_.members,
               session_.store().record_count(), static_cast<double>(session_.cache().stored_bytes()) / members,
               static_cast<double>(session_.cache().memory_bytes()) / members);
  }

  void measure(uint64_t cache_mib) {
    session_.cache().set_budget(cache_mib * kMiB);
    run();  // to warm the cache
    const store::Usage before = session_.store().usage();
    const std::array<Kind, kKinds> kinds = run();
    const store::Usage after = session_.store().usage();
    fmt::print("cache {:4} MiB: {:.3f} reads an operation, {:.0f} bytes written an increment;", cache_mib,
               static_cast<double>(after.disk_reads - before.disk_reads) / static_cast<double>(options_.operations),
               static_cast<double>(after.bytes_written - before.bytes_written) / kinds[0].count);
    for (const Kind& kind : kinds) fmt::print(" {} {:.0f} ns", kind.name, kind.total_ns / kind.count);
    fmt::print("\n");
  }

 private:
  static constexpr size_t kKinds = 5;
  static constexpr uint64_t kOperationsPerNewPlayer = 144;  // 50,000 in 3 minutes, at 40,000 operations a second
  struct Kind {
    View name;
    double count = 0;
    double total_ns = 0;
  };

  Bytes member(uint64_t player) const { return options_.prefix + std::to_string(player); }

  Bytes draw_member() {
    if (rng_.chance(options_.cold_share)) return member(rng_.below(options_.members));
    const uint64_t rank = ranks_(rng_);
    const uint64_t generation = (done_ / kOperationsPerNewPlayer + Rng(rank).below(options_.active)) / options_.active;
    return member(Rng(generation << 32 | rank).below(options_.members));
  }

  std::array<Kind, kKinds> run() {
    std::array<Kind, kKinds> kinds = {{{"increment"}, {"score"}, {"rank"}, {"top"}, {"page"}}};
    const boost::random::discrete_distribution<size_t> mix({6, 2, 2, 1, 1});
    for (uint64_t left = options_.operations; left > 0; --left, ++done_) {
      const size_t kind = mix(rng_);
      const Bytes name = draw_member();
      const Bytes amount = std::to_string(1 + rng_.below(9));
      const uint64_t rank = kind == 3 ? 0 : rng_.below(options_.members);
      const Bytes first = std::to_string(rank);
      const Bytes last = std::to_string(rank + 9);

      const auto start = std::chrono::steady_clock::now();
      if (kind == 0) {
        send({"ZINCRBY", "board", amount, name});
      } else if (kind < 3) {
        send({kind == 1 ? "ZSCORE" : "ZREVRANK", "board", name});
      } else {
        send({"ZREVRANGE", "board", first, last, "WITHSCORES"});
      }
      kinds.at(kind).total_ns +=
          std::chrono::duration<double, std::nano>(std::chrono::steady_clock::now() - start).count();
      ++kinds.at(kind).count;
      if (kind == 0 && ++increments_ % options_.increments_per_checkpoint == 0) session_.checkpoint();
    }
    return kinds;
  }

  void send(std::initializer_list<View> args) { session_.raw(args); }

  const Options& options_;
  testing::Session session_;
  Rng rng_;
  boost::random::discrete_distribution<uint64_t> ranks_;
  uint64_t done_ = 0;
  uint64_t increments_ = 0;
};

}  // namespace
}  // namespace lockstep::types

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  lockstep::types::Options options;
  CLI::App app("Measures one large leaderboard.");
  app.add_option("--members", options.members);
  app.add_option("--active", options.active);
  app.add_option("--operations", options.operations);
  app.add_option("--increments-per-checkpoint", options.increments_per_checkpoint);
  app.add_option("--cache-mib", options.cache_mib);
  app.add_option("--node-mib", options.node_mib);
  app.add_option("--cold-share", options.cold_share);
  app.add_option("--prefix", options.prefix);
  app.add_option("--seed", options.seed);
  CLI11_PARSE(app, argc, argv);

  lockstep::types::Board board(options);
  board.load();
  for (const uint64_t cache_mib : options.cache_mib) board.measure(cache_mib);
}
