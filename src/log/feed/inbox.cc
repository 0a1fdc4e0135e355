#include "log/feed/inbox.h"

#include "log/feed/runs.h"

namespace lockstep::feed {
namespace {

constexpr size_t kDeliverBytesMax = 1 * kMiB;  // in one turn

// A term begins with an entry that says so. Any other that comes right after an earlier term's is of another history.
bool can_follow(raft::Stamp last, const raft::LogRecord& record) {
  if (record.stamp.term <= last.term || record.position() > last.position + 1) return true;
  const auto control = deserialize<raft::Control>(record.control);
  return record.position() > last.position && control &&
         (std::holds_alternative<raft::Lead>(*control) || std::holds_alternative<raft::Rebuild>(*control));
}

}  // namespace

Status dismissal(const Dismissed& dismissed, View address) {
  switch (dismissed.cause) {
    case Dismissed::Cause::kReplaced:
      return failure("another node has started at the peer address {}, and has replaced this one", address);
    case Dismissed::Cause::kRemoved:
      return failure("an operator has removed this node");
    case Dismissed::Cause::kForked:
      return failure(
          "this node has applied entries that the log does not have, or cannot vouch for: the log was rebuilt without "
          "them or without this node, or most replicas went back in time. To give them up, start it on an empty "
          "directory");
    default:
      return {};
  }
}

Inbox::Inbox(Identity& self, LogClient::Listener& listener, Callback<void(Status)> ended)
    : self_(self),
      listener_(listener),
      ended_(std::move(ended)),
      backfill_(self, *this),
      deliver_(self.loop.alarm([this] { deliver(); })) {}

void Inbox::begin() {
  member_through_ = expected_ = self_.vitals.seen.position;
  epoch_ = self_.caller.epoch;
  ring_.restart(member_through_ + 1);
}

void Inbox::stop() {
  stopped_ = true;
  next_ = 0;
  backfill_.cancel();
}

void Inbox::check_membership(const raft::LogRecord& record) {
  const Caller& caller = self_.caller;
  if (const auto control = record.control.empty() ? std::nullopt : deserialize<raft::Control>(record.control)) {
    const auto* remove = std::get_if<raft::Remove>(&*control);
    const auto* join = std::get_if<raft::Join>(&*control);
    if (remove != nullptr && remove->address == caller.address) {
      return on_dismissed({remove->by_operator ? Dismissed::Cause::kRemoved : Dismissed::Cause::kDropped});
    }
    if (join != nullptr && join->address == caller.address) {
      return on_dismissed({join->nonce != caller.nonce ? Dismissed::Cause::kReplaced : Dismissed::Cause::kDropped});
    }
    if (const auto* change = std::get_if<raft::SetReplicas>(&*control)) self_.learn_all(change->replicas);
    if (std::holds_alternative<raft::Rebuild>(*control)) return on_dismissed({});
  }
  if (record.position() == member_through_ + 1) ++member_through_;
}

bool Inbox::receive(uint32_t epoch, raft::Records records) {
  const auto fits = [&](const raft::LogRecord& record) { return can_follow(self_.caller.seen, record); };
  if (!std::ranges::all_of(records, fits) || !self_.witness(epoch, records.back().stamp)) return false;
  if (std::exchange(epoch_, epoch) != epoch) ring_.restart(ring_.end());
  for (raft::LogRecord& record : records) {
    if (record.position() < ring_.end()) continue;
    if (record.position() > ring_.end()) ring_.restart(record.position());
    if (record.position() > member_through_) check_membership(record);
    if (stopped_) break;
    ring_.push(std::move(record));
  }
  return true;
}

void Inbox::release(Position wanted, size_t spare_bytes, size_t bytes_max) {
  ring_.shrink(spare_bytes, std::min(wanted, next_ == 0 ? UINT64_MAX : next_) - 1);
  if (!ring_.empty()) ring_.shrink(bytes_max + ring_.at(ring_.end() - 1).size(), ring_.end() - 2);
}

bool Inbox::in_ring(Position position) const { return ring_.has(position) && position <= member_through_; }

void Inbox::deliver() {
  for (size_t bytes = 0; next_ != 0 && !paused_ && (!fetched_.empty() || in_ring(next_));) {
    if (bytes >= kDeliverBytesMax) {
      deliver_->next_turn();
      break;
    }
    Entry entry = to_entry(fetched_.empty() ? ring_.at(next_) : fetched_.front());
    if (!fetched_.empty()) fetched_.pop_front();
    ++next_;
    for (const Proposal& proposal : entry.proposals) {
      if (proposal.origin != self_.caller.incarnation) continue;
      if (proposal.sequence <= logged_) repeated_ = std::max(repeated_, proposal.sequence);
      if (proposal.sequence == logged_ + 1) ++logged_;
    }
    bytes += entry.bytes;
    self_.caller.bookmark = {{entry.term, entry.position}, entry.time};
    listener_.on_entry(std::move(entry));
  }
  plan_backfill();
}

void Inbox::plan_backfill() {
  const Position from = next_ + fetched_.size();
  const bool missing = from <= std::max(expected_, ring_.end() - 1) && !in_ring(from);
  if (next_ == 0 || !missing) return backfill_.cancel();
  if (!paused_ && fetched_.empty()) backfill_.fetch(from);
}

void Inbox::on_history(const History& history, raft::Records records) {
  // Every record in the ring was checked as it came.
  if (history.commit + 1 >= ring_.first()) member_through_ = std::max(member_through_, ring_.end() - 1);
  member_through_ = std::max(member_through_, history.commit);
  const Position after = records.back().position() + 1;
  std::ranges::move(records, std::back_inserter(fetched_));
  const bool room = fetched_.size() == records.size();
  if (room && !paused_ && after <= history.commit && !in_ring(after)) backfill_.fetch(after);
  deliver();
}

void Inbox::on_gone(const History& history) {
  fetched_.clear();
  next_ = 0;
  listener_.on_trimmed(history.first);
}

void Inbox::expect(Position committed) {
  expected_ = std::max(committed, self_.vitals.seen.position);
  plan_backfill();
}

void Inbox::read_from(Position next) {
  if (stopped_) return;
  backfill_.cancel();
  fetched_.clear();
  next_ = std::max<Position>(next, 1);
  deliver_->this_turn();
}

void Inbox::pause(bool paused) {
  if (std::exchange(paused_, paused) && !paused) deliver_->this_turn();
}

}  // namespace lockstep::feed
