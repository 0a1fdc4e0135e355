// Copies a Redis's or Valkey's data into a running cluster.
#pragma once

#include "tools/transfer/uploader.h"

namespace lockstep::transfer {

struct ImportOptions {
  Bytes source;  // a file, or the address of a server
  Bytes name;    // an import ends every earlier one of its name. If empty, as with `follow`, the source's slots give it
  Login source_login;
  Destination destination;
  Bytes scratch_directory;
  bool follow = false;
  bool check_only = false;
  bool skip_unsupported = false;
  // One of these is needed if the cluster has keys.
  bool replace = false;
  bool flush = false;
};

void run_import(Errand& errand, ImportOptions options);

}  // namespace lockstep::transfer
