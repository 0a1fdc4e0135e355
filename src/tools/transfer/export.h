// The data as an RDB file, which Redis 7.0 and later, and Valkey, load.
#pragma once

#include "tools/transfer/origin.h"
#include "tools/transfer/scratch.h"

namespace lockstep::transfer {

// Needs room beside the file for a node's copy of the data.
void run_export(Origin origin, View to);

// Follows a link, and throws if something other than a file is there.
Bytes file_to_replace(View path);

// The file appears whole or not at all. `scratch` is beside it. For `patterns`, see rdb::Source. `moment` names the
// store's state, if that is not the end of its position.
void write_rdb(Errand& errand, const Scratch& scratch, View store_directory, View path,
               std::span<const Bytes> patterns = {}, std::optional<Bytes> moment = {});

}  // namespace lockstep::transfer
