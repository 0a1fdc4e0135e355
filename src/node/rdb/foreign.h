// Values of the types that Lockstep lacks. They are passed over, so that what follows them can still be read.
#pragma once

#include "node/rdb/input.h"

namespace lockstep::rdb {

Bytes skip_foreign_value(Input& in, Code code);  // says what it was
Bytes skip_module_data(Input& in);               // names the module's type
[[noreturn]] void unknown_type(Code code);

}  // namespace lockstep::rdb
