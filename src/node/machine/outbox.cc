#include "node/machine/outbox.h"

#include "common/base/codec.h"
#include "node/machine/request_parts.h"

namespace lockstep::machine {
namespace {

constexpr size_t kBatchBytes = 256 * kKiB;
constexpr size_t kExpectedBytesMax = 64 * kKiB;
constexpr size_t kWholeBytesMax = kRequestBytesMax + (3 * kMiB);  // with all that goes with it, before behaviour 4
static_assert(kBatchBytes + kWholeBytesMax <= feed::kProposalBytesMax);

}  // namespace

Outbox::Outbox(io::Loop& loop, feed::LogClient& log, feed::Incarnation incarnation, WriteStages* stages)
    : loop_(loop), log_(log), incarnation_(incarnation), stages_(stages), sealer_(loop.alarm([this] { seal(); })) {}

void Outbox::add(const Request& request, Submission submission) {
  const size_t before = payload_.size();
  encode_request(request, payload_);
  added(submission, before);
}

void Outbox::add(View encoded, const Submission& submission, Visitor<void(char* copy)> complete) {
  const size_t before = payload_.size();
  complete(&payload_.append(encoded)[before]);
  added(submission, before);
}

void Outbox::add_signal(Kind kind, View detail) {
  const size_t before = payload_.size();
  encode_signal(kind, detail, payload_);
  added({}, before);
}

void Outbox::added(const Submission& submission, size_t payload_before) {
  if (payload_.size() - payload_before > kWholeBytesMax) return add_in_parts(submission, payload_before);
  const size_t bytes = payload_.size() - payload_before + sizeof submission;
  open_.bytes += bytes;
  bytes_ += bytes;
  ++operations_;
  // The next batch is likely to be as long as the last.
  if (open_.submissions.empty() && !sent_.empty()) open_.submissions.reserve(sent_.back().submissions.size());
  using Stage = Submission::Stage;
  open_.submissions.emplace_back(submission)
      .move_to(submission.stage == Stage::kNew ? Stage::kSentAtOnce : Stage::kSentFromQueue);
  if (open_.bytes >= kBatchBytes) {
    seal();
  } else if (open_.submissions.size() == 1) {
    sealer_->this_turn();
  }
}

void Outbox::add_in_parts(const Submission& submission, size_t payload_before) {
  const Bytes whole = std::exchange(payload_, payload_.substr(0, payload_before));
  split_into_parts(Decoder(View(whole).substr(payload_before)).string(), loop_.entropy(),
                   [&](View detail, bool is_join) {
                     const size_t before = payload_.size();
                     encode_signal(Kind::kPlace, detail, payload_);
                     added(is_join ? submission : Submission(), before);
                   });
  seal();
}

void Outbox::seal() {
  if (open_.submissions.empty()) return;
  const size_t payload_bytes = payload_.size();
  open_.sequence = log_.propose(std::exchange(payload_, {}));
  payload_.reserve(
      std::min(payload_bytes + (payload_bytes / 2), kExpectedBytesMax));  // or it would be copied as it grows
  sent_.push_back(std::exchange(open_, {}));
}

std::span<Submission> Outbox::of(const feed::Proposal& proposal) {
  if (proposal.origin != incarnation_ || sent_.empty()) return {};
  const uint64_t index = proposal.sequence - sent_.front().sequence;
  if (index >= sent_.size()) return {};
  Batch& batch = sent_[index];
  if (stages_ != nullptr) batch.back_at = stages_->entry_at();
  return batch.submissions;
}

void Outbox::visit_unanswered(Visitor<void(Submission&)> visit) {
  const auto visit_all = [&](Batch& batch) {
    for (Submission& submission : batch.submissions) {
      if (submission.ticket) visit(submission);
    }
  };
  std::ranges::for_each(sent_, visit_all);
  visit_all(open_);
}

void Outbox::forget(const Batch& batch, Visitor<void(uint64_t ticket)> lost) {
  bytes_ -= batch.bytes;
  operations_ -= batch.submissions.size();
  for (const Submission& submission : batch.submissions) {
    if (submission.ticket) lost(*submission.ticket);
  }
}

void Outbox::settle(uint64_t next_sequence, Visitor<void(uint64_t ticket)> lost) {
  if (sent_.empty() || sent_.front().sequence >= next_sequence) return;
  const size_t operations_before = operations_;
  const Instant now = loop_.now();
  for (; !sent_.empty() && sent_.front().sequence < next_sequence; sent_.pop_front()) {
    const Batch& batch = sent_.front();
    if (stages_ != nullptr) stages_->on_applied(batch.submissions, batch.back_at, now);
    forget(batch, lost);
  }
  window_.on_applied(now, operations_before - operations_);
  log_.settle(next_sequence - 1);
}

void Outbox::abandon(Visitor<void(uint64_t ticket)> lost) {
  payload_.clear();
  sent_.push_back(std::exchange(open_, {}));
  for (const Batch& batch : std::exchange(sent_, {})) forget(batch, lost);
}

}  // namespace lockstep::machine
