// `lockstep node`: one data node.
#include "node/member/node.h"

#include <fmt/ranges.h>

#include "common/base/logging.h"
#include "common/base/size.h"
#include "common/io/directory_id.h"
#include "common/io/index_memory.h"
#include "common/io/memory.h"
#include "common/io/room.h"
#include "common/io/socket_memory.h"
#include "node/monitor/pages.h"
#include "node/server/server.h"
#include "tools/cli/crash_record.h"
#include "tools/cli/directory.h"
#include "tools/cli/memento_file.h"
#include "tools/cli/process.h"
#include "tools/cli/skipping.h"
#include "tools/cli/verb.h"

namespace lockstep::cli {
namespace {

// Started again, a removed node would join again, and a replaced one would replace its successor.
constexpr int kTurnedAway = 3;
constexpr size_t kConnectionsMax = 131072;  // some commands walk them all
constexpr uint64_t kDiskBytesMin = 16 * kMiB;
constexpr uint64_t kUnsentShareOfMemory = 16;  // in the kernel, for clients that do not read
constexpr uint64_t kSpoolShareOfDisk = 16;     // the store leaves an eighth free

class Node final : public Verb {
 public:
  void declare(Flags& flags) override {
    options_.self.disk_bytes = 10 * kGiB;
    flags.path("--dir", options_.directory, "Where this node keeps its copy of the data.").required();
    flags.address("--listen", serving_.listen.plain, "For clients.").required();
    flags.address("--peer-listen", peer_listen_, "For other members. It is also this node's identity.").required();
    // Gains strict reads by a change of address alone. Off, as it takes a port, and each read a barrier: pooled clients
    // get 82 to 94% of the plain rate (journal/cost-of-the-fixes.md). Turn it on for clients that must see every other
    // node's writes, or on machines that may be frozen (journal/bugs/frozen-node-gives-stale-reads.md).
    flags.address("--strict-listen", serving_.listen.strict, "For clients whose every read is strict.");
    // These two let a client find a node, and another after a fault. Off, as each takes a port, and their clients read
    // strictly. Turn one on for libraries in that mode (journal/one-node-to-a-client.md).
    flags.address("--sentinel-listen", serving_.listen.sentinel, "For clients that ask a Sentinel for a strict port.");
    flags.address("--cluster-listen", serving_.listen.cluster, "For clients in cluster mode.");
    flags.size("--memory", options_.memory_bytes, "Bounds the whole process.", keyspace::kMemoryBytesMin);
    // Gains cold reads on little data. Off, as it leaves memory unused; the loss was not measured. Turn it on only for
    // trials (journal/bugs/backlog-is-read-one-record-at-a-time.md).
    flags.size("--cache", options_.cache_bytes_max, "Keeps the cache below this, to try cold reads on little data.",
               kMiB);
    flags.size("--disk", options_.self.disk_bytes, "Bounds all that it keeps in its directory.", kDiskBytesMin);
    // Gains fewer streams between zones, by an amount that was not measured. Off, as only the operator knows the zones.
    // Turn it on when nodes are in several (journal/relay-tree.md).
    flags.text("--zone", options_.self.zone, "Nodes of one zone pass the log on among themselves.");
    // Gains a slow disk to try, and no speed. Off, as every cold read waits that long. Turn it on only for trials
    // (journal/pipelines.md).
    flags.integer("--read-delay-ms", read_delay_ms_, "Adds this wait to every cold read, to try a slow disk.", 0,
                  10000);
    // Gains a way past an operation that crashes every node, which has no figure. Off, as it drops that operation, and
    // no node serves until all have crashed on it. Turn it on only for the operation that such a crash names
    // (journal/skip-only-what-crashes.md).
    declare_skip(flags, options_.skips.wanted, "Operations that crash every node. Give every node the same list.");
    // Gains a skip although a node may have got past the operation, which has no figure. Off, as writes that it
    // answered may then do something else. Turn it on only with the positions that the refusal of --skip names
    // (journal/skip-only-what-crashes.md).
    declare_give_up(flags, options_.skips);
    process_.declare(flags, Process::Role::kNode);
  }

  Result<int> run() override {
    ignore_hangups();
    RETURN_IF_ERROR(check_memory());
    const Result<std::optional<int>> ending = try_skips(options_.skips);
    RETURN_IF_ERROR(ending.status());
    if (*ending) return **ending;
    RETURN_IF_ERROR(process_.open());
    RETURN_IF_ERROR(complete_options());
    RETURN_IF_ERROR(check_use(process_.env().disk, options_.directory, Use::kNode));
    RETURN_IF_ERROR(process_.env().disk.make_directory(options_.directory));
    RETURN_IF_ERROR(fit_to_file_system());
    const Result<uint64_t> directory_id = io::lock_id(options_.directory);
    RETURN_IF_ERROR(directory_id.status());
    options_.directory_id = *directory_id;
    options_.memento = &map_node_memento(*directory_id);
    log_info("data node {} starts, release {}, for clients at {}; it serves once the log at {} has a leader",
             options_.self.peer_address, LOCKSTEP_VERSION, options_.self.client_address,
             fmt::join(options_.replicas, ","));
    keep_crash_record(process_.env().disk, options_.directory, options_.skips);
    explain_crashes();
    io::Env& env = process_.env();
    env.disk.warn_of_lacks();
    Status fatal;
    Task give_up;
    node::Node node(env, process_.endpoint(), options_, [&](const Status& cause) {
      fatal.Update(cause);
      if (give_up) std::exchange(give_up, nullptr)();
    });
    serving_.on_memory = [&](size_t unseen_bytes) { node.make_room_for_clients(unseen_bytes); };
    server::Server server(env, node, serving_);
    give_up = [&] { node.leave([&] { server.drain([&] { env.loop.stop(1); }); }); };
    // Every port first: a process that cannot have them must not replace the member that does.
    RETURN_IF_ERROR(process_.endpoint().listen(peer_listen_));
    RETURN_IF_ERROR(server.start());
    const auto http =
        process_.serve_http(monitor::node_pages(node, server, process_.stopping(), process_.certificate_expiry()));
    RETURN_IF_ERROR(http.status());
    RETURN_IF_ERROR(node.start());
    const int status = process_.run([&] { server.drain([&] { node.stop([&] { env.loop.stop(0); }); }); });
    node.detach();
    if (!absl::IsCancelled(fatal)) return fatal.ok() ? Result<int>(status) : fatal;
    fmt::print(stderr, "lockstep node: {}\n", message_of(fatal));
    return kTurnedAway;
  }

