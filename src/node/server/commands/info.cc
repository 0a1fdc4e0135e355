#include "node/server/commands/info.h"

#include <absl/strings/ascii.h>

#include "common/io/address.h"
#include "node/commands/arguments.h"
#include "node/server/clients.h"
#include "node/server/commands/sentinel.h"

namespace lockstep::server {
namespace {

constexpr View kSections[] = {"server",  "clients",      "memory",     "persistence",  "stats",    "replication", "cpu",
                              "cluster", "commandstats", "errorstats", "latencystats", "lockstep", "keyspace"};

constexpr View kSentinelSections[] = {"server", "clients", "stats", "cpu", "lockstep", "sentinel"};

Bytes human(uint64_t bytes) { return fmt::format("{:.2f}M", static_cast<double>(bytes) / kMiB); }

Instant asked_at(const Call& call) {
  if (call.inside != nullptr) return Instant::max();  // it follows the rest of its transaction
  const Duration waited = call.connection.waited();
  return call.clients.loop.now() - waited;
}

class Report {
 public:
  explicit Report(const Call& call)
      : call_(call), clients_(call.clients), figures_(figures_of(clients_, asked_at(call))) {
    std::ranges::copy(clients_.backend.figures(), std::back_inserter(figures_));
  }

  std::vector<View> sections() const {
    if (call_.session.port == Port::kSentinel) return {std::begin(kSentinelSections), std::end(kSentinelSections)};
    std::vector<View> names(std::begin(kSections), std::end(kSections));
    for (const machine::Figure& figure : figures_) {
      if (std::ranges::count(names, figure.section) == 0) names.insert(names.end() - 1, figure.section);
    }
    return names;
  }

  void add(View section) {
    Bytes title(section == "cpu" ? "CPU" : section);
    title.front() = absl::ascii_toupper(title.front());
    text_ += fmt::format("{}# {}\r\n", text_.empty() ? "" : "\r\n", title);
    add_words(section);
    for (const machine::Figure& figure : figures_) {
      if (figure.section != section) continue;
      line(figure.name, figure.value);
      if (figure.name == "used_memory") line("used_memory_rss", figure.value);
      if (figure.name == "used_memory" || figure.name == "used_memory_peak" || figure.name == "maxmemory")
        line(fmt::format("{}_human", figure.name), human(figure.value));
    }
  }

  const Bytes& text() const { return text_; }

 private:
  template <typename T>
  void line(View name, const T& value) {
    fmt::format_to(std::back_inserter(text_), "{}:{}\r\n", name, value);
  }

  void add_role() {
    const std::optional<io::Address> master = master_of_replica(call_);
    line("role", master ? "slave" : "master");
    if (!master) return;
    line("master_host", master->host);
    line("master_port", master->port);
    line("master_link_status", clients_.read_refusal() ? "down" : "up");
    line("slave_repl_offset", clients_.backend.shown());
  }

  void add_words(View section) {
    machine::Backend& backend = clients_.backend;
    const Port port = call_.session.port;
    if (section == "server") {
      line("redis_version", kRedisVersion);
      line("server_name", "lockstep");
      line("lockstep_version", LOCKSTEP_VERSION);
      line("redis_mode", mode_of(port));
      line("os", "Linux");
      line("arch_bits", 8 * sizeof(void*));
      line("run_id", hex_id(clients_.run_id));
      line("tcp_port", io::Address::parse(clients_.options.listen[port]).value_or(io::Address{}).port);
      line("server_time_usec", clients_.loop.wall_ms() * 1000);
    } else if (section == "memory") {
      line("maxmemory_policy", "noeviction");
      line("mem_fragmentation_ratio", "1.00");  // since used_memory is the resident size
    } else if (section == "stats") {
      line("evicted_keys", 0);
    } else if (section == "persistence") {
      line("loading", clients_.read_refusal() == machine::Refusal::kLoading ? 1 : 0);
      text_ += "async_loading:0\r\nrdb_bgsave_in_progress:0\r\naof_enabled:1\r\naof_rewrite_in_progress:0\r\n";
    } else if (section == "replication") {
      add_role();
      line("connected_slaves", 0);
      line("master_replid", hex_id(backend.cluster()));
      line("master_repl_offset", backend.shown());
    } else if (section == "cluster") {
      line("cluster_enabled", port == Port::kCluster ? 1 : 0);
    } else if (section == "sentinel") {
      text_ += sentinel_info(call_);
    } else if (section == "lockstep") {
      line("state", name_of(call_.clients.liveness.own_state()));
      line("applied_position", backend.shown());
      line("cluster_id", fmt::format("{:016x}", backend.cluster()));
      line("incarnation", backend.incarnation());
    } else if (section == "commandstats") {
      add_commands();
    } else if (section == "latencystats") {
      add_latencies();
    } else if (section == "cpu") {
      add_cpu();
    } else if (section == "errorstats") {
      add_errors();
    } else if (section == "keyspace") {
      add_databases();
    }
  }

