#include "node/commands/tally.h"

namespace lockstep::commands {
namespace {

constexpr auto kPops = std::to_array<View>({"blmove", "blmpop", "blpop", "brpop", "brpoplpush", "bzmpop", "bzpopmax",
                                            "bzpopmin", "getdel", "lmove", "lmpop", "lpop", "rpop", "rpoplpush", "spop",
                                            "xreadgroup", "zmpop", "zpopmax", "zpopmin"});
// These have done nothing if they reply as an empty pop does, and have written nothing.
constexpr auto kConditionals = std::to_array<View>(
    {"copy", "hsetnx", "lpushx", "move", "msetnx", "renamenx", "rpushx", "set", "setnx", "smove", "xadd", "xclaim"});
constexpr auto kEmptyReplies = std::to_array<View>({"$-1\r\n", "*-1\r\n", "_\r\n", "*0\r\n", "~0\r\n", ":0\r\n"});

bool has(std::span<const View> words, View word) { return std::ranges::find(words, word) != words.end(); }

bool runs_script(const Command& command) { return command.name.starts_with("eval") || command.name == "fcall"; }

// XAUTOCLAIM gives a cursor and two lists, and HGETDEL a null for each field.
bool tells_by_writing(const Command& command) { return command.name == "xautoclaim" || command.name == "hgetdel"; }

}  // namespace

bool is_try(const Command& command) { return has(kPops, command.name) || has(kConditionals, command.name); }

void Tally::note(const Command& command, cache::Txn& txn, cache::Txn::Savepoint before, resp::Reply& reply,
                 resp::Reply::Mark start) {
  if (!command.has(kWrite) || runs_script(command)) return;
  const cache::Txn::Savepoint after = txn.mark();
  txn.release(after);
  const bool wrote = after.undo != before.undo;
  const auto [resp2, resp3] = reply.since(start);
  const View told = resp2.empty() ? resp3 : resp2;
  const bool is_empty = has(kEmptyReplies, told);
  if (!has(kPops, command.name)) {
    has_effect_ |= wrote || !(tells_by_writing(command) || (is_empty && has(kConditionals, command.name)));
    return;
  }
  has_popped_ = true;
  if (is_empty) return;
  if (!empties_pops_) return void(has_taken_ = has_effect_ = true);
  const bool is_list = !told.starts_with('$') && (command.name == "spop" || command.name.starts_with("zpop"));
  txn.rollback(before);
  reply.rewind(start);
  is_list ? reply.array(0) : reply.null();
}

}  // namespace lockstep::commands
