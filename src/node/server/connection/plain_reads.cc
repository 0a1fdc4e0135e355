// The path of a *plain read*: one command that reads the keys it names, is not strict, and comes from an ordinary
// session while nothing on the node watches or holds commands. That is most of what applications send.
//
// It stands in for `dispatch`, and leaves the first request in the same states. So there is one exit: at any try, a
// read that meets anything unusual is dispatched from then on. Nothing that is rare may be added here.
//
// A *lone* one is all the input of an idle connection, as a pooled client's reads are. If it is hot and short, it is
// answered from the receive buffer, and never enters the pipeline.
#include "common/base/planted.h"
#include "node/server/clients.h"
#include "node/server/connection/pipeline.h"
#include "node/server/hand_over.h"

namespace lockstep::server {
namespace {

using Read = machine::Backend::Read;

// A read that takes less than these is over within some 20 µs. Such reads are only sampled, and a few share one reading
// of the clock. Any other is timed from the last reading.
constexpr uint64_t kQuickUnits = 128;
constexpr size_t kQuickReplyBytes = 16 * kKiB;
constexpr uint8_t kUntimedReadsMax = 8;
constexpr Duration kQuickReadTime = 2us;  // as a rule

}  // namespace

// Null unless all that `dispatch` would do with it is to count it and pass it on.
inline Route* Pipeline::plain_route(const machine::Step& step) {
  if (step.command == nullptr) return nullptr;
  Route& route = clients_.routes.of(*step.command);
  if (!route.is_plain_read || !session_.is_ordinary() || session_.strict || session_.is_import_source) return nullptr;
  if (session_.transaction && (session_.in_multi() || session_.transaction->is_large())) return nullptr;
  if (session_.database >= keyspace::kDatabasesMin && session_.database >= thread_->databases()) return nullptr;
  if (session_.rules != nullptr && session_.denial(*step.command, step.args)) return nullptr;
  if (thread_->defaults_to_strict(session_) || !lets_reads_pass(clients_, session_)) return nullptr;
  if (clients_.diagnostics.monitored() || clients_.diagnostics.notes_fast_commands()) return nullptr;
  if (thread_->is_loop() && (clients_.pause.holds_any() || clients_.draining())) return nullptr;
  if (session_.redirection &&
      !session_.redirection->lets_stay({connection_, clients_, session_, step.args, step.command}))
    return nullptr;
  return clients_.threads.chaos().sometimes("a plain read is dispatched") ? nullptr : &route;
}

inline void Pipeline::count_call(const machine::Step& step, Route& route) {
  ++thread_->own(route.tally).calls;
  thread_->sample_keys(*step.command, step.args, session_.database);
  session_.last_command = step.command;
  session_.tally = &route.tally;
}

machine::PlainRead Pipeline::plain_read(const machine::Step& step) const {
  return {.step = step,
          .database = session_.database,
          .privilege = session_.privilege,
          .protocol = session_.protocol,
          .thread = thread_->number,
          .cold_reads = thread_->cold_reads()};
}

// Both clocks are forgotten whenever input arrives. So the lease is judged at a time after the read was received,
// however long the node has stood still while that lay in its socket.
Read Pipeline::run_plain(machine::PlainRead& read, Tally& tally, Bytes& bytes, machine::Backend::Waiter& waiter) {
  Tally& own = thread_->own(tally);
  const uint32_t weight = own.next_sample_weight();
  read.now = weight > 0 || untimed_reads_ == kUntimedReadsMax ? read_clock() : now();
  read.wall = wall_ ? *wall_ : wall_.emplace(thread_->loop.wall_ms());
  const size_t start = bytes.size();
  resp::Reply reply(bytes, read.protocol);
  const Read result = clients_.backend.read_plain(read, reply, waiter);
  const bool is_quick = result == Read::kDone ? read.seen.units < kQuickUnits && bytes.size() - start < kQuickReplyBytes
                                              : result == Read::kCold && !waiter.is_long() && !thread_->is_loop();
  ++untimed_reads_;
  if (is_quick && weight == 0) return result;
  const Duration duration = read_clock() - read.now;
  if (result != Read::kDone) return result;
  const Duration waited = read.is_early || first_.first_try ? 0us : read.now - std::min(read.now, clock_start());
  own.add_time(duration + waited, is_quick ? weight : 1);
  clients_.diagnostics.note_read(connection_, read.request(), duration);
  return result;
}

// For the first request. Nothing, if that has to be dispatched.
std::optional<Flow> Pipeline::run_if_plain(const machine::Step& step) {
  Route* route = first_.is_dispatched ? nullptr : plain_route(step);
  if (route == nullptr || covering() || awaits_answer() || has_waited(kWriteWaitMax)) return std::nullopt;
  if (first_.first_try) count_call(step, *route);
  machine::PlainRead read = plain_read(step);
  if (!unanswered_.empty()) return end_plain_try(read_behind_writes(read.request(), {}), step);
  if (first_.early_read && !read_refusal() && use_early_read(read.request())) return end_plain_try(Flow::kDone, step);
  if (first_.waiter.hold && first_.waiter.hold->waiting()) return end_plain_try(wait(Wait::kDisk), step);
  warm_next_keys();
  Bytes& bytes = replies_.next();
  const size_t start = bytes.size();
  read.is_timely = is_timely();
  first_.waiter.takes_parts = true;
  return end_plain_try(end_plain_run(run_plain(read, route->tally, bytes, first_.waiter), read, bytes, start), step);
}

// What it has written is the end of `bytes`.
Flow Pipeline::end_plain_run(Read result, const machine::PlainRead& read, Bytes& bytes, size_t start) {
  if (result == Read::kCold && !first_.waiter.is_long()) return wait(Wait::kDisk);
  if (result == Read::kDone && (bytes.size() - start <= Budget::kLeastBytes || admit_reply(bytes, start))) {
    end_reply(bytes, start);
    return Flow::kDone;
  }
  first_.is_dispatched = true;
  return result == Read::kDone ? wait(Wait::kMemory) : on_unfinished_read(result, read.request(), bytes, start);
}

Flow Pipeline::end_plain_try(Flow flow, const machine::Step& step) {
  if (flow == Flow::kDone) {
    finish_request();
  } else {
    first_.first_try = false;
    first_.command = step.command;
    if (first_.places.empty()) first_.places.note(inbox_.rest(), step.args);
  }
  if (!defers_pushes()) replies_.release_late_pushes();
  return flow;
}

bool Pipeline::is_idle() const {
  return wait_ == Wait::kInput && inbox_.rest().empty() && unanswered_.empty() && parser_.is_between_requests() &&
         !first_.is_oversized && clock_.is_idle() && !covering() && was_let_in_;
}

Pipeline::Lone Pipeline::run_lone_read(View bytes) {
  std::vector<View>& args = thread_->arguments.views;
  if (resp::parse_short_request(bytes, clients_.options.request_limits, args) != bytes.size()) return Lone::kOther;
  const machine::Step step{commands::lookup(args), args};
  Route* route = plain_route(step);
  if (route == nullptr) return Lone::kOther;
  count_call(step, *route);
  if (!strikes(keeps_old_clocks_)) {
    now_.reset();
    recheck_lease();
  }
  if (wrote_) note_if_settled();
  machine::PlainRead read = plain_read(step);
  Bytes& out = replies_.next();
  const size_t start = out.size();
  first_.waiter.takes_parts = true;
  const Read result = run_plain(read, route->tally, out, first_.waiter);
  charge(std::max(now() - read.now, kQuickReadTime));
  if (result == Read::kDone && out.size() <= Budget::kUncountedBytes && out[start] != '-' &&
      clients_.memory.budget().admits(out.size() - start)) {
    inbox_.pass(bytes.size());
    session_.last_active = clients_.coarse_now();
    ++session_.commands;
    ++thread_->counters.commands;
    thread_->counters.input_bytes += bytes.size();
    if (thread_->is_loop()) first_.clear();  // only there does a read leave anything in its waiter
    return Lone::kAnswered;
  }
  take_input(bytes, false, 0us);
  first_.bytes = bytes.size();
  end_plain_try(end_plain_run(result, read, out, start), step);
  return Lone::kReceived;
}

}  // namespace lockstep::server