  void add_commands() {
    clients_.routes.each_tally([&](const commands::Command& command, const Tally& tally) {
      if (tally.calls + tally.rejected == 0) return;
      const double mean_us =
          static_cast<double>(tally.total_us) / static_cast<double>(std::max<uint64_t>(tally.timed, 1));
      line(fmt::format("cmdstat_{}", command.name),
           fmt::format("calls={},usec={},usec_per_call={:.2f},rejected_calls={},failed_calls={}", tally.calls,
                       tally.total_us, mean_us, tally.rejected, tally.failed));
    });
  }

  void add_latencies() {
    clients_.routes.each_tally([&](const commands::Command& command, const Tally& tally) {
      if (tally.timed == 0) return;
      line(fmt::format("latency_percentiles_usec_{}", command.name),
           fmt::format("p50={:.3f},p99={:.3f},p99.9={:.3f}", tally.quantile_us(0.5), tally.quantile_us(0.99),
                       tally.quantile_us(0.999)));
    });
  }

  void add_cpu() {
    const io::CpuTime used = clients_.options.cpu_time();
    line("used_cpu_sys", fmt::format("{:.6f}", used.system / 1.0s));
    line("used_cpu_user", fmt::format("{:.6f}", used.user / 1.0s));
  }

  void add_errors() {
    for (const auto& [code, count] : clients_.counters.errors_by_code)
      line("errorstat_" + code, fmt::format("count={}", count));
  }

  void add_databases() {
    for (int database = 0; database < clients_.backend.settings().databases; ++database) {
      const machine::DatabaseSize size = clients_.backend.database_size(database);
      if (size.keys > 0)
        line(fmt::format("db{}", database), fmt::format("keys={},expires={},avg_ttl=0", size.keys, size.deadlines));
    }
  }

