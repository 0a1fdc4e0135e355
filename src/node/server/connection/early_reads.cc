// How a connection runs reads ahead of time, so that neither their disk reads nor the writes behind them wait.
#include "node/server/clients.h"
#include "node/server/connection/pipeline.h"

namespace lockstep::server {
namespace {

using Read = machine::Backend::Read;
using Verdict = EarlyRead::Verdict;

// If a connection has waited this long for the log, the log may have stopped.
constexpr Duration kLogSilence = 250ms;
constexpr uint64_t kUnitsOfNewEarlyReads = 512;  // at one go. More follow when the connection is next woken
constexpr size_t kWindowShare = 16;              // of the client buffers

// Once many keys have expired, these are cheap only after the sweep, for which a read on a snapshot cannot wait.
bool may_await_sweep(const machine::Step& step) {
  return step.command->name == "dbsize" || step.command->name == "randomkey";
}

}  // namespace

// For the replies that are made ahead of time.
size_t Pipeline::window_bytes() const {
  const Budget& budget = clients_.memory.budget();
  return std::min(budget.allowance(), budget.total() / kWindowShare);
}

bool Pipeline::window_takes(size_t bytes) const {
  return unanswered_.held_back_bytes() + unanswered_.reserved_bytes() + bytes <= window_bytes();
}

void Pipeline::warm(std::span<const uint64_t> hashes) {
  clients_.backend.expect_keys(session_.database, hashes, thread_->number);
}

void Pipeline::warm_next_keys() {
  if (inbox_.rest().size() > first_.bytes) preview_.visit_next_keys([this](auto hashes) { warm(hashes); });
}

EarlyRead& Pipeline::begin_early_read(std::unique_ptr<EarlyRead>& early_read) {
  if (!early_read) {
    early_read.reset(new (arena_) EarlyRead);
    early_read->waiter.wake = first_.waiter.wake;
    early_read->waiter.owner = this;
    if (&early_read == &first_.early_read) early_read->waiter.seed = first_.waiter.seed;
  }
  return *early_read;
}

// Returns whether it is short, and so needs its stamp.
bool Pipeline::end_early_read(EarlyRead& early_read, Read result, uint64_t units) {
  if (result == Read::kCold) return false;
  const View reply = thread_->early_reply;
  const bool fits = reply.size() <= Budget::kLeastBytes || preview_.held_bytes() + reply.size() <= window_bytes();
  early_read.verdict = result == Read::kDone && fits ? Verdict::kShort : Verdict::kLong;
  early_read.waiter.hold.reset();
  if (early_read.verdict == Verdict::kLong) return false;
  early_read.reply = {arena_, reply};
  early_read.units = units + 1;
  return true;
}

// Of the first request, which has been dispatched.
void Pipeline::run_early_read(machine::Request request) {
  EarlyRead& early_read = begin_early_read(first_.early_read);
  Diagnostics::Stopwatch stopwatch(clients_.diagnostics, thread_->own(*session_.tally),
                                   request.steps.size() == 1 && request.steps[0].command->has(commands::kFast));
  now_.reset();
  request.is_early = true;
  request.timely = true;  // its stamp says for how long that is right
  machine::Outcome outcome;
  const Read result = early_read.run_briefly(request, *thread_, outcome);
  if (!end_early_read(early_read, result, outcome.units)) return;
  stopwatch.stop(connection_, request);
  early_read.protocol = request.protocol;
  early_read.privilege = request.privilege;
  early_read.is_import_source = request.is_import_source;
  machine::stamp_read(request, outcome, early_read.stamp);
}

// Of a plain read, or of one further back that is likely to be plain.
void Pipeline::run_early_read(const machine::Step& step, Tally& tally, std::unique_ptr<EarlyRead>& early_read) {
  EarlyRead& tried = begin_early_read(early_read);
  machine::PlainRead read = plain_read(step);
  read.is_early = read.is_timely = true;
  const Read result = run_plain(read, tally, thread_->empty_early_reply(), tried.waiter);
  if (!end_early_read(tried, result, read.seen.units)) return;
  tried.protocol = read.protocol;
  tried.privilege = read.privilege;
  tried.is_import_source = false;
  tried.stamp.keys.clear();
  machine::add_key_hashes(step, tried.stamp.keys);
  machine::stamp_read(read.seen, read.database, tried.stamp);
}

// Early reads keep memory, in the cache too, so they are only for a connection that will soon go on.
void Pipeline::look_ahead() {
  const bool goes_on_soon = wait_ == Wait::kReplies || wait_ == Wait::kDisk || wait_ == Wait::kBarrier ||
                            wait_ == Wait::kRoom || wait_ == Wait::kSlice;
  // The slow log would show them out of order.
  if (!goes_on_soon || !session_.logged_in || clients_.diagnostics.notes_fast_commands() || read_refusal())
    return preview_.drop_early_reads();
  if (wait_ == Wait::kSlice) return;
  uint64_t units = 0;
  const auto warm_keys = [this](auto hashes) { warm(hashes); };
  preview_.try_reads(
      thread_->other_arguments, warm_keys, [&](const machine::Step& step, std::unique_ptr<EarlyRead>& early_read) {
        const auto may_go_on = [&] { return units < kUnitsAtOneGo && preview_.held_bytes() < window_bytes() / 2; };
        if (!may_go_on()) {
          early_read.reset();
          return false;
        }
        run_early_read(step, clients_.routes.of(*step.command).tally, early_read);
        units += early_read->verdict == Verdict::kLong ? kUnitsAtOneGo / 2 : early_read->units + step.args.size();
        return units < kUnitsOfNewEarlyReads && may_go_on();
      });
}

bool Pipeline::has_short_early_read(const machine::Request& request) const {
  return first_.early_read && first_.early_read->is_short_for(request);
}

// For a read that has nothing unanswered ahead of it. Returns whether its early read's reply stands, and has been
// given.
bool Pipeline::use_early_read(const machine::Request& request) {
  const bool is_short = has_short_early_read(request) && !first_.asking;
  const std::unique_ptr<EarlyRead> early_read = std::move(first_.early_read);
  if (!is_short || thread_->confirm(std::array{&std::as_const(early_read->stamp)}, is_timely()) == 0) {
    first_.waiter.hold = std::move(early_read->waiter.hold);
    first_.waiter.seed = early_read->waiter.seed;
    return false;
  }
  Bytes& bytes = out();
  const size_t start = bytes.size();
  bytes.append(early_read->reply.view());
  first_.is_dispatched ? end_read(request, {}, bytes, start, false) : end_reply(bytes, start);
  return true;
}

Flow Pipeline::read_behind_writes(const machine::Request& request, const Intent& intent) {
  if (read_refusal()) return wait(Wait::kReplies);
  if (session_.reply_mode != ReplyMode::kOn) return Flow::kDone;  // nobody could tell whether it has run
  const EarlyRead* early_read = first_.early_read.get();
  if (early_read == nullptr ||
      (early_read->verdict != Verdict::kLong && !early_read->waits() && !has_short_early_read(request))) {
    warm_next_keys();
    first_.is_dispatched ? run_early_read(request)
                         : run_early_read(request.steps[0], *session_.tally, first_.early_read);
  }
  // The loop can run more kinds of reads, and longer ones.
  if (first_.early_read->verdict == Verdict::kLong && preview_.write_follows() && !require_loop()) return Flow::kLater;
  const bool is_timely = end_of_first() <= unanswered_.in_log().back()->received;
  if (let_pass(request, is_timely, intent.strict)) return Flow::kDone;
  if (intent.strict && !is_timely) strict_barrier_passed();  // asked for now, so that the two waits overlap
  return wait(Wait::kReplies);
}

// Puts the first request among the unanswered, if that helps a write, and if it can surely be answered there.
bool Pipeline::let_pass(const machine::Request& request, bool is_timely, bool is_strict) {
  if (!has_short_early_read(request) || !request.watches.empty() || !preview_.write_follows()) return false;
  if (first_.is_dispatched && std::ranges::any_of(request.steps, may_await_sweep)) return false;
  EarlyRead& read = *first_.early_read;
  if (clients_.coarse_now() - start_of(unanswered_.first()) >= kLogSilence || !unanswered_.admits(read, request))
    return false;
  if (!window_takes(read.reserved_bytes() + write_bytes() + read.reply.size())) return false;

  first_.is_dispatched ? read.keep_request(arena_, request)
                       : read.keep_request(arena_, request.steps[0].command, inbox_.rest().substr(0, first_.bytes));
  read.is_cached = session_.tracking && clients_.tracker.caches(session_.id);
  read.tally = session_.tally;
  read.arrival = clock_start();
  read.patience = kWriteReplyMax;
  read.is_timely = is_timely;
  read.awaits_point = is_strict && !is_timely;
  read.traced = request.traced;
  if (const uint64_t number = unanswered_.in_log().back()->number; !has_reads_behind(number))
    last_with_reads_behind_ = number;
  unanswered_.add(std::move(first_.early_read));
  ++thread_->counters.passed_reads;
  return true;
}

}  // namespace lockstep::server
