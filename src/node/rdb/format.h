// The constants of Redis's RDB format, in which it saves files and DUMP gives values.
#pragma once

#include <boost/crc.hpp>

#include "common/base/bytes.h"
#include "node/data/keyspace/features.h"

namespace lockstep::rdb {

// The byte before a key.
enum class Code : uint8_t {
  kString = 0,
  kList = 1,
  kSet = 2,
  kSortedSetOfTexts = 3,
  kHash = 4,
  kSortedSet = 5,
  kModule = 7,
  kHashZipmap = 9,
  kListZiplist = 10,
  kSetIntset = 11,
  kSortedSetZiplist = 12,
  kHashZiplist = 13,
  kListOfZiplists = 14,
  kStream1 = 15,
  kHashListpack = 16,
  kSortedSetListpack = 17,
  kListOfListpacks = 18,
  kStream2 = 19,  // with the counts from which a group's lag is told
  kSetListpack = 20,
  kStream3 = 21,  // and each consumer's last success
  // Valkey and Redis went separate ways here. A timed collection has deadlines on its elements.
  kValkeyTimedHash = 22,
  kValkeyPathHash = 23,
  kRedisTimedHash = 24,
  kRedisTimedHashListpack = 25,
  kStream4 = 26,  // with the ids by which XADD IDMP knows a repeat
  kStream5 = 27,  // and pending entries that XNACK took from their consumers
  kArray = 28,
  // Hashes that share a template, which is a list of fields. A payload has its own, and a file refers to one by number.
  kTemplatedHashListpack = 29,
  kReferringHashListpack = 30,
  kTemplatedHash = 31,
  kReferringHash = 32,
  kRoaringBitmap = 33,
  kTimedSetListpack = 34,
  kTimedSet = 35,

  kNeverEvicted = 241,
  kHashTemplate = 242,
  kSlotImport = 243,  // in Valkey's files only
  kSlotInfo = 244,
  kLibrary = 245,
  kModuleData = 247,
  kIdleTime = 248,
  kFrequency = 249,
  kProperty = 250,
  kSizeHint = 251,
  kDeadlineMs = 252,
  kDeadlineSeconds = 253,
  kSelect = 254,
  kEnd = 255,
};

constexpr int kRedis70Version = 10;
constexpr int kRedis72Version = 11;
constexpr int kRedis88Version = 14;
constexpr int kRedis812Version = 17;
constexpr int kValkeyVersion = 80;  // the first of its own
constexpr int kValkey92Version = 81;
constexpr int64_t kValkeyNoDeadline = -1;  // of a field

// What RESTORE takes is part of its outcome, so later versions and types are known only from behaviour 6 on.
enum class Known : bool { kUpToRedis88, kAll };
inline Known known_in(uint32_t behaviour) {
  return has_feature(behaviour, Feature::kNewerRdbVersions) ? Known::kAll : Known::kUpToRedis88;
}
inline bool is_known(int version, Known known) {
  if (version >= kValkeyVersion) return version <= (known == Known::kAll ? kValkey92Version : kValkeyVersion);
  return version >= 1 && version <= (known == Known::kAll ? kRedis812Version : kRedis88Version);
}

// The first byte of a length: its top two bits, or all of it.
constexpr uint8_t kLength14Bits = 0x40;
constexpr uint8_t kLength32Bits = 0x80;
constexpr uint8_t kLength64Bits = 0x81;

// The flags of an entry in a stream's listpack.
constexpr int64_t kEntryDeleted = 1;
constexpr int64_t kEntryHasFirstFields = 2;

using Checksum = boost::crc_optimal<64, 0xad93d23594c935a9, 0, 0, true, true>;

// Thrown by all that reads.
struct Malformed {
  Bytes cause;
};

}  // namespace lockstep::rdb
