// What is known of a log's first run, for a replay that leaves out an operation and so meets other data.
#pragma once

#include "log/feed/roster.h"
#include "node/data/keyspace/catalog.h"
#include "node/machine/operation.h"
#include "node/machine/words.h"

namespace lockstep::machine {

// One operation's place: the entry, and its number among the operations that count there.
struct OperationId {
  Position position = 0;
  uint32_t index = 0;
  auto operator<=>(const OperationId&) const = default;
};

// The operations that count, numbered as the applier numbers them. It must be given every entry in order.
void each_operation(const feed::Entry& entry, feed::Roster& roster,
                    Visitor<void(OperationId, feed::Incarnation origin, View bytes)> visit);
std::optional<Fence> fence_in(const Operation& operation);
bool flushes_scripts(const Operation& operation);
// The detail of a place which says that the request with that version was turned down (withheld.h), and the reverse.
Bytes notice_of(keyspace::Version turned_down);
std::optional<keyspace::Version> notice_in(const Operation& operation);
// Whether that member's program, like 0.3.0, logs no notices, and fences that end no bounce without Fence::kNoBounce.
bool is_vague(const feed::Roster& roster, feed::Incarnation member);

// A request that bounced is in the log again, and one that did not is there once. So a replay that decided bounces
// anew would double some writes and lose others. So would one that decided anew which find room.
class Precedent {
 public:
  enum class Fate : uint8_t { kOpen, kRan, kBounced, kTurnedDown };
  struct Attempt {
    keyspace::Version version = 0;
    feed::Incarnation origin = 0;
    uint32_t connection = 0;
    auto operator<=>(const Attempt&) const = default;
  };

  virtual ~Precedent() = default;
  virtual Fate fate_of(OperationId operation_id, const Attempt& attempt) const = 0;
  // Whether it first ran behind a SCRIPT FLUSH that is now left out.
  virtual bool follows_script_flush(OperationId operation_id) const = 0;
  // If it is run.
  virtual void on_outcome(OperationId /*operation_id*/, const Attempt& /*attempt*/, const Outcome& /*outcome*/) {}
  virtual void on_entry_applied(Position /*position*/, keyspace::Skips& /*skips*/) {}
};

}  // namespace lockstep::machine
