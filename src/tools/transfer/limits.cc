#include "tools/transfer/limits.h"

#include "common/base/numbers.h"
#include "node/server/limits.h"
#include "tools/transfer/client.h"

namespace lockstep::transfer {
namespace {

constexpr size_t kBytesBesideElement = 256 * kKiB;  // in a request: for its key, and its piece's other elements

}  // namespace

Limits Limits::in(View info) {
  const auto figure = [&](View name, uint64_t otherwise) {
    const int64_t value = parse_integer(info_field(info, name)).value_or(-1);
    return value < 0 ? otherwise : static_cast<uint64_t>(value);
  };
  Limits limits;
  limits.work.units = std::min(limits.work.units, figure("work_limit_units", UINT64_MAX));
  limits.work.bytes = figure("work_limit_bytes", UINT64_MAX);
  limits.capacity.stored_bytes = figure("capacity_bytes", UINT64_MAX);
  limits.capacity.fit_memory(figure("least_memory_bytes", UINT64_MAX));
  limits.behaviour = std::min<uint64_t>(limits.behaviour, figure("behaviour_version", UINT64_MAX));
  limits.databases =
      static_cast<int>(std::min<uint64_t>(keyspace::kDatabasesMax, figure("databases", limits.databases)));
  limits.stored_bytes = figure("stored_bytes", 0);
  limits.lasting_bytes = figure("lasting_bytes", 0);
  return limits;
}

Bytes Limits::lack_of_databases() const {
  return fmt::format("the databases here are 0 to {}, until `CONFIG SET databases` adds more", databases - 1);
}

size_t Limits::element_bytes_max() const {
  return server::request_limits_in(capacity.memory_bytes).bytes - kBytesBesideElement;
}

}  // namespace lockstep::transfer
