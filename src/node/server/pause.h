// CLIENT PAUSE: for a while, this node starts no writes of its own clients, or no commands at all. It goes on applying
// the log, so other nodes' writes and expiry still change its data.
#pragma once

#include <map>

#include "common/io/loop.h"

namespace lockstep::server {

struct Call;

class Pause {
 public:
  Pause(io::Loop& loop, Callback<void()> on_change);

  // A pause is never shortened or narrowed by a later one.
  void begin(Duration length, bool writes_only);
  void end();
  // Holds only the writes that one address sends to the strict port.
  void begin_for(View host, Duration length);

  bool active() const { return writes_until_ != kNever; }
  bool lasts_long() const { return writes_until_ > loop_.now() + kShortMax; }  // from now on
  bool holds_any() const { return active() || !hosts_until_.empty(); }
  bool holds(const Call& call) const { return holds_any() && covers(call); }

 private:
  static constexpr Instant kNever = Instant::min();
  static constexpr Duration kShortMax = 10s;

  bool covers(const Call& call) const;
  void review();

  io::Loop& loop_;
  Callback<void()> on_change_;
  std::unique_ptr<io::Alarm> alarm_;
  Instant writes_until_ = kNever;
  Instant all_until_ = kNever;  // no later than `writes_until_`
  std::map<Bytes, Instant> hosts_until_;
};

}  // namespace lockstep::server
