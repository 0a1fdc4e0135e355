// CONFIG. A setting belongs to the cluster and is changed through the log, belongs to this node, or is a fixed fact.
#include <absl/strings/ascii.h>

#include "common/base/glob.h"
#include "common/io/address.h"
#include "node/commands/arguments.h"
#include "node/machine/behaviour.h"
#include "node/server/clients.h"
#include "node/storage/cache/txn.h"

namespace lockstep::server {
namespace {

using Values = std::map<Bytes, Bytes, std::less<>>;

struct NodeSetting {
  View name;
  int64_t (*get)(const Clients&);
  void (*set)(Clients&, int64_t);
  int64_t least;
  int64_t most;
};

template <int64_t Diagnostics::Settings::* kValue>
constexpr NodeSetting diagnostic(View name, int64_t least, int64_t most) {
  return {name, [](const Clients& clients) { return clients.diagnostics.settings.*kValue; },
          [](Clients& clients, int64_t value) { clients.diagnostics.settings.*kValue = value; }, least, most};
}

constexpr NodeSetting kNodeSettings[] = {
    diagnostic<&Diagnostics::Settings::slower_than_us>("slowlog-log-slower-than", -1, INT64_MAX),
    diagnostic<&Diagnostics::Settings::slow_entries>("slowlog-max-len", 0, Diagnostics::kSlowEntriesMax),
    // Gains a history of delays for LATENCY; not measured, and with no journal entry. Off, as in Redis, since only the
    // operator knows what counts as slow. Turn it on to look for stalls.
    diagnostic<&Diagnostics::Settings::latency_threshold_ms>("latency-monitor-threshold", 0, INT32_MAX),
    {"tracking-table-max-keys", [](const Clients& clients) { return clients.tracker.keys_max(); },
     [](Clients& clients, int64_t keys) { clients.tracker.set_keys_max(keys); }, 0, INT64_MAX}};

// These tune workings of Redis that Lockstep does not share, so set-up scripts may set them, to no effect.
constexpr std::pair<View, View> kInertSettings[] = {
    {"hash-max-listpack-entries", "128"}, {"hash-max-listpack-value", "64"},    {"hash-max-ziplist-entries", "128"},
    {"hash-max-ziplist-value", "64"},     {"zset-max-listpack-entries", "128"}, {"zset-max-listpack-value", "64"},
    {"zset-max-ziplist-entries", "128"},  {"zset-max-ziplist-value", "64"},     {"set-max-intset-entries", "512"},
    {"set-max-listpack-entries", "128"},  {"set-max-listpack-value", "64"},     {"list-max-listpack-size", "-2"},
    {"list-max-ziplist-size", "-2"},      {"list-compress-depth", "0"},         {"stream-node-max-entries", "100"},
    {"stream-node-max-bytes", "4096"},    {"hll-sparse-max-bytes", "3000"},     {"activerehashing", "yes"},
    {"lazyfree-lazy-user-del", "no"},     {"lazyfree-lazy-user-flush", "no"},   {"lazyfree-lazy-server-del", "no"},
    {"lazyfree-lazy-expire", "no"},       {"lazyfree-lazy-eviction", "no"},     {"hz", "10"},
    {"lua-time-limit", "5000"},           {"busy-reply-threshold", "5000"}};

Values facts(const Call& call) {
  const Options& options = call.clients.options;
  const io::Address address = io::Address::parse(options.listen[call.session.port]).value_or(io::Address{});
  return {{"bind", address.host},
          {"port", fmt::to_string(address.port)},
          {"databases", fmt::to_string(call.clients.backend.settings().databases)},
          {"maxclients", fmt::to_string(options.connections_max)},
          {"maxmemory", fmt::to_string(options.memory_bytes)},
          {"maxmemory-clients", fmt::to_string(options.buffer_bytes)},
          {"maxmemory-policy", "noeviction"},
          {"proto-max-bulk-len", fmt::to_string(cache::kValueBytesMax)},
          {"client-query-buffer-limit", fmt::to_string(options.request_limits.bytes)},
          {"appendonly", "yes"},
          {"appendfsync", "always"},
          {"save", ""},
          {"timeout", "0"},
          {"replicaof", ""},
          {"slaveof", ""},
          {"min-replicas-to-write", "0"},
          {"replica-read-only", "yes"},
          {"slave-read-only", "yes"},
          {"cluster-enabled", call.session.port == Port::kCluster ? "yes" : "no"},
          {"cluster-require-full-coverage", "no"}};
}

Values cluster_settings(const machine::Backend& backend, uint32_t behaviour) {
  Values values;
  for (const keyspace::Setting& setting : keyspace::all_settings(behaviour))
    values.emplace(setting.name, setting.get(backend.settings()));
  return values;
}

Values asked_for(const Call& call, const Values& all) {
  Values found;
  uint64_t steps = kMatchStepsMax;
  for (const View pattern : call.args.subspan(2)) {
    const Bytes lower = absl::AsciiStrToLower(to_absl(pattern));
    for (const auto& entry : all) {
      const std::optional<bool> matches = glob_match_within(lower, entry.first, steps);
      if (!matches) refuse("ERR that pattern takes too long to match");
      if (*matches) found.insert(entry);
    }
  }
  return found;
}

void get(Call& call) {
  Clients& clients = call.clients;
  Values all = facts(call);
  all.insert(clients.inert_settings.begin(), clients.inert_settings.end());
  for (const auto& [name, value] : kInertSettings) all.emplace(name, value);
  for (const NodeSetting& setting : kNodeSettings) all.emplace(setting.name, fmt::to_string(setting.get(clients)));
  all.merge(cluster_settings(clients.backend, clients.backend.behaviour()));
  const Values found = asked_for(call, all);
  resp::Reply reply = call.reply();
  reply.map(found.size());
  for (const auto& [name, value] : found) {
    reply.bulk(name);
    reply.bulk(value);
  }
}

// The cluster's settings are read like its data. Libraries ask for the others, and for `databases`, as they connect, in
// any state.
Flow get_if_current(Call& call) {
  if (const auto cause = call.connection.read_refusal()) {
    Values shared = cluster_settings(call.clients.backend, machine::kBehaviourVersion);
    shared.erase("databases");
    if (!asked_for(call, shared).empty()) return call.connection.refuse(*cause);
  }
  call.run(get);
  return Flow::kDone;
}

[[noreturn]] void refuse_value(View name, View why) {
  refuse(fmt::format("ERR CONFIG SET failed (possibly related to argument '{}') - {}", name, why));
}

Bytes lower_name(View given) { return absl::AsciiStrToLower(to_absl(given.substr(0, 128))); }

// What one CONFIG SET changes, once all of it has been found valid.
struct Change {
  std::vector<Bytes> logged{"lockstep", "set"};
  std::vector<std::pair<const NodeSetting*, int64_t>> node;
  Values inert;

