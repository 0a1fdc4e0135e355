#include "node/server/denials.h"

#include "common/base/logging.h"
#include "node/server/connection/connection.h"

namespace lockstep::server {
namespace {

constexpr Duration kPeriod = 10s;
constexpr int kLinesPerPeriod = 5;

// The error itself is never shown, since a script can make up any.
View reason_in(View error) {
  if (error.find("to access a key") != View::npos) return ", for a key";
  if (error.find("to access a channel") != View::npos) return ", for a channel";
  return {};
}

}  // namespace

void Denials::on_error(const Connection& connection, const commands::Command* command, View error) {
  const auto name = [&] { return command != nullptr ? fmt::format("'{}'", command->name) : "a command"; };
  if (error.starts_with("NOAUTH ")) {
    return write(of_strangers_, [&] {
      return fmt::format("denied {} to {}, which has not logged in", name(), connection.socket().peer_address());
    });
  }
  const bool in_script = error.starts_with("ERR ACL failure in script");
  if (!in_script && !error.starts_with("NOPERM ") &&
      !(error.starts_with("EXECABORT ") && error.find("NOPERM ") != View::npos))
    return;
  write(of_users_, [&] {
    return fmt::format("denied {} to user {} at {}{}", in_script ? "a script's command" : name(),
                       quoted(connection.session().user), connection.socket().peer_address(), reason_in(error));
  });
}

// An unknown name may be a password in the wrong place.
void Denials::on_failed_login(const Connection& connection, std::optional<View> known_user) {
  write(of_logins_, [&] {
    return fmt::format("denied a login as {} from {}", known_user ? "user " + quoted(*known_user) : "an unknown user",
                       connection.socket().peer_address());
  });
}

uint64_t Denials::commands() const {
  const std::lock_guard lock(mutex_);
  return of_users_.total;
}

void Denials::write(Budget& budget, Visitor<Bytes()> line) {
  const Instant now = loop_.now();
  const std::lock_guard lock(mutex_);
  ++budget.total;
  if (now >= budget.renewed_at + kPeriod) {
    budget.renewed_at = now;
    budget.lines_left = kLinesPerPeriod;
  }
  if (budget.lines_left == 0) {
    ++budget.left_out;
    return;
  }
  --budget.lines_left;
  const uint64_t left_out = std::exchange(budget.left_out, 0);
  log_warning("{}{}", line(), left_out > 0 ? fmt::format(" ({} such lines were left out before this)", left_out) : "");
}

}  // namespace lockstep::server
