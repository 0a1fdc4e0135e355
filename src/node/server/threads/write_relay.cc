#include "node/server/threads/write_relay.h"

#include "common/base/codec.h"
#include "common/base/planted.h"
#include "common/base/prefetch.h"
#include "node/server/clients.h"

namespace lockstep::server {
namespace {

using machine::Refusal;

constexpr size_t kReplyBytesMax = 512 * kKiB;  // on their way to one thread, where no budget sees them
constexpr size_t kRepliesExpectedMax = 16;
constexpr size_t kFetchedBytesMax = 2 * kKiB;
// Larger groups need fewer snapshots. They gather for a small part of the time that applying all in flight will take.
constexpr size_t kInFlightPerMicrosecond = 2;
constexpr Duration kGatheringMin = 100us;
constexpr Duration kGatheringMax = 1ms;

}  // namespace

WriteRelay::WriteRelay(Clients& clients, io::Chaos& chaos)
    : clients_(clients),
      announces_early_(chaos.planted("announced-a-round-early")),
      submit_alarm_(clients.loop.alarm([this] {
        std::ranges::sort(noticed_);
        noticed_.erase(std::ranges::unique(noticed_).begin(), noticed_.end());
        grouped_.swap(noticed_);
        submit_group(grouped_);
        grouped_.clear();
      })),
      reply_alarm_(clients.loop.alarm([this] { send_replies(); })) {}

void WriteRelay::on_notice(uint64_t connection) {
  noticed_.push_back(connection);
  if (noticed_.size() > 1) return;
  const Duration gathering = std::min(Duration(clients_.requests_in_flight() / kInFlightPerMicrosecond), kGatheringMax);
  const Duration left =
      unannounced_.empty() || gathering < kGatheringMin ? 0us : group_at_ + gathering - clients_.loop.now();
  left > 0us ? submit_alarm_->after(left) : submit_alarm_->this_turn();
}

Exchange::ForLoop WriteRelay::take_exchange(Connection& connection) {
  Placement& placement = connection.placement;
  placement.has_leftovers = false;
  Exchange::ForLoop taken = placement.exchange.take_for_loop();
  prefetch_bytes(taken.requests.data(), std::min(taken.requests.size(), kFetchedBytesMax));
  clients_.threads.take_log_room(taken.weight);
  (placement.thread != nullptr ? placement.thread : placement.last_thread)->request_bytes -= taken.weight;
  return taken;
}

void WriteRelay::submit_leftovers(Connection& connection) { submit_group(std::array{connection.session().id}); }

uint64_t WriteRelay::drop_leftovers(Connection& connection) {
  if (!connection.placement.has_leftovers) return 0;
  const Exchange::ForLoop dropped = take_exchange(connection);
  Exchange::Header last;
  for (Decoder in(dropped.requests); !in.empty(); in.raw(last.bytes)) last = in.fixed<Exchange::Header>();
  return last.number;
}

// The thread took these writes on while the node seemed able to. A passing hindrance is ignored, as if they had come
// just before it. So is a lasting one behind an earlier write that is still in the log, whose fate they then share.
bool WriteRelay::refuse_if_hopeless(Connection& connection) {
  if (connection.placement.tickets > 0) return false;
  const Refusal cause = clients_.write_refusal().value_or(Refusal::kTryAgain);
  if (cause == Refusal::kTryAgain) return false;
  clients_.threads.fetch(connection);
  drop_leftovers(connection);
  connection.on_all_refused(cause);
  return true;
}

void WriteRelay::submit_group(std::span<const uint64_t> connections) {
  ++group_;
  group_at_ = clients_.loop.now();
  absl::InlinedVector<Batch, 4> batches;
  batches.reserve(connections.size());
  std::vector<Connection*> returned;
  for (const uint64_t id : connections) {
    Connection* connection = clients_.locate(id);
    if (connection == nullptr) continue;
    Exchange::ForLoop taken = take_exchange(*connection);
    if (taken.has_returned) clients_.threads.take_back(*returned.emplace_back(connection));
    if (!taken.requests.empty() && !refuse_if_hopeless(*connection))
      batches.push_back({id, connection, std::move(taken.requests)});
  }
  while (!batches.empty())
    batches.erase(std::remove_if(batches.begin(), batches.end(), [this](Batch& batch) { return submit_round(batch); }),
                  batches.end());
  clients_.threads.publish_conditions();
  // It may only be on its way to another thread.
  for (Connection* connection : returned) clients_.threads.place(*connection);
}

// Returns whether that was the rest of the batch.
bool WriteRelay::submit_round(Batch& batch) {
  Decoder in(View(batch.requests).substr(batch.submitted_bytes));
  for (bool is_first = true; !in.empty(); is_first = false) {
    batch.submitted_bytes = batch.requests.size() - in.rest().size();
    const auto header = in.fixed<Exchange::Header>();
    if (header.follows_reads && !is_first) return false;
    submit(batch, header, in.raw(header.bytes));
  }
  return true;
}

void WriteRelay::submit(const Batch& batch, const Exchange::Header& header, View request) {
  const Tickets::Holder holder{batch.id, header.number, header.follows_reads};
  const uint64_t ticket = clients_.issue_ticket(*batch.connection, holder);
  if (header.follows_reads) unannounced_.push_back({ticket, group_, holder});
  // Entries leave as their writes are applied, which some never are.
  if (unannounced_.size() > kInFlightMax) unannounced_.pop_front();
  const machine::EncodedRequest encoded{request, header.protocol, header.expires};
  if (header.is_admitted_unread && clients_.backend.submit_encoded(encoded, ticket, group_at_)) return;
  clients_.backend.submit(operation_.restore(encoded), ticket);
}

void WriteRelay::before_apply(Connection& connection, uint64_t ticket, const Tickets::Holder& request) {
  // A write that bounces or is void comes here again, and needs an announcement each time.
  if (std::exchange(connection.placement.announced_ahead, 0) == request.number) return;
  const machine::SnapshotPtr snapshot = clients_.backend.snapshot();
  announce(connection, request, snapshot);
  while (!unannounced_.empty() && unannounced_.front().ticket < ticket) unannounced_.pop_front();
  if (unannounced_.empty() || unannounced_.front().ticket != ticket) return;
  // The reads of a later group may have arrived after this write left. If they are strict, its place is too early.
  const uint64_t group = unannounced_.front().group;
  for (unannounced_.pop_front(); !unannounced_.empty(); unannounced_.pop_front()) {
    const BehindReads& next = unannounced_.front();
    Connection* other = next.group == group ? clients_.locate(next.request.connection) : nullptr;
    if (other == nullptr || other->placement.thread == nullptr ||
        (other->placement.last_replied + 1 != next.request.number && !strikes(announces_early_))) {
      return;
    }
    other->placement.announced_ahead = next.request.number;
    announce(*other, next.request, snapshot);
  }
}

void WriteRelay::announce(Connection& connection, const Tickets::Holder& request,
                          const machine::SnapshotPtr& snapshot) {
  gathered_for(connection, request.connection).emplace_back(request.number, snapshot);
}

bool WriteRelay::pass_reply(Connection& connection, const Tickets::Holder& request, View reply,
                            const machine::Outcome& outcome) {
  ClientThread* thread = connection.placement.thread;
  if (thread == nullptr || outcome.bounced) return false;
  if (reply.size() > Budget::kLeastBytes) {
    if (clients_.memory.budget().crowded() || thread->reply_bytes + reply.size() > kReplyBytesMax) return false;
    thread->reply_bytes += reply.size();
  }
  connection.placement.last_replied = request.number;
  gathered_for(connection, request.connection).emplace_back(request.number, reply, outcome);
  return true;
}

// The id comes along because the connection's own lies in memory that its thread keeps changing.
std::vector<Exchange::Reply>& WriteRelay::gathered_for(Connection& connection, uint64_t id) {
  std::vector<Exchange::Reply>& gathered = connection.placement.gathered;
  if (gathered.empty()) {
    gathered.reserve(std::min(connection.placement.tickets + 1, kRepliesExpectedMax));
    with_replies_.emplace_back(id, &connection);
    reply_alarm_->this_turn();
  }
  return gathered;
}

// Reads that are passed just now may find no snapshot, and then wait for the next.
void WriteRelay::send_replies() {
  if (with_replies_.empty()) return;
  clients_.backend.publish();
  machine::SnapshotPtr snapshot;
  for (const auto [id, connection] : with_replies_) {
    Placement& placement = connection->placement;
    if (Exchange::Reply& last = placement.gathered.back();
        !last.is_announcement && connection->has_reads_behind(last.number)) {
      if (!snapshot) snapshot = clients_.backend.snapshot();
      last.snapshot = snapshot;
    }
    if (placement.exchange.add_replies(placement.gathered)) placement.thread->from_loop.add(ClientThread::Notice{id});
  }
  with_replies_.clear();
}

}  // namespace lockstep::server
