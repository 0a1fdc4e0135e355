// Every family of commands. A new one is declared here and listed in families.cc.
#pragma once

#include "node/commands/command.h"

namespace lockstep::commands {

// Keys and strings.
Family bitmap_family();
Family hyperloglog_family();
Family place_family();
Family sort_family();
Family stream_entry_family();
Family stream_read_family();
Family stream_deletion_family();
Family stream_group_family();
Family string_family();
Family key_family();
Family deadline_family();
Family database_family();
Family echo_family();
Family publish_family();
Family staged_family();

// Collections.
Family hash_family();
Family hash_deadline_family();
Family list_family();
Family set_family();
Family sorted_set_family();
Family sorted_set_range_family();
Family sorted_set_algebra_family();

// Scripts and serialized values.
Family eval_family();
Family function_family();
Family dump_family();
Family function_dump_family();

// The connection and the node.
Family connection_family();
Family transaction_family();
Family subscription_family();
Family cluster_family();
Family node_family();

}  // namespace lockstep::commands
