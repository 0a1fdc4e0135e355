// The entries after which the log is not simply what it was.
#pragma once

#include "log/feed/entry.h"
#include "log/raft/membership.h"

namespace lockstep::feed {

inline std::optional<raft::Control> control_of(const Entry& entry) {
  return entry.control.empty() ? std::nullopt : deserialize<raft::Control>(entry.control);
}

inline bool unseats_all(const Entry& entry) {
  const std::optional<raft::Control> control = control_of(entry);
  return control && std::holds_alternative<raft::Rebuild>(*control);
}

// An operator's order. From its position on, others may have seen entries that were then given up.
inline bool breaks_history(const Entry& entry) {
  const std::optional<raft::Control> control = control_of(entry);
  if (!control) return false;
  raft::Membership membership;
  membership.apply({entry.term, entry.position}, *control);
  return !membership.rebuilds.empty();
}

}  // namespace lockstep::feed
