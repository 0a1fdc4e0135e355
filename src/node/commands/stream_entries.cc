// Adding, trimming and listing a stream's entries.
#include "node/commands/families.h"
#include "node/commands/stream_text.h"

namespace lockstep::commands {
namespace {

using streams::Direction;
using streams::Id;
using streams::kLeastId;
using streams::Stream;
using streams::Totals;

// The options that XADD and XTRIM share.
class Trimming {
 public:
  bool take(Options& options) {
    if (options.take("limit", 1)) {
      limit_ = to_integer(options.next());
      if (limit_ < 0) refuse("ERR The LIMIT argument must be >= 0.");
      return true;
    }
    const bool by_length = options.take("maxlen", 1);
    if (!by_length && !options.take("minid", 1)) return false;
    if (wanted()) refuse("ERR syntax error, MAXLEN and MINID options at the same time are not compatible");
    roughly_ = options.take("~", 1);
    if (!roughly_) options.take("=", 1);
    if (by_length) {
      length_ = to_integer(options.next());
      if (length_ < 0) refuse("ERR The MAXLEN argument must be >= 0.");
    } else {
      least_ = to_id(options.next());
    }
    return true;
  }

  void check(bool required) const {
    if (limit_ > 0 && !wanted())
      refuse("ERR syntax error, LIMIT cannot be used without specifying a trimming strategy");
    if (required && !wanted()) refuse("ERR syntax error, XTRIM must be called with a trimming strategy");
    if (limit_ && !roughly_) refuse("ERR syntax error, LIMIT cannot be used without the special ~ option");
  }

  uint64_t apply(Stream& stream, const keyspace::Context& context) const {
    const uint64_t length = stream.totals().length;
    uint64_t excess = length_ ? length - std::min<uint64_t>(length, *length_) : 0;
    if (least_ && *least_ > stream.totals().first) excess = length - stream.locate({.first = *least_}).count;
    if (roughly_) {
      const uint64_t limit = limit_.value_or(kDefaultLimit);
      if (limit > 0) excess = std::min(excess, limit);
      const uint64_t gone = stream.totals().entries_added - length;
      const uint64_t spared = excess < length ? std::min(excess, (gone + excess) % kRoughStep) : 0;
      if (!context.catalog.has(Feature::kRoughTrimSparesLittle) || spared == 0 ||
          stream.is_within({excess - spared, spared}, kSparedBytesMax))
        excess -= spared;
    }
    if (excess == 0) return 0;
    stream.erase_first(excess);
    stream.notify("xtrim");
    return excess;
  }

 private:
  // With `~`, entries go in the hundreds in which they came, so the far end of a capped stream is touched once in this
  // many additions. But large ones are not left waiting for that, since a cap is there to bound the bytes.
  static constexpr uint64_t kRoughStep = 100;
  static constexpr size_t kSparedBytesMax = 8 * kKiB;
  static constexpr int64_t kDefaultLimit = 10'000;

  bool wanted() const { return length_ || least_; }

  std::optional<int64_t> length_;
  std::optional<Id> least_;
  std::optional<int64_t> limit_;
  bool roughly_ = false;
};

// "*", "ms-*" or a whole id.
struct WantedId {
  std::optional<uint64_t> ms;
  std::optional<uint64_t> sequence;

  static WantedId parse(View argument) {
    if (argument == "*") return {};
    if (argument.ends_with("-*") && argument.find('-') == argument.size() - 2) {
      return {.ms = to_id(argument.substr(0, argument.size() - 2)).ms};
    }
    const Id id = to_id(argument);
    return {id.ms, id.sequence};
  }