 private:
  // The cache grows into all of --memory, so the kernel would end this node, and the others with it.
  Status check_memory() const {
    const uint64_t limit = io::memory_limit_bytes();
    if (options_.memory_bytes <= limit) return {};
    return misuse("--memory {} is above the limit of this process's cgroup, {}: lower the flag, or raise the limit",
                  format_size(options_.memory_bytes), format_size(limit / kMiB * kMiB));
  }

  // The cluster takes as much data as its nodes say that they can hold.
  Status fit_to_file_system() {
    const Bytes store = options_.directory + "/store";  // which may be a file system of its own
    const Result<uint64_t> size =
        io::file_system_bytes(process_.env().disk.list(store).ok() ? store : options_.directory);
    RETURN_IF_ERROR(size.status());
    uint64_t& disk_bytes = options_.self.disk_bytes;
    if (const uint64_t usable = std::max(*size / kMiB * kMiB, kDiskBytesMin); usable < disk_bytes) {
      log_warning("the file system of {} is smaller than --disk {}, so this node goes by --disk {}", options_.directory,
                  format_size(disk_bytes), format_size(usable));
      disk_bytes = usable;
    }
    serving_.spool_bytes = disk_bytes / kSpoolShareOfDisk;
    return {};
  }

  Status complete_options() {
    const Result<Bytes> peer = process_.member_address(peer_listen_);
    RETURN_IF_ERROR(peer.status());
    for (const server::Port port : server::kPorts) {
      if (serving_.listen[port].empty()) continue;
      const Result<Bytes> advertised = process_.client_address(serving_.listen[port]);
      RETURN_IF_ERROR(advertised.status());
      serving_.advertised[port] = *advertised;
    }
    options_.self.peer_address = *peer;
    options_.self.client_address = serving_.advertised.plain;
    options_.replicas = process_.replicas();
    options_.read_delay = std::chrono::milliseconds(read_delay_ms_);
    options_.memory_in_use = [](size_t wanted_bytes) {
      const size_t in_sockets = io::socket_memory_bytes();
      return in_sockets + io::resident_bytes(wanted_bytes - std::min(wanted_bytes, in_sockets));
    };
    // A small node has no memory to leave unused.
    io::IndexMemory::of_process().set_limit((options_.memory_bytes - std::min(options_.memory_bytes, 64 * kMiB)) / 12);
    options_.room_for = io::room_for;
    options_.allocated_much = io::allocated_much;
    serving_.cpu_time = io::cpu_time;
    serving_.password_file = process_.password_file();
    serving_.memory_bytes = options_.memory_bytes;
    fit_clients_to_memory();
    serving_.spool_path = options_.directory + "/spool";
    serving_.log_replicas = options_.replicas.size();
    return {};
  }

  void fit_clients_to_memory() {
    constexpr size_t kBytesWithoutClients = 48 * kMiB;
    constexpr size_t kBytesPerBusyConnection = 12 * kKiB;  // with its socket in the kernel
    constexpr size_t kBytesForTls = 40 * kKiB;             // its session, and a record that has partly arrived
    const size_t connection_bytes = kBytesPerBusyConnection + (process_.serves_tls() ? kBytesForTls : 0);
    const size_t memory = options_.memory_bytes;
    io::limit_unsent_bytes(memory / kUnsentShareOfMemory);
    serving_.request_limits = serving_.transaction_limits = server::request_limits_in(memory);
    serving_.buffer_bytes = std::max<size_t>(2 * serving_.request_limits.bytes, memory / 16);
    serving_.connections_max = std::min((memory - kBytesWithoutClients) / connection_bytes,
                                        std::clamp(memory / (256 * kKiB), serving_.connections_max, kConnectionsMax));
  }

  Process process_;
  node::Options options_;
  server::Options serving_;
  Bytes peer_listen_;
  int read_delay_ms_ = 0;
};

const Registration<Node> kNode({.name = "node",
                                .summary = "Run one data node.",
                                .example = "lockstep node --dir data/node0 --listen 127.0.0.1:6379 --peer-listen "
                                           "127.0.0.1:7100 --log 127.0.0.1:7000,127.0.0.1:7001,127.0.0.1:7002"});

}  // namespace
}  // namespace lockstep::cli
