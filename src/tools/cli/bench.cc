// `lockstep bench`: loads, runs and verifies the `game` workload against any Redis-protocol servers.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <fstream>

#include "common/base/logging.h"
#include "common/io/system.h"
#include "tools/bench/discovery.h"
#include "tools/bench/load.h"
#include "tools/bench/run.h"
#include "tools/cli/password.h"
#include "tools/cli/verb.h"

namespace lockstep::cli {
namespace {

constexpr int kFoundWrong = 3;
constexpr uint32_t kPlayersMax = 2'000'000'000;
constexpr double kSecondsMax = 7 * 86'400;

void declare_list(Flags& flags, View name, View placeholder, View separator, std::vector<Bytes>& items, View help) {
  flags.custom(name, placeholder, "", help, [separator, &items](View text) {
    items = absl::StrSplit(to_absl(text), to_absl(separator));
    return Status();
  });
}

template <typename Enum>
void declare_enum(Flags& flags, View name, Enum& value, const std::vector<View>& words, View help) {
  flags.custom(name, fmt::format("{}", fmt::join(words, "|")), words[static_cast<size_t>(value)], help,
               [words, &value](View text) {
                 const auto found = std::ranges::find(words, text);
                 if (found == words.end()) return failure("that is not one of {}", fmt::join(words, ", "));
                 value = static_cast<Enum>(found - words.begin());
                 return Status();
               });
}

// What the three verbs share: the servers, and the threads and processes that work on them.
class BenchVerb : public Verb {
 public:
  void declare(Flags& flags) override {
    flags.addresses("--nodes", target_.endpoints, "The servers' client addresses.");
    declare_list(flags, "--masters", "NAME,...", ",", masters_,
                 "If --nodes are Sentinels, the master names to ask for; by default lockstep.");
    flags.path("--password-file", password_file_, "Holds the password to log in with; a node's file will do.");
    // Gains a measure of servers with TLS; what it costs the generator was not measured. Off, as others would refuse
    // it. Turn it on when they speak TLS (journal/operating.md).
    flags.path("--tls-ca-file", target_.authority_file,
               "Speak TLS to the servers, whose certificates an authority in this PEM file has signed.");
    flags.integer("--threads", crew_.threads, "Threads in this process; each should have a core.", 1, 256);
    flags.integer("--part", crew_.part, "Which of the processes that share the job this is, from 0.");
    flags.integer("--parts", crew_.parts, "How many processes share the job.", 1, 1024);
    flags.text("--name", crew_.name, "A new name for the job, by which its parts find each other.");
    flags.real("--patience", patience_s_, "Seconds to wait for a server, outside the timed run.", 0, kSecondsMax);
    declare_more(flags);
  }

  Result<int> run() override {
    target_.patience = bench::from_seconds(patience_s_);
    RETURN_IF_ERROR(assign(target_.password, read_password(password_file_, "default")));
    if (masters_.empty()) masters_ = {"lockstep"};
    RETURN_IF_ERROR(assign(target_.endpoints, bench::discover_servers(target_, masters_)));
    return work();
  }

 protected:
  virtual void declare_more(Flags& flags) = 0;
  virtual Result<int> work() = 0;

  bench::Target target_{.endpoints = {"127.0.0.1:6379"}};
  bench::CrewOptions crew_;

 private:
  std::vector<Bytes> masters_;
  Bytes password_file_;
  double patience_s_ = 60;
};

class Load final : public BenchVerb {
  void declare_more(Flags& flags) override {
    flags.integer("--players", data_.players, "Each has about 3 KB of values.", bench::kGuildSize, kPlayersMax);
    flags.integer("--board", data_.board, "Members of the board, if more than the players.", 0, kPlayersMax);
    flags.integer("--data-seed", data_.seed, "Decides all the data.");
    flags.size("--save-min", data_.save_bytes_min, "The smallest saved game; the mean is up to 3 times this.",
               bench::Value::kBytesMin);
    flags.size("--save-max", data_.save_bytes_max, "The largest saved game.", bench::Value::kBytesMin);
  }

  Result<int> work() override {
    if (data_.save_bytes_min > data_.save_bytes_max) return misuse("--save-min is above --save-max");
    RETURN_IF_ERROR(bench::load_dataset(target_, crew_, data_));
    return 0;
  }

  bench::Dataset data_;
};

// A verb that ends with a report.
class Reporting : public BenchVerb {
 protected:
  void declare_report(Flags& flags, bench::AuditOptions& audit) {
    flags.integer("--verify-sample", audit.sample, "Verify one player in so many.", 1);
    // Gains the time of reading all the data, which was not measured. Off, as drift would go unseen (journal/bench.md).
    // Turn it on for short runs over much data.
    flags.toggle("--no-digests", no_digests_, "Do not compare Lockstep's digests, which reads all the data.");
    flags.path("--json", json_file_, "Write the report here as JSON too.");
  }

