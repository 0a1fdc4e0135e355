// This node's own operations, from their submission until they come back from the log.
#pragma once

#include <deque>

#include "log/feed/log_client.h"
#include "node/machine/operation.h"

namespace lockstep::machine {

class Outbox {
 public:
  struct Submission {
    std::optional<uint64_t> ticket;  // none for the node's own signals, and once it has been answered
    resp::Protocol protocol = resp::Protocol::kResp2;
    bool traced = false;
    // Admission's notes.
    uint8_t scale = 0;             // that it has proved to need; 0 until it has bounced
    uint8_t times_late = 0;        // for the allowance that it asked for
    bool probe = false;            // sent out of turn, to learn whether it is heavy
    bool surveyed = false;         // it is run dry each time before it is sent
    bool restless = false;         // it has left its plan, so its next survey waits for a turn in which all hold still
    bool roams = false;            // it has left its plan where nothing is cold, so its next one allows any record
    bool hopeless = false;         // it is a read that cannot run in the log, so it is refused at once
    std::optional<uint16_t> kind;  // if it may need links
    std::optional<uint64_t> seed;  // once it has drawn: or only cheap draws would stand, and costly ones be made again
    uint32_t connection = 0;
    uint32_t expected_units = 0;  // if it was sent from a queue
    Instant expires;
    Instant sent_at;           // if it has terms
    Instant began_at;          // to be applied, if it was sent from a queue or may need links
    uint64_t needed_room = 0;  // for its reply, as far as that has proved large
  };
  static Submission submission_of(const Request& request, uint64_t ticket);

  // What is added in one turn of the loop becomes one proposal.
  Outbox(io::Loop& loop, feed::LogClient& log, feed::Incarnation incarnation);

  void add(const Request& request, uint64_t ticket) { add(request, submission_of(request, ticket)); }
  void add(const Request& request, Submission submission);
  void add(View encoded, const Submission& submission, Visitor<void(char* copy)> complete);
  void add_signal(Kind kind, View detail = {});

  // One for each of a proposal's operations, where they stay until it is settled. None, if it is another node's.
  std::span<Submission> of(const feed::Proposal& proposal);
  void visit_unanswered(Visitor<void(Submission&)> visit);  // in order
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
  };

  void added(const Submission& submission, size_t payload_before);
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
