// Who may log in. Every line of the password file is `user NAME RULE...` as in Redis's ACL file, or else `NAME KIND
// PASSWORD`, where KIND is read-only, read-write or admin. Or the file holds just the password of the administrator
// "default". A user may have several passwords, so that a new one can be added before the old one is withdrawn. Lines
// that start with `#` are comments.
#pragma once

#include <array>
#include <map>

#include "common/io/file_watch.h"
#include "node/commands/rules.h"
#include "node/server/session.h"

namespace lockstep::server {

View name_of(commands::Privilege privilege);

struct Credential {
  size_t line_number = 0;
  std::optional<View> user;  // none for a password that stands alone
  commands::Privilege privilege = commands::Privilege::kAdmin;
  View password;
  std::optional<View> acl;  // what follows the name in a `user` line; `password` is then the first that it spells out
};
Result<std::vector<Credential>> parse_credentials(View text);  // an error never quotes the file

class Users {
 public:
  static constexpr View kDefault = "default";
  static constexpr View kLocalReads = "local-reads";

  struct User {
    commands::Privilege privilege = commands::Privilege::kReadOnly;
    std::vector<std::array<unsigned char, 32>> password_hashes;
    std::optional<commands::Rules> rules;  // of a user from a `user` line, whose privilege then forbids nothing
    // Reads are plain on the strict and cluster ports too, but for the first after each login. That spares each read
    // two round trips. It is off because a program at another address may then read what is up to 2 s old, and is for
    // users whose programs can bear that: journal/local-reads.md. It is none of the `rules`, which go into the log.
    bool has_local_reads = false;

    void give_rights_to(Session& session) const;
    bool operator==(const User&) const = default;
  };
  using Table = std::map<Bytes, User, std::less<>>;
  static Result<Table> parse(View text);

  // With an empty path, everyone is "default" and needs no password.
  Users(io::Env& env, const Bytes& path, Task changed);

  // Reads the file, and again whenever it changes. A later bad file is reported and otherwise ignored.
  Status start() { return watch_ ? watch_->start() : absl::OkStatus(); }

  bool required() const { return watch_.has_value(); }
  const Table& table() const { return table_; }
  // These last until `changed` has returned.
  const User* check(View user, View password) const;
  const User* find(View user) const;

 private:
  Task changed_;
  Table table_;
  std::optional<io::FileWatch> watch_;
};

}  // namespace lockstep::server
