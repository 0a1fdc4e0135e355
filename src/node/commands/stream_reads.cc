// Following streams, alone or as a group's consumer, and taking over what another consumer left pending.
#include "node/commands/collections.h"
#include "node/commands/families.h"
#include "node/commands/stream_text.h"

namespace lockstep::commands {
namespace {

using streams::Direction;
using streams::Entry;
using streams::Group;
using streams::Id;
using streams::Pending;
using streams::Progress;
using streams::Stream;

struct ReadOptions {
  uint64_t count = UINT64_MAX;
  std::optional<Duration> timeout;
  std::optional<View> group;
  View consumer;
  bool acknowledged = false;  // NOACK
  Args keys;
  Args ids;
};

ReadOptions parse_read(const Call& call, bool in_group) {
  const auto only_in_group = [&](View option) {
    if (!in_group)
      refuse(fmt::format("ERR The {} option is only supported by XREADGROUP. You called XREAD instead.", option));
  };
  ReadOptions read;
  Options options(call.args, 1);
  while (!options.take("streams", 1)) {
    if (options.take("block", 1)) {
      read.timeout = to_timeout_from_ms(options.next(), call.context().now);
    } else if (options.take("count", 1)) {
      const int64_t count = to_integer(options.next());
      read.count = count > 0 ? count : UINT64_MAX;
    } else if (options.take("group", 2)) {
      only_in_group("GROUP");
      read.group = options.next();
      read.consumer = options.next();
    } else if (options.take("noack")) {
      only_in_group("NOACK");
      read.acknowledged = true;
    } else {
      refuse(kSyntaxError);
    }
  }
  const Args rest = options.rest();
  if (rest.size() % 2 != 0) {
    refuse(fmt::format("ERR Unbalanced '{}' list of streams: for each stream key an ID or '{}' must be specified.",
                       in_group ? "xreadgroup" : "xread", in_group ? '>' : '$'));
  }
  if (in_group && !read.group) refuse("ERR Missing GROUP option for XREADGROUP");
  read.keys = rest.first(rest.size() / 2);
  read.ids = rest.last(rest.size() / 2);
  for (const View key : read.keys) keyspace::Database(call.db).find(key);  // so that cold ones are read side by side
  return read;
}

void find_stream_keys(Args args, Visitor<void(size_t index)> visit) {
  Options options(args, 1);
  while (options.more() && !options.take("streams", 1)) {
    if (options.take("group", 2)) options.next();
    options.next();
  }
  const size_t rest = options.rest().size();
  for (size_t i = 0; rest % 2 == 0 && i < rest / 2; ++i) visit(args.size() - rest + i);
}

// `serve` adds a stream's pair to the reply, or returns false. Returns whether the command is to block.
bool reply_streams(Call& call, const ReadOptions& read, Visitor<bool(View key, View id)> serve) {
  const resp::Reply::Gap start = call.reply.leave_gap();
  size_t served = 0;
  for (size_t i = 0; i < read.keys.size(); ++i) served += serve(read.keys[i], read.ids[i]) ? 1 : 0;
  if (served > 0) {
    call.reply.insert_at(start, [&](resp::Reply& head) { head.keyed(served); });
    return false;
  }
  call.reply.null_array();
  if (read.timeout) note_blocked(call, read.keys, *read.timeout);
  return read.timeout.has_value();
}

streams::Range entries_after(const Stream& stream, Id id, uint64_t limit) {
  if (id >= stream.totals().last) return {0, 0};
  return stream.locate({.first = id.next().value_or(id)}, limit);
}

void start_stream(resp::Reply& reply, View key) {
  reply.keyed_pair();
  reply.bulk(key);
}

void xread(Call& call) {
  const ReadOptions read = parse_read(call, false);
  std::vector<Id> resolved;
  const bool blocks = reply_streams(call, read, [&](View key, View id) {
    if (waits_past(call, key, keyspace::Type::kStream)) return false;
    const Stream stream(call.db, key);
    if (id == ">") {
      refuse("ERR The > ID can be specified only when calling XREADGROUP using the GROUP <group> <consumer> option.");
    }
    const Id last = stream.totals().last;
    Id& after = resolved.emplace_back(id == "$" || id == "+" ? last : to_id(id));
    if (id == "+") after = stream.last_entry().previous().value_or(last);
    const streams::Range found = entries_after(stream, after, read.count);
    if (found.count == 0) return false;
    start_stream(call.reply, key);
    reply_entries(call.reply, stream, found);
    return true;
  });
  if (!blocks || !call.scope.blocked) return;
  std::vector<Bytes>& retry = call.scope.blocked->retry;
  retry.assign(call.args.begin(), call.args.end() - std::ssize(resolved));
  std::ranges::transform(resolved, std::back_inserter(retry), id_text);
}

void note_attempt(const Call& call, const Stream& stream, Group& group, View consumer, bool succeeded) {
  const std::optional<streams::Activity> before = group.consumer(consumer);
  streams::Activity activity = before.value_or(streams::Activity{});
  activity.seen = call.context().now;
  if (succeeded) activity.active = activity.seen;
  group.set_consumer(consumer, activity);
  if (!before) stream.notify("xgroup-createconsumer");
}

void deliver(Call& call, const ReadOptions& read, const Stream& stream, Group& group, Progress progress,
             streams::Range fresh) {
  std::vector<Id> delivered;
  call.reply.array(fresh.count);
  stream.each(fresh, Direction::kForward, [&](const Entry& entry) {
    reply_entry(call.reply, entry);
    delivered.push_back(entry.id);
  });
  Pending pending{.consumer = Bytes(read.consumer), .delivered = call.context().now};
  for (const Id id : delivered) {
    group.advance(progress, id);
    pending.id = id;
    if (!read.acknowledged) group.set_pending(pending);
  }
  group.set_progress(progress);
}

void deliver_again(Call& call, const ReadOptions& read, const Stream& stream, Group& group, Id after) {
  const streams::PendingList owned = group.pending({.first = after.next().value_or(after)}, read.count, read.consumer);
  call.reply.array(owned.size());
  for (Pending pending : owned) {
    if (stream.find(pending.id, [&](const Entry& entry) { reply_entry(call.reply, entry); })) {
      pending.delivered = call.context().now;
      if (pending.deliveries < INT64_MAX) ++pending.deliveries;
      group.set_pending(pending);
    } else {
      call.reply.array(2);
      reply_id(call.reply, pending.id);
      call.reply.null_array();
    }
  }
}

void xreadgroup(Call& call) {
  const ReadOptions read = parse_read(call, true);
  const View group_name = read.group.value_or(View());
  reply_streams(call, read, [&](View key, View id) {
    Stream stream(call.db, key);
    Group group(stream, group_name);
    const std::optional<Progress> progress = group.progress();
    if (!progress) {
      may_take(call, key, false, group_name);  // since a script may catch the error
      refuse(fmt::format("NOGROUP No such key '{}' or consumer group '{}' in XREADGROUP with GROUP option", key,
                         group_name));
    }
    if (id == "$" || id == "+") {
      refuse(
          fmt::format("ERR The {0} ID is meaningless in the context of XREADGROUP: you want to read the history of "
                      "this consumer by "
                      "specifying a proper ID, or use the > ID to get new messages. The {0} ID would just return an "
                      "empty result set.",
                      id));
    }
    const bool history = id != ">" && to_id(id) != streams::kGreatestId;
    streams::Range fresh = history ? streams::Range{0, 0} : entries_after(stream, progress->last_delivered, read.count);
    if (!history && !may_take(call, key, fresh.count > 0, group_name)) fresh.count = 0;
    if (history || fresh.count > 0) start_stream(call.reply, key);
    if (history) deliver_again(call, read, stream, group, to_id(id));
    if (fresh.count > 0) deliver(call, read, stream, group, *progress, fresh);
    note_attempt(call, stream, group, read.consumer, fresh.count > 0 && !read.acknowledged);
    return history || fresh.count > 0;
  });
}

struct Claim {
  View consumer;
  int64_t least_idle_ms = 0;
  UnixMs delivered = 0;
  int64_t deliveries = -1;  // negative: one more than before
  bool ids_only = false;