  void add(const Call& call, View given_name, View value) {
    const Bytes name = lower_name(given_name);
    const auto shared = keyspace::all_settings(call.clients.backend.behaviour());
    if (const auto setting = std::ranges::find(shared, View(name), &keyspace::Setting::name); setting != shared.end()) {
      keyspace::Settings scratch;
      if (const View wrong = setting->set(scratch, value); !wrong.empty()) refuse_value(name, wrong);
      logged.insert(logged.end(), {Bytes(setting->name), Bytes(value)});
    } else if (const auto* own = std::ranges::find(kNodeSettings, View(name), &NodeSetting::name);
               own != std::end(kNodeSettings)) {
      const std::optional<int64_t> number = parse_integer(value);
      if (!number || *number < own->least || *number > own->most) {
        refuse_value(name, fmt::format("argument must be between {} and {} inclusive", own->least, own->most));
      }
      node.emplace_back(own, *number);
    } else if (std::ranges::count(kInertSettings, View(name), &std::pair<View, View>::first) > 0) {
      if (value.size() > 32) refuse_value(name, "argument is too long");
      inert[name] = value;
    } else {
      const Values fixed = facts(call);
      const auto fact = fixed.find(name);
      if (fact == fixed.end())
        refuse(fmt::format("ERR Unknown option or number of arguments for CONFIG SET - '{}'", name));
      if (fact->second != value) refuse_value(name, "it is fixed in Lockstep, or set by a flag of `lockstep node`");
    }
  }
};

Change parse_change(const Call& call) {
  if (call.args.size() % 2 != 0) refuse(commands::wrong_arity(call.command->name));
  std::set<Bytes> names;
  for (size_t i = 2; i < call.args.size(); i += 2) {
    const Bytes name = lower_name(call.args[i]);
    if (!names.insert(name).second) refuse_value(name, "duplicate parameter");
  }
  Change change;
  for (size_t i = 2; i < call.args.size(); i += 2) change.add(call, call.args[i], call.args[i + 1]);
  return change;
}

void finish(Call& call, const Change& change) {
  for (const auto& [setting, value] : change.node) setting->set(call.clients, value);
  for (const auto& [name, value] : change.inert) call.clients.inert_settings[name] = value;
  call.reply().ok();
}

void set_in_transaction(Call& call) {
  const Change change = parse_change(call);
  if (change.logged.size() > 2)
    refuse_value(change.logged[2], "a setting of the whole cluster cannot be changed inside MULTI");
  finish(call, change);
}

struct SetJob final : Job {
  Change change;
};

Flow set(Call& call) {
  Change& change = call.connection.job<SetJob>().change;
  if (!call.connection.has_written()) change = parse_change(call);
  if (change.logged.size() > 2) {
    const std::vector<View> args(change.logged.begin(), change.logged.end());
    const machine::Step step{commands::lookup(args), args};
    const std::optional<Answer> answer = call.connection.ask(call.request({&step, 1}), call.intent(true));
    if (!answer) return Flow::kLater;
    if (answer->failed()) return call.forward(*answer);
  }
  finish(call, change);
  return Flow::kDone;
}

void reset_statistics(Call& call) {
  call.clients.counters = {};
  call.clients.routes.each_tally([](const commands::Command&, Tally& tally) { tally = {}; });
  call.reply().ok();
}

}  // namespace

std::vector<Handler> config_handlers() {
  Handler setter("config|set", set);
  setter.at_once = set_in_transaction;
  Handler getter("config|get", get, kShowsCluster);
  getter.stepwise = get_if_current;
  return {getter, setter, {"config|resetstat", reset_statistics}};
}

}  // namespace lockstep::server
