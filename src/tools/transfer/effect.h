// What a command in a source's stream of writes does to which keys, as far as its words tell.
#pragma once

#include "node/commands/command.h"

namespace lockstep::transfer {

struct Effect {
  struct Key {
    int database = 0;  // it may be one that is not here
    View name;
    bool written = true;
  };

  Effect(const commands::Command& command, int database, resp::Args args);  // it points into the arguments

  std::vector<Key> keys;
  bool blind = false;      // nothing depends on what its keys held
  bool is_unsure = false;  // what it writes may differ from what the source did, even on equal data
  bool deletes = false;    // all its keys
};

int to_database(View text);

}  // namespace lockstep::transfer
