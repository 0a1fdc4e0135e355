// What PUBLISH and SPUBLISH reply in one transaction or script, during which subscribers neither come nor go.
#pragma once

#include "node/data/keyspace/subscribers.h"

namespace lockstep::commands {

class Receivers {
 public:
  uint64_t of(keyspace::Context& context, keyspace::TopicKind kind, View channel);

 private:
  std::optional<std::pair<keyspace::TopicKind, Bytes>> asked_;  // last, as loops tend to repeat it
  uint64_t count_ = 0;
};

}  // namespace lockstep::commands
