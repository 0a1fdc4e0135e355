// A consumer group: how far it has read, its consumers, and the entries delivered but not yet acknowledged.
#pragma once

#include "node/data/streams/stream.h"

namespace lockstep::streams {

struct Progress {
  static constexpr int64_t kUnknown = -1;
  Id last_delivered;
  int64_t entries_read = kUnknown;
};

struct Activity {
  static constexpr UnixMs kNever = -1;
  UnixMs seen = 0;         // its last attempt to read or claim
  UnixMs active = kNever;  // its last success
};

struct Pending {
  Id id;
  Bytes consumer;
  UnixMs delivered = 0;
  int64_t deliveries = 1;
};

Pending read_pending(Id id, Decoder& in);  // from what follows the id in its item

// A handle that keeps nothing, for a group that need not exist. It lasts as long as the stream's, and its name.
class Group {
 public:
  Group(Stream& stream, View name);

  std::optional<Progress> progress() const;     // none: there is no such group
  void set_progress(const Progress& progress);  // creates it
  void destroy();
  void advance(Progress& progress, Id delivered) const;
  std::optional<int64_t> lag(const Progress& progress) const;  // entries not yet delivered, if that can be told

  std::optional<Activity> consumer(View name) const;
  void set_consumer(View name, const Activity& activity);
  void erase_consumer(View name);  // with its pending entries
  std::vector<std::pair<Bytes, Activity>> consumers() const;

  // Without a consumer, the whole group's.
  uint64_t pending_count(std::optional<View> consumer = {}) const;
  std::vector<Pending> pending(Interval interval, uint64_t limit, std::optional<View> consumer = {}) const;
  Id last_pending() const;
  std::optional<Pending> find_pending(Id id) const;
  void set_pending(const Pending& pending);  // takes it from its earlier consumer, if any
  bool erase_pending(Id id);
  // As `set_pending` for each, with less work. `before` are pending, and ascend.
  void change_pending(std::span<const Pending> before, Visitor<Pending(Pending)> change);

 private:
  bool counts_passed_gaps() const;
  std::optional<uint64_t> read_up_to(Id id) const;  // what a group there has read, told from the totals alone
  void erase_pending_of(View consumer);             // with no effect recorded
  void erase_listed(const ItemKey& prefix, std::span<const Id> ids);  // which ascend, from that one list
  void put_in_group_list(const Pending& pending);
  ItemKey pending_prefix(std::optional<View> consumer = {}) const;

  Stream& stream_;
  View name_;
  ItemKey key_;
  ItemKey inside_;
};

}  // namespace lockstep::streams
