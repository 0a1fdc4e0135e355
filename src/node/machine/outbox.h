// This node's own operations, from their submission until they come back from the log.
//
// A read is not sent. It *rides* on the next operation of its proposal, and runs on this node just before that one. So
// it follows all that was submitted before it, and all that had been acknowledged anywhere when it arrived.
#pragma once

#include <deque>

#include "log/feed/log_client.h"
#include "node/machine/lookahead.h"

namespace lockstep::machine {

class Outbox {
 public:
  struct Submission {
    std::optional<uint64_t> ticket;  // none for the node's own signals, and once it has been answered
    resp::Protocol protocol = resp::Protocol::kResp2;
    bool traced = false;
    // Admission's notes.
    uint8_t scale = 0;       // that it has proved to need; 0 until it has bounced
    uint8_t times_late = 0;  // for the allowance that it asked for
    bool probe = false;      // sent out of turn, to learn whether it is heavy
    bool surveyed = false;   // it is run dry each time before it is sent
    uint32_t connection = 0;
    uint32_t expected_units = 0;  // if it was sent from a lane
    Instant expires;

    Bytes read;            // the operation itself, if it is a read; the rest is about that
    uint8_t requests = 1;  // with the tickets that follow, if it is a bundle
    uint8_t database = 0;
    Lookahead::Hashes hashes;
    Lookahead::Keys keys;  // once it has come back
  };
  static Submission submission_of(const Request& request, uint64_t ticket);

  static std::vector<Submission> unbundle(Submission& bundle);  // which is left answered

  // What is added in one turn of the loop becomes one proposal.
  Outbox(io::Loop& loop, feed::LogClient& log, feed::Incarnation incarnation);

  void add(const Request& request, uint64_t ticket) { add(request, submission_of(request, ticket)); }
  void add(const Request& request, Submission submission);  // a read needs only the submission
  void add_signal(Kind kind, View detail = {});

  // A proposal's submissions, which stay where they are until it is settled.
  struct Own {
    std::span<Submission> submissions;
    std::span<const uint32_t> places;  // of its operations among them

    // The last of these is the operation's own, and the others ride on it. None, if the proposal is another node's.
    std::span<Submission> up_to(size_t operation) const {
      if (operation >= places.size()) return {};
      return submissions.first(places[operation] + 1).subspan(operation == 0 ? 0 : places[operation - 1] + 1);
    }
  };
  Own of(const feed::Proposal& proposal);
  // Forgets the proposals below `next_sequence`, and passes on the tickets of any that were never answered.
  void settle(uint64_t next_sequence, Visitor<void(uint64_t ticket)> lost);
  void abandon(Visitor<void(uint64_t ticket)> lost);  // all of them, sent or not

  size_t bytes() const { return bytes_; }
  size_t operations() const { return operations_; }

 private:
  struct Batch {
    uint64_t sequence = 0;
    size_t bytes = 0;
    std::vector<Submission> submissions;
    std::vector<uint32_t> places;
  };

  void added(Submission submission, size_t payload_before);
  void keep(Submission submission, size_t payload_before);
  void seal();
  void forget(const Batch& batch, Visitor<void(uint64_t ticket)> lost);

  feed::LogClient& log_;
  feed::Incarnation incarnation_;
  Bytes payload_;
  Batch open_;
  std::deque<Batch> sent_;
  size_t bytes_ = 0;
  size_t operations_ = 0;
  std::unique_ptr<io::Alarm> sealer_;
};

}  // namespace lockstep::machine
