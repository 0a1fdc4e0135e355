#include "node/commands/families.h"

namespace lockstep::commands {

std::span<const Family> families() {
  // clang-format off
  static const std::vector<Family> all = {
      // Keys and strings.
      bitmap_family(),
      hyperloglog_family(),
      place_family(),
      sort_family(),
      stream_entry_family(),
      stream_read_family(),
      stream_deletion_family(), stream_group_family(),
      string_family(),
      key_family(),
      deadline_family(),
      database_family(),
      echo_family(),
      publish_family(),
      staged_family(),

      // Collections.
      hash_family(),
      hash_deadline_family(),
      list_family(),
      set_family(),
      sorted_set_family(),
      sorted_set_range_family(),
      sorted_set_algebra_family(),

      // Scripts and serialized values.
      eval_family(),
      function_family(),
      dump_family(),
      function_dump_family(),

      // The connection and the node.
      connection_family(),
      transaction_family(),
      subscription_family(),
      cluster_family(),
      node_family(),
  };
  // clang-format on
  return all;
}

}  // namespace lockstep::commands
