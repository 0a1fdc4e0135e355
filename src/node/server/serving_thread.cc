#include "node/server/serving_thread.h"

namespace lockstep::server {
namespace {

constexpr Duration kYieldedShare = 500us;  // of a turn, for all connections with long pipelines together

}  // namespace

ServingThread::ServingThread(io::Loop& own_loop, size_t own_number)
    : loop(own_loop),
      number(own_number),
      woken_alarm_(loop.alarm([this] { run_woken(); })),
      yielded_alarm_(loop.alarm([this] { run_yielded(); })) {}

void ServingThread::count_error(View text, Tally* failed) {
  ++counters.errors;
  if (failed != nullptr) ++own(*failed).failed;
  const View code = text.substr(0, std::min<size_t>(text.find_first_not_of("ABCDEFGHIJKLMNOPQRSTUVWXYZ_"), 32));
  if (!code.empty()) counters.add_errors(code, 1);
}

void ServingThread::wake(Connection& connection) {
  connection.WaitHook::unlink();
  woken_.push_back(connection);
  woken_alarm_->this_turn();
}

void ServingThread::hurry(Connection& connection) {
  connection.WaitHook::unlink();
  deferred_.push_front(connection);
  yielded_alarm_->next_turn();
}

void ServingThread::enqueue(Connection& connection, Wait reason) {
  if (connection.WaitHook::is_linked()) return;  // it was woken while it ran
  switch (reason) {
    case Wait::kQuickSlice:
      yielded_alarm_->next_turn();
      return deferred_.push_back(connection);
    case Wait::kSlice:
      yielded_alarm_->next_turn();
      return yielded_.push_back(connection);
    case Wait::kBarrier:
      return awaiting_barrier_.push_back(connection);
    default:
      return await(connection, reason);
  }
}

void ServingThread::run_yielded() {
  turn_spent_ = 0us;
  Queue due;
  due.swap(yielded_);
  const Instant end = loop.now() + kYieldedShare;
  while (!due.empty() && loop.now() < end) due.front().advance();
  yielded_.splice(yielded_.begin(), due);
  turn_spent_ = 0us;
  due.swap(deferred_);
  while (!due.empty() && !turn_is_over()) due.front().advance();
  deferred_.splice(deferred_.begin(), due);
  if (!yielded_.empty() || !deferred_.empty()) yielded_alarm_->next_turn();
}

void ServingThread::start_following(Connection& connection) {
  followed_.push_back(connection);
  tick_often();
}

void ServingThread::each_followed(Visitor<void(Connection&)> visit) {
  for (auto next = followed_.begin(); next != followed_.end();) visit(*next++);
}

void ServingThread::spend(Duration length) {
  turn_spent_ += length;
  on_work();
}

void ServingThread::wake_all(Queue& queue) {
  woken_.splice(woken_.end(), queue);
  woken_alarm_->this_turn();
}

void ServingThread::run_woken() {
  while (!woken_.empty()) woken_.front().advance();
}

void ServingThread::pass_barrier(uint64_t barrier) {
  barrier_passed_ = std::max(barrier_passed_, barrier);
  for (auto next = awaiting_barrier_.begin(); next != awaiting_barrier_.end();) {
    Connection& connection = *next++;
    if (connection.barrier() <= barrier) wake(connection);
  }
}

}  // namespace lockstep::server
