// The constants of Redis's RDB format, in which it saves files and DUMP gives values.
#pragma once

#include <boost/crc.hpp>

#include "common/base/bytes.h"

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
  // Hashes whose fields have deadlines. Valkey and Redis went separate ways here.
  kValkeyTimedHash = 22,
  kRedisTimedHash = 24,
  kRedisTimedHashListpack = 25,
  kStream4 = 26,  // with the ids by which XADD IDMP knows a repeat
  kStream5 = 27,  // and pending entries that XNACK took from their consumers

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
constexpr int kNewestRedisVersion = 14;
constexpr int kValkeyVersion = 80;
constexpr int64_t kValkeyNoDeadline = -1;  // of a field
inline bool known_version(int version) {
  return (version >= 1 && version <= kNewestRedisVersion) || version == kValkeyVersion;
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
