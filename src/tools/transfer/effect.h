// What a command in a source's stream of writes does to which keys, as far as its words tell.
#pragma once

#include "node/commands/command.h"
#include "tools/transfer/source_keys.h"

namespace lockstep::transfer {

struct Effect {
  struct Key {
    int database = 0;  // it may be one that is not here
    View name;
    bool written = true;
  };

  Effect(const commands::Command& command, int database, resp::Args args);  // it points into the arguments

  std::vector<Key> keys;
  bool blind = false;              // nothing depends on what its keys held
  bool is_unsure = false;          // what it writes may differ from what the source did, even on equal data
  bool deletes = false;            // all its keys
  bool carries = false;            // the second key becomes what the first was, deadlines and all
  SourceKeys::Traits gives = 0;    // to the keys that it writes
  std::optional<UnixMs> deadline;  // of those keys, if it changes that; kNever if it has none, or does not say
  std::vector<View> fields;        // of its hash: those on whose values or deadlines it builds
};

int to_database(View text);

}  // namespace lockstep::transfer
