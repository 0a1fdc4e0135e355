// What a user may do, in Redis's ACL notation: `+@all -flushall ~game:* %R~config:* &news:*`. It starts with nothing.
#pragma once

#include "common/base/status.h"
#include "node/commands/categories.h"

namespace lockstep::commands {

class Rules {
 public:
  // Words between single spaces. Safe on any input.
  static Result<Rules> parse(View text);
  static Rules of(const Scope& scope);
  // An error does not quote the word, which may be a misplaced password.
  Status add(View word);

  const Bytes& text() const { return text_; }
  // The NOPERM error, unless they allow the command with these keys and channels. A script gives the version in force.
  std::optional<Bytes> forbidden(const Command& command, Args args, uint32_t behaviour = UINT32_MAX) const;
  bool allows_key(View key, bool writes, uint32_t behaviour = UINT32_MAX) const;
  bool allows_every_key() const { return reads_every_key_; }  // to be read

  bool operator==(const Rules& other) const { return text_ == other.text_; }

 private:
  struct CommandRule {
    bool allows = false;
    Categories categories = 0;
    Bytes name;  // if it has no categories: of a command, or a container of them
  };
  struct KeyRule {
    Bytes pattern;
    bool writes = false;
  };

  Status add_commands(bool allows, View name);
  void add_keys(View pattern, bool writes);
  bool allows(const Command& command, const Command& form) const;
  bool allows_once() const;
  bool allows_channels(const Command& command, Args args, uint32_t behaviour) const;

  Bytes text_;
  std::vector<CommandRule> commands_;  // the last that applies decides
  std::vector<KeyRule> keys_;
  std::vector<Bytes> channels_;
  bool reads_every_key_ = false;
  mutable int8_t allows_once_ = -1;  // 0 or 1, once any thread has asked for it
};

}  // namespace lockstep::commands
