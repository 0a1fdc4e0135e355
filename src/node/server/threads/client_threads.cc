#include "node/server/threads/client_threads.h"

#include "node/server/clients.h"

namespace lockstep::server {
namespace {

// Threads that have no connections still share the sends of those that cannot leave the loop, such as subscribers. So
// many are started once the loop is this busy and has this many.
constexpr size_t kHelpingThreads = 7;
constexpr double kLoopLoadForHelp = 0.5;
constexpr size_t kLoopConnectionsForHelp = 16;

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
    : writes(clients, chaos),
      clients_(clients),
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
  conditions_.history = clients_.history();
  conditions_.takes_writes = takes_writes;
  conditions_.log_room = takes_writes ? clients_.backend.log_room() / runners_.size() : 0;
  conditions_.is_strict_by_default = clients_.is_strict_by_default();
  conditions_.behaviour = clients_.behaviour();
  conditions_.databases = clients_.databases();
  conditions_.requests_in_flight = clients_.requests_in_flight();
  conditions_.spool_room = clients_.spool_room();
}

ClientThread& ClientThreads::started(size_t number) {
  while (runners_.size() < number) {
    Runner& runner = runners_.emplace_back();
    runner.thread = clients_.loop.start_thread("clients");
    runner.thread->hold();
    runner.client_thread =
        std::make_unique<ClientThread>(clients_, runner.thread->loop(), runners_.size(),
                                       [this, &runner](auto& message) { on_message(runner, message); });
    runner.thread->release();
    idle_times_[runners_.size()] = reviewed_at_ - clients_.loop.now();
    publish_conditions();
  }
  return *runners_[number - 1].client_thread;
}

void ClientThreads::place(Connection& connection) {
  if (threads_max_ == 1) return;
  ServingThread& here = connection.thread();
  if (here.is_loop()) review_soon();
  const size_t destination = destination_of(connection);
  if (destination == here.number || (here.is_loop() && clients_.keeps_all_on_loop())) return;
  here.is_loop() ? hand_over(connection, started(destination)) : static_cast<ClientThread&>(here).give_back(connection);
}

size_t ClientThreads::destination_of(Connection& connection) {
  const ServingThread& here = connection.thread();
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
  connection.leave_thread();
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
  writes.send_replies();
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
    runner.client_thread->send_counts();
    runner.client_thread->restart_sampling();
    runner.client_thread->to_loop.retract([this](const ClientThread::ToLoop& message) {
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
  std::visit(Cases{[&](const ClientThread::Notice& notice) { writes.on_notice(notice.connection); },
                   [&](const ClientThread::Barrier& barrier) {
                     runner.barriers.emplace_back(clients_.request_barrier(), barrier.number);
                   },
                   [&](const std::unique_ptr<ClientThread::Counts>& counts) { add_counts(*counts); }},
             message);
}

void ClientThreads::add_counts(const ClientThread::Counts& counts) {
  clients_.counters += counts.counters;
  for (const auto& [total, tally] : counts.tallies) *total += tally;
  clients_.hot_keys.count_reads(counts.sampled_keys);
  clients_.memory.note_growth();
  review_soon();
}

void ClientThreads::on_barrier(uint64_t number) {
  for (Runner& runner : runners_) {
    uint64_t passed = 0;
    for (; !runner.barriers.empty() && runner.barriers.front().first <= number; runner.barriers.pop_front())
      passed = runner.barriers.front().second;
    if (passed > 0) runner.client_thread->from_loop.add(ClientThread::Barrier{passed});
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
  if (loads[0] > kLoopLoadForHelp && clients_.connection_count() >= handed_over_ + kLoopConnectionsForHelp)
    started(std::min(kHelpingThreads, threads_max_ - 1));
  publish_conditions();
}

}  // namespace lockstep::server
