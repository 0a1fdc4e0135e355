// A read that is run ahead of time. This *early read* fetches its cold records and shows what it costs, and its reply
// stands if nothing that it has seen has changed when it is due.
#pragma once

#include "node/machine/backend.h"
#include "node/server/connection/in_flight.h"

namespace lockstep::server {

class ServingThread;

constexpr uint64_t kUnitsAtOneGo = 8192;  // of early reads, or of reruns at one point: a millisecond or two

struct EarlyRead final : Started {
  enum class Verdict : uint8_t {
    kOpen,   // it has not run, or it was cold
    kShort,  // `reply` and `stamp` are those of its early run
    kLong,   // or large. Nothing may pass it
  };

  EarlyRead() : Started(false) {}

  bool waits() const { return waiter.hold && waiter.hold->waiting(); }
  size_t reserved_bytes() const { return sizeof *this + request.size() + growth_bytes; }  // besides its reply
  // One that was made further back in the queue had to guess what the commands ahead of it would do to the session.
  bool is_short_for(const machine::Request& due) const {
    return verdict == Verdict::kShort && stamp.database == due.database && protocol == due.protocol &&
           privilege == due.privilege && is_import_source == due.is_import_source;
  }

  // The reply is the thread's `early_reply`.
  machine::Backend::Read run_briefly(machine::Request& to_run, ServingThread& thread, machine::Outcome& outcome);

  // Once it is passed, it may have to run again after its input is gone.
  void keep_request(Arena& arena, const machine::Request& dispatched);
  void keep_request(Arena& arena, const commands::Command* plain, View input) {
    plain_command = plain;
    request = {arena, input};
  }
  // It lasts until the next call on that thread, and no longer than this read.
  machine::Request& kept_request(ServingThread& thread) const;

  Verdict verdict = Verdict::kOpen;
  resp::Protocol protocol = resp::Protocol::kResp2;
  commands::Privilege privilege = commands::Privilege::kReadOnly;
  bool is_import_source = false;
  uint32_t units = 0;
  machine::ReadStamp stamp;
  machine::Backend::Waiter waiter;

  // Once the requests behind it may pass it.
  bool is_timely = false;       // it was sent before the request ahead of it went to the log, or before a later one ran
  bool awaits_point = false;    // it is not timely, and has to be
  bool follows_modest = false;  // a write of that kind to its keys: see PendingWrites
  bool traced = false;
  bool parts_failed = false;
  uint32_t growth_bytes = 0;
  keyspace::Version must_precede = UINT64_MAX;  // the first write behind it, once that has run
  // Of a plain read, whose `request` is as its client sent it. That of any other is encoded as for the log.
  const commands::Command* plain_command = nullptr;
  Arena::String request;
};

// Null unless it is a read that has yet to get its reply.
inline EarlyRead* as_open_read(Started* request) {
  return request != nullptr && !request->is_logged && !request->is_settled ? static_cast<EarlyRead*>(request) : nullptr;
}

}  // namespace lockstep::server
