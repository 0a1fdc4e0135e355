#include "log/feed/outbox.h"

#include "common/base/check.h"

namespace lockstep::feed {
namespace {

constexpr size_t kRunBytesEnough = 64 * kKiB;
// A proposal leaves at once if no other is in flight. Otherwise it waits for company, for a fifth of the time that
// writes now take: each message costs system calls at every hop, and a longer wait would show.
constexpr int kSendsPerRoundTrip = 5;
constexpr Duration kOverlapAfterMin = 200us;
// Among many members each has few writes, which would mostly wait in vain. So there the spacing holds only on average.
constexpr uint32_t kManyMembers = 32;
constexpr int kSendsSaved = 3;

}  // namespace

Outbox::Outbox(io::Loop& loop, Callback<void(uint64_t, std::vector<Slice>)> sealed)
    : loop_(loop), sealed_(std::move(sealed)), flush_(loop.alarm([this] { flush(); })) {}

uint64_t Outbox::propose(Bytes payload) {
  CHECK(origin_ != 0 && payload.size() <= kProposalBytesMax);
  if (payload.size() >= kRunBytesEnough) {  // a run of its own spares the copy
    seal();
    Bytes length;
    Encoder(length).varint(payload.size());
    bytes_ += payload.size();
    add_run(next_sequence_, 1, length, payload);
    return next_sequence_++;
  }
  if (open_count_++ == 0) flush_->this_turn();
  const size_t before = open_.size();
  Encoder(open_).string(payload);
  bytes_ += open_.size() - before;
  const uint64_t sequence = next_sequence_++;
  if (open_.size() >= kRunBytesEnough) seal();
  return sequence;
}

void Outbox::seal() {
  if (open_count_ == 0) return;
  add_run(next_sequence_ - open_count_, open_count_, {}, open_);
  open_.clear();
  open_count_ = 0;
}

// It takes the payloads if they are many, and else leaves their buffer to be used again.
void Outbox::add_run(uint64_t first_sequence, size_t count, View length, Bytes& payloads) {
  Bytes header;
  Encoder out(header);
  put_run_header(out, origin_, first_sequence, count);
  out.raw(length);
  const size_t plain_bytes = payloads.size();
  std::vector<Slice> parts;
  if (auto packed = packer_.pack(header, payloads, count)) {
    parts = {Slice::of(*std::move(packed))};
  } else if (plain_bytes < kRunBytesEnough) {
    parts = {Slice::of(std::move(header.append(payloads)))};
  } else {
    parts = {Slice::of(std::move(header)), Slice::of(std::move(payloads))};
  }
  const Run& run = runs_.emplace_back(first_sequence + count - 1, std::move(parts), plain_bytes, loop_.now());
  if (uplink_ != nullptr) uplink_->submit_run(run.parts);
  sealed_(run.last_sequence, run.parts);
}

void Outbox::flush() {
  if (open_count_ == 0) return;
  const Instant now = loop_.now();
  // Sending much more often than the leader makes entries gains little, and it may be sparing.
  const Duration least = std::clamp(entry_gap_ * 3 / 4, entry_spacing(members_, false), entry_spacing(members_, true));
  const Duration spacing =
      std::clamp(round_trip_ / kSendsPerRoundTrip, std::max(least, kOverlapAfterMin), kEntrySpacingMax);
  const Instant due = runs_.empty() ? now : paced_at_ + spacing;
  if (now < due) return flush_->after(due - now);
  paced_at_ = std::clamp(paced_at_ + spacing, now - ((members_ < kManyMembers ? 0 : kSendsSaved) * spacing), now);
  seal();
}

void Outbox::on_entries() {
  const Instant now = loop_.now();
  entry_gap_ += (std::min(now - std::exchange(entries_at_, now), 2 * kEntrySpacingMax) - entry_gap_) / 16;
}

void Outbox::settle(uint64_t sequence) {
  settled_ = std::max(settled_, sequence);
  for (; !runs_.empty() && runs_.front().last_sequence <= sequence; runs_.pop_front()) {
    bytes_ -= runs_.front().plain_bytes;
    round_trip_ +=
        (std::min(loop_.now() - runs_.front().sealed_at, 2 * kSendsPerRoundTrip * kEntrySpacingMax) - round_trip_) / 8;
  }
  if (runs_.empty() && open_count_ > 0) flush_->this_turn();
}

void Outbox::reroute(Uplink* uplink) {
  uplink_ = uplink;
  if (uplink == nullptr) return;
  for (const Run& run : runs_) uplink->submit_run(run.parts);
}

}  // namespace lockstep::feed
