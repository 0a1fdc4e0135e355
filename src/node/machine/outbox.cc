#include "node/machine/outbox.h"

#include "common/base/check.h"
#include "common/base/codec.h"

namespace lockstep::machine {
namespace {

constexpr size_t kBatchBytes = 256 * kKiB;
constexpr size_t kUsualReadBytes = 47;
static_assert(kBatchBytes + kRequestBytesMax + kMiB <= feed::kProposalBytesMax);

}  // namespace

Outbox::Outbox(io::Loop& loop, feed::LogClient& log, feed::Incarnation incarnation)
    : log_(log), incarnation_(incarnation), sealer_(loop.alarm([this] { seal(); })) {}

Outbox::Submission Outbox::submission_of(const Request& request, uint64_t ticket) {
  Submission submission{.ticket = ticket,
                        .protocol = request.protocol,
                        .traced = request.traced,
                        .connection = request.connection,
                        .expires = request.expires};
  if (writes(request)) return submission;
  submission.requests = request.requests();
  submission.database = request.database;
  submission.hashes = Lookahead::hashes_of(request);
  submission.read.reserve(kUsualReadBytes * submission.requests);
  encode_request(request, submission.read);
  return submission;
}

std::vector<Outbox::Submission> Outbox::unbundle(Submission& bundle) {
  Operation operation;
  CHECK(operation.decode(Decoder(bundle.read).string()));
  Request& request = operation.request;
  request.protocol = bundle.protocol;
  request.connection = bundle.connection;
  request.expires = bundle.expires;
  const uint64_t first = *std::exchange(bundle.ticket, std::nullopt);
  std::vector<Submission> reads;
  reads.reserve(bundle.requests);
  for (size_t index = 0; index < bundle.requests; ++index)
    reads.push_back(submission_of(request.part(index), first + index));
  return reads;
}

void Outbox::add(const Request& request, Submission submission) {
  const size_t before = payload_.size();
  if (submission.read.empty()) encode_request(request, payload_);
  added(std::move(submission), before);
}

void Outbox::add_signal(Kind kind, View detail) {
  const size_t before = payload_.size();
  encode_signal(kind, detail, payload_);
  added({}, before);
}

void Outbox::keep(Submission submission, size_t payload_before) {
  const size_t bytes = payload_.size() - payload_before + sizeof submission + submission.read.size();
  open_.bytes += bytes;
  bytes_ += bytes;
  ++operations_;
  if (submission.read.empty()) open_.places.push_back(open_.submissions.size());
  open_.submissions.push_back(std::move(submission));
}

void Outbox::added(Submission submission, size_t payload_before) {
  keep(std::move(submission), payload_before);
  if (open_.bytes >= kBatchBytes) {
    seal();
  } else {
    sealer_->this_turn();
  }
}

void Outbox::seal() {
  if (open_.submissions.empty()) return;
  if (!open_.submissions.back().read.empty()) {
    const size_t before = payload_.size();
    encode_signal(Kind::kPlace, {}, payload_);
    keep({}, before);
  }
  open_.sequence = log_.propose(std::exchange(payload_, {}));
  sent_.push_back(std::exchange(open_, {}));
}

Outbox::Own Outbox::of(const feed::Proposal& proposal) {
  if (proposal.origin != incarnation_ || sent_.empty()) return {};
  const uint64_t index = proposal.sequence - sent_.front().sequence;
  return index < sent_.size() ? Own{sent_[index].submissions, sent_[index].places} : Own();
}

void Outbox::forget(const Batch& batch, Visitor<void(uint64_t ticket)> lost) {
  bytes_ -= batch.bytes;
  operations_ -= batch.submissions.size();
  for (const Submission& submission : batch.submissions) {
    for (size_t index = 0; submission.ticket && index < submission.requests; ++index) lost(*submission.ticket + index);
  }
}

void Outbox::settle(uint64_t next_sequence, Visitor<void(uint64_t ticket)> lost) {
  if (sent_.empty() || sent_.front().sequence >= next_sequence) return;
  for (; !sent_.empty() && sent_.front().sequence < next_sequence; sent_.pop_front()) forget(sent_.front(), lost);
  log_.settle(next_sequence - 1);
}

void Outbox::abandon(Visitor<void(uint64_t ticket)> lost) {
  payload_.clear();
  sent_.push_back(std::exchange(open_, {}));
  for (const Batch& batch : std::exchange(sent_, {})) forget(batch, lost);
}

}  // namespace lockstep::machine
