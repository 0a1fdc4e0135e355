// What nodes tell each other about admission: the details of operations of kind kAdmission.
#pragma once

#include "common/base/serial.h"
#include "node/data/keyspace/header.h"

namespace lockstep::machine {

// No request of this connection that is still to come was sent before its node saw this bounce.
struct Fence {
  static constexpr keyspace::Version kNoBounce = keyspace::Version{1} << 63;  // set in one that only keeps order

  uint32_t connection = 0;
  keyspace::Version bounced = 0;
  FIELDS(connection, bounced)
};

// From behaviour 6. Its node has all the data in memory (warm_nodes.h).
struct Warm {
  bool asks = false;  // which others do
  FIELDS(asks)
};

// The rest belong to heavy_write_slots.h. A call is known by its version.
struct Call {};
struct List {
  keyspace::Version call = 0;
  Bytes footprint;
  FIELDS(call, footprint)
};
struct Reading {
  keyspace::Version call = 0;
  FIELDS(call)
};
struct Ready {
  keyspace::Version call = 0;
  FIELDS(call)
};
struct Still {  // from behaviour 3
  keyspace::Version call = 0;
  FIELDS(call)
};
struct Halt {  // from behaviour 5. Its node logs no further write until the slot is over
  keyspace::Version call = 0;
  FIELDS(call)
};
struct Pass {};  // the caller has no use for its slot

using Word = std::variant<Fence, Call, Ready, Pass, List, Reading, Still, Halt, Warm>;

}  // namespace lockstep::machine
