#include "node/commands/effect_detector.h"

#include "node/resp/reply_parser.h"

namespace lockstep::commands {
namespace {

// These ask EffectDetector::lets_take themselves, since they have several keys or must not draw. Others are judged by
// replies.
constexpr auto kPopsThatAsk = std::to_array<View>(
    {"blmpop", "blpop", "brpop", "bzmpop", "bzpopmax", "bzpopmin", "lmpop", "spop", "xreadgroup", "zmpop"});
constexpr auto kOtherPops = std::to_array<View>({"blmove", "brpoplpush", "getdel", "getex", "hgetdel", "lmove", "lpop",
                                                 "rpop", "rpoplpush", "xautoclaim", "xclaim", "zpopmax", "zpopmin"});
// If these write nothing, their reply says that they did nothing.
constexpr auto kConditionals =
    std::to_array<View>({"copy", "delex", "delifeq", "hsetex", "hsetnx", "linsert", "lpushx", "move", "msetex",
                         "msetnx", "renamenx", "rpushx", "set", "setnx", "smove", "xadd"});
constexpr auto kEmptyReplies = std::to_array<View>({"$-1\r\n", "*-1\r\n", "_\r\n", "*0\r\n", "~0\r\n"});

bool has(std::span<const View> words, View word) { return std::ranges::find(words, word) != words.end(); }

bool runs_script(const Command& command) { return command.name.starts_with("eval") || command.name == "fcall"; }

size_t fields_of_hgetdel(const Call& call) { return call.args.size() - 4; }

bool has_found(const Command& command, const Call& call, View told) {
  if (command.name == "xautoclaim") return !told.ends_with("\r\n*0\r\n*0\r\n");
  if (command.name == "hgetdel") return std::cmp_greater(std::ranges::count(told, '\n'), 1 + fields_of_hgetdel(call));
  return !has(kEmptyReplies, told);
}

void reply_empty(const Command& command, const Call& call) {
  resp::Reply& reply = call.reply;
  if (command.name == "hgetdel") {
    reply.array(fields_of_hgetdel(call));
    for (size_t field = 0; field < fields_of_hgetdel(call); ++field) reply.null();
    return;
  }
  if (command.name.starts_with("zpop") || command.name == "xclaim") return reply.array(0);
  if (command.name != "xautoclaim") return reply.null();
  reply.array(3);
  reply.bulk("0-0");
  reply.array(0);
  reply.array(0);
}

View reply_since(const Call& call, resp::Reply::Mark start) {
  const auto [resp2, resp3] = call.reply.since(start);
  return resp2.empty() ? resp3 : resp2;
}

uint64_t hash_of_shape(View reply, uint64_t seed) {
  for (resp::Token token; resp::next_token(reply, token) == resp::Parse::kDone;)
    seed = hash64(bytes_of(token.type), seed);
  return seed;
}

uint64_t hash_of_condition(const Call& call, View element) {
  return hash64(element, hash64(call.args[1], call.scope.database));
}

}  // namespace

bool is_pop(const Command& command) { return has(kOtherPops, command.name) || has(kPopsThatAsk, command.name); }

// Its other arguments may differ in a replay, if a script makes them from the data.
bool EffectDetector::lets_take(const Call& call, View key, View group, bool has_any) {
  const uint64_t pop = hash64(key, hash64(group, call.scope.database));
  if (!has_any) {
    vain_.push_back(pop);
    return false;
  }
  const auto found = to_empty_.find(pop);
  if (found == to_empty_.end()) {
    fruitful_.insert(pop);
    return true;
  }
  to_empty_.erase(found);
  has_emptied_ = true;
  return false;
}

std::vector<uint64_t> EffectDetector::vain_pops() const {
  std::vector<uint64_t> pops = vain_;
  std::erase_if(pops, [&](uint64_t pop) { return fruitful_.contains(pop); });
  return pops;
}

void EffectDetector::note_unmet(const Call& call, View element) { unmet_.insert(hash_of_condition(call, element)); }

bool EffectDetector::lets_hold(const Call& call, View element, bool holds) {
  const uint64_t hash = hash_of_condition(call, element);
  holds = holds && !std::ranges::binary_search(to_deny_, hash);
  told_[hash] |= holds;
  if (holds) course_ = hash64(bytes_of(hash), course_);  // in another run it may not be asked, for lack of the key
  return condition(call, holds, element);
}

std::vector<uint64_t> EffectDetector::denied() const {
  std::vector<uint64_t> hashes;
  for (const auto& [hash, has_held] : told_) {
    if (!has_held) hashes.push_back(hash);
  }
  return hashes;
}

void EffectDetector::note(const Command& command, const Call& call, cache::Txn::Savepoint before,
                          resp::Reply::Mark start) {
  if (!command.has(kWrite) || runs_script(command) || !comes_to_something(command, call, before, start)) return;
  has_effect_ = true;
  course_ = hash64(command.name, course_ + call.scope.database);
  for (const View argument : call.args.subspan(1)) course_ = hash64(argument, course_);
  const View told = reply_since(call, start);
  const bool takes = is_pop(command) && command.name != "getex";
  course_ = takes ? hash64(told, course_) : hash_of_shape(told, course_);
}

bool EffectDetector::comes_to_something(const Command& command, const Call& call, cache::Txn::Savepoint before,
                                        resp::Reply::Mark start) {
  cache::Txn& txn = call.txn();
  if (!is_pop(command)) {
    const cache::Txn::Savepoint after = txn.mark();
    txn.release(after);
    return condition(call, after.undo != before.undo || !has(kConditionals, command.name));
  }
  const bool found = has_found(command, call, reply_since(call, start));
  if (has(kPopsThatAsk, command.name)) return found;
  if (lets_take(call, call.args[1], {}, found)) return true;
  if (!found) return false;
  txn.rollback(before);
  call.reply.rewind(start);
  reply_empty(command, call);
  return false;
}

}  // namespace lockstep::commands
