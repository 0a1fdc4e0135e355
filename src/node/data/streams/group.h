// A consumer group: how far it has read, its consumers, and the entries delivered but not yet acknowledged.
#pragma once

#include <set>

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

// Many entries mostly have few consumers, whose names may be long. So each name is kept once.
class PendingList {
 public:
  struct Iterator {
    Pending operator*() const { return (*list)[index]; }
    void operator++() { ++index; }
    bool operator==(const Iterator&) const = default;

    const PendingList* list;
    size_t index;
  };

  size_t size() const { return items_.size(); }
  bool empty() const { return items_.empty(); }
  Pending operator[](size_t index) const;
  Pending front() const { return (*this)[0]; }
  Pending back() const { return (*this)[size() - 1]; }
  Iterator begin() const { return {this, 0}; }
  Iterator end() const { return {this, size()}; }

 private:
  friend class Group;
  struct Item {
    Id id;
    const Bytes* consumer;
    UnixMs delivered;
    int64_t deliveries;
  };

  std::vector<Item> items_;
  std::unique_ptr<std::set<Bytes>> names_ = std::make_unique<std::set<Bytes>>();
};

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
  PendingList pending(Interval interval, uint64_t limit, std::optional<View> consumer = {}) const;
  Id last_pending() const;
  std::optional<Pending> find_pending(Id id) const;
  void set_pending(const Pending& pending);  // takes it from its earlier consumer, if any
  bool erase_pending(Id id);

 private:
  bool counts_passed_gaps() const;
  std::optional<uint64_t> read_up_to(Id id) const;   // what a group there has read, told from the totals alone
  void erase_pending_of(View consumer);              // with no effect recorded
  void erase_from_pending(std::span<const Id> ids);  // which ascend. Their consumers still list them
  ItemKey pending_prefix(std::optional<View> consumer = {}) const;

  Stream& stream_;
  View name_;
  ItemKey key_;
  ItemKey inside_;
};

}  // namespace lockstep::streams
