// `lockstep up`: a whole cluster on this machine, each member a child process.
#include <fmt/format.h>

#include <cerrno>
#include <csignal>
#include <set>

#include "common/base/logging.h"
#include "common/base/size.h"
#include "common/io/children.h"
#include "common/io/files.h"
#include "common/io/system.h"
#include "node/data/keyspace/capacity.h"
#include "tools/cli/verb.h"

namespace lockstep::cli {
namespace {

constexpr Duration kProbeGap = 25ms;
constexpr Duration kStopLimit = 10s;
constexpr View kLayoutFile = "layout";

struct Plan {
  Bytes directory;
  int logs = 3;
  int nodes = 3;
  int port = 6379;
  uint64_t memory_bytes = 256 * kMiB;
  uint64_t disk_bytes = 10 * kGiB;
  uint64_t retain_bytes = 2 * kGiB;

  // The ports after the nodes' own, in runs. Replicas keep theirs for good, so those depend on nothing but `layout`.
  enum class Port : uint8_t { kClient, kStrict, kPeer, kSentinel, kCluster };
  Bytes node_address(Port kind, int node) const {
    return at((static_cast<int>(kind) * nodes) + (kind > Port::kPeer ? logs : 0) + node);
  }
  Bytes replica_address(int replica) const { return at((3 * nodes) + replica); }
  int port_count() const { return (5 * nodes) + logs; }
  Bytes layout() const { return fmt::format("--logs {} --nodes {} --port {}", logs, nodes, port); }

  Bytes replica_list() const {
    Bytes list;
    for (int replica = 0; replica < logs; ++replica) list += (replica == 0 ? "" : ",") + replica_address(replica);
    return list;
  }
  Bytes at(int offset) const { return fmt::format("127.0.0.1:{}", port + offset); }
};

// Asks a node, again and again, until it says that it serves.
class Probe final : io::Socket::Handler {
 public:
  Probe(io::Env& env, Bytes address, Task serving)
      : serving_(std::move(serving)), ask_(env.loop.alarm([this, &env, address = std::move(address)] {
          if (!socket_) (socket_ = env.network.connect(address))->start(*this);
          heard_.clear();
          socket_->output() += "INFO lockstep\r\n";
        })) {
    ask_->after(kProbeGap);
  }

 private:
  void on_data(View bytes) override {
    if (heard_.append(bytes).find("state:serving") == Bytes::npos) return ask_->after(kProbeGap);
    socket_.reset();
    ask_->cancel();
    serving_();
  }
  void on_closed(const Status& /*cause*/) override {
    socket_.reset();
    ask_->after(kProbeGap);
  }

  Task serving_;
  std::unique_ptr<io::Alarm> ask_;
  std::unique_ptr<io::Socket> socket_;
  Bytes heard_;
};

class LocalCluster {
 public:
  explicit LocalCluster(const Plan& plan) : plan_(plan) {}

  Result<int> run() {
    RETURN_IF_ERROR(claim_directory());
    for (int offset = 0; offset < plan_.port_count(); ++offset) {
      const Status free = env_.network.listen(plan_.at(offset), io::Traffic::kMembers, nullptr).status();
      if (!free.ok()) return failure("{}; choose another range with --port", message_of(free));
    }
    for (const int signal : {SIGINT, SIGTERM}) system_->on_signal(signal, [this] { stop({}); });
    // The members would outlive a terminal that closes. Under `nohup` that is wanted.
    if (std::signal(SIGHUP, SIG_IGN) != SIG_IGN) system_->on_signal(SIGHUP, [this] { stop({}); });
    start_members();
    if (!formed_) form();
    system_->run();
    RETURN_IF_ERROR(outcome_);
    return 0;
  }

 private:
  Status claim_directory() {
    RETURN_IF_ERROR(env_.disk.make_directory(plan_.directory));
    RETURN_IF_ERROR(env_.disk.lock_directory(plan_.directory));
    const Result<Bytes> layout = io::read_sealed(env_.disk, plan_.directory, kLayoutFile);
    if (absl::IsNotFound(layout.status())) return absl::OkStatus();
    RETURN_IF_ERROR(layout.status());
    if (*layout != plan_.layout()) {
      return failure("{} holds a cluster made with {}: give those, or another --dir", plan_.directory, *layout);
    }
    formed_ = true;
    return absl::OkStatus();
  }

  void start_members() {
    for (int replica = 0; replica < plan_.logs; ++replica) {
      start_member(replicas_, "log", replica,
                   {"--listen", plan_.replica_address(replica), "--retain", format_size(plan_.retain_bytes)});
    }
    for (int node = 0; node < plan_.nodes; ++node) {
      using enum Plan::Port;
      start_member(nodes_, "node", node,
                   {"--listen", plan_.node_address(kClient, node), "--strict-listen", plan_.node_address(kStrict, node),
                    "--sentinel-listen", plan_.node_address(kSentinel, node), "--cluster-listen",
                    plan_.node_address(kCluster, node), "--peer-listen", plan_.node_address(kPeer, node), "--memory",
                    format_size(plan_.memory_bytes), "--disk", format_size(plan_.disk_bytes)});
      probes_.push_back(std::make_unique<Probe>(env_, plan_.node_address(kClient, node), [this] { note_serving(); }));
    }
  }

