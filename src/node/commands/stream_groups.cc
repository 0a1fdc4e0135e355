// Managing and inspecting streams and their consumer groups.
#include "node/commands/families.h"
#include "node/commands/stream_text.h"

namespace lockstep::commands {
namespace {

using streams::Activity;
using streams::Group;
using streams::Id;
using streams::Pending;
using streams::Progress;
using streams::Stream;

constexpr View kKeyRequired =
    "ERR The XGROUP subcommand requires the key to exist. Note that for CREATE you may want to use the MKSTREAM option "
    "to create an empty stream automatically.";

// The stream and group that a subcommand names, both of which must exist.
struct Target {
  Target(const Call& call, View no_key_error) : stream(call.db, call.args[2]), group(stream, call.args[3]) {
    if (!stream) refuse(no_key_error);
    if (!group.progress()) {
      refuse(fmt::format("NOGROUP No such consumer group '{}' for key name '{}'", call.args[3], call.args[2]));
    }
  }
  Stream stream;
  Group group;
};

struct GroupOptions {
  int64_t entries_read = Progress::kUnknown;
  bool create_stream = false;
};

GroupOptions parse_group_options(Args args, bool creating) {
  GroupOptions parsed;
  for (Options options(args, 5); options.more();) {
    if (creating && options.take("mkstream")) {
      parsed.create_stream = true;
    } else if (options.take("entriesread", 1)) {
      parsed.entries_read = to_integer(options.next());
      if (parsed.entries_read < Progress::kUnknown) refuse("ERR value for ENTRIESREAD must be positive or -1");
    } else {
      refuse_subcommand(args);
    }
  }
  return parsed;
}

void xgroup_create(Call& call) {
  const GroupOptions options = parse_group_options(call.args, true);
  Stream stream(call.db, call.args[2]);
  if (!stream && !options.create_stream) refuse(kKeyRequired);
  const Id last = call.args[4] == "$" ? stream.totals().last : to_id(call.args[4]);
  stream.create_if_absent();
  Group group(stream, call.args[3]);
  if (group.progress()) refuse("BUSYGROUP Consumer Group name already exists");
  group.set_progress({last, options.entries_read});
  stream.notify("xgroup-create");
  call.reply.ok();
}

void xgroup_setid(Call& call) {
  const GroupOptions options = parse_group_options(call.args, false);
  Target target(call, kKeyRequired);
  const Id last = call.args[4] == "$" ? target.stream.totals().last : to_bound(call.args[4], 0);
  target.group.set_progress({last, options.entries_read});
  target.stream.notify("xgroup-setid");
  call.reply.ok();
}

void xgroup_destroy(Call& call) {
  Stream stream(call.db, call.args[2]);
  if (!stream) refuse(kKeyRequired);
  Group group(stream, call.args[3]);
  if (!group.progress()) return call.reply.integer(0);
  group.destroy();
  stream.notify("xgroup-destroy");
  call.reply.integer(1);
}

void xgroup_createconsumer(Call& call) {
  Target target(call, kKeyRequired);
  if (target.group.consumer(call.args[4])) return call.reply.integer(0);
  target.group.set_consumer(call.args[4], {.seen = call.context().now});
  target.stream.notify("xgroup-createconsumer");
  call.reply.integer(1);
}

void reply_count(resp::Reply& reply, uint64_t count) { reply.integer(static_cast<int64_t>(count)); }

void xgroup_delconsumer(Call& call) {
  Target target(call, kKeyRequired);
  reply_count(call.reply, target.group.pending_count(call.args[4]));
  if (!target.group.consumer(call.args[4])) return;
  target.group.erase_consumer(call.args[4]);
  target.stream.notify("xgroup-delconsumer");
}

int64_t elapsed_ms(const Call& call, UnixMs since) { return std::max<int64_t>(call.context().tell_time() - since, 0); }

void xpending_summary(Call& call) {
  Stream stream(call.db, call.args[1]);
  const Group group(stream, call.args[2]);
  require_group(call, group);
  resp::Reply& reply = call.reply;
  reply.array(4);
  reply_count(reply, group.pending_count());
  const streams::PendingList first = group.pending({}, 1);
  if (first.empty()) {
    reply.null();
    reply.null();
    return reply.null_array();
  }
  reply_id(reply, first.front().id);
  reply_id(reply, group.last_pending());
  const resp::Reply::Gap start = reply.leave_gap();
  size_t busy = 0;
  for (const auto& [name, activity] : group.consumers()) {
    const uint64_t count = group.pending_count(name);
    if (count == 0) continue;
    reply.array(2);
    reply.bulk(name);
    reply.bulk(std::to_string(count));
    ++busy;
  }
  reply.insert_at(start, [&](resp::Reply& head) { head.array(busy); });
}

void xpending(Call& call) {
  if (call.args.size() == 3) return xpending_summary(call);
  if (call.args.size() < 6 || call.args.size() > 9) refuse(kSyntaxError);
  Options options(call.args, 3);
  const int64_t least_idle_ms = options.take("idle") ? to_integer(options.next()) : 0;
  const Args rest = options.rest();
  if (rest.size() < 3) refuse(kSyntaxError);
  const size_t count = std::max<int64_t>(to_integer(rest[2]), 0);
  streams::Interval interval = to_interval(rest[0], rest[1]);
  const std::optional<View> consumer = rest.size() > 3 ? std::optional(rest[3]) : std::nullopt;
  Stream stream(call.db, call.args[1]);
  const Group group(stream, call.args[2]);
  require_group(call, group);

  const resp::Reply::Gap start = call.reply.leave_gap();
  size_t listed = 0;
  for (size_t batch = count; listed < count; batch *= 2) {
    const streams::PendingList found = group.pending(interval, batch, consumer);
    for (const Pending& pending : found) {
      if (listed == count || elapsed_ms(call, pending.delivered) < least_idle_ms) continue;
      call.reply.array(4);
      reply_id(call.reply, pending.id);
      call.reply.bulk(pending.consumer);
      call.reply.integer(elapsed_ms(call, pending.delivered));
      call.reply.integer(pending.deliveries);
      ++listed;
    }
    const std::optional<Id> next = found.size() < batch ? std::nullopt : found.back().id.next();
    if (!next) break;
    interval.first = *next;
  }
  call.reply.insert_at(start, [&](resp::Reply& head) { head.array(listed); });
}

// The pairs of a map.
class Fields {
 public:
  Fields(resp::Reply& reply, size_t pairs) : reply_(reply) { reply.map(pairs); }
  resp::Reply& operator[](View name) {
    reply_.bulk(name);
    return reply_;
  }

