// The four ways in which commands give a deadline.
#pragma once

#include "node/commands/arguments.h"

namespace lockstep::commands {

struct TimeUnit {
  int64_t ms = 1;
  bool relative = false;

  int64_t express(UnixMs deadline, UnixMs clock) const;  // rounded, as TTL replies
};
constexpr TimeUnit kSeconds{1000, true};
constexpr TimeUnit kMilliseconds{1, true};
constexpr TimeUnit kUnixSeconds{1000, false};
constexpr TimeUnit kUnixMilliseconds{1, false};

// Refuses an overflow, and a number below `least`, in the name of the running command.
UnixMs to_deadline(const Call& call, View argument, TimeUnit unit, int64_t least);

// NX, XX, GT and LT of the EXPIRE family.
struct Conditions {
  static Conditions parse(Args args);  // from the fourth on

  bool if_none = false;
  bool if_any = false;
  bool if_later = false;
  bool if_earlier = false;

  // No deadline counts as an infinitely late one.
  bool allow(UnixMs current, UnixMs wanted) const {
    if (current == keyspace::kNoDeadline) return !if_any && !if_later;
    return !if_none && (!if_later || wanted > current) && (!if_earlier || wanted < current);
  }
};

// What SET, GETEX or their like for fields is to do with the deadline. An option may be repeated, but not mixed with
// another.
class Lifetime {
 public:
  // `plain_word` is the one option without a value: KEEPTTL or PERSIST.
  bool take(Options& options, View plain_word) {
    if (options.take(plain_word)) return choose(nullptr, {});
    for (const Timed& timed : kTimed) {
      if (options.take(timed.word, 1)) return choose(&timed, options.next());
    }
    return false;
  }
  bool plain() const { return chosen_ && timed_ == nullptr; }
  bool timed() const { return timed_ != nullptr; }
  UnixMs deadline(const Call& call, int64_t least = 1) const {
    return timed() ? to_deadline(call, argument_, timed_->unit, least) : keyspace::kNoDeadline;
  }

 private:
  struct Timed {
    View word;
    TimeUnit unit;
  };
  static constexpr auto kTimed = std::to_array<Timed>(
      {{"ex", kSeconds}, {"px", kMilliseconds}, {"exat", kUnixSeconds}, {"pxat", kUnixMilliseconds}});

  bool choose(const Timed* timed, View argument) {
    if (chosen_ && timed != timed_) refuse(kSyntaxError);
    chosen_ = true;
    timed_ = timed;
    argument_ = argument;
    return true;
  }

  bool chosen_ = false;
  const Timed* timed_ = nullptr;
  View argument_;
};

// Sets it, or deletes the key if it has passed, and publishes that.
void expire_at(Call& call, keyspace::Object& object, View key, UnixMs deadline);
bool persist(Call& call, keyspace::Object& object, View key);  // whether it had a deadline

}  // namespace lockstep::commands
