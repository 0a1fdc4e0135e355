// Hashes are summed wherever order has no meaning, so the digest needs no sorting and ignores how data is laid out.
#include "node/data/values/digest.h"

#include <fmt/format.h>

#include "node/data/keyspace/field_deadlines.h"
#include "node/data/types/any.h"
#include "node/data/values/values.h"

namespace lockstep::values {
namespace {

using Sum = __uint128_t;

Sum hash128(View bytes, uint64_t seed) {
  const XXH128_hash_t hash = XXH3_128bits_withSeed(bytes.data(), bytes.size(), seed);
  return static_cast<Sum>(hash.high64) << 64 | hash.low64;
}

Result<Sum> hash_of_value(const store::Snapshot& snapshot, store::Space pages, Type type, View record, UnixMs now) {
  Sum sum = 0;
  uint64_t index = 0;
  if (const View body = record.substr(keyspace::Header::read(record).size()); has_field_deadlines(type, body)) {
    RETURN_IF_ERROR(types::walk_timed(snapshot, pages, body, [&](View field, View value, UnixMs deadline) {
      if (deadline == keyspace::kNoDeadline || deadline >= now) sum += hash128(field, hash64(value) + deadline);
    }));
    return sum;
  }
  RETURN_IF_ERROR(walk(snapshot, pages, record, [&](View element, View detail) {
    sum += hash128(element, type == Type::kList || type == Type::kString ? index++ : hash64(detail));
  }));
  return sum;
}

}  // namespace

Result<Bytes> digest(const store::Snapshot& snapshot, const keyspace::Catalog& catalog, UnixMs now) {
  Sum total = 0;
  Bytes summary;
  for (int database = 0; database < catalog.database_count(); ++database) {
    const keyspace::Contents& contents = catalog.databases[database];
    Status walked;
    RETURN_IF_ERROR(snapshot.scan(contents.keys, 0, [&](const store::Key& key, View record) {
      if (key.space != contents.keys) return false;
      const keyspace::Header header = keyspace::Header::read(record);
      if (header.expired(now)) return true;
      const Result<Sum> value = hash_of_value(snapshot, contents.pages, header.type, record, now);
      walked = value.status();
      if (!walked.ok()) return false;
      if (*value == 0 && header.type == Type::kHash && catalog.has(Feature::kHashEndsWithLastField))
        return true;  // no field is left
      summary.clear();
      Encoder(summary).fixed(header.type).fixed(header.deadline).fixed(*value).raw(key.name);
      total += hash128(summary, database);
      return true;
    }));
    RETURN_IF_ERROR(walked);
  }
  return fmt::format("{:032x}", total);
}

}  // namespace lockstep::values
