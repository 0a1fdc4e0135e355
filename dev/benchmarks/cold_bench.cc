// How long writes wait for a slow disk, in simulated time: from a write's arrival at the machine until its reply.
// Processors and the log take no time here, so the latencies depend on the seed alone and show only what apply adds.
#include <CLI/CLI.hpp>
#include <boost/random/discrete_distribution.hpp>
#include <cmath>
#include <ctime>

#include "testing/machine_rig.h"

namespace lockstep::machine {
namespace {

using testing::Parsed;
using testing::Words;

constexpr size_t kBoardKind = 4;
constexpr uint64_t kGuildPlayers = 100;
constexpr UnixMs kSweepGapMs = 20;
constexpr uint64_t kWritesPerEntry = 25;

struct Options {
  uint64_t players = 200'000;
  uint64_t active = 2000;
  uint64_t rate = 50'000;
  uint64_t writes = 200'000;
  uint64_t cache_mib = 28;
  int64_t read_delay_us = 5000;
  uint64_t board = 1'000'000;
  double cold_share = 0.1;
  bool from_cold = false;
  std::vector<Bytes> forms = {"plain", "multi", "script", "chain", "once", "expiring", "expired"};
  uint64_t seed = 1;
};

class Game {
 public:
  explicit Game(const Options& options)
      : options_(options),
        world_(options.seed),
        rig_(world_, {.memory_bytes = options.cache_mib * kMiB, .read_delay = Duration(options.read_delay_us)}),
        ranks_(options.active, 0.5, static_cast<double>(options.active) + 0.5,
               [](double rank) { return std::pow(rank, -0.99); }) {
    rig_.on_proposal = [this](Bytes payload) {
      log_.now = start_ms_ + world_.now() / 1ms;
      log_.propose(std::move(payload));
      world_.after(0us, [this] {
        rig_.receive(log_);
        log_.entries.back() = {};
      });
    };
    rig_.on_reply = [this](uint64_t sent_us, View reply) {
      waits_ms_.push_back(static_cast<double>(world_.now().count() - static_cast<int64_t>(sent_us)) / 1000);
      errors_ += reply.starts_with('-') ? 1 : 0;
    };
  }

