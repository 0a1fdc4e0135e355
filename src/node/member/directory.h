// What a node's directory holds, as found before its store is opened. These calls block.
#pragma once

#include "node/member/identity.h"

namespace lockstep::node {

struct Directory {
  Identity identity;  // without the file `node`: the cluster of the store, whose copy is then doubted
  std::optional<Position> chosen_after;  // the tie after which an operator has chosen this copy
  bool has_foundling = false;            // part of a copy, of which nothing tells the cluster

  // Fails for one that no node may use as it is.
  static Result<Directory> examine(io::Disk& disk, View path);
};

}  // namespace lockstep::node
