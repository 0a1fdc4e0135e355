#include "node/server/threads/client_threads.h"

#include "common/base/codec.h"
#include "node/server/clients.h"

namespace lockstep::server {
namespace {

using machine::Refusal;

constexpr size_t kReplyBytesMax = 512 * kKiB;  // on their way to one thread, where no budget sees them

}  // namespace

ClientThreads::Hold::Hold(ClientThreads& threads) : threads_(threads) {
  if (threads_.holds_++ > 0) return;
  for (const Runner& runner : threads_.runners_) runner.thread->ask_to_hold();
  for (const Runner& runner : threads_.runners_) runner.thread->hold();
  threads_.collect_counts();
}

ClientThreads::Hold::~Hold() {
  if (--threads_.holds_ > 0) return;
  for (const Runner& runner : threads_.runners_) runner.thread->release();
}

ClientThreads::ClientThreads(Clients& clients, io::Chaos& chaos)
    : clients_(clients),
      chaos_(chaos),
      threads_max_(std::min(clients.loop.cores(), io::kClientThreadsMax)),
      review_alarm_(clients.loop.alarm([this] { review(); })),
      reviewed_at_(clients.loop.now()) {}

ClientThreads::~ClientThreads() {
  for (const Runner& runner : runners_) runner.thread->hold();
}

void ClientThreads::publish_conditions() {
  if (runners_.empty()) return;
  const bool takes_writes = !clients_.write_refusal() && !clients_.gives_way(kRequestLimits.bytes);
  conditions_.takes_writes = takes_writes;
  conditions_.log_is_crowded = !takes_writes || clients_.log_is_crowded();
  conditions_.is_strict_by_default = clients_.is_strict_by_default();
  conditions_.behaviour = clients_.behaviour();
  conditions_.databases = clients_.databases();
  conditions_.spool_room = clients_.spool_room();
}

ClientThread& ClientThreads::started(size_t number) {
  while (runners_.size() < number) {
    Runner& runner = runners_.emplace_back();
    runner.thread = clients_.loop.start_thread("clients");
    runner.thread->hold();
    runner.home = std::make_unique<ClientThread>(clients_, runner.thread->loop(), runners_.size(),
                                                 [this, &runner](auto& message) { on_message(runner, message); });
    runner.thread->release();
    idle_times_[runners_.size()] = reviewed_at_ - clients_.loop.now();
    publish_conditions();
  }
  return *runners_[number - 1].home;
}

void ClientThreads::place(Connection& connection) {
  if (threads_max_ == 1) return;
  Home& here = connection.home();
  if (here.is_loop()) review_soon();
  const size_t destination = destination_of(connection);
  if (destination == here.number || (here.is_loop() && clients_.keeps_all_on_loop())) return;
  here.is_loop() ? hand_over(connection, started(destination)) : static_cast<ClientThread&>(here).give_back(connection);
}

size_t ClientThreads::destination_of(Connection& connection) {
  const Home& here = connection.home();
  if (connection.needs_loop()) {
    connection.note_need_of_loop();
    return 0;
  }
  if (here.is_loop() && chaos_.sometimes("a connection leaves the loop at once")) connection.placement.stay.cut_short();
  if (here.is_loop() && !connection.can_leave_loop()) return 0;
  if (chaos_.sometimes("a connection goes to any thread")) return here.loop.entropy() % threads_max_;
  return balancer_.choose(connection.placement.account, here.number);
}

void ClientThreads::hand_over(Connection& connection, ClientThread& thread) {
  ++handed_over_;
  connection.placement.thread = &thread;
  connection.placement.stay.on_departure(connection.session().commands);
  connection.leave_home();
  thread.from_loop.add(ClientThread::Arrival{&connection});
}

void ClientThreads::take_from_thread(Connection& connection) {
  Placement& placement = connection.placement;
  io::Thread& thread = *runners_[placement.thread->number - 1].thread;
  if (!is_held()) thread.hold();
  placement.thread->let_go(connection);
  if (!is_held()) thread.release();
  placement.exchange.forget_return();
  placement.has_leftovers = true;
  connection.note_need_of_loop();
  ++clients_.counters.fetched;
  take_back(connection);
}

void ClientThreads::take_back(Connection& connection) {
  --handed_over_;
  ++clients_.counters.returned;
  Placement& placement = connection.placement;
  placement.last_thread = std::exchange(placement.thread, nullptr);
  placement.stay.on_return(connection.session().commands);
  connection.enter(clients_);
  placement.last_thread->reply_bytes -= connection.take_replies();
}

void ClientThreads::fetch_all() {
  if (handed_over_ == 0) return;
  const Hold hold(*this);
  for (const auto& [id, connection] : clients_.connections()) clients_.find(id);
}

void ClientThreads::collect_counts() {
  for (const Runner& runner : runners_) {
    runner.home->send_counts();
    runner.home->to_loop.retract([this](const ClientThread::ToLoop& message) {
      const auto* counts = std::get_if<std::unique_ptr<ClientThread::Counts>>(&message);
      if (counts != nullptr) add_counts(**counts);
      return counts != nullptr;
    });
  }
}

std::optional<ClientThreads::Hold> ClientThreads::hold_for(const commands::Command& command) {
  if (clients_.routes.of(command).reach != Reach::kAllThreads) return std::nullopt;
  return std::make_optional<Hold>(*this);
}

void ClientThreads::on_message(Runner& runner, ClientThread::ToLoop& message) {
  std::visit(Cases{[&](const ClientThread::Notice& notice) {
                     if (Connection* connection = clients_.locate(notice.connection)) empty_exchange(*connection);
                   },
                   [&](const ClientThread::Barrier& barrier) {
                     runner.barriers.emplace_back(clients_.request_barrier(), barrier.number);
                   },
                   [&](const std::unique_ptr<ClientThread::Counts>& counts) { add_counts(*counts); }},
             message);
}

void ClientThreads::add_counts(const ClientThread::Counts& counts) {
  clients_.counters += counts.counters;
  for (const auto& [total, tally] : counts.tallies) *total += tally;
  for (const uint64_t key : counts.sampled_keys) clients_.hot_keys.count(key);
  clients_.memory.note_growth();
  review_soon();
}

Exchange::ForLoop ClientThreads::take_exchange(Connection& connection) {
  Placement& placement = connection.placement;
  placement.has_leftovers = false;
  Exchange::ForLoop taken = placement.exchange.take_for_loop();
  (placement.thread != nullptr ? placement.thread : placement.last_thread)->request_bytes -=
      taken.operations.size() + taken.submissions.size() * ClientThread::kBytesPerRequest;
  return taken;
}

uint64_t ClientThreads::drop_leftovers(Connection& connection) {
  if (!connection.placement.has_leftovers) return 0;
  const Exchange::ForLoop dropped = take_exchange(connection);
  return dropped.submissions.empty() ? 0 : dropped.submissions.back().number;
}

// The thread took these writes on while the node seemed able to. A passing hindrance is ignored, as if they had come
// just before it. So is a lasting one behind an earlier write that is still in the log, whose fate they then share.
void ClientThreads::empty_exchange(Connection& connection) {
  const Exchange::ForLoop taken = take_exchange(connection);
  if (taken.has_returned) take_back(connection);
  if (taken.submissions.empty()) return;
  const Refusal cause = clients_.write_refusal().value_or(Refusal::kTryAgain);
  if (cause != Refusal::kTryAgain && connection.placement.tickets == 0) {
    fetch(connection);
    drop_leftovers(connection);
    connection.on_turned_away(cause);
    return publish_conditions();
  }
  clients_.note_write();
  Decoder operations(taken.operations);
  for (const Exchange::Submission& submission : taken.submissions) {
    CHECK(operation_.decode(operations.string()));
    machine::Request& request = operation_.request;
    request.protocol = submission.protocol;
    request.connection = submission.connection;
    request.expires = submission.expires;
    request.reply_room = submission.reply_room;
    clients_.submit(connection, request, submission.number);
  }
  publish_conditions();
}

bool ClientThreads::pass_reply(Connection& connection, uint64_t number, View reply, const machine::Outcome& outcome) {
  ClientThread* thread = connection.placement.thread;
  if (thread == nullptr || outcome.bounced) return false;
  if (reply.size() > Budget::kLeastBytes) {
    if (clients_.memory.budget().crowded() || thread->reply_bytes + reply.size() > kReplyBytesMax) return false;
    thread->reply_bytes += reply.size();
  }
  if (connection.placement.exchange.add_reply({number, reply, outcome}))
    thread->from_loop.add(ClientThread::Notice{connection.session().id});
  return true;
}

void ClientThreads::on_barrier(uint64_t number) {
  for (Runner& runner : runners_) {
    uint64_t passed = 0;
    for (; !runner.barriers.empty() && runner.barriers.front().first <= number; runner.barriers.pop_front())
      passed = runner.barriers.front().second;
    if (passed > 0) runner.home->from_loop.add(ClientThread::Barrier{passed});
  }
}

void ClientThreads::review_soon() {
  if (!review_alarm_->pending()) review_alarm_->after(Balancer::kPeriod);
}

void ClientThreads::review() {
  const Instant now = clients_.loop.now();
  const auto period = std::chrono::duration<double>(now - std::exchange(reviewed_at_, now));
  std::vector<double> loads(threads_max_);
  for (size_t number = 0; number <= runners_.size(); ++number) {
    const Duration idle = (number == 0 ? clients_.loop : runners_[number - 1].thread->loop()).idle_time();
    loads[number] = std::clamp(1 - ((idle - std::exchange(idle_times_[number], idle)) / period), 0.0, 1.0);
  }
  balancer_.review(loads);
  publish_conditions();
}

}  // namespace lockstep::server
