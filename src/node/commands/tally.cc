#include "node/commands/tally.h"

namespace lockstep::commands {
namespace {

constexpr auto kPops = std::to_array<View>({"blmove", "blmpop", "blpop", "brpop", "brpoplpush", "bzmpop", "bzpopmax",
                                            "bzpopmin", "getdel", "lmove", "lmpop", "lpop", "rpop", "rpoplpush", "spop",
                                            "xreadgroup", "zmpop", "zpopmax", "zpopmin"});
// If these write nothing, their reply says that they did nothing.
constexpr auto kConditionals =
    std::to_array<View>({"copy", "delifeq", "hgetdel", "hsetex", "hsetnx", "linsert", "lpushx", "move", "msetex",
                         "msetnx", "renamenx", "rpushx", "set", "setnx", "smove", "xadd", "xautoclaim", "xclaim"});
constexpr auto kEmptyReplies = std::to_array<View>({"$-1\r\n", "*-1\r\n", "_\r\n", "*0\r\n", "~0\r\n"});

bool has(std::span<const View> words, View word) { return std::ranges::find(words, word) != words.end(); }

bool runs_script(const Command& command) { return command.name.starts_with("eval") || command.name == "fcall"; }

}  // namespace

bool is_pop(const Command& command) { return has(kPops, command.name); }

void Tally::note(const Command& command, cache::Txn& txn, cache::Txn::Savepoint before, resp::Reply& reply,
                 resp::Reply::Mark start) {
  if (!command.has(kWrite) || runs_script(command)) return;
  if (!is_pop(command)) {
    const cache::Txn::Savepoint after = txn.mark();
    txn.release(after);
    has_effect_ |= after.undo != before.undo || !has(kConditionals, command.name);
    return;
  }
  has_popped_ = true;
  const auto [resp2, resp3] = reply.since(start);
  const View told = resp2.empty() ? resp3 : resp2;
  if (has(kEmptyReplies, told)) return;
  if (!empties_pops_) return void(has_taken_ = has_effect_ = true);
  const bool is_list = !told.starts_with('$') && (command.name == "spop" || command.name.starts_with("zpop"));
  txn.rollback(before);
  reply.rewind(start);
  is_list ? reply.array(0) : reply.null();
}

}  // namespace lockstep::commands