  void load() {
    rig_.machine->set_memory(64 * kGiB);
    for (uint64_t player = 0; player < options_.players; ++player) {
      for (size_t kind = 0; kind < kinds_.probabilities().size(); ++kind) send({write(kind, player, 10'000)}, false);
      send({{"SET", name("account:", player), name("wallet:", player)}}, false);
      if (player % 64 == 0) drain();
    }
    for (uint64_t player = options_.players; player < options_.board; ++player) {
      send({write(kBoardKind, player, 10'000)}, false);
      if (player % 1024 == 0) drain();
    }
    drain();
    rig_.checkpoint();
    rig_.machine->set_memory(rig_.options.memory_bytes);
  }

  void measure(View form) {
    lifetime_s_ = form == "expiring" ? "1" : "86400";
    options_.from_cold ? rig_.go_cold() : run(form);
    if (form == "expired") start_ms_ += 48h / 1ms;  // every session, and nearly all are cold
    waits_ms_.clear();
    const Applier::Counters before = rig_.machine->applier().counters();
    const uint64_t reads_before = rig_.machine->usage().disk_reads;
    const std::clock_t start = std::clock();
    run(form);
    const Applier::Counters& after = rig_.machine->applier().counters();
    const auto each = [&](auto count) { return static_cast<double>(count) / static_cast<double>(options_.writes); };
    const double processor_us = each(std::clock() - start) * 1e6 / CLOCKS_PER_SEC;
    std::ranges::sort(waits_ms_);
    const auto at = [&](size_t permille) { return waits_ms_[(waits_ms_.size() - 1) * permille / 1000]; };
    fmt::print(
        "{:8} ms: p50 {:.1f}, p99 {:.1f}, p99.9 {:.1f}, max {:.1f}; a write: {:.3f} reads, {:.2f} dry runs, {:.1f} us "
        "of processor; {} unforeseen stalls, {} errors\n",
        form, at(500), at(990), at(999), at(1000), each(rig_.machine->usage().disk_reads - reads_before),
        each(after.dry_runs - before.dry_runs), processor_us, after.stalls - before.stalls, errors_);
  }

 private:
  static Bytes name(View prefix, uint64_t number) { return fmt::format("{}{}", prefix, number); }

  Words write(size_t kind, uint64_t player, uint64_t amount_max) {
    const Bytes amount = std::to_string(1 + rng_.below(1 + rng_.below(amount_max)));
    switch (kind) {
      case 0:
        return {"SET", name("session:", player), Bytes(400, 's'), "EX", lifetime_s_};
      case 1:
        return {"HINCRBY", name("profile:", player), "xp", amount};
      case 2:
        return {"HSET", name("inventory:", player), "item", Bytes(600, 'i')};
      case 3:
        return {"INCRBY", name("wallet:", player), amount};
      case kBoardKind:
        return {"ZINCRBY", "board", amount, name("p", player)};
      default:
        return {"ZINCRBY", name("guild:", player / kGuildPlayers), amount, name("p", player)};
    }
  }

  void send(std::vector<Words> commands, bool transaction, std::optional<Once> once = {}) {
    Parsed parsed(std::move(commands), transaction);
    parsed.request.once = once;
    rig_.outbox.add(parsed.request, world_.now().count());
  }

  void send_one(View form) {
    const uint64_t player =
        rng_.chance(options_.cold_share) ? rng_.below(options_.players) : Rng(ranks_(rng_)).below(options_.players);
    Words words = write(kinds_(rng_), player, 20);
    if (form == "script") words.insert(words.begin(), {"EVAL", "return redis.call(unpack(ARGV))", "0"});
    if (form == "chain") {
      words = {"EVAL", "return redis.call('INCR', redis.call('GET', ARGV[1]))", "0", name("account:", player)};
    }
    if (form != "once") return send({std::move(words)}, form == "multi");
    const Bytes client = name("client", sent_once_ % 100);
    send({std::move(words)}, false, Once{client, 1 + sent_once_++ / 100});
  }

  void run(View form) {
    for (uint64_t sent = 0; sent < options_.writes; sent += kWritesPerEntry) {
      for (uint64_t left = kWritesPerEntry; left > 0; --left) send_one(form);
      const std::optional<UnixMs> due = keyspace::next_sweep(rig_.machine->state().catalog);
      if (due && log_.now >= (*due <= rig_.swept_at ? *due : std::max(*due, rig_.swept_at + kSweepGapMs)) &&
          sweeps_sent_ == rig_.sweeps) {
        rig_.outbox.add_signal(Kind::kSweep);
        ++sweeps_sent_;
      }
      world_.run_for(Duration(1s) * kWritesPerEntry / options_.rate);
    }
    drain();
  }

  void drain() {
    world_.run_until([this] { return rig_.outbox.operations() == 0; }, 1000s);
  }

  const Options& options_;
  sim::World world_;
  testing::WrittenLog log_{1024 * kGiB};
  testing::MachineRig rig_;
  Rng rng_{options_.seed};
  boost::random::discrete_distribution<uint64_t> ranks_;
  boost::random::discrete_distribution<size_t> kinds_{20, 15, 15, 15, 15, 5};  // as in `game`
  UnixMs start_ms_ = log_.now;
  Bytes lifetime_s_ = "86400";
  uint64_t sent_once_ = 0;
  uint64_t sweeps_sent_ = 0;
  uint64_t errors_ = 0;
  std::vector<double> waits_ms_;
};

}  // namespace
}  // namespace lockstep::machine

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  lockstep::machine::Options options;
  CLI::App app("Measures writes on cold keys, in simulated time.");
  app.add_option("--players", options.players)->check(CLI::PositiveNumber);
  app.add_option("--active", options.active)->check(CLI::PositiveNumber);
  app.add_option("--rate", options.rate)->check(CLI::PositiveNumber);
  app.add_option("--writes", options.writes)->check(CLI::PositiveNumber);
  app.add_option("--cache-mib", options.cache_mib);
  app.add_option("--read-delay-us", options.read_delay_us);
  app.add_option("--cold-share", options.cold_share);
  app.add_option("--board", options.board, "members");
  // Gains the latencies just after a restart, which are the rows `from cold` in journal/cold-keys.md. Off, as a node is
  // mostly warm. Turn it on when changing what is read ahead.
  app.add_flag("--from-cold", options.from_cold, "measure from a restart, without warming the cache");
  app.add_option("--forms", options.forms)->check(CLI::IsMember(options.forms));
  app.add_option("--seed", options.seed);
  CLI11_PARSE(app, argc, argv);

  lockstep::machine::Game game(options);
  game.load();
  for (const lockstep::Bytes& form : options.forms) game.measure(form);
}
