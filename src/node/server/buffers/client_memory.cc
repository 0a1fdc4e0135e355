#include "node/server/buffers/client_memory.h"

#include "node/server/clients.h"

namespace lockstep::server {
namespace {

// A socket with its file and its entry in epoll, and the little input that any connection may hold at any moment.
constexpr size_t kUnseenBytesPerConnection = 4 * kKiB;
// A large value is in memory several times over on its way through the log or from the disk, and more tend to follow.
constexpr size_t kCopiesOfLargeValue = 5;
constexpr Duration kLargeValueSpan = 10s;
constexpr size_t kReportStepBytes = 2 * kMiB;
// Spooling costs a client nothing, so it comes long before kStall. A crowd then gets its turns within their deadline.
constexpr Duration kSpoolAfter = 200ms;
constexpr size_t kLittleBytes = 8 * kKiB;  // a connection whose replies are all in the spool holds less

}  // namespace

ClientMemory::ClientMemory(Clients& clients, io::Env& env)
    : BufferPool(env, clients.options.buffer_bytes, clients.options.spool_path, clients.options.spool_bytes),
      clients_(clients),
      share_alarm_(clients.loop.alarm([this] { share(); })),
      report_alarm_(clients.loop.alarm([this] { report(); })) {}

void ClientMemory::await(Connection& connection) {
  share_alarm_->next_turn();
  waiting_.push_back(connection);
}

size_t ClientMemory::reply_room(size_t spool_room) const {
  if (budget().overdraft() == 0) return 0;  // the spool cannot take each connection's last few kilobytes
  const size_t room = std::min(budget().overdraft(), budget().total() / 4) + spool_room;
  return room - std::min(room, clients_.in_flight.promised_bytes.get());
}

void ClientMemory::on_deadline_tick() {
  share();
  if (clients_.coarse_now() - largest_at_ > kLargeValueSpan) largest_bytes_ = 0;
  if (unseen_bytes() + kReportStepBytes <= reported_unseen_bytes_) report();
}

void ClientMemory::charge(size_t from_bytes, size_t to_bytes) {
  BufferPool::charge(from_bytes, to_bytes);
  if (to_bytes > from_bytes && (2 * to_bytes > largest_bytes_ || *oversize)) {
    const Options& options = clients_.options;
    // An oversize transaction holds more than it is charged for.
    largest_bytes_ = std::max(largest_bytes_, *oversize ? options.transaction_limits.bytes
                                                        : std::min(to_bytes, options.request_limits.bytes));
    largest_at_ = clients_.coarse_now();
  }
  note_growth();
  if (to_bytes < from_bytes && (!waiting_.empty() || !uploads_.empty())) share_alarm_->next_turn();
}

size_t ClientMemory::unseen_bytes() const {
  return clients_.connection_count() * kUnseenBytesPerConnection + largest_bytes_ * kCopiesOfLargeValue +
         clients_.waiters.bytes();
}

void ClientMemory::note_growth() {
  const size_t bytes = budget().used() + unseen_bytes();
  least_bytes_ = std::min(least_bytes_, bytes);
  if (bytes >= least_bytes_ + kReportStepBytes) report_alarm_->this_turn();
}

void ClientMemory::report() {
  reported_unseen_bytes_ = unseen_bytes();
  least_bytes_ = budget().used() + reported_unseen_bytes_;
  if (clients_.options.on_memory) clients_.options.on_memory(reported_unseen_bytes_);
}

bool ClientMemory::may_upload(Connection& connection) {
  if (favoured_ == nullptr && (uploads_.empty() || &uploads_.front() == &connection)) favoured_ = &connection;
  if (favoured(connection)) {
    connection.UploadHook::unlink();
    return true;
  }
  if (!connection.UploadHook::is_linked()) {
    uploads_.push_back(connection);
    share_alarm_->next_turn();
  }
  return false;
}

void ClientMemory::leave_uploads(Connection& connection) {
  connection.UploadHook::unlink();
  if (favoured(connection)) favoured_ = nullptr;
  if (!uploads_.empty()) share_alarm_->next_turn();
}

void ClientMemory::share() {
  if (waiting_.empty() && uploads_.empty() && !budget().exhausted()) return;
  shed_stalled();
  size_t promised = 0;
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    Connection& connection = *next++;
    if (!connection.has_room_for(promised + connection.needed_bytes()) || promised > budget().total() / 2) continue;
    promised += connection.needed_bytes();
    connection.wake();
  }
  size_t room = budget().allowance() / 4;
  for (Connection& connection : uploads_) {
    const bool its_turn = &connection == &uploads_.front() && favoured_ == nullptr;
    if (!its_turn && room < connection.held_bytes() + Inbox::kChunkBytes) break;
    room -= std::min(room, Inbox::kChunkBytes);
    connection.wake();
  }
}

// Their bytes and ids, the largest first.
std::vector<std::pair<size_t, uint64_t>> ClientMemory::stalled_for(Duration length) const {
  std::vector<std::pair<size_t, uint64_t>> stalled;
  for (const Connection& connection : clients_.followed()) {
    if (connection.stalled(clients_.coarse_now(), length))
      stalled.emplace_back(connection.held_bytes(), connection.session().id);
  }
  std::ranges::sort(stalled, std::greater());
  return stalled;
}

// Once the spool has written what it has been given.
bool ClientMemory::will_be_calm() { return budget().used() <= (budget().total() / 4) + spool().unwritten_bytes(); }

void ClientMemory::shed_stalled() {
  if (will_be_calm()) return;
  for (const auto& [bytes, id] : stalled_for(kSpoolAfter)) {
    if (bytes <= kLittleBytes || will_be_calm()) break;
    if (Connection* connection = clients_.find(id)) connection->spool_replies();
  }
  const auto stalled = stalled_for(kStall);
  size_t left = 0;
  for (const auto& [bytes, id] : stalled) left += bytes;
  for (const auto& [bytes, id] : stalled) {
    // Those that hold little are not to blame for a shortage, unless they are so many that they alone would cause it.
    if (will_be_calm() || (bytes <= kLittleBytes && left <= budget().total() / 4)) return;
    left -= bytes;
    if (Connection* connection = clients_.find(id)) connection->shed();
  }
}

}  // namespace lockstep::server
