// Small files that are read and replaced whole.
#pragma once

#include "common/io/disk.h"

namespace lockstep::io {

// Whether a file could not be opened for a fault of the device or the file system. EIO and EUCLEAN have no code of
// their own, unlike a lack of descriptors or rights, which no repair would cure.
inline bool is_spoilt(const Status& opened) { return absl::IsUnknown(opened); }
// Of a file that could not be read: whether its sectors or its inode are to blame.
inline bool is_to_blame(Disk& disk, View path) {
  const Status opened = disk.open(path, Access::kBuffered).status();
  return opened.ok() || is_spoilt(opened);
}

Result<Bytes> read_file(Disk& disk, View path, size_t bytes_max = kGiB);

// A crash leaves the old contents or the new. The contents carry a checksum, which `read_sealed` verifies (DataLoss).
Status write_sealed(Disk& disk, View directory, View name, View contents);
Result<Bytes> read_sealed(Disk& disk, View directory, View name);
Status remove_sealed(Disk& disk, View directory, View name);  // durably, with any draft of it. It may be missing

Status remove_files(Disk& disk, View directory, std::span<const Bytes> names);  // as many as it can

}  // namespace lockstep::io