  const Call& call_;
  Clients& clients_;
  std::vector<machine::Figure> figures_;
  Bytes text_;
};

void info(Call& call) {
  const auto asked = [&](View word) {
    return std::ranges::any_of(call.args.subspan(1), [&](View arg) { return commands::is_word(arg, word); });
  };
  const bool all = asked("all") || asked("everything");
  const bool usual = call.args.size() == 1 || asked("default");
  Report report(call);
  for (const View section : report.sections()) {
    if (all || asked(section) || (usual && section != "commandstats" && section != "latencystats")) report.add(section);
  }
  call.reply().verbatim(report.text());
}

void role(Call& call) {
  resp::Reply reply = call.reply();
  if (call.session.port == Port::kSentinel) {
    reply.array(2);
    reply.bulk("sentinel");
    reply.array(1);
    return reply.bulk(MasterName::kPlain);
  }
  if (const std::optional<io::Address> master = master_of_replica(call)) {
    reply.array(5);
    reply.bulk("slave");
    reply.bulk(master->host);
    reply.integer(master->port);
    reply.bulk(call.clients.read_refusal() ? "connect" : "connected");
    return reply.integer(static_cast<int64_t>(call.clients.backend.shown()));
  }
  reply.array(3);
  reply.bulk("master");
  reply.integer(static_cast<int64_t>(call.clients.backend.shown()));
  reply.array(0);
}

void memory_stats(Call& call) {
  std::vector<machine::Figure> figures = call.clients.backend.figures();
  std::ranges::copy(figures_of(call.clients), std::back_inserter(figures));
  std::erase_if(figures, [](const machine::Figure& figure) { return figure.section != "memory"; });
  Fields fields(call.reply(), figures.size());
  for (const machine::Figure& figure : figures) fields.integer(figure.name, figure.value);
}

void list_modules(Call& call) { call.reply().array(0); }

// Every acknowledged write is saved already.
void save(Call& call) { call.reply().ok(); }
void last_save(Call& call) { call.reply().integer(call.clients.loop.wall_ms() / 1000); }

}  // namespace

std::vector<machine::Figure> figures_of(Clients& clients, Instant asked_at) {
  const Clients::Totals& totals = clients.totals(asked_at);
  const Counters& counters = clients.counters;
  const auto uptime = static_cast<uint64_t>((clients.loop.now() - clients.started) / 1s);
  const auto topics = [&](TopicKind kind) { return clients.pubsub.topics(kind).size(); };
  return {{"server", "uptime_in_seconds", uptime},
          {"server", "uptime_in_days", uptime / (24h / 1s)},
          {"clients", "connected_clients", clients.connection_count()},
          {"clients", "maxclients", clients.options.connections_max},
          {"clients", "blocked_clients", totals.blocked},
          {"clients", "total_blocking_keys", clients.waiters.awaited_keys(false)},
          {"clients", "total_blocking_keys_on_nokey", clients.waiters.awaited_keys(true)},
          {"clients", "pubsub_clients", clients.pubsub.clients()},
          {"clients", "tracking_clients", clients.tracker.clients()},
          {"clients", "requests_in_flight", clients.requests_in_flight()},
          {"memory", "maxmemory", clients.options.memory_bytes},
          {"memory", "mem_clients_normal", clients.memory.budget().used()},
          {"memory", "maxmemory_clients", clients.memory.budget().total()},
          {"stats", "total_connections_received", counters.connections, true},
          {"stats", "total_commands_processed", counters.commands, true},
          {"stats", "instantaneous_ops_per_sec", clients.commands_per_second()},
          {"stats", "total_net_input_bytes", counters.input_bytes, true},
          {"stats", "total_net_output_bytes", totals.output_bytes, true},
          {"stats", "rejected_connections", counters.rejected_connections, true},
          {"stats", "evicted_clients", counters.evicted, true},
          {"stats", "acl_access_denied_auth", counters.failed_logins, true},
          {"stats", "denied_commands", clients.denials.commands(), true},
          {"stats", "total_error_replies", counters.errors, true},
          {"stats", "refused_commands", counters.refused, true},
          {"stats", "writes", counters.writes, true},
          {"stats", "write_wait_us", counters.write_wait_us, true},
          {"stats", "slow_writes", counters.slow_writes, true},
          {"lockstep", "client_threads", clients.threads.in_use()},
          {"lockstep", "connections_on_threads", clients.threads.connections()},
          {"lockstep", "connections_returned", counters.returned, true},
          {"lockstep", "connections_fetched", counters.fetched, true},
          {"lockstep", "unplaced_subscriptions", counters.unplaced_subscriptions, true},
          {"lockstep", "passed_reads", counters.passed_reads, true},
          {"lockstep", "repeated_reads", counters.repeated_reads, true},
          {"lockstep", "snapshot_reads", counters.snapshot_reads, true},
          {"stats", "in_doubt_reads", counters.reads_in_doubt, true},
          {"stats", "in_doubt_writes", counters.in_doubt, true},
          {"stats", "tracking_total_keys", clients.tracker.keys()},
          {"stats", "tracking_total_items", clients.tracker.items()},
          {"stats", "tracking_total_prefixes", clients.tracker.prefixes()},
          {"stats", "pubsub_channels", topics(TopicKind::kChannel)},
          {"stats", "pubsub_patterns", topics(TopicKind::kPattern)},
          {"stats", "pubsubshard_channels", topics(TopicKind::kShardChannel)}};
}

Bytes hex_id(uint64_t seed) {
  Rng rng(seed);
  Bytes digits;
  while (digits.size() < 40) digits += fmt::format("{:08x}", static_cast<uint32_t>(rng()));
  return digits;
}

Bytes own_node_id(Clients& clients) {
  const feed::Member* own = clients.locator.own_member();
  if (own == nullptr) refuse("ERR this node has not joined the cluster yet");
  return Locator::id_of(*own);
}

std::optional<io::Address> master_of_replica(const Call& call) {
  if (call.session.port != Port::kCluster) return std::nullopt;
  return call.clients.locator.master_elsewhere(host_of(call.connection.socket()));
}

View mode_of(Port port) {
  return port == Port::kSentinel ? "sentinel" : port == Port::kCluster ? "cluster" : "standalone";
}

std::vector<Handler> info_handlers() {
  return {{"info", info, kShowsCluster}, {"role", role}, {"memory|stats", memory_stats},
          {"module|list", list_modules}, {"save", save}, {"lastsave", last_save}};
}

}  // namespace lockstep::server
