// Stream ids and entries, in arguments and replies.
#pragma once

#include "node/commands/arguments.h"
#include "node/data/streams/group.h"
#include "node/data/streams/spelling.h"

namespace lockstep::commands {

std::optional<streams::Id> parse_id(View text, uint64_t default_sequence = 0);  // "ms-sequence" or "ms"
streams::Id to_id(View argument);
streams::Id to_bound(View argument, uint64_t default_sequence);  // also "-" and "+"
streams::Id to_first_id(View argument);                          // also "(id", which leaves that id out
streams::Interval to_interval(View first, View last);

using streams::id_text;
void reply_id(resp::Reply& reply, streams::Id id);
void reply_entry(resp::Reply& reply, const streams::Entry& entry);
void reply_entries(resp::Reply& reply, const streams::Stream& stream, streams::Range located,
                   streams::Direction direction = streams::Direction::kForward);

// For a subcommand whose name is in `args[1]`.
[[noreturn]] void refuse_subcommand(Args args);
// For a command whose first arguments are the key and the group.
streams::Progress require_group(const Call& call, const streams::Group& group);

}  // namespace lockstep::commands