 private:
  resp::Reply& reply_;
};

void add_progress(Fields& fields, const Group& group) {
  const auto reply_known = [](resp::Reply& reply, std::optional<int64_t> value) {
    value ? reply.integer(*value) : reply.null();
  };
  const Progress progress = group.progress().value_or(Progress{});
  reply_id(fields["last-delivered-id"], progress.last_delivered);
  reply_known(fields["entries-read"],
              progress.entries_read == Progress::kUnknown ? std::nullopt : std::optional(progress.entries_read));
  reply_known(fields["lag"], group.lag(progress));
}

void add_pending(Fields& fields, const Group& group, uint64_t limit, std::optional<View> consumer) {
  reply_count(fields["pel-count"], group.pending_count(consumer));
  const streams::PendingList listed = group.pending({}, limit, consumer);
  resp::Reply& reply = fields["pending"];
  reply.array(listed.size());
  for (const Pending& pending : listed) {
    reply.array(consumer ? 3 : 4);
    reply_id(reply, pending.id);
    if (!consumer) reply.bulk(pending.consumer);
    reply.integer(pending.delivered);
    reply.integer(pending.deliveries);
  }
}

void reply_whole_group(resp::Reply& reply, Stream& stream, View name, uint64_t limit) {
  const Group group(stream, name);
  Fields fields(reply, 7);
  fields["name"].bulk(name);
  add_progress(fields, group);
  add_pending(fields, group, limit, std::nullopt);
  const auto consumers = group.consumers();
  fields["consumers"].array(consumers.size());
  for (const auto& [consumer, activity] : consumers) {
    Fields inner(reply, 5);
    inner["name"].bulk(consumer);
    inner["seen-time"].integer(activity.seen);
    inner["active-time"].integer(activity.active);
    add_pending(inner, group, limit, consumer);
  }
}

// How many entries of each list XINFO STREAM FULL shows.
uint64_t to_full_limit(Args args) {
  constexpr int64_t kDefaultLimit = 10;
  Options options(args, 3);
  if (!options.take("full")) refuse_subcommand(args);
  const int64_t limit = args.size() == 6 && options.take("count") ? to_integer(options.next()) : kDefaultLimit;
  if (options.more()) refuse_subcommand(args);
  if (limit == 0) return UINT64_MAX;
  return limit < 0 ? kDefaultLimit : limit;
}

void xinfo_stream(Call& call) {
  Stream stream(call.db, call.args[2]);
  if (!stream) refuse(kNoSuchKey);
  const bool full = call.args.size() > 3;
  const streams::Totals totals = stream.totals();
  Fields fields(call.reply, full ? 9 : 10);
  reply_count(fields["length"], totals.length);
  fields["radix-tree-keys"].integer(0);  // clients expect these two, but there is no such tree
  fields["radix-tree-nodes"].integer(0);
  reply_id(fields["last-generated-id"], totals.last);
  reply_id(fields["max-deleted-entry-id"], totals.greatest_deleted);
  reply_count(fields["entries-added"], totals.entries_added);
  reply_id(fields["recorded-first-entry-id"], totals.first);
  if (full) {
    const uint64_t limit = to_full_limit(call.args);
    reply_entries(fields["entries"], stream, stream.locate({}, limit));
    const std::vector<Bytes> names = stream.group_names();
    fields["groups"].array(names.size());
    for (const Bytes& name : names) reply_whole_group(call.reply, stream, name, limit);
    return;
  }
  reply_count(fields["groups"], stream.group_count());
  for (const auto& [name, id] : {std::pair("first-entry", totals.first), {"last-entry", stream.last_entry()}}) {
    resp::Reply& reply = fields[name];
    if (!stream.find(id, [&](const streams::Entry& entry) { reply_entry(reply, entry); })) reply.null();
  }
}

void xinfo_groups(Call& call) {
  Stream stream(call.db, call.args[2]);
  if (!stream) refuse(kNoSuchKey);
  const std::vector<Bytes> names = stream.group_names();
  call.reply.array(names.size());
  for (const Bytes& name : names) {
    const Group group(stream, name);
    Fields fields(call.reply, 6);
    fields["name"].bulk(name);
    reply_count(fields["consumers"], group.consumers().size());
    reply_count(fields["pending"], group.pending_count());
    add_progress(fields, group);
  }
}

void xinfo_consumers(Call& call) {
  const Target target(call, kNoSuchKey);
  const auto consumers = target.group.consumers();
  call.reply.array(consumers.size());
  for (const auto& [name, activity] : consumers) {
    Fields fields(call.reply, 4);
    fields["name"].bulk(name);
    reply_count(fields["pending"], target.group.pending_count(name));
    fields["idle"].integer(elapsed_ms(call, activity.seen));
    fields["inactive"].integer(activity.active == Activity::kNever ? -1 : elapsed_ms(call, activity.active));
  }
}

constexpr auto kCommands = std::to_array<Command>({
    {"xgroup|create", xgroup_create, -5, kWrite | kGrows, kKeyAfterSubcommand,
     "key group <id | $> [MKSTREAM] [ENTRIESREAD count]", "Creates a consumer group."},
    {"xgroup|createconsumer", xgroup_createconsumer, 5, kWrite | kGrows, kKeyAfterSubcommand, "key group consumer",
     "Adds a consumer to a group."},
    {"xgroup|delconsumer", xgroup_delconsumer, 5, kWrite | kRemoves, kKeyAfterSubcommand, "key group consumer",
     "Deletes a consumer and its pending entries."},
    {"xgroup|destroy", xgroup_destroy, 4, kWrite | kRemoves, kKeyAfterSubcommand, "key group",
     "Deletes a consumer group."},
    {"xgroup|setid", xgroup_setid, -5, kWrite, kKeyAfterSubcommand, "key group <id | $> [ENTRIESREAD count]",
     "Sets how far a group has read."},
    {"xgroup|help", help, 2, 0, kNoKeys, "", "Lists the subcommands."},
    {"xinfo|consumers", xinfo_consumers, 4, kRead, kKeyAfterSubcommand, "key group", "Lists a group's consumers."},
    {"xinfo|groups", xinfo_groups, 3, kRead, kKeyAfterSubcommand, "key", "Lists a stream's consumer groups."},
    {"xinfo|stream", xinfo_stream, -3, kRead, kKeyAfterSubcommand, "key [FULL [COUNT count]]", "Describes a stream."},
    {"xinfo|help", help, 2, 0, kNoKeys, "", "Lists the subcommands."},
    {"xpending", xpending, -3, kRead, kOneKey, "key group [[IDLE min-idle-time] start end count [consumer]]",
     "Sums up or lists a group's pending entries."},
});

}  // namespace

Family stream_group_family() { return {"stream", kCommands}; }

}  // namespace lockstep::commands
