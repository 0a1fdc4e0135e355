#include "node/server/hand_over.h"

#include "common/base/hash.h"
#include "node/commands/arguments.h"
#include "node/server/clients.h"

namespace lockstep::server {
namespace {

constexpr Duration kClaimWaitMax = 100ms;
constexpr size_t kNotedPushesMax = 1024;  // bounds the memory of a pipeline that never pauses
constexpr UnixMs kClaimMs = 1000;         // what lasts so long is still there for its claim
constexpr int64_t kLongList = 999;        // few pushes bring more at once

enum class Takes : uint8_t { kNothing, kPerhaps, kSurely };

Takes surely_if(bool condition) { return condition ? Takes::kSurely : Takes::kNothing; }

// So that an element outlasts the round of the log in which it is claimed, at most half of those kept may be in flight.
Takes by_trimming_to(const Call& call, int64_t length) {
  return surely_if(std::cmp_less_equal(length / 2, call.connection.in_flight()));
}

Takes by_ltrim(const Call& call, resp::Args args) {
  const int64_t start = parse_integer(args[2]).value_or(1);
  const int64_t stop = parse_integer(args[3]).value_or(0);
  const int64_t last_kept = start == 0 ? stop : start < 0 && stop == -1 ? -(start + 1) : 0;
  return last_kept < kLongList ? Takes::kSurely : by_trimming_to(call, last_kept);
}

Takes by_xadd(const Call& call, resp::Args args) {
  const resp::Args options = args.subspan(2, std::min<size_t>(args.size() - 4, 3));
  const auto word = std::ranges::find_if(
      options, [](View arg) { return commands::is_word(arg, "maxlen") || commands::is_word(arg, "minid"); });
  if (word == options.end()) return Takes::kNothing;
  const resp::Args rest = args.subspan(3 + (word - options.begin()));
  const View bound = rest[rest[0] == "=" || rest[0] == "~" ? 1 : 0];
  const std::optional<int64_t> number = parse_integer(bound.substr(0, bound.find('-')));
  if (!number) return Takes::kNothing;
  if (commands::is_word(*word, "maxlen")) return by_trimming_to(call, *number);
  const bool goes_by_clock = std::ranges::count(rest.first(std::min<size_t>(rest.size(), 6)), "*") > 0;
  return goes_by_clock && *number < call.connection.thread().loop.wall_ms() - kClaimMs ? Takes::kNothing
                                                                                       : Takes::kPerhaps;
}

Takes by_expiry(const Call& call, View name, resp::Args args) {
  const UnixMs earliest = kClaimMs + (name.ends_with("at") ? call.connection.thread().loop.wall_ms() : 0);
  return surely_if(parse_integer(args[2]) < (name.starts_with('p') ? earliest : (earliest + 999) / 1000));
}

bool is_list_move(View name) { return name.ends_with("lmove") || name.ends_with("rpoplpush"); }

// From the key at that index. Any write does, unless it is known not to.
Takes takes_elements(const Call& call, const machine::Step& step, size_t index) {
  constexpr auto kHarmless = std::to_array<View>(
      {"geoadd", "linsert", "lpush", "lpushx", "persist", "rpush", "rpushx", "xack", "zadd", "zincrby"});
  const View name = step.command->name;
  if (!step.command->has(commands::kWrite)) return Takes::kNothing;
  if (runs_script(*step.command)) return Takes::kPerhaps;
  if (name == "xadd") return by_xadd(call, step.args);
  if (name == "ltrim") return by_ltrim(call, step.args);
  if (name.starts_with("expire") || name.starts_with("pexpire")) return by_expiry(call, name, step.args);
  return surely_if(is_list_move(name) ? index == 1 : std::ranges::count(kHarmless, name) == 0);
}

// To a list, sorted set or stream at the key at that index. Nothing else can serve a waiter.
bool adds_elements(View name, size_t index) {
  constexpr auto kToFirstKey = std::to_array<View>({"geoadd", "geosearchstore", "linsert", "lpush", "lpushx", "move",
                                                    "restore", "rpush", "rpushx", "xadd", "zadd", "zdiffstore",
                                                    "zincrby", "zinterstore", "zrangestore", "zunionstore"});
  if (is_list_move(name) || name == "copy" || name == "sort" || name.starts_with("rename") ||
      name.starts_with("georadius"))
    return index > 1;
  return index == 1 && std::ranges::count(kToFirstKey, name) > 0;
}

// Of the keys from which a command may take what its connection has pushed. Each is a Waiters::bit_of.
struct Endangered {
  uint64_t surely = 0;
  uint64_t by_guess = 0;
};

Endangered endangered_by(const Call& call) {
  const OwnPushes& pushes = call.session.pushes;
  const bool may_guess = call.connection.input_offset() >= pushes.guessed_until;
  const bool counts_hidden = pushes.are_hidden && may_guess;
  Endangered found;
  if (pushes.keys.empty() && !counts_hidden) return found;
  const auto add = [&](const machine::Step& step) {
    const commands::Command& command = *step.command;
    if (!command.has(commands::kWrite)) return;
    if (command.name.starts_with("flush") || command.name == "swapdb")
      (pushes.keys.empty() ? found.by_guess : found.surely) = UINT64_MAX;
    commands::for_each_key(command, step.args, [&](size_t index) {
      const uint64_t hash = hash64(step.args[index]);
      const bool is_pushed = std::ranges::binary_search(pushes.keys, hash);
      if ((!is_pushed && !counts_hidden) || !call.clients.waiters.may_be_awaited(hash)) return;
      const Takes takes = takes_elements(call, step, index);
      if (takes == Takes::kSurely) (is_pushed ? found.surely : found.by_guess) |= Waiters::bit_of(hash);
      if (takes == Takes::kPerhaps && is_pushed && may_guess) found.by_guess |= Waiters::bit_of(hash);
    });
  };
  if (!call.session.in_multi()) {
    add({call.command, call.args});
  } else if (std::vector<View> args; call.command->name == "exec") {
    std::ranges::for_each(call.session.transaction->steps(args), add);
  }
  return found;
}

void note_push(const Call& call) {
  const commands::Command& command = *call.command;
  OwnPushes& pushes = call.session.pushes;
  if (call.session.in_multi() ? command.name == "exec" : runs_script(command) || command.name == "swapdb") {
    pushes.are_hidden = true;
  } else if (command.has(commands::kWrite)) {
    commands::for_each_key(command, call.args, [&](size_t index) {
      const uint64_t hash = hash64(call.args[index]);
      if (!call.clients.waiters.may_be_awaited(hash) || !adds_elements(command.name, index)) return;
      const auto place = std::ranges::lower_bound(pushes.keys, hash);
      if (place == pushes.keys.end() || *place != hash) pushes.keys.insert(place, hash);
    });
  }
}

std::optional<Wait> wait_for_own_push(Call& call) {
  const Waiters& waiters = call.clients.waiters;
  if (!waiters.any_awaited()) return std::nullopt;
  Connection& connection = call.connection;
  OwnPushes& pushes = call.session.pushes;
  Endangered endangered = endangered_by(call);
  if (connection.in_flight() == 0 && connection.first_try()) endangered.by_guess = 0;  // no push is ahead of it
  const uint64_t bits = endangered.surely | endangered.by_guess;
  if (connection.in_flight() > 0) {
    if (bits != 0 || pushes.keys.size() >= kNotedPushesMax) return Wait::kReplies;
  } else {
    if (bits != 0 && !connection.has_job() && connection.waited() < kClaimWaitMax &&
        (!connection.thread().is_loop() || waiters.handing_over_any(bits)))
      return Wait::kProgress;
    if (endangered.by_guess != 0) pushes.guessed_until = connection.received_bytes();
    const bool may_await_claim = bits == 0 && waiters.handing_over(call.clients.coarse_now());
    if (!may_await_claim || pushes.keys.size() >= kNotedPushesMax) pushes.keys.clear();
    pushes.are_hidden = false;
  }
  note_push(call);
  return std::nullopt;
}

// Of a push that has been applied. Pushes and scripts do not wait for that: they are what keeps a queue moving.
bool would_overtake_claim(Call& call) {
  const Waiters& waiters = call.clients.waiters;
  if (!waiters.handing_over(call.clients.coarse_now()) || call.connection.has_job()) return false;
  if (call.command->has(commands::kHidden) || call.command->has(commands::kLocal)) return false;
  bool any = false;
  commands::for_each_key(*call.command, call.args, [&](size_t index) {
    if (any || !waiters.may_hand_over(call.args[index], call.clients.coarse_now())) return;
    const bool takes = takes_elements(call, {call.command, call.args}, index) == Takes::kSurely;
    if (call.command->has(commands::kWrite) && !takes) return;
    any = !call.connection.thread().is_loop() || waiters.handing_over(call.session.database, call.args[index], takes);
  });
  return any && call.connection.waited() < kClaimWaitMax;
}

}  // namespace

bool lets_reads_pass(const Clients& clients, const Session& session) {
  if (clients.waiters.handing_over(clients.coarse_now())) return false;
  return !clients.waiters.any_awaited() || (session.pushes.keys.empty() && !session.pushes.are_hidden);
}

std::optional<Wait> wait_for_hand_over(Call& call) {
  if (const std::optional<Wait> reason = wait_for_own_push(call)) return reason;
  return would_overtake_claim(call) ? std::optional(Wait::kProgress) : std::nullopt;
}

}  // namespace lockstep::server
