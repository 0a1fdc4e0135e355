#include "node/server/pause.h"

#include "common/base/logging.h"
#include "node/commands/arguments.h"
#include "node/server/clients.h"

namespace lockstep::server {
namespace {

void pause(Call& call) {
  if (call.args.size() > 4) refuse(commands::wrong_arity(call.command->name));
  const bool writes_only = call.args.size() == 4 && commands::is_word(call.args[3], "write");
  if (call.args.size() == 4 && !writes_only && !commands::is_word(call.args[3], "all")) {
    refuse("ERR CLIENT PAUSE mode must be WRITE or ALL");
  }
  const int64_t length_ms = commands::to_integer(call.args[2], "ERR timeout is not an integer or out of range");
  if (length_ms < 0) refuse("ERR timeout is negative");
  const Duration length = std::min<int64_t>(length_ms, kForever / 1ms) * 1ms;
  if (length >= 1s) {
    log_warning("writes are paused for {} ms: 'client|pause' by user {} at {}", length / 1ms, quoted(call.session.user),
                call.connection.socket().peer_address());
  }
  call.clients.pause.begin(length, writes_only);
  call.reply().ok();
}

void unpause(Call& call) {
  call.clients.pause.end();
  call.reply().ok();
}

}  // namespace

Pause::Pause(io::Loop& loop, Callback<void()> on_change)
    : loop_(loop), on_change_(std::move(on_change)), alarm_(loop.alarm([this] { review(); })) {}

void Pause::begin(Duration length, bool writes_only) {
  const Instant until = loop_.now() + length;
  writes_until_ = std::max(writes_until_, until);
  if (!writes_only) all_until_ = std::max(all_until_, until);
  review();
}

void Pause::begin_for(View host, Duration length) {
  hosts_until_[Bytes(host)] = loop_.now() + length;
  review();
}

void Pause::end() {
  writes_until_ = all_until_ = kNever;
  review();
}

void Pause::review() {
  const Instant now = loop_.now();
  if (all_until_ <= now) all_until_ = kNever;
  if (writes_until_ <= now) writes_until_ = kNever;
  std::erase_if(hosts_until_, [&](const auto& entry) { return entry.second <= now; });
  Instant next = all_until_ != kNever ? all_until_ : active() ? writes_until_ : Instant::max();
  for (const auto& [host, until] : hosts_until_) next = std::min(next, until);
  if (next != Instant::max()) alarm_->after(next - now);
  on_change_();
}

// An operator can always log in and end it, which Redis does not allow.
bool Pause::covers(const Call& call) const {
  const View name = call.command->name;
  if (all_until_ != kNever) return name != "client|unpause" && name != "auth" && name != "hello";
  const Session& session = call.session;
  if (session.in_multi() ? name != "exec" || !session.transaction->writes() : !call.command->has(commands::kWrite))
    return false;
  return active() || (session.port == Port::kStrict && hosts_until_.contains(host_of(call.connection.socket())));
}

std::vector<Handler> pause_handlers() { return {{"client|pause", pause}, {"client|unpause", unpause}}; }

}  // namespace lockstep::server
