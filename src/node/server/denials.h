// Writes denied commands and failed logins to the process's log, at a bounded rate. A line names the command, the user
// and the client's address, and no argument.
#pragma once

#include <mutex>

#include "common/io/loop.h"
#include "node/commands/command.h"

namespace lockstep::server {

class Connection;

// For any thread.
class Denials {
 public:
  explicit Denials(io::Loop& loop) : loop_(loop) {}

  // Takes any error that a client is given. `command` is null where that is no longer known.
  void on_error(const Connection& connection, const commands::Command* command, View error);
  void on_failed_login(const Connection& connection, std::optional<View> known_user);
  uint64_t commands() const;  // that have been denied to users

 private:
  struct Budget {
    Instant renewed_at = Instant::min();
    int lines_left = 0;
    uint64_t left_out = 0;
    uint64_t total = 0;
  };

  void write(Budget& budget, Visitor<Bytes()> line);

  io::Loop& loop_;
  mutable std::mutex mutex_;
  // Apart, so that nobody without a password can crowd out the lines about users.
  Budget of_users_;
  Budget of_logins_;
  Budget of_strangers_;
};

}  // namespace lockstep::server
