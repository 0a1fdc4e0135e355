// A request that has arrived whole and has not yet been answered or sent to the log, and what its command may keep
// from one try to the next.
#pragma once

#include "node/server/connection/argument_places.h"
#include "node/server/connection/early_read.h"
#include "node/server/limits.h"

namespace lockstep::server {

struct Answer;

// The state of a command that is dispatched more than once. It ends with the command.
class Job {
 public:
  virtual ~Job() = default;
  virtual size_t held_bytes() const { return 0; }
  virtual bool blocks() const { return false; }  // as CLIENT LIST and INFO count it
  virtual bool unblock(bool /*with_error*/) { return false; }
  virtual void on_answer(const Answer& /*answer*/) {}  // before any later operation is applied
};

struct Intent {
  bool writes = false;  // takes effect, so it can end in doubt
  bool strict = false;
  bool logged = false;  // needs a place in the log even if it does not write
  Duration patience = kWriteReplyMax;
  std::optional<uint32_t> receivers;  // replaces the integer that PUBLISH replies with
  bool tells_time = false;            // see InFlight
};

// What a command that goes on after a request learns of it.
struct Answer {
  Bytes reply;
  std::vector<uint32_t> step_ends;
  std::optional<commands::Blocked> blocked;
  keyspace::Version version = 0;
  UnixMs time = 0;

  bool failed() const { return reply.starts_with('-'); }
};

struct PendingRequest {
  size_t held_bytes() const {
    return (job ? job->held_bytes() : 0) + (answer ? answer->reply.size() : 0) +
           (early_read ? early_read->reply.size() : 0);
  }
  void clear();  // for the next request

  uint32_t bytes = 0;  // of input; 0 until it is whole
  bool first_try = true;
  bool is_oversized = false;                   // and not yet answered. The parser says so only once
  bool set_back = false;                       // it has met an error that is no headway
  bool is_dispatched = false;                  // so it cannot take the path of plain reads, or has left it
  const commands::Command* command = nullptr;  // if `places` are known
  ArgumentPlaces places;
  std::unique_ptr<Job> job;

  // If its command has called `Pipeline::ask`.
  bool asking = false;  // during that call
  bool asked_write = false;
  std::unique_ptr<Answer> answer;

  // If it is a read.
  std::unique_ptr<EarlyRead> early_read;
  bool parts_failed = false;  // so its reply is made in one piece
  bool mid_reply = false;     // a part of its reply has been written
  uint8_t times_overtaken = 0;
  size_t needed_bytes = 0;  // of memory, for its reply
  machine::Backend::Waiter waiter;
};

inline void PendingRequest::clear() {
  bytes = 0;
  first_try = true;
  set_back = is_dispatched = parts_failed = mid_reply = false;
  places.clear();
  times_overtaken = 0;
  needed_bytes = 0;
  waiter.footing = machine::Backend::Footing::kSnapshot;
  waiter.has_read_much = false;
  waiter.seed.reset();
  waiter.hold.reset();
  waiter.snapshot.reset();
  early_read.reset();
  job.reset();
  answer.reset();
}

}  // namespace lockstep::server
