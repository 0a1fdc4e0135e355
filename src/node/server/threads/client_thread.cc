#include "node/server/threads/client_thread.h"

#include "node/machine/operation.h"
#include "node/server/clients.h"

namespace lockstep::server {
namespace {

// Of the requests on their way to the loop. Beyond the first long pipelines wait, and beyond the second all writers.
constexpr size_t kCrowdedBytes = 512 * kKiB;
constexpr size_t kRequestBytesMax = 2 * kCrowdedBytes;

// The others may need the Lua interpreter, or a walk through the keyspace.
bool reads_only_named_keys(const machine::Step& step) {
  return step.command->keys.first > 0 && !step.command->has(commands::kHidden);
}

}  // namespace

ClientThread::ClientThread(Clients& clients, io::Loop& own_loop, size_t own_number, Callback<void(ToLoop&)> on_loop)
    : ServingThread(own_loop, own_number),
      from_loop(clients.loop, loop, [this](FromLoop& message) { on_message(message); }),
      to_loop(loop, clients.loop, std::move(on_loop)),
      clients_(clients),
      barrier_alarm_(loop.alarm([this] { to_loop.add(Barrier{++barriers_asked_}); })),
      tick_alarm_(loop.alarm([this] { on_deadline_tick(); })) {
  node_tallies_ = clients.routes.tallies();
  own_tallies_.resize(node_tallies_.size());
  cold_reads_ = clients.backend.cold_reads(loop);
}

void ClientThread::on_message(FromLoop& message) {
  std::visit(Cases{[&](const Arrival& arrival) {
                     connections_.emplace(arrival.connection->session().id, arrival.connection);
                     arrival.connection->enter(*this);
                     reply_bytes -= arrival.connection->take_replies();
                   },
                   [&](const Notice& notice) {
                     const auto found = connections_.find(notice.connection);
                     if (found != connections_.end()) reply_bytes -= found->second->take_replies();
                   },
                   [&](const Barrier& barrier) { pass_barrier(barrier.number); }},
             message);
}

void ClientThread::let_go(Connection& connection) {
  if (connections_.erase(connection.session().id) > 0) return connection.leave_thread();
  from_loop.retract([&](const FromLoop& message) {
    return std::holds_alternative<Arrival>(message) && std::get<Arrival>(message).connection == &connection;
  });
}

void ClientThread::give_back(Connection& connection) {
  let_go(connection);
  to_loop.add(Notice{connection.session().id});
  connection.placement.exchange.note_return();  // from here on it is the loop's
}

ServingThread::Read ClientThread::read(const machine::Request& request, resp::Reply& reply, Waiter& waiter,
                                       machine::Outcome& outcome) {
  if (!request.watches.empty() || !std::ranges::all_of(request.steps, reads_only_named_keys)) return Read::kLong;
  return clients_.backend.read_on_client_thread(request, checked_at_, reply, number, cold_reads_.get(), waiter,
                                                outcome);
}

size_t ClientThread::confirm(machine::ReadStamps stamps, bool timely) {
  return clients_.backend.confirm_on_client_thread(stamps, timely, checked_at_, number);
}

std::optional<machine::Refusal> ClientThread::read_refusal() {
  checked_at_ = loop.now();
  if (clients_.backend.serves_on_client_thread(checked_at_, number)) return std::nullopt;
  return machine::Refusal::kLoading;
}

// The loop hears of it at the end of this turn, so it serves all that has arrived by then.
uint64_t ClientThread::request_barrier() {
  barrier_alarm_->this_turn();
  return barriers_asked_ + 1;
}

std::optional<machine::Refusal> ClientThread::write_refusal() {
  if (clients_.threads.conditions().takes_writes && request_bytes < kRequestBytesMax) return std::nullopt;
  return machine::Refusal::kTryAgain;
}

bool ClientThread::log_is_crowded() {
  return request_bytes >= std::min<size_t>(clients_.threads.conditions().log_room, kCrowdedBytes);
}
size_t ClientThread::requests_in_flight() const {
  return clients_.threads.conditions().requests_in_flight + (request_bytes / machine::Backend::kBytesPerRequest);
}

size_t ClientThread::spool_room() const { return clients_.threads.conditions().spool_room; }
bool ClientThread::is_strict_by_default() const { return clients_.threads.conditions().is_strict_by_default; }
uint32_t ClientThread::behaviour() const { return clients_.threads.conditions().behaviour; }
int64_t ClientThread::databases() const { return clients_.threads.conditions().databases; }
int64_t ClientThread::history() const { return clients_.threads.conditions().history; }

void ClientThread::submit(Connection& connection, const machine::Request& request, uint64_t request_number) {
  machine::encode_with_open_terms(request, operation_);
  request_bytes += Exchange::weight_of(operation_);
  const Exchange::Header header{.number = request_number,
                                .expires = request.expires,
                                .bytes = static_cast<uint32_t>(operation_.size()),
                                .protocol = request.protocol,
                                .follows_reads = request.follows_reads,
                                .is_admitted_unread = machine::is_admitted_unread(request)};
  if (connection.placement.exchange.add_request(header, operation_)) to_loop.add(Notice{connection.session().id});
  operation_.size() > kUnsentBytes ? Bytes().swap(operation_) : operation_.clear();
}

void ClientThread::send_counts() {
  counts_->counters = std::exchange(counters, {});
  for (Tally& tally : node_tallies_) {
    if (!own(tally).is_empty()) counts_->tallies.emplace_back(&tally, own(tally).take());
  }
  to_loop.add(std::exchange(counts_, std::make_unique<Counts>()));
}

void ClientThread::restart_sampling() {
  for (Tally& tally : own_tallies_) tally.runs = 0;
}

void ClientThread::tick_often() {
  if (tick_alarm_->pending()) return;
  tick_alarm_->after(kDeadlineTick);
  tick_due_at_ = loop.now() + kDeadlineTick;
}

// Deadlines are the loop's business, so all that a thread does about a connection that stands still is to give it back.
void ClientThread::on_deadline_tick() {
  const int64_t ticks = 1 + ((loop.now() - tick_due_at_) / kDeadlineTick);
  each_followed([&](Connection& connection) {
    connection.sample_progress(ticks);
    if (connection.needs_loop()) give_back(connection);
  });
  send_counts();
  if (!followed().empty()) tick_often();
}

}  // namespace lockstep::server
