#include "node/commands/tally.h"

namespace lockstep::commands {
namespace {

constexpr auto kPops =
    std::to_array<View>({"blmove",     "blmpop", "blpop",      "brpop", "brpoplpush", "bzmpop", "bzpopmax",  "bzpopmin",
                         "getdel",     "getex",  "lmove",      "lmpop", "lpop",       "rpop",   "rpoplpush", "spop",
                         "xautoclaim", "xclaim", "xreadgroup", "zmpop", "zpopmax",    "zpopmin"});
// If these write nothing, their reply says that they did nothing.
constexpr auto kConditionals =
    std::to_array<View>({"copy", "delifeq", "hgetdel", "hsetex", "hsetnx", "linsert", "lpushx", "move", "msetex",
                         "msetnx", "renamenx", "rpushx", "set", "setnx", "smove", "xadd"});
constexpr auto kEmptyReplies = std::to_array<View>({"$-1\r\n", "*-1\r\n", "_\r\n", "*0\r\n", "~0\r\n"});

bool has(std::span<const View> words, View word) { return std::ranges::find(words, word) != words.end(); }

bool runs_script(const Command& command) { return command.name.starts_with("eval") || command.name == "fcall"; }

void reply_empty(const Command& command, const Call& call) {
  resp::Reply& reply = call.reply;
  if (command.name == "spop" && call.args.size() > 2) return reply.set(0);
  if (command.name.starts_with("zpop") || command.name == "xclaim") return reply.array(0);
  if (command.name != "xautoclaim") return reply.null();
  reply.array(3);
  reply.bulk("0-0");
  reply.array(0);
  reply.array(0);
}

}  // namespace

bool is_pop(const Command& command) { return has(kPops, command.name); }

void Tally::note(const Command& command, const Call& call, cache::Txn::Savepoint before, resp::Reply::Mark start) {
  if (!command.has(kWrite) || runs_script(command)) return;
  cache::Txn& txn = call.txn();
  if (!is_pop(command)) {
    const cache::Txn::Savepoint after = txn.mark();
    txn.release(after);
    has_effect_ |= after.undo != before.undo || !has(kConditionals, command.name);
    return;
  }
  uint64_t sum = call.scope.database;
  for (const View arg : call.args) sum = hash64(arg, sum);
  const auto [resp2, resp3] = call.reply.since(start);
  const View told = resp2.empty() ? resp3 : resp2;
  if (command.name == "xautoclaim" ? told.ends_with("\r\n*0\r\n*0\r\n") : has(kEmptyReplies, told))
    return vain_.push_back(sum);
  const auto found = to_empty_.find(sum);
  if (found == to_empty_.end()) return void(has_taken_ = has_effect_ = true);
  to_empty_.erase(found);
  has_emptied_ = true;
  txn.rollback(before);
  call.reply.rewind(start);
  reply_empty(command, call);
}

}  // namespace lockstep::commands
