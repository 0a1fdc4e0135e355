// A read that is run ahead of time. This *early read* fetches its cold records and shows what it costs, and its reply
// stands if nothing that it has seen has changed when it is due.
#pragma once

#include "node/machine/backend.h"
#include "node/server/connection/in_flight.h"

namespace lockstep::server {

struct EarlyRead final : Started {
  enum class Verdict : uint8_t {
    kOpen,   // it has not run, or it was cold
    kShort,  // `reply` and `stamp` are those of its early run
    kLong,   // or large. Nothing may pass it
  };

  EarlyRead() : Started(false) {}

  bool waits() const { return waiter.hold && waiter.hold->waiting(); }
  size_t reserved_bytes() const { return sizeof *this + request.size() + growth_bytes; }  // besides its reply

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

}  // namespace lockstep::server
