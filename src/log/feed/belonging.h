// Which cluster a `--log` list means, to a new node or a command. The list may name a stranger, or removed replicas.
#pragma once

#include <cstddef>

namespace lockstep::feed {

// What is known of the listed addresses, with regard to one cluster.
struct Belonging {
  size_t listed = 0;
  size_t own = 0;     // its replicas, whether they answer or not
  size_t former = 0;  // they are no cluster's as far as is known, and this one remembers them

  // The silence of the other half is no evidence that it is not the one meant.
  bool is_meant() const { return 2 * own > listed || (2 * own == listed && own + former == listed); }
};

}  // namespace lockstep::feed