  bool ripe(const Pending& pending, UnixMs now) const {
    return least_idle_ms <= 0 || now - pending.delivered >= least_idle_ms;
  }

  void take(resp::Reply& reply, const Stream& stream, Group& group, Pending pending) const {
    pending.consumer = consumer;
    pending.delivered = delivered;
    if (deliveries >= 0) {
      pending.deliveries = deliveries;
    } else if (!ids_only && pending.deliveries < INT64_MAX) {
      ++pending.deliveries;
    }
    group.set_pending(pending);
    if (ids_only) return reply_id(reply, pending.id);
    stream.find(pending.id, [&](const Entry& entry) { reply_entry(reply, entry); });
  }
};

// Entries deleted from the stream stay pending until a claim meets them.
bool drop_if_deleted(const Call& call, const Stream& stream, Group& group, Id id) {
  if (stream.find(id, [](const Entry&) {})) return false;
  if (!call.txn().cold()) group.erase_pending(id);
  return true;
}

void xclaim(Call& call) {
  Stream stream(call.db, call.args[1]);
  Group group(stream, call.args[2]);
  const Progress progress = require_group(call, group);
  const UnixMs now = call.context().now;
  Claim claim{call.args[3], to_integer(call.args[4], "ERR Invalid min-idle-time argument for XCLAIM"), now};
  Options options(call.args, 5);
  std::vector<Id> ids;
  while (options.more() && parse_id(options.rest().front())) ids.push_back(to_id(options.next()));
  bool force = false;
  bool must_exist = false;  // an import asks for that if its source, unlike this, keeps a deleted entry pending
  Id last_delivered;
  while (options.more()) {
    if (options.take("force")) {
      force = true;
    } else if (options.take("justid")) {
      claim.ids_only = true;
    } else if (call.scope.failures && options.take("existing")) {
      must_exist = true;
    } else if (options.take("idle", 1)) {
      claim.delivered =
          now - std::max<int64_t>(to_integer(options.next(), "ERR Invalid IDLE option argument for XCLAIM"), 0);
    } else if (options.take("time", 1)) {
      claim.delivered = to_integer(options.next(), "ERR Invalid TIME option argument for XCLAIM");
    } else if (options.take("retrycount", 1)) {
      claim.deliveries = to_integer(options.next(), "ERR Invalid RETRYCOUNT option argument for XCLAIM");
    } else if (options.take("lastid", 1)) {
      last_delivered = to_id(options.next());
    } else {
      refuse(fmt::format("ERR Unrecognized XCLAIM option '{}'", options.next()));
    }
  }
  if (claim.delivered < 0 || claim.delivered > now) claim.delivered = now;
  if (last_delivered > progress.last_delivered) group.set_progress({last_delivered, progress.entries_read});

  const resp::Reply::Gap start = call.reply.leave_gap();
  size_t claimed = 0;
  for (const Id id : ids) {
    if (must_exist && !stream.find(id, [](const Entry&) {})) refuse("ERR the entry has been deleted");
    const std::optional<Pending> pending = group.find_pending(id);
    if (drop_if_deleted(call, stream, group, id) || !(pending ? claim.ripe(*pending, now) : force)) continue;
    claim.take(call.reply, stream, group, pending.value_or(Pending{.id = id}));
    ++claimed;
  }
  call.reply.insert_at(start, [&](resp::Reply& head) { head.array(claimed); });
  note_attempt(call, stream, group, claim.consumer, claimed > 0);
}

void xautoclaim(Call& call) {
  constexpr int64_t kAttemptsPerEntry = 10;
  const UnixMs now = call.context().now;
  Claim claim{call.args[3], to_integer(call.args[4], "ERR Invalid min-idle-time argument for XAUTOCLAIM"), now};
  const Id first = to_first_id(call.args[5]);
  size_t count = 100;
  for (Options options(call.args, 6); options.more();) {
    if (options.take("count", 1)) {
      count = to_integer_in(options.next(), 1, INT64_MAX / sizeof(Id), "ERR COUNT must be > 0");
    } else if (options.take("justid")) {
      claim.ids_only = true;
    } else {
      refuse(kSyntaxError);
    }
  }
  Stream stream(call.db, call.args[1]);
  Group group(stream, call.args[2]);
  require_group(call, group);

  const size_t attempts = count * kAttemptsPerEntry;
  const streams::PendingList candidates = group.pending({.first = first}, attempts + 1);
  const resp::Reply::Gap start = call.reply.leave_gap();
  std::vector<Id> deleted;
  size_t claimed = 0;
  size_t tried = 0;
  for (; tried < std::min(attempts, candidates.size()) && claimed + deleted.size() < count; ++tried) {
    const Pending pending = candidates[tried];
    if (drop_if_deleted(call, stream, group, pending.id)) {
      deleted.push_back(pending.id);
    } else if (claim.ripe(pending, now)) {
      claim.take(call.reply, stream, group, pending);
      ++claimed;
    }
  }
  call.reply.insert_at(start, [&](resp::Reply& head) {
    head.array(3);
    reply_id(head, tried < candidates.size() ? candidates[tried].id : streams::kLeastId);
    head.array(claimed);
  });
  call.reply.array(deleted.size());
  for (const Id id : deleted) reply_id(call.reply, id);
  note_attempt(call, stream, group, claim.consumer, claimed > 0);
}

void xack(Call& call) {
  Stream stream(call.db, call.args[1]);
  Group group(stream, call.args[2]);
  if (!group.progress()) return call.reply.integer(0);
  call.reply.integer(
      std::ranges::count_if(call.args.subspan(3), [&](View id) { return group.erase_pending(to_id(id)); }));
}

constexpr KeySpec kStreamKeys{.find = find_stream_keys};

constexpr auto kCommands = std::to_array<Command>({
    {"xack", xack, -4, kWrite | kRemoves | kFast, kOneKey, "key group id [id ...]",
     "Takes entries off a group's pending list."},
    {"xautoclaim", xautoclaim, -6, kWrite | kFast, kOneKey,
     "key group consumer min-idle-time start [COUNT count] [JUSTID]",
     "Finds pending entries that have been idle, and gives them to a consumer."},
    {"xclaim", xclaim, -6, kWrite | kFast, kOneKey,
     "key group consumer min-idle-time id [id ...] [IDLE ms] [TIME unix-time-milliseconds] [RETRYCOUNT count] [FORCE] "
     "[JUSTID] [LASTID id]",
     "Gives pending entries to a consumer."},
    {"xread", xread, -4, kRead | kBlocking, kStreamKeys,
     "[COUNT count] [BLOCK milliseconds] STREAMS key [key ...] id [id ...]",
     "Gives the entries past an id in each of several streams, or waits for one."},
    {"xreadgroup", xreadgroup, -7, kWrite | kBlocking, kStreamKeys,
     "GROUP group consumer [COUNT count] [BLOCK milliseconds] [NOACK] STREAMS key [key ...] id [id ...]",
     "Delivers a group's new entries to a consumer, or its pending ones again."},
});

}  // namespace

Family stream_read_family() { return {"stream", kCommands}; }

}  // namespace lockstep::commands
