// This node's own operations, from their submission until they come back from the log.
#pragma once

#include <deque>

#include "log/feed/log_client.h"
#include "node/machine/admission/submission.h"
#include "node/machine/admission/write_window.h"
#include "node/machine/instruments/write_stages.h"
#include "node/machine/strain.h"

namespace lockstep::machine {

class Outbox {
 public:
  // What is added in one turn of the loop becomes one proposal.
  Outbox(io::Loop& loop, feed::LogClient& log, feed::Incarnation incarnation, WriteStages* stages = nullptr);

  void add(const Request& request, uint64_t ticket) { add(request, Submission::of(request, ticket)); }
  void add(const Request& request, Submission submission);
  void add(View encoded, const Submission& submission, Visitor<void(char* copy)> complete);
  void add_signal(Kind kind, View detail = {});
  void add_signal(const Strain& strain) { add_signal(Kind::kStrain, detail_of(strain)); }

  // One for each of a proposal's operations, where they stay until it is settled. None, if it is another node's.
  std::span<Submission> of(const feed::Proposal& proposal);
  void visit_unanswered(Visitor<void(Submission&)> visit);  // in order
  // Forgets the proposals below `next_sequence`, and passes on the tickets of any that were never answered.
  void settle(uint64_t next_sequence, Visitor<void(uint64_t ticket)> lost);
  void abandon(Visitor<void(uint64_t ticket)> lost);  // all of them, sent or not

  size_t bytes() const { return bytes_; }
  size_t operations() const { return operations_; }
  uint64_t oldest_sequence() const { return sent_.empty() ? 0 : sent_.front().sequence; }
  WriteWindow& window() { return window_; }

 private:
  struct Batch {
    uint64_t sequence = 0;
    size_t bytes = 0;
    std::vector<Submission> submissions;
    Instant back_at;  // from the log
  };

  void added(const Submission& submission, size_t payload_before);
  void add_in_parts(const Submission& submission, size_t payload_before);
  void seal();
  void forget(const Batch& batch, Visitor<void(uint64_t ticket)> lost);

  io::Loop& loop_;
  feed::LogClient& log_;
  feed::Incarnation incarnation_;
  WriteStages* stages_;
  Bytes payload_;
  Batch open_;
  std::deque<Batch> sent_;
  size_t bytes_ = 0;
  size_t operations_ = 0;
  WriteWindow window_;
  std::unique_ptr<io::Alarm> sealer_;
};

}  // namespace lockstep::machine
