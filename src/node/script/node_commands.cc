#include "node/script/node_commands.h"

#include <fmt/format.h>

#include <set>

#include "node/commands/arguments.h"
#include "node/data/keyspace/subscribers.h"

namespace lockstep::script {
namespace {

using commands::Call;
using keyspace::TopicKind;

constexpr size_t kBytesPerTopicListed = 64;

std::set<Bytes> topics(Call& call, TopicKind kind, std::optional<View> pattern) {
  std::set<Bytes> found;
  each_topic(call.context(), kind, [&](View topic) {
    call.txn().charge(1);
    if (pattern && !commands::matches_pattern(call.txn(), *pattern, topic)) return;
    call.txn().charge_bytes(kBytesPerTopicListed + topic.size());
    found.emplace(topic);
  });
  return found;
}

template <TopicKind kKind>
void list_channels(Call& call) {
  if (call.args.size() > 3) refuse(commands::kSyntaxError);
  const std::set<Bytes> found = topics(call, kKind, call.args.size() == 3 ? std::optional(call.args[2]) : std::nullopt);
  call.reply.array(found.size());
  for (const Bytes& channel : found) call.reply.bulk(channel);
}

template <TopicKind kKind>
void list_counts(Call& call) {
  call.reply.array(2 * (call.args.size() - 2));
  for (const View channel : call.args.subspan(2)) {
    call.reply.bulk(channel);
    call.reply.integer(static_cast<int64_t>(count_subscribers(call.context(), kKind, channel)));
  }
}

void count_patterns(Call& call) { call.reply.integer(std::ssize(topics(call, TopicKind::kPattern, std::nullopt))); }

Bytes describe_databases(const keyspace::Context& context) {
  Bytes text;
  for (int index = 0; index < context.catalog.database_count(); ++index) {
    const keyspace::Contents& contents = context.catalog.databases[index];
    if (const uint64_t keys = context.txn.size(contents.keys).records) {
      text += fmt::format("db{}:keys={},expires={},avg_ttl=0\r\n", index, keys, contents.deadlines);
    }
  }
  return text;
}

void info(Call& call) {
  call.txn().charge(call.context().catalog.database_count() + call.args.size());
  Bytes text;
  const auto add = [&](View name, View title, View lines) {
    const auto asks_for_it = [&](View argument) {
      return std::ranges::any_of(std::array<View, 4>{name, "all", "default", "everything"},
                                 [&](View word) { return commands::is_word(argument, word); });
    };
    if (call.args.size() > 1 && std::ranges::none_of(call.args.subspan(1), asks_for_it)) return;
    text += fmt::format("{}# {}\r\n{}", text.empty() ? "" : "\r\n", title, lines);
  };
  add("server", "Server",
      fmt::format("redis_version:{}\r\nserver_name:lockstep\r\nredis_mode:standalone\r\nserver_time_usec:{}\r\n",
                  kRedisVersion, call.context().tell_time() * 1000));
  add("memory", "Memory", "maxmemory_policy:noeviction\r\n");
  add("persistence", "Persistence", "loading:0\r\n");
  add("replication", "Replication", "role:master\r\nconnected_slaves:0\r\n");
  add("cluster", "Cluster",
      call.context().catalog.has(Feature::kScriptsSeeNoCluster) ? "cluster_enabled:0\r\n" : "cluster_enabled:1\r\n");
  add("keyspace", "Keyspace", describe_databases(call.context()));
  call.reply.verbatim(text);
}

constexpr auto kNodeCommands = std::to_array<std::pair<View, NodeCommand>>({
    {"info", info},
    {"pubsub|channels", list_channels<TopicKind::kChannel>},
    {"pubsub|numpat", count_patterns},
    {"pubsub|numsub", list_counts<TopicKind::kChannel>},
    {"pubsub|shardchannels", list_channels<TopicKind::kShardChannel>},
    {"pubsub|shardnumsub", list_counts<TopicKind::kShardChannel>},
});

}  // namespace

NodeCommand node_command_for(const commands::Command& command) {
  const auto* found = std::ranges::find(kNodeCommands, command.name, &std::pair<View, NodeCommand>::first);
  return found == kNodeCommands.end() ? nullptr : found->second;
}

}  // namespace lockstep::script
