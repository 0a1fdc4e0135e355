// Fills a database with the `game` data, and finds out what one was filled with.
#pragma once

#include "tools/bench/crew.h"

namespace lockstep::bench {

// Does nothing if that data is there already, and finishes a load of it that was interrupted.
Status load_dataset(const Target& target, const CrewOptions& crew_options, const Dataset& data);

Result<Dataset> loaded_dataset(const Target& target);

}  // namespace lockstep::bench
