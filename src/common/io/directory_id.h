#pragma once

#include "common/base/status.h"

namespace lockstep::io {

// What the kernel calls this boot of the machine. Empty if that cannot be read.
Bytes boot_id();

// A number that stays the same for a directory on one machine, whatever it holds, and that a copy of it does not have.
// A clone of the whole machine differs only in being another boot, so it shows only in a number that ends with that.
Result<uint64_t> directory_id(View directory, bool ends_with_boot);

// One that ends with the boot, and also tells a volume from its snapshot on the same machine. So processes with the
// same number take the same lock.
Result<uint64_t> lock_id(View directory);

}  // namespace lockstep::io
