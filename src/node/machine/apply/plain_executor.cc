#include "node/machine/apply/plain_executor.h"

#include "common/io/interleave.h"
#include "node/machine/admission/backdating.h"
#include "node/machine/apply/accounting.h"

namespace lockstep::machine {
namespace {

using End = PlainRunner::End;

constexpr uint64_t kChangedBytesPerBatchMax = 64 * kKiB;  // then the cache may have become congested
constexpr size_t kReplyBytesKept = 64 * kKiB;

}  // namespace

PlainExecutor::PlainExecutor(const DryRun::Ground& ground, Executor::Parts parts, Executor& general)
    : chaos_(ground.env.chaos),
      cache_(ground.cache),
      state_(ground.state),
      parts_(std::move(parts)),
      general_(general),
      txn_(ground.runner.txn()),
      runner_(ground.runner) {}

bool PlainExecutor::may_begin() const {
  return state_.catalog.has(Feature::kPlainWritePath) && general_.is_at_ease() && !parts_.replay.is_under_way() &&
         !parts_.suspects.any() && !chaos_.sometimes("plain writes take the general path");
}

inline bool PlainExecutor::may_take(const QueuedOperation& first) const {
  if (first.plain.command == nullptr || first.waits_for_disk() || (first.own != nullptr && first.own->traced))
    return false;
  return !(first.hold && first.hold->is_stubborn()) && !general_.is_like_last_long(first) && !general_.full() &&
         !general_.needs_checkpoint();
}

PlainExecutor::Batch PlainExecutor::apply(int count_max, Preparer& preparer) {
  OperationQueue& queue = parts_.queue;
  Batch batch;
  if (queue.front().plain.command == nullptr || !may_begin()) return batch;
  parts_.listener.before_operation();
  const UnixMs now = time_after_told(queue.front().time, state_.catalog);
  Observer* observer = nullptr;
  Observer* listening = nullptr;
  uint64_t changed_bytes = 0;
  do {
    QueuedOperation& first = queue.front();
    preparer.prefetch();
    preparer.await_key(first);
    if (!may_take(first)) break;
    if (observer == nullptr) {  // a node that joins again gets one in the middle of a batch
      observer = parts_.listener.observer();
      if (observer != nullptr && observer->wants_events()) listening = observer;
    }
    if (first.own != nullptr) general_.announce(first);
    if (const End end = run(first, now, listening); end != End::kDone) {
      batch.stalled = end == End::kCold;
      first.is_long = end == End::kGaveUp;
      first.plain.command = nullptr;
      break;
    }
    state_.version = first.version;
    state_.time = now;
    charge(first);
    changed_bytes += runner_.changed_bytes();
    batch.was_long = txn_.units() > Executor::kUnitsOfLongWork;
    const bool is_last = first.own != nullptr || !events_.empty() || txn_.units() > Allowances::kSmallUnits;
    if (!events_.empty()) {
      parts_.listener.on_changed();
      events_.visit_in_parts([&](std::span<const keyspace::Event> part) { listening->on_events(part); });
      events_.clear();
    }
    if (first.own != nullptr) {
      if (const auto ticket = std::exchange(first.own->ticket, std::nullopt))
        parts_.listener.on_own(*ticket, reply_, outcome_);
      batch.reply_bytes = reply_.size();
      reply_.capacity() > kReplyBytesKept ? Bytes().swap(reply_) : reply_.clear();
    }
    queue.pop();
    ++batch.applied;
    io::interleave();
    if (is_last) break;
  } while (batch.applied < count_max && changed_bytes < kChangedBytesPerBatchMax && !queue.first_entry_is_applied());
  parts_.counters.operations += batch.applied;
  parts_.counters.plain += batch.applied;
  return batch;
}

inline PlainRunner::End PlainExecutor::run(QueuedOperation& first, UnixMs now, Observer* listening) {
  operation_.decode_again(first.bytes, *first.plain.command);
  const Terms& terms = operation_.terms;
  if (state_.allowances.voids(first.origin, terms.connection)) return End::kUnusual;
  keyspace::Context context{.txn = txn_,
                            .catalog = state_.catalog,
                            .now = now,
                            .clock = now,
                            .version = first.version,
                            .rng = Rng(first.seed),
                            .writable = true,
                            .events = listening != nullptr ? &events_ : nullptr,
                            .recent_removals = &parts_.admission.recent_removals(),
                            .watched_removals = &state_.watches.removals(),
                            .followers = &parts_.followers};
  const PlainRunner::Run how = settings_for(first, operation_, kUnslicedWork, state_);
  const bool is_owed_reply = first.is_owed_reply();
  resp::Reply reply = is_owed_reply ? resp::Reply(reply_, first.own->protocol) : resp::Reply(nullptr, nullptr);
  const uint64_t lookups_before = cache_.counters().lookups;
  parts_.suspects.set_running(first.id);
  const End end = runner_.apply(how, context, reply, [&]() -> cache::Hold& { return parts_.queue.hold_of(first); });
  parts_.suspects.set_running({});
  if (end == End::kCold) first.set_lookups(cache_.counters().lookups - lookups_before);
  if (end != End::kDone) return end;
  if (is_owed_reply) runner_.report(how, context, outcome_);
  parts_.counters.writes += runner_.changed_bytes() > 0 || txn_.total().records < context.total_before.records ? 1 : 0;
  return end;
}

inline void PlainExecutor::charge(QueuedOperation& first) {
  const Charge cost = machine::charge(first, operation_.terms, txn_, state_);
  general_.count_changed_bytes(runner_.changed_bytes());
  if (cost.units > Allowances::kSmallUnits) parts_.admission.on_costly(first.origin, cost.units, std::nullopt);
  if (first.is_owed_reply()) parts_.admission.on_ran(*first.own, first.bytes.size(), cost.units + cost.disk_units, 0);
}

}  // namespace lockstep::machine