  Result<int> report(const bench::MixOptions& options, bench::AuditOptions& audit,
                     Visitor<Result<bench::Report>(const bench::Mix&)> make) {
    audit.digests = !no_digests_;
    const Result<bench::Mix> mix = bench::Mix::make(options);
    RETURN_IF_ERROR(mix.status());
    std::ofstream json(json_file_);
    if (!json_file_.empty() && !json) return failure("cannot write {}", quoted(json_file_));
    const Result<bench::Report> made = make(*mix);
    RETURN_IF_ERROR(made.status());
    fmt::print("{}", made->text(*mix));
    if (!json_file_.empty() && !(json << made->json(*mix, target_)).flush()) {
      return failure("cannot write {}", quoted(json_file_));
    }
    return made->wrong.count == 0 ? 0 : kFoundWrong;
  }

 private:
  bool no_digests_ = false;
  Bytes json_file_;
};

class Run final : public Reporting {
  void declare_more(Flags& flags) override {
    declare_pace(flags);
    declare_mix(flags);
    declare_enum(flags, "--verify", run_.audit.scope, {"nothing", "written", "everything"},
                 "Which keys to read back from every node afterwards.");
    declare_report(flags, run_.audit);
  }

  void declare_pace(Flags& flags) {
    flags.real("--rate", run_.rate, "Operations a second, from all parts; 0 for a closed loop.", 0, 1e9);
    // Gains the highest rate within the limits. Off, as it takes many steps, and on a busy machine passes or fails with
    // the neighbours (journal/bench.md). Turn it on to size a cluster on quiet machines. It has no figure of its own.
    flags.toggle("--search", run_.search, "Find the highest rate within the limits, starting at --rate.");
    flags.real("--seconds", run_.seconds, "How long to measure.", 0.1, kSecondsMax);
    flags.real("--warm-up", run_.warm_up_s, "Seconds of load before that.", 0, kSecondsMax);
    flags.real("--step", run_.step_s, "Seconds for each step of a search.", 0.1, kSecondsMax);
    flags.integer("--operations", run_.operations, "Stop after so many, with no warm-up; 0 for no limit.");
    flags.integer("--seed", run_.seed, "Decides the operations and the active players; 0 draws a new one.");
    // Gains the traffic of clients that share connections: 301,000 a second on two cores, against 118,000 pooled
    // (journal/cost-of-the-fixes.md). Off, as pooled clients are the harder case. Turn it on if yours multiplex.
    flags.toggle("--multiplexed", run_.traffic.multiplexed,
                 "Share a few connections among all requests. The defaults become --connections 4 --pipeline 1024 "
                 "--tick-us 200 --read-p99 20.");
    connections_ =
        flags.integer("--connections", run_.traffic.connections, "To each node, from all parts.", 1, 1'000'000);
    tick_ = flags.integer("--tick-us", run_.traffic.tick_us, "Operations due within this time are sent together.", 1,
                          100'000);
    flags.integer("--one-of", run_.traffic.one_of,
                  "Load the first node as one of so many: --rate is its own, and the others' writes go to the rest.", 1,
                  10'000);
    // Spares a server on the same machine the waking of the generator, by an amount that was not measured. Off, as it
    // burns a core for each thread. Turn it on when cores are spare, as for a run in journal/main-job.md.
    flags.toggle("--spin", run_.traffic.spin, "Poll and never sleep. Each thread needs a core of its own.");
    flags.custom("--home", "N", "", "Send this part's operations to node N alone, for one part beside each node.",
                 [this](View text) {
                   const bool valid = absl::SimpleAtoi(to_absl(text), &run_.traffic.home.emplace());
                   return valid ? Status() : failure("give a place in --nodes, from 0");
                 });
    pipeline_ = flags.integer("--pipeline", run_.traffic.pipeline, "Operations in flight on a connection.", 1, 10'000);
    flags.integer("--churn", run_.traffic.churn, "Replace a connection after so many requests; 0 for never.");
    // Gains a check and a measure of strict reads, which ran at 82 to 94% of the plain rate
    // (journal/cost-of-the-fixes.md). Off, as reads are plain by default. Turn it on if your application's are strict.
    flags.toggle("--strict", target_.strict, "Make every read strict, and check that it is.");
    read_limit_ = flags.real("--read-p99", run_.limits.read_p99_ms, "The limit for reads, in milliseconds.");
    flags.real("--write-p99", run_.limits.write_p99_ms, "The limit for writes, in milliseconds.");
  }

  void declare_mix(Flags& flags) {
    flags.real("--write-share", mix_.write_share, "Of all operations.", 0, 1);
    flags.integer("--players", mix_.players, "Use only the first so many; 0 for all.");
    flags.integer("--active", mix_.active, "Players in the active group.", 1, 100'000'000);
    flags.real("--skew", mix_.skew, "The Zipf exponent within the active group.", 0, 10);
    flags.real("--turnover", mix_.turnover_s, "Seconds in which the active group is replaced; 0 for never.");
    flags.real("--jump", mix_.jump_s, "Replace the whole active group at once, every so many seconds; 0 for never.");
    flags.real("--cold-share", mix_.cold_share, "Of operations, those that go to anyone at all.", 0, 1);
    cold_writes_ = flags.real("--cold-write-share", cold_write_share_, "The same, for writes alone.", 0, 1);
    flags.integer("--counters", mix_.counters, "Global counters in use.", 1, bench::kCounters);
    flags.integer("--traders", mix_.traders, "Trade among so few players; 0 for all.");
    flags.integer("--lifetime", mix_.lifetime_s, "Of a session, in seconds.", 1);
    flags.integer("--logins", run_.traffic.logins, "Cold players who log in within one second of each period.");
    flags.integer("--login-period", run_.traffic.login_period_s, "Seconds between bursts of logins.", 1);
    declare_enum(flags, "--write-as", mix_.wrapping, {"plain", "multi", "script"},
                 "Wrap each write in MULTI, or in a script that declares no keys.");
    flags.text("--after-write", mix_.after_write, "A command to send behind each write, such as 'WAITAOF 1 1 0'.");
    // Gains a fair comparison with a store that scans for a rank. Lockstep's own rate hardly moved: 99, 95 and 99
    // thousand a second against 96, 101 and 93 (journal/main-job.md). Off, as games ask for ranks. Turn it on for such
    // a peer.
    flags.toggle("--no-ranks", no_ranks_, "Leave out ranks, and pages at any depth.");
    Bytes names;
    for (const bench::KindInfo& kind : bench::kKinds) names += fmt::format("{} ", kind.name);
    declare_list(flags, "--only", "CLASS,...", ",", mix_.only, "Run only these, of: " + names + "custom.");
    declare_list(flags, "--weights", "CLASS=N,...", ",", mix_.weights, "The game's reads, and its writes, weigh 100.");
    declare_list(flags, "--read", "COMMAND", " | ", mix_.reads,
                 "Commands of your own, with ' | ' between, such as 'GET key:{any:1000} => {bytes:64}'.");
    declare_list(flags, "--write", "COMMAND", " | ", mix_.writes, "The same, for writes: 'SET key:{next} {bytes:64}'.");
  }

  void default_to_multiplexing() {
    if (!connections_.given()) run_.traffic.connections = bench::Traffic::kMultiplexedConnections;
    if (!pipeline_.given()) run_.traffic.pipeline = bench::Traffic::kMultiplexedPipeline;
    if (!tick_.given()) run_.traffic.tick_us = bench::Traffic::kMultiplexedTickUs;
    if (!read_limit_.given()) run_.limits.read_p99_ms = bench::Limits::kMultiplexedReadP99Ms;
  }

  Result<int> work() override {
    if (run_.traffic.multiplexed) default_to_multiplexing();
    if (run_.search && run_.operations != 0) return misuse("a search cannot be limited by --operations");
    if (run_.rate > 0 && run_.rate < 1) return misuse("--rate must be 0, or at least 1");
    if (cold_writes_.given()) mix_.cold_write_share = cold_write_share_;
    if (no_ranks_) mix_.weights.insert(mix_.weights.end(), {"rank=0", "deep_page=0"});
    return report(mix_, run_.audit, [&](const bench::Mix& mix) { return bench::run(target_, crew_, mix, run_); });
  }

  bench::RunOptions run_;
  bench::MixOptions mix_;
  double cold_write_share_ = mix_.cold_share;
  Flag cold_writes_, connections_, pipeline_, tick_, read_limit_;
  bool no_ranks_ = false;
};

class Verify final : public Reporting {
  void declare_more(Flags& flags) override { declare_report(flags, audit_); }

  Result<int> work() override {
    return report({}, audit_, [&](const bench::Mix&) { return bench::verify(target_, crew_, audit_); });
  }

  bench::AuditOptions audit_;
};

const Registration<Group> kBench({
    .name = "bench",
    .summary = "Load, run and verify a game's traffic against any Redis-protocol servers.",
    .example = "lockstep bench load --nodes 127.0.0.1:6379 --players 100000\n"
               "lockstep bench run --nodes 127.0.0.1:6379,127.0.0.1:6380 --search",
});
const Registration<Load> kLoad({
    .name = "bench load",
    .summary = "Load the players. They can be kept for any number of runs.",
    .example = "lockstep bench load --nodes 127.0.0.1:6379 --players 100000",
});
const Registration<Run> kRun({
    .name = "bench run",
    .summary = "Run the workload, check every answer, then check every node. Exits with 3 if anything was wrong.",
    .example = "lockstep bench run --nodes 127.0.0.1:6379,127.0.0.1:6380 --rate 50000 --seconds 60",
});
const Registration<Verify> kVerify({
    .name = "bench verify",
    .summary = "Check all the game data on every node. Exits with 3 if any is wrong.",
    .example = "lockstep bench verify --nodes 127.0.0.1:6379,127.0.0.1:6380",
});

}  // namespace
}  // namespace lockstep::cli
