#include "node/monitor/pages.h"

#include <absl/strings/str_replace.h>

#include <array>
#include <ctime>
#include <functional>

#include "common/io/read_timer.h"
#include "log/raft/leader.h"
#include "node/machine/instruments/instruments.h"

namespace lockstep::monitor {
namespace {

constexpr int kUnavailable = 503;
constexpr std::array kStates{feed::NodeState::kCatchingUp, feed::NodeState::kServing, feed::NodeState::kCutOff,
                             feed::NodeState::kDiverged};

double seconds(uint64_t micros) { return static_cast<double>(micros) / 1e6; }

Bytes address_label(const Bytes& address) {
  return fmt::format("{{address=\"{}\"}}",
                     absl::StrReplaceAll(address, {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}}));
}

class Metrics {
 public:
  explicit Metrics(View prefix) : prefix_(prefix) {
    gauge("version", 1, fmt::format("{{version=\"{}\"}}", LOCKSTEP_VERSION));
    counter("cpu_seconds", static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  }

  void gauge(View name, auto value, View labels = {}) { add(name, "gauge", labels, +value); }
  void counter(View name, auto value, View labels = {}) {
    add(fmt::format("{}_total", name), "counter", labels, value);
  }
  template <typename Buckets>  // a Histogram, or a server::Tally
  void histogram(View name, const Buckets& tally) {
    text_ += fmt::format("# TYPE {}_{} histogram\n", prefix_, name);
    uint64_t count = 0;
    for (size_t bucket = 0; bucket < tally.buckets.size(); ++bucket) {
      const bool last = bucket + 1 == tally.buckets.size();
      const Bytes bound = last ? "+Inf" : fmt::format("{}", seconds(Buckets::bound_us(bucket)));
      text_ += fmt::format("{}_{}_bucket{{le=\"{}\"}} {}\n", prefix_, name, bound, count += tally.buckets[bucket]);
    }
    text_ += fmt::format("{0}_{1}_sum {2}\n{0}_{1}_count {3}\n", prefix_, name, seconds(tally.total_us), count);
  }
  Page page() { return {.text = std::move(text_)}; }

 private:
  void add(View name, View type, View labels, auto value) {
    if (std::exchange(last_name_, name) != name) text_ += fmt::format("# TYPE {}_{} {}\n", prefix_, name, type);
    text_ += fmt::format("{}_{}{} {}\n", prefix_, name, labels, value);
  }

  View prefix_;
  Bytes last_name_;
  Bytes text_;
};

void add_commands(Metrics& metrics, const server::Server& server) {
  using server::Tally;
  const auto tallies = server.tallies();
  const auto by_command = [&](View name, auto figure) {
    for (const auto& [command, tally] : tallies) {
      metrics.counter(name, std::invoke(figure, tally), fmt::format("{{command=\"{}\"}}", command->name));
    }
  };
  by_command("command_calls", &Tally::calls);
  by_command("command_rejections", &Tally::rejected);
  by_command("command_failures", &Tally::failed);
  by_command("command_seconds", [](const Tally& tally) { return seconds(tally.total_us); });

  Tally reads;
  Tally writes;
  for (const auto& [command, tally] : tallies) {
    if (command->has(commands::kBlocking)) continue;
    if (command->has(commands::kWrite) || command->name == "exec") {
      writes += tally;
    } else if (command->has(commands::kRead)) {
      reads += tally;
    }
  }
  metrics.histogram("read_seconds", reads);
  metrics.histogram("write_seconds", writes);
}

void add_contents(Metrics& metrics, const machine::Backend& node, std::span<const machine::Figure> figures) {
  const auto by_database = [&](View name, uint64_t machine::DatabaseSize::* count) {
    for (int database = 0; database < node.settings().databases; ++database) {
      const machine::DatabaseSize size = node.database_size(database);
      if (database == 0 || size.keys > 0) metrics.gauge(name, size.*count, fmt::format("{{db=\"{}\"}}", database));
    }
  };
  by_database("keys", &machine::DatabaseSize::keys);
  by_database("expiring_keys", &machine::DatabaseSize::deadlines);
  const auto stored = std::ranges::find(figures, "stored_bytes", &machine::Figure::name);
  const auto limit = std::ranges::find(figures, "stored_limit_bytes", &machine::Figure::name);
  if (stored == figures.end() || limit == figures.end()) return;  // while it replaces its copy
  metrics.gauge("fullness_ratio", static_cast<double>(stored->value) / static_cast<double>(limit->value));
}

void add_timings(Metrics& metrics, const machine::Instruments& instruments) {
  metrics.histogram("write_at_node_seconds", instruments.stages.at_node);
  metrics.histogram("write_round_seconds", instruments.stages.round);
  metrics.histogram("write_apply_seconds", instruments.stages.apply);
  metrics.histogram("disk_read_seconds", io::read_times());
  metrics.gauge("distance_seconds", seconds(instruments.distance.round_trip().count()));
}

double days_until(std::optional<UnixMs> time) {
  if (!time) return std::numeric_limits<double>::infinity();
  return (std::chrono::milliseconds(*time) - std::chrono::seconds(std::time(nullptr))) /
         std::chrono::duration<double, std::chrono::days::period>(1);
}

Page node_metrics(machine::Backend& node, const server::Server& server, std::optional<UnixMs> certificate_expiry) {
  Metrics metrics("lockstep_node");
  const feed::NodeState now = server.state();
  for (const feed::NodeState state : kStates) {
    metrics.gauge("state", state == now, fmt::format("{{state=\"{}\"}}", feed::name_of(state)));
  }
  metrics.gauge("applied_position", node.applied());
  metrics.gauge("certificate_days_left", days_until(certificate_expiry));
  add_commands(metrics, server);
  add_timings(metrics, node.instruments());
  const std::vector<machine::Figure> nodes_figures = node.figures();
  add_contents(metrics, node, nodes_figures);
  for (const std::vector<machine::Figure>& figures : {nodes_figures, server.figures()}) {
    for (const machine::Figure& figure : figures) {
      const View name = figure.name.substr(figure.name.starts_with("total_") ? View("total_").size() : 0);
      figure.counter ? metrics.counter(name, figure.value) : metrics.gauge(name, figure.value);
    }
  }
  return metrics.page();
}

View trouble_of(const log::Standing& standing) {
  if (standing.cluster == 0) return "empty";
  if (!standing.trusted) return "recovering";
  return standing.leader.empty() ? "no leader" : "";
}

// Only the leader hears from every node.
void add_absences(Metrics& metrics, const log::Standing& standing) {
  const auto add = [&](const Bytes& address, bool absent) {
    metrics.gauge("node_absent", absent, address_label(address));
  };
  for (const log::NodeStanding& node : standing.nodes)
    add(node.member.peer_address, standing.leads() && node.holder && !node.is_heard());
  for (const Bytes& address : standing.dropped.value_or(std::vector<Bytes>())) add(address, true);
}

// Likewise, so the others say 0.
void add_lags(Metrics& metrics, const log::Standing& standing, const raft::Leader* leader) {
  for (const raft::Address& address : standing.replicas) {
    Position stored = standing.commit;
    if (leader != nullptr) {
      const auto peer = std::ranges::find(leader->peers(), address, &raft::Leader::Peer::address);
      if (peer != leader->peers().end()) stored = std::min(stored, peer->stored);
    }
    metrics.gauge("follower_lag_entries", standing.commit - stored, address_label(address));
  }
}

Page replica_metrics(log::Replica& replica) {
  const log::Standing standing = replica.standing(true);
  Metrics metrics("lockstep_log");
  metrics.gauge("ready", trouble_of(standing).empty());
  metrics.gauge("leads", standing.leads());
  metrics.gauge("replicas", standing.replicas.size());
  metrics.gauge("first_position", standing.first);
  metrics.gauge("commit_position", standing.commit);
  metrics.gauge("bytes", standing.log_bytes);
  metrics.gauge("retain_bytes", standing.retain_bytes);
  metrics.gauge("full", standing.full);
  metrics.gauge("wall_clock_seconds", static_cast<double>(standing.wall_time) / 1000);
  metrics.gauge("backed_up_to_seconds", static_cast<double>(standing.backed_up_to) / 1000);
  add_absences(metrics, standing);
  add_lags(metrics, standing, replica.consensus() != nullptr ? replica.consensus()->leader() : nullptr);
  metrics.histogram("sync_seconds", replica.sync_times());

  const log::Counters& counters = standing.counters;
  metrics.counter("terms_led", counters.terms_led);
  metrics.counter("proposals", counters.proposals);
  metrics.counter("entries_written", counters.entries_written);
  metrics.counter("bytes_written", counters.bytes_written);
  metrics.counter("syncs", counters.syncs);
  metrics.counter("disk_reads", counters.disk_reads);
  metrics.counter("bytes_replicated", counters.bytes_replicated);
  metrics.counter("trims", counters.trims);
  return metrics.page();
}

}  // namespace

HttpServer::Pages node_pages(machine::Backend& node, const server::Server& server, const bool& stopping,
                             const std::optional<UnixMs>& certificate_expiry) {
  HttpServer::Pages pages;
  pages["/metrics"] = [&] { return node_metrics(node, server, certificate_expiry); };
  pages["/ready"] = [&]() -> Page {
    if (stopping) return {kUnavailable, "stopping\n"};
    const feed::NodeState state = server.state();
    if (state == feed::NodeState::kServing) return {.text = "ready\n"};
    return {kUnavailable, fmt::format("{}\n", feed::name_of(state))};
  };
  return pages;
}

HttpServer::Pages replica_pages(log::Replica& replica) {
  HttpServer::Pages pages;
  pages["/metrics"] = [&] { return replica_metrics(replica); };
  pages["/ready"] = [&]() -> Page {
    const View trouble = trouble_of(replica.standing(false));
    if (trouble.empty()) return {.text = "ready\n"};
    return {kUnavailable, fmt::format("{}\n", trouble)};
  };
  return pages;
}

}  // namespace lockstep::monitor
