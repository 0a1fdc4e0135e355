#include "node/server/buffers/reply_buffer.h"

#include "node/server/limits.h"

namespace lockstep::server {
namespace {

constexpr size_t kPieceBytes = 256 * kKiB;  // of the queue, for a socket that has just taken all that it had

void move_end(Bytes& from, size_t start, PushQueue& to) {
  to.tail().assign(from, start);
  from.resize(start);
  from.shrink_to_fit();
}

}  // namespace

// Shared messages are charged once, elsewhere. Whoever waits for one counts as holding memory all the same.
size_t ReplyBuffer::held_bytes() const {
  const size_t held = queue_ ? bytes() - queue_->bytes() + queue_->held_bytes() + Budget::kUncountedBytes : bytes();
  return held > Budget::kUncountedBytes ? held : 0;
}

size_t ReplyBuffer::unsent_bytes_max() const { return pool_.budget().idle() ? kPieceBytes : kUnsentBytes; }

void ReplyBuffer::recount() {
  if (!unanswered_.empty()) unanswered_.recount(unanswered_.last());
}

// A command that has only asked makes its own reply from this one, so the rest is late.
bool ReplyBuffer::complete(Started& request, View reply) {
  const bool crowded = pool_.budget().crowded(reply.size());
  const size_t bytes = unsent() + reply.size() + request.held_back.size();
  const bool large = !request.asked && bytes > (crowded ? Budget::kSmallBytes : unsent_bytes_max());
  if (large) start_queue();
  if (!request.asked && !request.muted) outgoing().append(reply);
  for (Bytes* behind : {&invalidations_, &request.held_back}) {
    if (behind->empty()) continue;
    (request.asked ? late_pushes_ : outgoing()).append(*behind);
    Bytes().swap(*behind);
  }
  return large && crowded;
}

void ReplyBuffer::queue_reply(Bytes& bytes, size_t start) {
  if (queue_ || &bytes != &outgoing()) return;
  start_queue();
  move_end(bytes, start, *queue_);
}

void ReplyBuffer::begin_draft(Bytes& bytes, size_t start) {
  move_end(bytes, start, *(draft_ = std::make_unique<PushQueue>()));
}

bool ReplyBuffer::find_room_for_draft() {
  const Budget& budget = pool_.budget();
  if (budget.calm() || draft_->tail().size() <= Budget::kSmallBytes) return true;
  return (!pool_.spool().is_short() && spool(*draft_)) || !budget.crowded(budget.total() / 8);
}

void ReplyBuffer::send_draft() {
  // Its end would otherwise hold memory until all the rest had come back from the disk.
  if (draft_->stowed_bytes() > 0) find_room_for_draft();
  start_queue();
  queue_->append(std::move(*std::exchange(draft_, nullptr)));
}

bool ReplyBuffer::settle() {
  if (!unanswered_.empty() || unsent() > 0) return false;
  pushed_bytes_ = 0;
  return true;
}

bool ReplyBuffer::admit_push(size_t bytes, bool charged) {
  const Budget& budget = pool_.budget();
  const size_t behind = std::min(this->bytes(), std::exchange(pushed_bytes_, pushed_bytes_ + bytes));
  return behind + bytes <= budget.total() / 2 && (charged || budget.fits(std::max(behind, bytes)));
}

void ReplyBuffer::add_push(char first, View rest, Push push) {
  ((push.is_late ? late_pushes_ : next()) += first) += rest;
  recount();
  // One message may be for thousands, whose copies would not all fit until the end of the turn.
  if (bytes() > Budget::kUncountedBytes && !pool_.budget().calm()) flush();
}

// Only shared messages can be dropped. So behind one, all are shared, or dropping would leave holes. They then pass the
// replies to what is in flight, which comes later in the log. Bytes with one behind them cannot be spooled.
bool ReplyBuffer::should_share(size_t bytes, Push push) const {
  if (late_shared_ || (queue_ && queue_->has_messages())) return true;
  return !may_need_spool(push) && unanswered_.empty() && !push.is_late && this->bytes() + bytes > Budget::kSmallBytes;
}

void ReplyBuffer::add_shared(char first, Broadcast& message, Push push) {
  if (may_need_spool(push)) spool();
  std::unique_ptr<PushQueue>& queue = late_shared_ || push.is_late ? late_shared_ : queue_;
  if (!queue) queue = std::make_unique<PushQueue>();
  queue->tail() += first;
  queue->add(message.keep(pool_));
}

bool ReplyBuffer::drop_shared() {
  const bool had_late = std::exchange(late_shared_, nullptr) != nullptr;
  return (queue_ && queue_->drop_messages()) || had_late;
}

void ReplyBuffer::release_late_pushes() {
  if (!late_pushes_.empty()) (late_shared_ ? outgoing() : next()).append(std::exchange(late_pushes_, {}));
  if (!late_shared_) return;
  start_queue();
  queue_->append(std::move(*std::exchange(late_shared_, nullptr)));
}

// They are by another's write, unless the first request is being applied in parts. Its reply may then be older than
// they are, so they follow that too.
void ReplyBuffer::send_invalidations() {
  outgoing().append(invalidations_);
  if (!unanswered_.empty() && unanswered_.first().is_cached) {
    next().append(invalidations_);
    recount();
  }
  Bytes().swap(invalidations_);
}

void ReplyBuffer::flush() {
  if (!queue_) return socket_.flush();
  // Spooled bytes come a disk read at a time. Others may be for thousands of subscribers at once.
  queue_->send(socket_, std::min(stowed_bytes() > 0 ? kPieceBytes : Budget::kSmallBytes, pool_.budget().allowance()));
  if (queue_->damaged()) owner_.on_replies_lost();
  if (queue_->empty()) queue_.reset();
}

bool ReplyBuffer::can_wait() const { return !queue_ && bytes() <= kPieceBytes && pool_.budget().idle(); }

void ReplyBuffer::start_queue() {
  if (!queue_) queue_ = std::make_unique<PushQueue>();
}

void ReplyBuffer::sample() {
  was_unread_ = std::exchange(sent_at_tick_, socket_.sent()) == socket_.sent() && socket_.unsent() > 0;
}

bool ReplyBuffer::may_spool() const {
  return !pool_.spool().is_short() && pool_.spool().has_room(unsent() - stowed_bytes());
}

// The socket keeps a little, so that it still tells when its client reads on, and is given no more until then.
bool ReplyBuffer::spool_all() {
  if (!owner_.can_spool() || (queue_ && queue_->has_messages())) return false;
  socket_.flush();
  const size_t in_memory = unsent() - stowed_bytes();
  const size_t runs = 1 + (queue_ ? queue_->own_pieces() : 0);  // each may end in a slot that is all but empty
  if (in_memory <= Budget::kUncountedBytes || !may_spool() ||
      !pool_.spool().has_room(in_memory + (runs * Budget::kSmallBytes))) {
    return false;
  }
  start_queue();
  const size_t kept = std::min(socket_.unsent(), Budget::kLeastBytes);
  queue_->move_all_to(pool_.spool(), socket_.carrier().take_back(kept), owner_.spool_waker());
  return true;
}

bool ReplyBuffer::spool_keeps_up() const {
  return owner_.can_spool() && !pool_.spool().is_short() &&
         pool_.spool().unwritten_bytes() < pool_.budget().total() / 8;
}

bool ReplyBuffer::pack_refusals() {
  if (!unanswered_.empty()) return false;  // what is held back behind one could not be compressed
  start_queue();
  if (queue_->tail().size() > PushQueue::kPackBytesMax) spool();
  queue_->pack();
  held_before_packing_ = std::min(held_before_packing_, queue_->held_bytes());
  return pool_.budget().takes_refusals(queue_->held_bytes() - held_before_packing_);
}

}  // namespace lockstep::server
