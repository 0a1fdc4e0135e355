#include "node/server/connection/connection.h"

#include "common/base/prefetch.h"
#include "node/server/clients.h"

namespace lockstep::server {
namespace {

// One connection's share of a turn.
constexpr Duration kSlice = 500us;
constexpr unsigned kSliceRequests = 1024;
constexpr unsigned kRequestsPerLeaseCheck = 8;

constexpr size_t kBacklogBytes = 32 * kKiB;  // read ahead of a request that waits
// Behind a read that has stood for so long, the node reads on this far, to see whether a write is waiting too.
constexpr Duration kLookAheadAfter = 250ms;
constexpr size_t kLookAheadBytes = 4 * kMiB;
// For memory. It leaves the time to read, and refuse, some megabytes that are pipelined behind that request.
constexpr Duration kUploadWaitMax = 1200ms;
constexpr size_t kDiscardedBytesMax = 256 * kKiB;  // in one turn
constexpr size_t kLeastAppetite = Budget::kLeastBytes / 4;
constexpr size_t kArgumentsKept = 4096;

// Beyond these a connection belongs on the loop, which keeps the deadlines and shares out the memory.
constexpr uint8_t kStillTicksMax = 5;
constexpr size_t kThreadInputBytesMax = 512 * kKiB;

constexpr size_t kBytesWorthMoving = 16 * kKiB;

}  // namespace

Connection::Connection(Clients& clients, std::unique_ptr<io::Socket> socket)
    : Pipeline(clients, *this, replies_),
      socket_(std::move(socket)),
      replies_(*this, *socket_, clients.memory, unanswered()),
      account_(clients.memory) {
  socket_->start(*this);
}

void Connection::on_data_coming(View bytes) {
  prefetch_bytes(this, sizeof *this);
  thread().coming_reads.note(bytes, session().database);
}

void Connection::on_data(View bytes) {
  thread().coming_reads.warm(clients().backend, thread().number);
  if (phase_ != Phase::kOpen) return;
  if (is_idle_ && bytes.size() < kLeastAppetite && !WaitHook::is_linked() && !thread().turn_is_over() &&
      !clients().runs_late()) {
    const Lone lone = run_lone_read(bytes);
    if (lone == Lone::kAnswered) return clients().threads.place(*this);
    if (lone == Lone::kReceived) return end_advance();
  }
  receive(bytes, bytes.size() >= kLeastAppetite && bytes.size() == appetite(), age_of_input());
  if (waits_for() != Wait::kSlice && waits_for() != Wait::kQuickSlice) return go_on();
  keep_input();
  account();
}

// At least. Only a node that is slow to come to its sockets pays for asking.
Duration Connection::age_of_input() const {
  const Duration silence = clients().runs_late() ? socket_->silence() : 0us;
  return silence == Duration::max() ? 0us : silence;
}

void Connection::on_closed(const Status& cause) {
  hung_up_ = true;
  was_owed_nothing_ = session().transaction_history && in_flight() == 0 && inbox().rest().empty() &&
                      replies_.unsent() == 0 && socket_->undelivered() == 0;
  // Some libraries finish sending first, and a moment later drop what is unread. That decides whether a watch ends.
  if (was_owed_nothing_ && session().transaction_history->has_sent_watched) ticks_to_await_reset_ = 2;
  if (!cause.ok()) phase_ = Phase::kDead;
  advance();
}

size_t Connection::appetite() const {
  if (clients().memory.favoured(*this)) return Inbox::kChunkBytes;
  // What is thrown away needs no memory. The head of the next request comes with it, and may be refused at once.
  if (inbox().rest().empty() && bytes_to_skip() > 0 && session().logged_in)
    return std::min(bytes_to_skip() + Budget::kLeastBytes, kDiscardedBytesMax);
  const size_t allowance = session().logged_in ? clients().memory.budget().allowance() : Budget::kLeastBytes;
  return std::clamp(allowance - std::min(allowance, account_.bytes()), kLeastAppetite, Inbox::kChunkBytes);
}

void Connection::advance() {
  set_now(std::nullopt);
  go_on();
}

void Connection::go_on() {
  WaitHook::unlink();
  if (thread().is_loop() && placement.has_leftovers) clients().threads.writes.submit_leftovers(*this);
  end_wait(!paused_);
  replies_.release_invalidations();
  if (replies_.is_queued()) replies_.flush();
  run_requests();
  end_advance();
}

void Connection::end_advance() {
  keep_input();
  if (thread().arguments.views.capacity() > kArgumentsKept) thread().arguments.views = std::vector<View>();
  if (!thread().discarded.empty()) Bytes().swap(thread().discarded);
  if (thread().is_loop() && finished()) return clients().remove(*this);
  account();
  if (thread().is_loop() && finished()) return clients().remove(*this);  // that has sent its last reply
  if (thread().is_loop()) abandon_overdue_upload();
  clients().threads.place(*this);
}

void Connection::abandon_overdue_upload() {
  if (waits_for() == Wait::kInput && paused_ && !inbox().rest().empty() && !is_skipping() && has_waited(kUploadWaitMax))
    abandon_upload();
}

bool Connection::needs_loop() const {
  return phase_ != Phase::kOpen || hung_up_ || waits_for() == Wait::kPause || waits_for() >= Wait::kRoom ||
         still_ticks_ == kStillTicksMax || inbox().rest().size() > kThreadInputBytesMax ||
         (paused_ && waits_for() == Wait::kInput) || (account_.is_counted() && clients().memory.budget().crowded());
}

// Receiving a large write costs more than two moves, so one that has waited here for room goes back at once. Otherwise
// a full log would gather all such connections on the loop, which would then keep it full.
void Connection::note_need_of_loop() {
  const bool awaits_room = waits_for() == Wait::kRoom || waits_for() == Wait::kProgress;
  if (!awaits_room || write_bytes() < kBytesWorthMoving)
    placement.stay.on_need(session().commands, unanswered().next_place());
}

bool Connection::can_leave_loop() const {
  return placement.stay.is_over(session().commands, unanswered()) && is_ordinary() && still_ticks_ <= 1 &&
         !was_jammed_ && !cornered_ && !replies_.is_queued() && !replies_.has_draft() && !UploadHook::is_linked() &&
         !clients().memory.favoured(*this);
}

void Connection::leave_thread() {
  forget_thread();
  socket_->flush();
  socket_->leave_loop();
  WaitHook::unlink();
  TickHook::unlink();
}

void Connection::enter(ServingThread& thread) {
  set_thread(thread);
  account_.set_on_loop(thread.is_loop());
  socket_->join_loop(thread.loop);
  if (in_flight() > 0) thread.read_refusal();  // which sets the clock that its reads go by
  wake();
}

size_t Connection::take_replies() {
  size_t bytes = 0;
  thread().applied_batch = {};
  for (Exchange::Reply& reply : placement.exchange.take_replies()) {
    const Point point{.is_past = true, .snapshot = std::move(reply.snapshot)};
    reply.is_announcement ? before_apply(reply.number, point)
                          : on_applied(reply.number, reply.text, reply.outcome(), point);
    if (reply.text.size() > Budget::kLeastBytes) bytes += reply.text.size();
  }
  return bytes;
}

void Connection::sample_progress(int64_t ticks) {
  if (!thread().is_loop()) socket_->flush();
  const bool has_sent = std::exchange(sent_at_tick_, socket_->sent()) != socket_->sent();
  still_ticks_ = has_sent && replies_.unsent() == 0 ? 0 : std::min<int64_t>(still_ticks_ + ticks, kStillTicksMax);
}

bool Connection::can_spool() const { return thread().is_loop(); }

void Connection::run_requests() {
  if (inbox().rest().empty() && !has_due_read()) return;
  // Throwing a refused request away costs less than keeping it for another turn.
  if (thread().turn_is_over() && !is_skipping()) return void(wait(was_quick_ ? Wait::kQuickSlice : Wait::kSlice));
  const Instant started = now();
  const bool had_due_read = has_due_read();
  const bool may_start = run_due_reads(cornered_);
  unsigned count = 1;
  for (; may_start && !inbox().rest().empty(); ++count) {
    if (phase_ == Phase::kDead || (phase_ == Phase::kClosing && !has_answer() && !leaving_)) break;
    if (!may_produce() || !run_next() || inbox().rest().empty()) break;
    if (count == kSliceRequests || now() - started > kSlice) {
      wait(Wait::kSlice);
      break;
    }
    if (count % kRequestsPerLeaseCheck == 0) recheck_lease();
  }
  if (!inbox().rest().empty()) look_ahead();
  // The clock that was read at the end of a lone request will do.
  if (had_due_read || count > 1 || !inbox().rest().empty()) set_now(std::nullopt);
  const Duration took = now() - started;
  was_quick_ = took <= kSlice;
  charge(took);
}

// Some clients read nothing until they have sent a whole pipeline. So behind unsent replies the connection goes on
// reading, and runs requests whenever they take more memory than the replies do. When both have filled its allowance,
// the replies are spooled.
bool Connection::may_produce() {
  if (cornered_) refuse_received();  // a refusal needs little room
  if (output_bytes() <= Budget::kLeastBytes || defers_pushes()) return true;
  const size_t usual = session().logged_in
                           ? std::min(replies_.unsent_bytes_max(), clients().memory.budget().allowance())
                           : Budget::kLeastBytes;
  if (output_bytes() > usual) replies_.flush();
  if (output_bytes() <= usual) return true;
  if (unanswered().reserved_bytes() > 0 && replies_.unsent() <= usual && window_takes(0)) return true;
  if (cornered_ && replies_.pack_refusals()) return true;
  // What its socket holds and cannot spool may fill its allowance, and it will not be closed.
  if (was_jammed_ && replies_.spool_keeps_up() && owes_write()) {
    replies_.start_queue();
    replies_.spool();
    if (replies_.queue_has_room()) return true;
  }
  if (output_bytes() - replies_.stowed_bytes() <= inbox().rest().size()) {
    if (replies_.unsent() > usual) replies_.start_queue();
    return true;
  }
  wait(replies_.unsent() > 0 ? Wait::kDrain : Wait::kReplies);
  return false;
}

// The client reads nothing until it has sent more, and the node takes no more until the client has read.
bool Connection::is_jammed() const { return replies_.is_unread() && replies_.spool_keeps_up() && has_unread_input(); }

std::function<void()> Connection::spool_waker() {
  return [&all = clients(), id = session().id] {
    if (Connection* connection = all.find(id)) connection->wake();
  };
}

void Connection::on_replies_lost() {
  if (std::exchange(phase_, Phase::kDead) != Phase::kDead) wake();
}

void Connection::evict() {
  ++thread().counters.evicted;
  phase_ = Phase::kDead;
  wake();
}

// Closes it if not. `charged`: the message's memory has been counted already.
bool Connection::takes_push(size_t bytes, bool charged) {
  if (phase_ != Phase::kOpen) return false;
  if (output_bytes() > kUnsentBytes) replies_.flush();
  note_if_settled();
  if (replies_.admit_push(bytes, charged)) return true;
  replies_.drop_shared();
  owes_write() ? leave() : evict();
  return false;
}

void Connection::append_push(char first, View rest) {
  const bool is_counted = output_bytes() + 1 + rest.size() > Budget::kUncountedBytes;
  replies_.add_push(first, rest, next_push());
  if (is_counted) account();
}

void Connection::push(View message) {
  if (takes_push(message.size(), false)) append_push(message.front(), message.substr(1));
}

void Connection::push_invalidation(View message) {
  if (in_flight() == 0 || defers_pushes()) return push(message);
  if (!takes_push(message.size(), false)) return;
  replies_.add_invalidation(message);
  wake();
}

void Connection::push(Broadcast& message) {
  const size_t bytes = 1 + message.text().size();
  const char first = session().protocol == resp::Protocol::kResp2 ? '*' : '>';
  const bool shares = replies_.should_share(bytes, next_push());
  if (!takes_push(bytes, shares && message.kept())) return;
  if (!shares) return append_push(first, message.text());
  replies_.add_shared(first, message, next_push());
  account();
}

void Connection::close() {
  if (phase_ == Phase::kOpen) phase_ = Phase::kClosing;
  leaving_ = false;
  wake();
}

void Connection::leave() {
  if (phase_ != Phase::kOpen) return;
  close();
  leaving_ = true;
  refuse_received();
}

std::unique_ptr<io::Socket> Connection::release_socket() {
  return !is_stranger() && !hung_up_ ? std::move(socket_) : nullptr;
}

bool Connection::finished() const {
  if (phase_ == Phase::kDead) return true;
  if (phase_ == Phase::kOpen && !hung_up_ && !clients().draining()) return false;
  if (in_flight() > 0 || replies_.unsent() > 0) return false;
  if (waits_for() == Wait::kQuickSlice || waits_for() == Wait::kSlice) return false;
  if (phase_ == Phase::kClosing) return !leaving_ || inbox().rest().empty() || waits_for() == Wait::kInput;
  if (hung_up_) return waits_for() == Wait::kInput && ticks_to_await_reset_ == 0;
  if (session().in_multi() || session().is_watching()) return false;  // EXEC would go on unguarded
  return inbox().rest().empty();
}

bool Connection::has_delivered_replies() {
  if (!last_reply_sent_by_ && replies_.unsent() == 0) last_reply_sent_by_ = socket_->sent();
  return last_reply_sent_by_ && socket_->sent() >= *last_reply_sent_by_ + socket_->undelivered();
}

void Connection::account() {
  if (replies_.is_queued() && (cornered_ || is_jammed())) replies_.spool();
  // With memory to spare, a reply leaves at the end of the turn, perhaps on another core. Its charge may outlast it by
  // a tick.
  const bool leisurely = waits_for() != Wait::kDrain && replies_.can_wait();
  if (!leisurely && (replies_.is_queued() || output_bytes() > Budget::kSmallBytes)) replies_.flush();
  const size_t output = replies_.held_bytes();
  account_.set(request_held_bytes() + output + replies_.draft_bytes(), [this] { return thread().loop.now(); });
  const bool ending = phase_ != Phase::kOpen || hung_up_ || clients().draining();
  if (((output > 0 && !leisurely) || waits_for() == Wait::kDrain || ending) &&
      (replies_.unsent() > 0 || waits_for() == Wait::kDrain) && !replies_.awaits_spool()) {
    socket_->watch_drain();
  }
  if (const bool pause = !may_read(); pause != paused_) {
    socket_->pause_reading(paused_ = pause);
    if (!pause) on_reading_resumed(socket_->unread() > 0);
  }
  if (account_.is_counted() || in_flight() > 0 || waits_for() != Wait::kInput || paused_ || !session().logged_in ||
      ticks_to_await_reset_ > 0) {
    thread().follow(*this);
    is_idle_ = false;
  } else {
    TickHook::unlink();
    still_ticks_ = 0;
    is_idle_ = !ending && !replies_.is_queued() && is_idle();
  }
}

bool Connection::may_read() {
  const size_t backlog = inbox().rest().size();
  const bool uploading = waits_for() == Wait::kInput && !blocked() && backlog >= Budget::kLeastBytes;
  // The favoured request keeps its turn while it waits to run, or such requests would pile up.
  if (backlog < Budget::kLeastBytes || phase_ != Phase::kOpen || !(uploading || clients().memory.favoured(*this)))
    clients().memory.end_upload(*this);
  if (backlog < Budget::kLeastBytes || phase_ != Phase::kOpen) return true;
  if (!session().logged_in) return uploading;
  if (backlog + output_bytes() - replies_.stowed_bytes() < clients().memory.budget().allowance()) {
    UploadHook::unlink();
    // A blocked connection reads on, or it would not learn that its client has gone.
    if (uploading || backlog < kBacklogBytes || blocked() || replies_.unsent() > Budget::kSmallBytes) return true;
    return in_flight() == 0 && backlog < kLookAheadBytes && clients().memory.budget().calm() &&
           waited() >= kLookAheadAfter;
  }
  return uploading && thread().is_loop() && clients().memory.may_upload(*this);
}

void Connection::on_deadline_tick(Instant now, Duration period, bool serving) {
  set_now(now);
  if (ticks_to_await_reset_ == 1) wake();
  if (ticks_to_await_reset_ > 0) --ticks_to_await_reset_;
  replies_.sample();
  if (replies_.unsent() > 0) note_replies_unsent();
  if (socket_->sent() != sent_at_tick_) sent_at_ = now;
  // The kernel takes more only once a good part of its buffer has left, which may be megabytes.
  if (clients().draining()) {
    const size_t undelivered = socket_->undelivered();
    if (undelivered < std::exchange(undelivered_at_tick_, undelivered)) sent_at_ = now;
  }
  sample_progress();
  // No reply could reach a client that has yet to read the earlier ones, so that time does not count.
  if (replies_.is_unread() || waits_for() == Wait::kDrain) excuse(std::min(period, 2 * kDeadlineTick));
  end_overdue(now);
  const size_t unsent = replies_.unsent();
  const bool held_up = (unsent == 0 && (paused_ || waits_for() != Wait::kInput)) || replies_.awaits_spool();
  account_.sample({.received = inbox().received(), .unsent = unsent, .held_up = held_up}, now);
  // A node that does not serve may need the spool's share of the disk to catch up.
  const bool spools = replies_.stowed_bytes() > 0;
  const bool deadlocked =
      (unsent > 0 && (paused_ || phase_ == Phase::kClosing || (spools && !serving)) && stalled(now, kDeadlock)) ||
      (spools && clients().memory.spool().is_short() && stalled(now)) || (keeps_others_waiting() && stalled(now));
  if (deadlocked && !owes_write()) return evict();
  if (!session().logged_in && (!wrote() || unsent == 0) && now - session().last_active > kLoginMax) {
    phase_ = Phase::kDead;
    return wake();
  }
  const bool cornered = (cornered_ || (paused_ && stalled(now) &&
                                       (waits_for() == Wait::kMemory || deadlocked || !replies_.may_spool()))) &&
                        replies_.is_unread() && owes_write();
  if (!cornered) replies_.end_packing();
  if (std::exchange(cornered_, cornered) != cornered) return wake();
  abandon_overdue_upload();
  if ((waits_for() == Wait::kSlice || waits_for() == Wait::kQuickSlice) && is_pressed()) return thread().hurry(*this);
  const bool timed = waits_for() >= Wait::kDisk && waits_for() <= Wait::kProgress;
  if ((timed && has_waited(kWriteWaitMax)) || (waits_for() >= Wait::kDisk && !serving)) return wake();
  was_jammed_ = (was_jammed_ && replies_.is_unread()) || is_jammed();
  if (paused_ && (blocked() || was_jammed_)) return wake();
  if (paused_ || account_.is_counted()) account();
}

void Connection::shed() {
  const bool owes = owes_write();
  if ((owes || replies_.may_spool()) && replies_.spool()) return account();
  if (replies_.unsent() > Budget::kUncountedBytes || replies_.is_queued()) {
    if (!owes) evict();
    if (replies_.drop_shared()) leave();
    cornered_ = !replies_.may_spool();
  } else if (waits_for() == Wait::kInput) {
    if (session().transaction) session().transaction->shed();
    if (inbox().held_bytes() > Budget::kUncountedBytes) abandon_upload();
  }
  advance();
}

}  // namespace lockstep::server
