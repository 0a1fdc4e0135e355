// A whole snapshot as an RDB file, which Redis 7.0 and later load. Both functions block, and stop early once a callback
// gives a failure.
#pragma once

#include "common/io/disk.h"
#include "node/data/keyspace/catalog.h"

namespace lockstep::rdb {

struct Source {
  const store::Snapshot& snapshot;
  const keyspace::Catalog& catalog;
  UnixMs now = 0;
  Visitor<Status(uint64_t keys)> go_on;  // asked after each record, and each item of a stream's groups
  std::span<const Bytes> patterns = {};  // if there are any, only keys that match one are written, and no library
};

// Returns the number of keys. The file is synced.
Result<uint64_t> write_snapshot(const Source& source, io::File& file);

// For a destination that cannot go back, such as a socket. A collection's length comes before its elements, so the
// snapshot is read twice: `put` gets empty pieces until the file's size is known, and then the file from front to back.
Status stream_snapshot(const Source& source, Visitor<Status(uint64_t file_bytes, View piece)> put);

}  // namespace lockstep::rdb
