#include "node/server/connection.h"

#include "node/server/clients.h"
#include "node/server/dispatch.h"

namespace lockstep::server {
namespace {

using Found = resp::RequestParser::Found;

// One connection's share of a turn.
constexpr Duration kSlice = 500us;
constexpr unsigned kSliceRequests = 1024;
constexpr unsigned kRequestsPerLeaseCheck = 8;
constexpr Duration kWriteTurnWaitMax = kWriteWaitMax / 3 * 2;

constexpr size_t kBacklogBytes = 32 * kKiB;  // read ahead of a request that waits
// Behind a read that has stood for so long, the node reads on this far, to see whether a write is waiting too.
constexpr Duration kLookAheadAfter = 250ms;
constexpr size_t kLookAheadBytes = 4 * kMiB;
constexpr size_t kArgumentsKept = 4096;

}  // namespace

Connection::Connection(Clients& clients, std::unique_ptr<io::Socket> socket)
    : clients_(clients),
      socket_(std::move(socket)),
      unanswered_(clients.in_flight),
      replies_(*this, *socket_, clients.memory, unanswered_),
      account_(clients.memory) {
  waiter_.wake = [](void* owner) { static_cast<Connection*>(owner)->wake(); };
  waiter_.owner = this;
  socket_->start(*this);
}

Connection::~Connection() { set_shut_out(false); }

void Connection::on_data(View bytes) {
  if (phase_ != Phase::kOpen) return;
  now_.reset();
  note_if_settled();
  clients_.counters.input_bytes += bytes.size();
  session_.last_active = clients_.coarse_now();
  const bool filled = bytes.size() >= Budget::kLeastBytes / 4 && bytes.size() == appetite();
  refusals_.on_input(inbox_.received(), bytes.size(), unanswered_.empty() && inbox_.rest().empty(),
                     !inbox_.rest().empty(), filled, [this] { return now(); });
  clock_.on_input(inbox_.received(), wait_ == Wait::kInput, filled, now());
  inbox_.add(bytes, parser_.awaited_bytes());
  if (wait_ != Wait::kTurn && wait_ != Wait::kNextTurn) return advance();
  keep_input();
  account();
}

size_t Connection::on_data_aside(View bytes, Bytes& replies, size_t thread) {
  const bool idle = phase_ == Phase::kOpen && unanswered_.empty() && inbox_.rest().empty() && !parser_.skipping() &&
                    !replies_.is_queued();
  if (!idle || refusals_.in_pipeline()) return 0;
  const size_t taken = clients_.hot_reads.answer(session_, bytes, replies, thread);
  inbox_.pass(taken);
  return taken;
}

void Connection::on_closed(const Status& cause) {
  hung_up_ = true;
  if (!cause.ok()) phase_ = Phase::kDead;
  advance();
}

size_t Connection::appetite() const {
  if (clients_.memory.favoured(*this)) return Inbox::kChunkBytes;
  const size_t allowance = session_.logged_in ? clients_.memory.budget().allowance() : Budget::kLeastBytes;
  return std::clamp(allowance - std::min(allowance, account_.bytes()), Budget::kLeastBytes / 4, Inbox::kChunkBytes);
}

void Connection::advance() {
  WaitHook::unlink();
  now_.reset();
  set_shut_out(false);
  if (wait_ == Wait::kPause) {
    restart_clock();
    // One that cannot read on would not learn that its client has gone, and would keep its memory for the whole pause.
    if (paused_ && clients_.pause.active()) refusals_.cover(machine::Refusal::kTryAgain, inbox_.received());
  }
  // They are by another's write, unless the first request is being applied in parts.
  replies_.release_invalidations(!unanswered_.empty() && unanswered_.first().tracked_keys != nullptr);
  if (replies_.is_queued()) replies_.flush();
  wait_ = Wait::kInput;
  serving_ = false;
  run_requests();
  keep_input();
  if (clients_.arguments.views.capacity() > kArgumentsKept) clients_.arguments.views = std::vector<View>();
  if (!clients_.discarded.empty()) Bytes().swap(clients_.discarded);
  if (finished()) return clients_.remove(*this);
  account();
  // Another thread may have sent the last reply just in between, and then no drain is being watched for.
  if (finished()) clients_.remove(*this);
}

void Connection::keep_input() { inbox_.keep(parser_.awaited_bytes()); }

Instant Connection::now() { return now_ ? *now_ : now_.emplace(clients_.loop.now()); }

// Of the first request, which is sent with its last byte.
Instant Connection::clock_start() {
  return clock_.start_of_byte(request_bytes_ > 0 ? inbox_.offset() + request_bytes_ - 1 : inbox_.offset());
}

// A node that is stopping has to come to an end, so there the time runs on.
void Connection::note_headway(Instant now) {
  if (!clients_.refuses_all()) clock_.on_headway(now);
}

void Connection::run_requests() {
  if (inbox_.rest().empty()) return;
  if (clients_.turn_is_over()) return void(wait(was_quick_ ? Wait::kNextTurn : Wait::kTurn));
  const Instant started = now();
  for (unsigned count = 1; !inbox_.rest().empty(); ++count) {
    if (phase_ == Phase::kDead || (phase_ == Phase::kClosing && !answer_ && !leaving_)) break;
    if (!may_produce() || !next_request() || inbox_.rest().empty()) break;
    if (count == kSliceRequests || now() - started > kSlice) {
      wait(Wait::kTurn);
      break;
    }
    if (count % kRequestsPerLeaseCheck == 0) serving_ = false;
  }
  const Duration took = clients_.loop.now() - started;
  was_quick_ = took <= kSlice;
  clients_.spend(took);
}

// The wait behind costly connections has no bound, so one whose deadline is near has to pass them.
bool Connection::is_pressed() {
  if (inbox_.rest().empty() || !session_.logged_in) return false;
  const Duration age = now() - clock_start();
  if (age < kWriteTurnWaitMax) return false;
  return preview_.write_may_follow() || (age >= kReplyMax && !preview_.begins_with_slow_local());
}

// Some clients read nothing until they have sent a whole pipeline. So behind unsent replies the connection goes on
// reading, and runs requests whenever they take more memory than the replies do. When both have filled its allowance,
// the replies are spooled.
bool Connection::may_produce() {
  if (cornered_) refusals_.cover(machine::Refusal::kTryAgain, inbox_.received());  // a refusal needs little room
  if (output_bytes() <= Budget::kLeastBytes || defers_pushes()) return true;
  const size_t usual = session_.logged_in ? std::min(replies_.unsent_bytes_max(), clients_.memory.budget().allowance())
                                          : Budget::kLeastBytes;
  if (output_bytes() > usual) replies_.flush();
  if (output_bytes() <= usual) return true;
  if (cornered_ && replies_.pack_refusals()) return true;
  // What its socket holds and cannot spool may fill its allowance, and it will not be closed.
  if (was_jammed_ && replies_.spool_keeps_up() && owes_write()) {
    replies_.start_queue();
    replies_.spool();
    if (replies_.queue_has_room()) return true;
  }
  if (output_bytes() - replies_.stowed_bytes() <= inbox_.rest().size()) {
    if (replies_.unsent() > usual) replies_.start_queue();
    return true;
  }
  wait(replies_.unsent() > 0 ? Wait::kDrain : Wait::kReplies);
  return false;
}

bool Connection::next_request() {
  // One that has been found whole may be in the log by now, so it is not held to limits that have fallen since.
  const resp::RequestLimits& limits = request_bytes_ > 0   ? kRequestLimits
                                      : session_.logged_in ? clients_.options.request_limits
                                                           : kAnonymousLimits;
  const auto [found, consumed] = parser_.parse(inbox_.rest(), limits, clients_.arguments);
  if (found != Found::kRequest) {
    inbox_.take(consumed);
    reject_unparsed(found);
    return found == Found::kOversized;
  }
  request_bytes_ = consumed;
  if (clients_.arguments.views.empty()) {
    inbox_.take(std::exchange(request_bytes_, 0));
    return true;
  }
  if (waiter_.hold && waiter_.hold->is_huge()) restart_clock();  // it takes as long as it needs
  was_let_in_ = was_let_in_ || session_.logged_in;
  const bool hands_over = answer_ && replies_.unsent() + answer_->reply.size() > kUnsentBytes;
  if (hands_over) replies_.start_queue();
  const Flow flow = mid_reply_ ? continue_reply() : dispatch(*this, clients_.arguments.views);
  first_try_ = flow == Flow::kDone || wait_ == Wait::kPause;
  if (flow == Flow::kDone) finish_request();
  if (!defers_pushes()) replies_.release_late_pushes();
  replies_.recount();
  if (hands_over && clients_.memory.budget().crowded()) replies_.spool();
  return flow == Flow::kDone;
}

void Connection::reject_unparsed(Found found) {
  if (found == Found::kMalformed) {
    reply().error(parser_.error());
    close();
  } else if (found == Found::kOversized && !session_.logged_in) {
    reply().error("NOAUTH Authentication required. A request this long is not read before that.");
  } else if (found == Found::kOversized) {
    reject(*this, fmt::format("ERR request too large: the limits are {} bytes and {} arguments",
                              clients_.options.request_limits.bytes, clients_.options.request_limits.arguments));
  }
  if (found == Found::kOversized) session_.count_down_skip();
}

void Connection::finish_request() {
  now_.reset();
  // Behind a request in flight its reply has yet to be given, and in a transaction it has only been queued.
  if (!std::exchange(set_back_, false) && unanswered_.empty() && !session_.in_multi()) note_headway(now());
  inbox_.take(std::exchange(request_bytes_, 0));
  ++session_.commands;
  ++clients_.counters.commands;
  clients_.memory.end_upload(*this);
  needed_bytes_ = 0;
  runs_alone_ = false;
  parts_failed_ = false;
  times_overtaken_ = 0;
  waiter_.footing = machine::Backend::Footing::kPin;
  waiter_.has_read_much = false;
  waiter_.seed.reset();
  replies_.drop_draft();
  preview_.on_request_done();
  waiter_.hold.reset();
  job_.reset();
  answer_.reset();
  // CLIENT CACHING holds for the next command, or the next transaction.
  if (session_.tracking && !session_.in_multi() && !session_.last_command->name.starts_with("client|")) {
    clients_.tracker.find(session_.id)->exception = false;
  }
  session_.count_down_skip();
}

Bytes& Connection::out() {
  if (session_.reply_mode == ReplyMode::kOn) return stream();
  clients_.discarded.clear();
  return clients_.discarded;
}

// The client reads nothing until it has sent more, and the node takes no more until the client has read.
bool Connection::jammed() const {
  return paused_ && replies_.is_unread() && replies_.spool_keeps_up() && socket_->unread() > 0;
}

std::function<void()> Connection::spool_waker() {
  return [&clients = clients_, id = session_.id] {
    if (Connection* connection = clients.find(id)) connection->wake();
  };
}

void Connection::on_replies_lost() {
  if (std::exchange(phase_, Phase::kDead) != Phase::kDead) wake();
}

void Connection::note_if_settled() {
  if (replies_.settle()) wrote_ = wrote_ && (!inbox_.rest().empty() || !refusals_.may_close(clients_.sweeps()));
}

// A write's reply may be all that is left of what it popped, and libraries resend a whole pipeline after a close.
bool Connection::owes_write() {
  const bool first_writes =
      request_bytes_ > 0 && session_.last_command != nullptr && session_.last_command->has(commands::kWrite);
  return wrote_ || (session_.logged_in && (first_writes || preview_.write_may_follow()));
}

void Connection::evict() {
  ++clients_.counters.evicted;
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
  if (unanswered_.empty() || defers_pushes()) return push(message);
  if (!takes_push(message.size(), false)) return;
  replies_.add_invalidation(message);
  wake();
}

void Connection::push(Broadcast& message) {
  const size_t bytes = 1 + message.text().size();
  const char first = session_.protocol == resp::Protocol::kResp2 ? '*' : '>';
  const bool shares = replies_.should_share(bytes, next_push());
  if (!takes_push(bytes, shares && message.kept())) return;
  if (!shares) return append_push(first, message.text());
  replies_.add_shared(first, message, next_push());
  account();
}

Flow Connection::wait(Wait reason) {
  wait_ = reason;
  clients_.enqueue(*this, reason);
  return Flow::kLater;
}

void Connection::wake() { clients_.wake(*this); }

void Connection::close() {
  if (phase_ == Phase::kOpen) phase_ = Phase::kClosing;
  leaving_ = false;
  wake();
}

void Connection::leave() {
  if (phase_ != Phase::kOpen) return;
  close();
  leaving_ = true;
  refusals_.cover(machine::Refusal::kTryAgain, inbox_.received());
}

std::unique_ptr<io::Socket> Connection::release_socket() {
  return !is_stranger() && !hung_up_ ? std::move(socket_) : nullptr;
}

bool Connection::finished() const {
  if (phase_ == Phase::kDead) return true;
  if (phase_ == Phase::kOpen && !hung_up_ && !clients_.draining()) return false;
  if (!unanswered_.empty() || replies_.unsent() > 0) return false;
  if (wait_ == Wait::kNextTurn || wait_ == Wait::kTurn) return false;
  if (phase_ == Phase::kClosing) return !leaving_ || inbox_.rest().empty() || wait_ == Wait::kInput;
  if (hung_up_) return wait_ == Wait::kInput;
  return inbox_.rest().empty() && !session_.in_multi() && !session_.is_watching();  // EXEC would go on unguarded
}

void Connection::account() {
  if (replies_.is_queued() && (cornered_ || jammed())) replies_.spool();
  // With memory to spare, a reply leaves at the end of the turn, perhaps on another core. Its charge may outlast it by
  // a sweep.
  const bool leisurely = wait_ != Wait::kDrain && replies_.can_wait();
  if (!leisurely && (replies_.is_queued() || output_bytes() > Budget::kSmallBytes)) replies_.flush();
  const size_t output = replies_.held_bytes();
  account_.set(inbox_.held_bytes() + output + replies_.draft_bytes() + (job_ ? job_->held_bytes() : 0) +
                   (answer_ ? answer_->reply.size() : 0) +
                   (session_.transaction ? session_.transaction->held_bytes() : 0),
               [this] { return clients_.loop.now(); });
  const bool ending = phase_ != Phase::kOpen || hung_up_ || clients_.draining();
  if (((output > 0 && !leisurely) || wait_ == Wait::kDrain || ending) &&
      (replies_.unsent() > 0 || wait_ == Wait::kDrain) && !replies_.awaits_spool()) {
    socket_->watch_drain();
  }
  if (const bool pause = !may_read(); pause != paused_) {
    socket_->pause_reading(paused_ = pause);
    if (!pause) clock_.on_reading_resumed(socket_->unread() > 0, clients_.loop.now());
  }
  if (account_.is_counted() || !unanswered_.empty() || wait_ != Wait::kInput || paused_ || !session_.logged_in) {
    clients_.follow(*this);
  } else {
    SweepHook::unlink();
  }
}

bool Connection::may_read() {
  const size_t backlog = inbox_.rest().size();
  const bool uploading = wait_ == Wait::kInput && backlog >= Budget::kLeastBytes;
  // The favoured request keeps its turn while it waits to run, or such requests would pile up.
  if (backlog < Budget::kLeastBytes || phase_ != Phase::kOpen || !(uploading || clients_.memory.favoured(*this)))
    clients_.memory.end_upload(*this);
  if (backlog < Budget::kLeastBytes || phase_ != Phase::kOpen) return true;
  if (!session_.logged_in) return uploading;
  if (backlog + output_bytes() - replies_.stowed_bytes() < clients_.memory.budget().allowance()) {
    UploadHook::unlink();
    // A blocked connection reads on, or it would not learn that its client has gone.
    if (uploading || backlog < kBacklogBytes || blocked() || replies_.unsent() > Budget::kSmallBytes) return true;
    return unanswered_.empty() && backlog < kLookAheadBytes && clients_.memory.budget().calm() &&
           waited() >= kLookAheadAfter;
  }
  return uploading && clients_.memory.may_upload(*this);
}

void Connection::sweep(Instant now, Duration period, bool serving) {
  now_ = now;
  replies_.sample();
  // No reply could reach a client that has yet to read the earlier ones, so that time does not count.
  if (replies_.is_unread() || wait_ == Wait::kDrain) clock_.excuse(std::min(period, 2 * kSweepPeriod), now);
  end_overdue(now);
  const size_t unsent = replies_.unsent();
  const bool held_up = (unsent == 0 && (paused_ || wait_ != Wait::kInput)) || replies_.awaits_spool();
  account_.sample({.received = inbox_.received(), .unsent = unsent, .held_up = held_up}, now);
  // A node that does not serve may need the spool's share of the disk to catch up.
  const bool spools = replies_.stowed_bytes() > 0;
  const bool deadlocked =
      (unsent > 0 && (paused_ || phase_ == Phase::kClosing || (spools && !serving)) && stalled(now, kDeadlock)) ||
      (spools && clients_.memory.spool().is_short() && stalled(now)) ||
      (mid_reply_ && waiter_.hold && waiter_.hold->keeps_others_waiting() && stalled(now));
  if (deadlocked && !owes_write()) return evict();
  if (!session_.logged_in && (!wrote_ || unsent == 0) && now - session_.last_active > kLoginMax) {
    phase_ = Phase::kDead;
    return wake();
  }
  const bool cornered =
      (cornered_ || (paused_ && stalled(now) && (wait_ == Wait::kMemory || deadlocked || !replies_.may_spool()))) &&
      replies_.is_unread() && owes_write();
  if (!cornered) replies_.end_packing();
  if (std::exchange(cornered_, cornered) != cornered) return wake();
  if (wait_ == Wait::kInput && paused_ && !inbox_.rest().empty() && now - clock_start() >= kWriteWaitMax)
    abandon_upload();
  if ((wait_ == Wait::kTurn || wait_ == Wait::kNextTurn) && is_pressed()) return clients_.hurry(*this);
  const bool timed = wait_ >= Wait::kDisk && wait_ <= Wait::kProgress;
  if ((timed && now - clock_start() >= kWriteWaitMax) || (wait_ >= Wait::kDisk && !serving)) return wake();
  was_jammed_ = (was_jammed_ && replies_.is_unread()) || jammed();
  if (paused_ && (blocked() || was_jammed_)) return wake();
  if (paused_ || account_.is_counted()) account();
}

void Connection::abandon_upload() {
  if (!parser_.abandon()) {
    refuse(machine::Refusal::kTryAgain, kNoMemory);
    return close();
  }
  if (session_.in_multi()) {
    session_.transaction->shed();
    reply().status("QUEUED");
  } else {
    refuse(machine::Refusal::kTryAgain, kNoMemory);
    set_back_ = false;  // the request ends here
  }
  wake();
}

void Connection::shed() {
  const bool owes = owes_write();
  if ((owes || replies_.may_spool()) && replies_.spool()) return account();
  if (replies_.unsent() > Budget::kUncountedBytes || replies_.is_queued()) {
    if (!owes) evict();
    if (replies_.drop_shared()) leave();
    cornered_ = !replies_.may_spool();
  } else if (wait_ == Wait::kInput) {
    if (session_.transaction) session_.transaction->shed();
    if (inbox_.held_bytes() > Budget::kUncountedBytes) abandon_upload();
  }
  advance();
}

}  // namespace lockstep::server