  Id after(Id last, UnixMs now) const {
    const std::optional<Id> next = last.next();
    if (!next) refuse("ERR The stream has exhausted the last possible ID, unable to add more items");
    if (!ms) return std::max(*next, Id{static_cast<uint64_t>(now), 0});
    const Id id{*ms, sequence.value_or(*ms == last.ms ? next->sequence : 0)};
    if (id <= last) refuse("ERR The ID specified in XADD is equal or smaller than the target stream top item");
    return id;
  }
};

void xadd(Call& call) {
  Trimming trimming;
  bool may_create = true;
  Options options(call.args, 2);
  while (true) {
    if (options.take("nomkstream")) {
      may_create = false;
    } else if (!trimming.take(options)) {
      break;
    }
  }
  const WantedId wanted = options.more() ? WantedId::parse(options.next()) : WantedId{};
  trimming.check(false);
  if (!options.more() || options.rest().size() % 2 != 0) refuse(wrong_arity("xadd"));
  if (wanted.ms == 0 && wanted.sequence == 0) refuse("ERR The ID specified in XADD must be greater than 0-0");

  Stream stream(call.db, call.args[1]);
  if (!stream && !may_create) return call.reply.null();
  stream.create_if_absent();
  const Id id = wanted.after(stream.totals().last, call.context().preflighted_at.value_or(call.context().now));
  call.txn().charge(options.rest().size() / 2);
  stream.append(id, options.rest());
  stream.notify("xadd");
  trimming.apply(stream, call.context());
  reply_id(call.reply, id);
}

void xtrim(Call& call) {
  Trimming trimming;
  for (Options options(call.args, 2); options.more();) {
    if (!trimming.take(options)) refuse(kSyntaxError);
  }
  trimming.check(true);
  Stream stream(call.db, call.args[1]);
  call.reply.integer(stream ? static_cast<int64_t>(trimming.apply(stream, call.context())) : 0);
}

void xdel(Call& call) {
  Stream stream(call.db, call.args[1]);
  if (!stream) return call.reply.integer(0);
  const int64_t deleted = std::ranges::count_if(call.args.subspan(2), [&](View id) { return stream.erase(to_id(id)); });
  if (deleted > 0) stream.notify("xdel");
  call.reply.integer(deleted);
}

void xlen(Call& call) { call.reply.integer(static_cast<int64_t>(Stream(call.db, call.args[1]).totals().length)); }

template <Direction kDirection>
void xrange(Call& call) {
  const streams::Interval interval = kDirection == Direction::kForward ? to_interval(call.args[2], call.args[3])
                                                                       : to_interval(call.args[3], call.args[2]);
  int64_t count = INT64_MAX;
  for (Options options(call.args, 4); options.more();) {
    if (!options.take("count", 1)) refuse(kSyntaxError);
    count = to_integer(options.next());
  }
  const Stream stream(call.db, call.args[1]);
  if (!stream) return call.reply.array(0);
  if (count <= 0) return call.reply.null_array();
  reply_entries(call.reply, stream, stream.locate(interval, count, kDirection), kDirection);
}

void xsetid(Call& call) {
  const Id last = to_id(call.args[2]);
  std::optional<uint64_t> entries_added;
  Id greatest_deleted;
  for (Options options(call.args, 3); options.more();) {
    if (options.take("entriesadded", 1)) {
      const int64_t added = to_integer(options.next());
      if (added < 0) refuse("ERR entries_added must be positive");
      entries_added = added;
    } else if (options.take("maxdeletedid", 1)) {
      greatest_deleted = to_id(options.next());
      if (last < greatest_deleted)
        refuse("ERR The ID specified in XSETID is smaller than the provided max_deleted_entry_id");
    } else {
      refuse(kSyntaxError);
    }
  }
  Stream stream(call.db, call.args[1]);
  if (!stream) refuse(kNoSuchKey);
  Totals totals = stream.totals();
  if (last < totals.greatest_deleted)
    refuse("ERR The ID specified in XSETID is smaller than current max_deleted_entry_id");
  if (last < stream.last_entry()) refuse("ERR The ID specified in XSETID is smaller than the target stream top item");
  if (entries_added && *entries_added < totals.length) {
    refuse("ERR The entries_added specified in XSETID is smaller than the target stream length");
  }
  totals.last = last;
  totals.entries_added = entries_added.value_or(totals.entries_added);
  if (greatest_deleted != kLeastId) totals.greatest_deleted = greatest_deleted;
  stream.set_totals(totals);
  stream.notify("xsetid");
  call.reply.ok();
}

constexpr auto kCommands = std::to_array<Command>({
    {"xadd", xadd, -5, kWrite | kGrows | kFast, kOneKey,
     "key [NOMKSTREAM] [<MAXLEN | MINID> [= | ~] threshold [LIMIT count]] <* | id> field value [field value ...]",
     "Adds an entry to a stream."},
    {"xdel", xdel, -3, kWrite | kRemoves | kFast, kOneKey, "key id [id ...]", "Deletes entries."},
    {"xlen", xlen, 2, kRead | kFast, kOneKey, "key", "Counts a stream's entries."},
    {"xrange", xrange<Direction::kForward>, -4, kRead, kOneKey, "key start end [COUNT count]",
     "Lists the entries between two ids."},
    {"xrevrange", xrange<Direction::kBackward>, -4, kRead, kOneKey, "key end start [COUNT count]",
     "Lists the entries between two ids, the latest first."},
    {"xsetid", xsetid, -3, kWrite | kGrows | kFast, kOneKey, "key last-id [ENTRIESADDED count] [MAXDELETEDID id]",
     "Sets a stream's last id and counters."},
    {"xtrim", xtrim, -4, kWrite | kRemoves, kOneKey, "key <MAXLEN | MINID> [= | ~] threshold [LIMIT count]",
     "Deletes a stream's oldest entries."},
});

}  // namespace

Family stream_entry_family() { return {"stream", kCommands}; }

}  // namespace lockstep::commands
