// One value as a series of calls: the form in which readers, writers and the keyspace hand values to each other.
#pragma once

#include "node/data/keyspace/header.h"
#include "node/data/streams/group.h"

namespace lockstep::rdb {

using keyspace::Type;

struct Consumer {
  Bytes name;
  streams::Activity activity;
};

struct Group {
  Bytes name;
  streams::Progress progress;
  std::vector<Consumer> consumers;
  std::vector<streams::Pending> pending;  // in the order of their ids; each belongs to one of the consumers
};

// Views end with the call. A string is one element; a stream is its entries, its totals and then its groups.
class ValueSink {
 public:
  virtual ~ValueSink() = default;

  virtual void begin(Type type) = 0;
  // `detail` is a field's value, or the 8 bytes of a member's score.
  virtual void element(View element, View detail) = 0;
  virtual void entry(streams::Id id, std::span<const View> strings) = 0;  // fields and values in turn
  virtual void totals(const streams::Totals& totals) = 0;
  virtual void group(const Group& group) = 0;
  virtual void end() = 0;

  // In place of `begin` and `element`, for a hash whose fields may have deadlines.
  virtual void begin_timed_hash() = 0;
  virtual void timed_field(View field, View value, UnixMs deadline) = 0;

  // Before a reader gathers the strings for `entry`, so that too many can be refused in time.
  virtual void expect_entry(uint64_t /*strings*/, uint64_t /*bytes*/) {}

  virtual void stale_length() {}           // a stream's own count of its entries is wrong; `totals` has the right one
  virtual void left_out(View /*what*/) {}  // a part of the value that has no place here
};

struct Key {
  uint64_t database = 0;
  View name;
  std::optional<UnixMs> deadline;
};

class FileSink {
 public:
  virtual ~FileSink() = default;

  virtual ValueSink& key(const Key& key) = 0;  // the name lasts until the next key
  // Follows `key` in place of the value, or stands alone (`of_key` is false) for something that is no key.
  virtual void unsupported(View what, bool of_key) = 0;
  virtual void library(View source) = 0;
  virtual void property(View /*name*/, View /*value*/) {}  // of the file, such as the release that wrote it
};

// Takes a value and does nothing with it.
class Discard : public ValueSink {
 public:
  void begin(Type /*type*/) override {}
  void element(View /*element*/, View /*detail*/) override {}
  void entry(streams::Id /*id*/, std::span<const View> /*strings*/) override {}
  void totals(const streams::Totals& /*totals*/) override {}
  void group(const Group& /*group*/) override {}
  void end() override {}
  void begin_timed_hash() override { begin(Type::kHash); }
  void timed_field(View field, View value, UnixMs /*deadline*/) override { element(field, value); }
};

}  // namespace lockstep::rdb
