// Holds a surveyed script to the path that it took in its survey, since only those records have been read beforehand.
//
// Some scripts never meet the same records twice, as when workers empty one queue, and must run all the same. So a kind
// that has left its path again and again is given more rope for a while.
#pragma once

#include "node/machine/dry_run.h"

namespace lockstep::machine {

class Paths {
 public:
  // Adds names to the request's plan, if it needs them. They last until the next call.
  void hold_to(const DryRun::Findings& found, const keyspace::Catalog& catalog, Instant now, Request& request);
  void on_strayed(const Request& request, Instant now);

 private:
  struct Strays {
    int count = 0;
    Instant forgotten_at;
  };

  std::map<uint16_t, Strays> strays_;  // by kind
  std::optional<cache::NameFilter> names_;
};

}  // namespace lockstep::machine
