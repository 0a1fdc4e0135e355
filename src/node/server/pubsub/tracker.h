// Client-side caching: tells clients when a key that they may have cached has changed. Every node applies every write,
// so it needs no other node for that. A needless invalidation is always allowed, and is the way out when in doubt.
#pragma once

#include <map>
#include <set>

#include "node/machine/request.h"
#include "node/server/pubsub/gathered_keys.h"

namespace lockstep::server {

class Connection;

// Of a logged request.
struct TrackedKeys {
  std::vector<Bytes> read;
  std::set<Bytes, std::less<>> rewritten;  // by a step behind one that may have read them
};

class Tracker {
 public:
  enum class Mode : uint8_t { kAll, kOptIn, kOptOut, kBroadcast };
  struct Client {
    Connection* connection = nullptr;
    Mode mode = Mode::kAll;
    uint64_t redirect = 0;  // the id of the connection that is told instead
    bool redirect_broken = false;
    bool ignores_own_writes = false;
    bool exception = false;  // CLIENT CACHING has turned the rule round for the next command
    std::set<Bytes, std::less<>> prefixes;
  };
  using Find = Callback<Connection*(uint64_t id)>;

  Tracker(io::Loop& loop, size_t bytes_max, Find find);

  bool any() const { return !clients_.empty(); }
  Client* find(uint64_t id);
  Client& start(Connection& connection);
  void stop(Connection& connection);
  void add_prefix(uint64_t id, View prefix);
  bool has_room_for_prefixes(resp::Args prefixes) const;

  bool caches(uint64_t id) const;                                      // the reply to its next request
  static std::vector<Bytes> keys_of(const machine::Request& request);  // those that a client would cache
  void remember(uint64_t id, const std::vector<Bytes>& keys);
  void remember(uint64_t id, const commands::ScriptTrace& trace, std::span<const Bytes> read_by_steps = {});
  TrackedKeys on_submit(uint64_t id, const machine::Request& request);
  void on_reply(uint64_t id, const TrackedKeys& keys);  // once its scripts' reads are remembered
  // Without keys, all that this client has cached.
  void invalidate_for(uint64_t id, std::span<const View> keys = {}) { tell(*find(id), keys); }
  void invalidate_all();

  int64_t keys_max() const { return keys_max_; }  // 0: only bytes bound the table
  void set_keys_max(int64_t keys);

  void set_author(uint64_t id) { author_ = id; }  // of the events that come next, or 0
  void on_events(std::span<const keyspace::Event> events);
  // A node that does not serve misses changes, so its clients must forget everything.
  void set_serving(bool serving);
  // Only its sweep tells of a key that has expired. While sweeps are far behind, they must forget again and again.
  void on_expiry_lag(Duration lag, Instant now);

  size_t clients() const { return clients_.size(); }
  size_t keys() const { return readers_.size(); }
  size_t items() const { return items_; }  // pairs of a key and a client
  size_t prefixes() const { return listeners_.size(); }

 private:
  using Table = std::map<Bytes, std::set<uint64_t>, std::less<>>;

  Client* reader(uint64_t id);  // if it is told of the keys that it has read, and not by prefix
  void invalidate(Table::iterator key, uint64_t author);
  void make_room();
  void gather(std::span<const keyspace::Event> events);
  void broadcast(View prefix, std::span<const GatheredKeys::Change> changes);
  void tell_what_it_may_read(Client& client, std::span<const View> keys);
  void tell(Client& client, std::span<const View> keys);  // none stands for all

  Find find_;
  GatheredKeys gathered_;
  std::map<uint64_t, Client> clients_;
  Table readers_;    // by key, in whichever database. When it is full, keys are invalidated in rotation
  Table listeners_;  // by prefix
  Bytes last_evicted_;
  size_t key_bytes_ = 0;
  size_t items_ = 0;
  size_t prefix_bytes_ = 0;
  size_t bytes_max_;
  int64_t keys_max_ = 1'000'000;
  uint64_t author_ = 0;
  bool serving_ = true;
  Instant cleared_for_lag_at_ = Instant::min();
  Duration lag_{};  // of expiry. It grows no faster than time passes
  Instant lag_seen_at_;
};

}  // namespace lockstep::server
