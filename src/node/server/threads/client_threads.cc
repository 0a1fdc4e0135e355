#include "node/server/threads/client_threads.h"

#include "common/base/codec.h"
#include "node/server/clients.h"

namespace lockstep::server {
namespace {

using machine::Refusal;

constexpr size_t kReplyBytesMax = 512 * kKiB;  // on their way to one thread, where no budget sees them
constexpr size_t kRepliesExpectedMax = 16;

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
      notice_alarm_(clients.loop.alarm([this] {
        std::ranges::sort(noticed_);
        noticed_.erase(std::ranges::unique(noticed_).begin(), noticed_.end());
        empty_exchanges(std::exchange(noticed_, {}));
        send_gathered();
      })),
      review_alarm_(clients.loop.alarm([this] { review(); })),
      reviewed_at_(clients.loop.now()) {}

ClientThreads::~ClientThreads() {
  for (const Runner& runner : runners_) runner.thread->hold();
}

void ClientThreads::publish_conditions() {
  if (runners_.empty()) return;
  const bool takes_writes = !clients_.write_refusal() && !clients_.gives_way(kRequestLimits.bytes);
  conditions_.takes_writes = takes_writes;
  conditions_.log_room = takes_writes ? clients_.backend.log_room() / runners_.size() : 0;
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
  send_gathered();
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
                     noticed_.push_back(notice.connection);
                     notice_alarm_->this_turn();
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
  const size_t bytes = taken.operations.size() + taken.submissions.size() * machine::Backend::kBytesPerRequest;
  conditions_.log_room = conditions_.log_room - std::min<size_t>(conditions_.log_room, bytes);
  (placement.thread != nullptr ? placement.thread : placement.last_thread)->request_bytes -= bytes;
  return taken;
}

uint64_t ClientThreads::drop_leftovers(Connection& connection) {
  if (!connection.placement.has_leftovers) return 0;
  const Exchange::ForLoop dropped = take_exchange(connection);
  return dropped.submissions.empty() ? 0 : dropped.submissions.back().number;
}

// The thread took these writes on while the node seemed able to. A passing hindrance is ignored, as if they had come
// just before it. So is a lasting one behind an earlier write that is still in the log, whose fate they then share.
bool ClientThreads::turn_away_if_hopeless(Connection& connection) {
  if (connection.placement.tickets > 0) return false;
  const Refusal cause = clients_.write_refusal().value_or(Refusal::kTryAgain);
  if (cause == Refusal::kTryAgain) return false;
  fetch(connection);
  drop_leftovers(connection);
  connection.on_turned_away(cause);
  return true;
}

// The connections take turns, each up to its next reads. One snapshot then lies between two writes of them all.
void ClientThreads::empty_exchanges(std::span<const uint64_t> connections) {
  struct Batch {
    Connection* connection;
    Exchange::ForLoop taken;
    size_t submitted = 0;
    size_t submitted_bytes = 0;
  };
  std::vector<Batch> batches;
  std::vector<Connection*> returned;
  for (const uint64_t id : connections) {
    Connection* connection = clients_.locate(id);
    if (connection == nullptr) continue;
    Exchange::ForLoop taken = take_exchange(*connection);
    if (taken.has_returned) take_back(*returned.emplace_back(connection));
    if (!taken.submissions.empty() && !turn_away_if_hopeless(*connection))
      batches.push_back({connection, std::move(taken)});
  }
  const auto submit_some = [this](Batch& batch) {  // returns whether that was all
    const std::span<const Exchange::Submission> all = batch.taken.submissions;
    for (bool reads_follow = false; !reads_follow && batch.submitted < all.size();) {
      const bool is_first = batch.submitted == 0;
      const Exchange::Submission& submission = all[batch.submitted++];
      reads_follow = batch.submitted < all.size() && all[batch.submitted].follows_reads;
      Decoder operations(View(batch.taken.operations).substr(batch.submitted_bytes));
      CHECK(operation_.decode(operations.string()));
      batch.submitted_bytes = batch.taken.operations.size() - operations.rest().size();
      machine::Request& request = operation_.request;
      request.protocol = submission.protocol;
      request.connection = submission.connection;
      request.expires = submission.expires;
      request.is_modest = submission.is_modest;
      request.reply_room = submission.reply_room;
      clients_.submit(
          *batch.connection, request,
          {batch.connection->session().id, submission.number, submission.follows_reads, reads_follow, !is_first});
    }
    return batch.submitted == all.size();
  };
  if (!batches.empty()) clients_.note_write();
  while (!batches.empty()) std::erase_if(batches, submit_some);
  publish_conditions();
  for (Connection* connection : returned) place(*connection);  // it may only be on its way to another thread
}

bool ClientThreads::pass_reply(Connection& connection, const Tickets::Holder& request, View reply,
                               const machine::Outcome& outcome) {
  ClientThread* thread = connection.placement.thread;
  if (thread == nullptr || outcome.bounced) return false;
  if (reply.size() > Budget::kLeastBytes) {
    if (clients_.memory.budget().crowded() || thread->reply_bytes + reply.size() > kReplyBytesMax) return false;
    thread->reply_bytes += reply.size();
  }
  gather(connection, {request.number, reply, outcome});
  if (request.announces_next) gather(connection, Exchange::Reply(request.number + 1));
  return true;
}

void ClientThreads::before_apply(Connection& connection, const Tickets::Holder& request) {
  if (!request.is_announced) gather(connection, Exchange::Reply(request.number));
  if (!connection.placement.gathered.empty()) send_gathered();
}

void ClientThreads::gather(Connection& connection, Exchange::Reply reply) {
  std::vector<Exchange::Reply>& gathered = connection.placement.gathered;
  if (gathered.empty()) {
    gathered.reserve(std::min(connection.placement.tickets + 1, kRepliesExpectedMax));
    with_gathered_.push_back(&connection);
    notice_alarm_->this_turn();
  }
  gathered.push_back(std::move(reply));
}

// Reads that are passed just now may find no snapshot, and then wait for the next.
void ClientThreads::send_gathered() {
  if (with_gathered_.empty()) return;
  clients_.backend.publish();
  machine::SnapshotPtr snapshot;
  for (Connection* connection : with_gathered_) {
    Placement& placement = connection->placement;
    if (Exchange::Reply& last = placement.gathered.back();
        last.is_announcement || connection->has_reads_behind(last.number)) {
      if (!snapshot) snapshot = clients_.backend.snapshot();
      last.snapshot = snapshot;
    }
    if (placement.exchange.add_replies(placement.gathered))
      placement.thread->from_loop.add(ClientThread::Notice{connection->session().id});
  }
  with_gathered_.clear();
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
