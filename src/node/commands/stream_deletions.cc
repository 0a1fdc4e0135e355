// XDELEX and XACKDEL, which delete a stream's entries with regard to its consumer groups.
#include "node/commands/effect_detector.h"
#include "node/commands/families.h"
#include "node/commands/stream_text.h"

namespace lockstep::commands {
namespace {

using streams::Group;
using streams::Id;
using streams::Stream;

// What is replied for each id.
constexpr int64_t kNotFound = -1;
constexpr int64_t kDeleted = 1;
constexpr int64_t kStillNeeded = 2;

enum class Policy : uint8_t { kKeepReferences, kDeleteReferences, kIfAcknowledged };

struct Order {
  std::optional<Policy> policy;
  Args ids;
};

Order parse_order(Args args, size_t first) {
  Order order;
  for (Options options(args, first); options.more();) {
    if (!order.policy && options.take("keepref")) {
      order.policy = Policy::kKeepReferences;
    } else if (!order.policy && options.take("delref")) {
      order.policy = Policy::kDeleteReferences;
    } else if (!order.policy && options.take("acked")) {
      order.policy = Policy::kIfAcknowledged;
    } else if (options.take("ids", 1)) {
      const size_t count = to_integer_in(options.next(), 1, INT64_MAX, "ERR Number of IDs must be a positive integer");
      if (count > options.rest().size()) refuse("ERR The `numids` parameter must match the number of arguments");
      order.ids = options.rest().first(count);
      for (size_t left = count; left > 0; --left) options.next();
    } else {
      refuse(kSyntaxError);
    }
  }
  if (order.ids.empty()) refuse(kSyntaxError);
  return order;
}

class Deleter {
 public:
  Deleter(Call& call, Stream& stream, const Order& order)
      : call_(call), stream_(stream), policy_(order.policy.value_or(Policy::kKeepReferences)) {
    if (stream && policy_ != Policy::kKeepReferences) groups_ = stream.group_names();
  }

  int64_t erase(Id id) {
    bool is_needed = false;
    for (const Bytes& name : groups_) {
      call_.txn().charge(1);
      Group group(stream_, name);
      if (policy_ == Policy::kDeleteReferences) {
        group.erase_pending(id);
      } else if (!is_done_with(group, id)) {
        is_needed = true;
        break;
      }
    }
    if (!told_condition(call_, !is_needed, bytes_of(id))) return kStillNeeded;
    if (!stream_.erase(id)) return kNotFound;
    has_deleted_ = true;
    return kDeleted;
  }

  void finish() const {
    if (has_deleted_) stream_.notify("xdel");
  }

 private:
  static bool is_done_with(const Group& group, Id id) {
    return id <= group.progress().value_or(streams::Progress()).last_delivered && !group.find_pending(id);
  }

  Call& call_;
  Stream& stream_;
  Policy policy_;
  std::vector<Bytes> groups_;
  bool has_deleted_ = false;
};

void xdelex(Call& call) {
  Stream stream(call.db, call.args[1]);
  const Order order = parse_order(call.args, 2);
  Deleter deleter(call, stream, order);
  call.reply.array(order.ids.size());
  for (const View id : order.ids) call.reply.integer(stream ? deleter.erase(to_id(id)) : kNotFound);
  deleter.finish();
}

// An entry that was pending counts as deleted, even if it had gone already.
void xackdel(Call& call) {
  Stream stream(call.db, call.args[1]);
  const Order order = parse_order(call.args, 3);
  Group group(stream, call.args[2]);
  const bool has_group = group.progress().has_value();
  Deleter deleter(call, stream, order);
  call.reply.array(order.ids.size());
  for (const View id : order.ids) {
    const bool was_pending = has_group && group.erase_pending(to_id(id));
    call.reply.integer(was_pending ? std::max(deleter.erase(to_id(id)), kDeleted) : kNotFound);
  }
  deleter.finish();
}

constexpr uint32_t kFlags = kWrite | kRemoves | kFast | kSince4;

constexpr auto kCommands = std::to_array<Command>({
    {"xackdel", xackdel, -6, kFlags, kOneKey, "key group [KEEPREF | DELREF | ACKED] IDS numids id [id ...]",
     "Takes entries off a group's pending list, and deletes them as XDELEX does."},
    {"xdelex", xdelex, -5, kFlags, kOneKey, "key [KEEPREF | DELREF | ACKED] IDS numids id [id ...]",
     "Deletes entries: with DELREF from all pending lists too, and with ACKED only if all groups are done with them."},
});

}  // namespace

Family stream_deletion_family() { return {"stream", kCommands}; }

}  // namespace lockstep::commands
