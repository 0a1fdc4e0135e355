// Small files that are read and replaced whole.
#pragma once

#include "common/io/disk.h"

namespace lockstep::io {

Result<Bytes> read_file(Disk& disk, View path, size_t bytes_max = kGiB);

// A crash leaves the old contents or the new. The contents carry a checksum, which `read_sealed` verifies (DataLoss).
Status write_sealed(Disk& disk, View directory, View name, View contents);
Result<Bytes> read_sealed(Disk& disk, View directory, View name);

Status remove_files(Disk& disk, View directory, std::span<const Bytes> names);  // as many as it can

}  // namespace lockstep::io
