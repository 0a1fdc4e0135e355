#include "tools/bench/game.h"

#include <fmt/ranges.h>
#include <openssl/sha.h>

#include "common/base/check.h"
#include "tools/bench/reads.h"

namespace lockstep::bench {
namespace {

using resp::Type;

// Called by its hash; the step after a NOSCRIPT sends its text, as client libraries do.
class Script {
 public:
  explicit Script(View source) : source_(source) {
    std::array<unsigned char, SHA_DIGEST_LENGTH> digest{};
    SHA1(reinterpret_cast<const unsigned char*>(source.data()), source.size(), digest.data());
    hash_ = fmt::format("{:02x}", fmt::join(digest, ""));
  }

  template <typename... Args>
  void call(const Op& op, Request& request, const Args&... args) const {
    request.command(op.step == 0 ? "EVALSHA" : "EVAL", op.step == 0 ? View(hash_) : source_, args...);
  }

 private:
  View source_;
  Bytes hash_;
};

const Script& trade_script() {
  static const Script kScript(R"(
if tonumber(redis.call('HGET', KEYS[1], ARGV[1])) < tonumber(ARGV[2]) then return false end
return {redis.call('HINCRBY', KEYS[1], ARGV[1], '-' .. ARGV[2]), redis.call('HINCRBY', KEYS[2], ARGV[1], ARGV[2])})");
  return kScript;
}

// Declares no keys, so a server cannot fetch them ahead by looking at the request.
const Script& wrapping_script() {
  static const Script kScript("return redis.call(unpack(ARGV))");
  return kScript;
}

bool is_ok(const resp::Token& token) { return token.text == "OK"; }

}  // namespace

Game::Game(const Dataset& data, const Mix& mix, Ledger& ledger, bool strict)
    : data_(data), mix_(mix), ledger_(ledger), staleness_us_(strict ? 0 : kStalenessMax.count()) {}

bool Game::in_ledger(const Op& op) const {
  return op.kind < Kind::kCustom && mix_.of(op.kind).writes && !is_watching(op);
}

void Game::write(Op& op, Stamp now, Request& request) {
  const Class& kind = mix_.of(op.kind);
  if (kind.command) {
    kind.command->write(op, request, scratch_);
  } else if (!kind.writes) {
    ledger_.expect(op, now - staleness_us_);
    write_read(data_, op, request);
  } else if (is_watching(op)) {
    const Name seller = key_of(Aspect::kInventory, op.player);
    request.command("WATCH", seller, key_of(Aspect::kInventory, op.other));
    request.command("HGET", seller, kGemsField);
    return;
  } else {
    if (op.kind == Kind::kSetItem) set_slot(op, data_.items(op.player));
    if (op.kind == Kind::kChangeFriend) set_slot(op, data_.acquaintances(op.player));
    ledger_.open(op, now);
    const bool wrapped = mix_.options().wrapping == Wrapping::kMulti && !is_trade(op.kind);
    if (wrapped) request.command("MULTI");
    write_change(op, request);
    if (wrapped) request.command("EXEC");
  }
  if (kind.writes && mix_.after_write()) mix_.after_write()->write(op, request, scratch_);
}

template <typename... Args>
void Game::command(const Op& op, Request& request, const Args&... args) {
  if (mix_.options().wrapping == Wrapping::kScript) return wrapping_script().call(op, request, "0", args...);
  request.command(args...);
}

void Game::write_change(Op& op, Request& request) {
  const Aspect aspect = info_of(op.kind).aspect;
  const Name key = key_of(aspect, op.player);
  const auto value = [&](uint32_t slot) { return data_.value(aspect, op.player, slot, op.stamp); };
  switch (op.kind) {
    case Kind::kSetSession:
      return command(op, request, "SET", key, value(0), "EX", mix_.options().lifetime_s);
    case Kind::kSetSave:
      return command(op, request, "SET", key, value(0));
    case Kind::kAddXp:
      return command(op, request, "HINCRBY", key, kProfileFields[0], amount_of(op));
    case Kind::kSetItem:
      return command(op, request, "HSET", key, Name{kItemPrefix, slot_of(op)}, value(slot_of(op)));
    case Kind::kAddWallet:
    case Kind::kAddCounter:
      return command(op, request, "INCRBY", key, amount_of(op));
    case Kind::kAddScore:
      return command(op, request, "ZINCRBY", kBoardKey, amount_of(op), Name{kMemberPrefix, op.player});
    case Kind::kAddGuildScore:
      return command(op, request, "ZINCRBY", key, amount_of(op), Name{kMemberPrefix, op.player});
    case Kind::kPushMessage:
      command(op, request, "LPUSH", key, value(0));
      return command(op, request, "LTRIM", key, 0, kInboxMax - 1);
    case Kind::kChangeFriend:
      return command(op, request, adds_friend(op) ? "SADD" : "SREM", key, data_.candidate(op.player, slot_of(op)));
    default:
      return write_trade(op, request);
  }
}

void Game::write_trade(const Op& op, Request& request) {
  CHECK(is_trade(op.kind));
  const Name from = key_of(Aspect::kInventory, op.player);
  const Name to = key_of(Aspect::kInventory, op.other);
  if (op.kind == Kind::kTradeScript) return trade_script().call(op, request, "2", from, to, kGemsField, amount_of(op));
  request.command("MULTI");
  request.command("HINCRBY", from, kGemsField, -amount_of(op));
  request.command("HINCRBY", to, kGemsField, amount_of(op));
  request.command("EXEC");
}

void Game::lose(const Op& op) {
  if (in_ledger(op)) ledger_.doubt(op);
}

Verdict Game::wrong(const Op& op, View what, Tokens reply) const {
  const Bytes subject = op.kind < Kind::kCustom ? " of " + describe(info_of(op.kind).aspect, op.player) : "";
  return {Outcome::kWrong, false, fmt::format("{}{} {}: {}", mix_.of(op.kind).name, subject, what, describe(reply))};
}

Verdict Game::judge(Op& op, const Replies& replies, Stamp now) {
  if (replies.error != nullptr) return judge_error(op, replies);
  const Class& kind = mix_.of(op.kind);
  if (is_watching(op)) {
    if (!integer_in(replies.tokens.back())) return wrong(op, "found no gems", replies.tokens);
    ++op.step;
    return {.again = true};
  }
  const Tokens own = kind.writes && mix_.after_write() ? replies.tokens.first(replies.starts.back()) : replies.tokens;
  if (kind.command) return judge_custom(op, own);
  return kind.writes ? judge_change(op, own, now) : judge_read(op, own, now);
}

Verdict Game::judge_error(Op& op, const Replies& replies) {
  const View error = replies.error->text;
  const bool unknown_script = error.starts_with("NOSCRIPT") && op.step == 0 && op.kind < Kind::kCustom;
  // An error behind a reply that succeeded says nothing of that earlier command, unless that was only queued.
  const bool whole = replies.error == replies.tokens.data() || (replies.error - 1)->text == "QUEUED";
  const bool met_watch = error.starts_with("EXECABORT") && error.find("left behind") != View::npos;
  const bool no_effect = whole && (unknown_script || met_watch || says_refused(error));
  if (in_ledger(op)) no_effect ? ledger_.refuse(op) : ledger_.doubt(op);
  if (met_watch) return {Outcome::kConflict};
  if (unknown_script && whole) {
    ++op.step;
    return {.again = true};
  }
  if (!unknown_script && !says_transient(error)) return wrong(op, "failed", Tokens(replies.error, 1));
  return {no_effect || is_watching(op) ? Outcome::kRefused : Outcome::kInDoubt, false, Bytes(error)};
}

Verdict Game::judge_read(const Op& op, Tokens reply, Stamp now) {
  const std::optional<Seen> seen = check_read(data_, op, reply);
  if (!seen) return wrong(op, "got a reply that cannot be right", reply);
  if (ledger_.is_fresh(op, *seen, now)) return {};
  return wrong(op, "missed a write that was acknowledged earlier", reply);
}

Verdict Game::judge_change(const Op& op, Tokens replies, Stamp now) {
  const resp::Token& last = replies.back();
  if (last.type == Type::kNull) {
    // A WATCH whose trade was refused half-way stays on its connection, and may stop any later transaction.
    const bool transaction = is_trade(op.kind) || mix_.options().wrapping == Wrapping::kMulti;
    ledger_.refuse(op);
    return transaction ? Verdict{Outcome::kConflict} : wrong(op, "got no result", replies);
  }
  std::optional<int64_t> after = integer_in(last);
  const int64_t other_after = after.value_or(0);
  bool right = after.has_value();
  if (is_trade(op.kind)) {
    after = replies.size() >= 3 ? integer_in(replies[replies.size() - 2]) : std::nullopt;
    right = right && after;
  } else if (op.kind == Kind::kSetSession || op.kind == Kind::kSetSave || op.kind == Kind::kPushMessage) {
    right = is_ok(last);
  } else if (op.kind == Kind::kSetItem) {
    right = after == 0;  // the item was there
  } else if (op.kind == Kind::kChangeFriend) {
    right = after == 0 || after == 1;
  } else {
    right = after >= data_.starting_number(info_of(op.kind).aspect, op.player) + amount_of(op);
  }
  if (!right) {
    ledger_.doubt(op);
    return wrong(op, "got a reply that cannot be right", replies);
  }
  ledger_.acknowledge(op, now, after.value_or(0), other_after);
  return {};
}

Verdict Game::judge_custom(const Op& op, Tokens replies) {
  if (!mix_.of(op.kind).command->expectation(op, scratch_)) return {};
  const resp::Token& last = replies.back();
  if ((last.type == Type::kNull ? "nil" : last.text) == scratch_) return {};
  return wrong(op, "did not get the expected reply", replies);
}

}  // namespace lockstep::bench
