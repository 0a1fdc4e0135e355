#include "tools/transfer/shard_file.h"

#include <absl/strings/str_split.h>

#include "common/base/numbers.h"

namespace lockstep::transfer {
namespace {

bool is_at_least(View version, int64_t major, int64_t minor) {
  const std::pair<Bytes, Bytes> parts = absl::StrSplit(to_absl(version), '.');
  return std::pair(parse_integer(parts.first).value_or(0), parse_integer(parts.second).value_or(0)) >=
         std::pair(major, minor);
}

}  // namespace

void ShardFile::note_key(const rdb::Key& key) {
  used_.set(server::slot_of(key.name));
  is_unsharded_ = is_unsharded_ || key.database != 0;
}

void ShardFile::note_property(View name, View value) {
  if (name == "slot-info") lists_slots_ = true;
  if (name == "lockstep-slots") is_unsharded_ = true;
  if ((name == "redis-ver" && is_at_least(value, 7, 4)) || (name == "valkey-ver" && is_at_least(value, 8, 0)))
    would_list_slots_ = true;
}

}  // namespace lockstep::transfer