  void start_member(std::set<io::Children::Id>& group, View verb, int index, std::vector<Bytes> arguments) {
    const Bytes directory = fmt::format("{}/{}{}", plan_.directory, verb, index);
    arguments.insert(arguments.begin(), {Bytes(verb), "--dir", directory, "--log", plan_.replica_list()});
    start(group, arguments, directory + ".log", [this, directory](const io::Children::Ending& ending) {
      const Bytes news = fmt::format("{} {}: {}", directory, ending.how, last_line(directory + ".log"));
      if (!ready_ || (nodes_.empty() && replicas_.empty())) return stop(failure("{}", news));
      log_warning("{}", news);  // the others carry on, which is worth seeing
    });
  }

  // An interrupted first run may have formed the cluster without noting it. Then `init` refuses and changes nothing.
  void form() {
    const Bytes output = plan_.directory + "/init.log";
    start(replicas_, {"init", "--log", plan_.replica_list()}, output, [this, output](const auto& ending) {
      if (!ending.succeeded) return log_warning("{}", last_line(output));
      note_formed();
    });
  }

  void note_formed() {
    if (std::exchange(formed_, true)) return;
    const Status noted = io::write_sealed(env_.disk, plan_.directory, kLayoutFile, plan_.layout());
    if (!noted.ok()) stop(noted);
  }

  void start(std::set<io::Children::Id>& group, const std::vector<Bytes>& arguments, View output,
             Callback<void(const io::Children::Ending&)> ended) {
    if (stopping_) return;
    auto id = children_.start(arguments, output, [this, &group, ended = std::move(ended)](const auto& ending) mutable {
      group.erase(ending.id);
      stopping_ ? stop_next_group() : ended(ending);
    });
    if (!id.ok()) return stop(id.status());
    group.insert(*id);
  }

  void note_serving() {
    if (++serving_ < plan_.nodes) return;
    note_formed();
    if (stopping_) return;
    ready_ = true;
    fmt::print("ready: {} log replicas and {} data nodes in {}\n", plan_.logs, plan_.nodes, plan_.directory);
    for (int node = 0; node < plan_.nodes; ++node) fmt::print("  redis-cli -p {}\n", plan_.port + node);
    fmt::print("  {} status --log {}\n", program_invocation_name, plan_.replica_list());
    print_ports("Strict reads", Plan::Port::kStrict);
    print_ports("Sentinels of the master name lockstep", Plan::Port::kSentinel);
    print_ports("Cluster mode", Plan::Port::kCluster);
    fmt::print("Ctrl-C stops them all.\n");
    std::ignore = std::fflush(stdout);
  }

  void print_ports(View use, Plan::Port kind) const {
    fmt::print("{}: {}", use, plan_.node_address(kind, 0));
    if (plan_.nodes > 1) fmt::print(" to {}", plan_.node_address(kind, plan_.nodes - 1));
    fmt::print("\n");
  }

  void stop(const Status& cause) {
    if (std::exchange(stopping_, true)) return;
    outcome_ = cause;
    stop_next_group();
  }

  // Nodes go first, because they need the log to finish the writes that they have taken.
  void stop_next_group() {
    std::set<io::Children::Id>& group = nodes_.empty() ? replicas_ : nodes_;
    if (group.empty()) return env_.loop.stop(0);
    if (std::exchange(signalled_, &group) == &group) return;
    signal_group(SIGTERM);
    signal_group(SIGCONT);
    impatience_->after(kStopLimit);
  }

  void signal_group(int signal) {
    for (const io::Children::Id id : *signalled_) children_.signal(id, signal);
  }

  Bytes last_line(const Bytes& path) const {
    Bytes text = io::read_file(env_.disk, path).value_or("");
    while (text.ends_with('\n')) text.pop_back();
    return fmt::format("{} (more in {})", text.substr(text.rfind('\n') + 1), path);
  }

  const Plan& plan_;
  std::unique_ptr<io::System> system_ = io::make_system();
  io::Env& env_ = system_->env();
  io::Children children_{*system_};
  std::set<io::Children::Id> replicas_;
  std::set<io::Children::Id> nodes_;
  std::set<io::Children::Id>* signalled_ = nullptr;
  std::vector<std::unique_ptr<Probe>> probes_;
  std::unique_ptr<io::Alarm> impatience_ = env_.loop.alarm([this] { signal_group(SIGKILL); });
  int serving_ = 0;
  bool formed_ = false;
  bool ready_ = false;
  bool stopping_ = false;
  Status outcome_;
};

class Up final : public Verb {
 public:
  void declare(Flags& flags) override {
    flags.path("--dir", plan_.directory, "Where the members keep their data and their output.").required();
    flags.integer("--logs", plan_.logs, "Log replicas.", 1, 9);
    flags.integer("--nodes", plan_.nodes, "Data nodes.", 1, 1000);
    flags.integer("--port", plan_.port, "The first node's port for clients; the other ports follow it.", 1, UINT16_MAX);
    flags.size("--memory", plan_.memory_bytes, "Memory for each data node.", keyspace::kMemoryBytesMin);
    flags.size("--disk", plan_.disk_bytes, "Disk space for each data node.", 1);
    flags.size("--retain", plan_.retain_bytes, "Disk space for each log replica's entries.", 1);
  }

  Result<int> run() override {
    if (plan_.port + plan_.port_count() - 1 > UINT16_MAX) {
      return misuse("--port {} is too high: this cluster needs {} ports", plan_.port, plan_.port_count());
    }
    return LocalCluster(plan_).run();
  }

 private:
  Plan plan_;
};

const Registration<Up> kUp({.name = "up",
                            .summary = "Run a whole cluster on this machine, until Ctrl-C.",
                            .example = "lockstep up --dir data --nodes 3 --port 6379"});

}  // namespace
}  // namespace lockstep::cli
