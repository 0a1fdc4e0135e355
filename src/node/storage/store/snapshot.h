#pragma once

#include "node/storage/store/run.h"

namespace lockstep::store {

std::shared_ptr<const Snapshot> make_snapshot(Runs runs, SharedBytes checkpoint);

}  // namespace lockstep::store
