// The settings that are changed only through the log, since they decide outcomes.
#pragma once

#include <span>

#include "common/base/serial.h"
#include "node/storage/cache/txn.h"

namespace lockstep::keyspace {

// Redis's classes of keyspace notification, and kMessage for PUBLISH.
enum EventClass : uint32_t {
  kGeneric = 1 << 0,
  kString = 1 << 1,
  kList = 1 << 2,
  kSet = 1 << 3,
  kHash = 1 << 4,
  kSortedSet = 1 << 5,
  kExpired = 1 << 6,
  kStream = 1 << 7,
  kNewKey = 1 << 8,
  kDatabase = 1 << 9,  // FLUSHDB, FLUSHALL, SWAPDB: no key, and not published
  kMessage = 1 << 10,
  kShardMessage = 1 << 11,
};

// Beside the classes in `Settings::notified_events`: the channels on which they are published.
constexpr uint32_t kKeyspaceChannel = 1 << 16;
constexpr uint32_t kKeyeventChannel = 1 << 17;

constexpr int kDatabasesMin = 16;
constexpr int kDatabasesMax = 256;

struct Settings {
  static constexpr uint64_t kAutomatic = 0;  // from behaviour 4: a part of the work limit that follows the memory

  cache::WorkLimit work;
  uint32_t notified_events = 0;  // notify-keyspace-events
  FIELDS(work.units, work.bytes, notified_events)

  enum class Consistency : uint32_t { kSession, kStrict };
  Consistency default_consistency = Consistency::kSession;  // encoded from behaviour 3 on
  int64_t databases = kDatabasesMin;  // from behaviour 4 on. It is encoded as the size of Catalog::databases
  // From behaviour 6 on. Sweeps remove no key or field for its deadline: see Context::is_import_source.
  bool import_mode = false;
};

constexpr View kNotInImportMode = "ERR Server is not in import mode";

// One of them, as CONFIG names and spells it.
struct Setting {
  View name;
  Bytes (*get)(const Settings& settings);
  View (*set)(Settings& settings, View text);  // returns what is wrong with the text, or nothing
};
std::span<const Setting> all_settings(uint32_t behaviour);

}  // namespace lockstep::keyspace
