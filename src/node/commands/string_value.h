// What the families that keep their data in strings share.
#pragma once

#include "node/commands/command.h"
#include "node/data/keyspace/string.h"

namespace lockstep::commands {

using keyspace::String;

// Bytes or bits from `first` to `last`, which count from the end if negative. Unlike a list's, a `last` that lies
// before the start means the first one.
struct Extent {
  uint64_t first = 0;
  uint64_t count = 0;
};
Extent clamp_extent(int64_t first, int64_t last, uint64_t size);

void check_grown_size(const Call& call, uint64_t bytes);  // refuses a length that no edit may give a string

// For one pass over that many bytes.
inline void charge_pass(Call& call, uint64_t bytes) { call.txn().charge(bytes / kKiB); }

// Whether to use String::each_part for so many of its bytes. Asking for all pieces at once is quicker, if they fit.
bool reads_in_parts(const Call& call, const String& string, uint64_t bytes);

// For a command that is its own effect. The bytes that it writes would mean little to a reader of changes, and those of
// a sketch would not fit another server's, which may be encoded otherwise.
class OwnEffect {
 public:
  OwnEffect(const Call& call, const keyspace::Object& before);  // of its first key
  void record();                                                // at its end, if it has changed anything

 private:
  const Call& call_;
  bool existed_;
  UnixMs holds_until_;
  std::optional<keyspace::Effects::Muted> muted_;
};

}  // namespace lockstep::commands
