#include "tools/follow/digest.h"

#include "node/data/keyspace/error.h"
#include "node/data/keyspace/field_deadlines.h"
#include "node/data/types/any.h"
#include "node/data/types/hyperloglog.h"
#include "node/data/values/values.h"
#include "node/rdb/reader.h"
#include "node/rdb/stored_stream.h"

namespace lockstep::follow {
namespace {

using keyspace::Type;
using transfer::must;

constexpr size_t kSketchHeaderBytes = 16;

// Equal HyperLogLogs may be encoded differently, and a reader changes the count that one has cached.
uint64_t hash_of_short_string(View string) {
  namespace sketch = types::hyperloglog;
  if (!sketch::has_header(string)) return hash64(string);
  sketch::Registers registers{};
  try {
    sketch::merge_into(registers, string);
  } catch (const CommandError&) {
    return hash64(string.substr(kSketchHeaderBytes));
  }
  return hash64(bytes_of(registers));
}

class Digest final : public rdb::Discard {
 public:
  explicit Digest(UnixMs until) : until_(until) {}

  void begin(Type type) override { type_ = type; }
  void element(View element, View detail) override {
    if (type_ == Type::kString) return add_part_of_string(element);
    const bool is_zero = type_ == Type::kSortedSet && load<double>(detail.data()) == 0;  // of either sign
    add(hash64(element, hash64(is_zero ? View() : detail, type_ == Type::kList ? ++place_ : 0)));
  }
  void timed_field(View field, View value, UnixMs deadline) override {
    if (deadline == keyspace::kNoDeadline) return element(field, value);
    if (deadline > until_) add(hash64(field, hash64(value, deadline)));
  }
  void entry(streams::Id id, std::span<const View> strings) override {
    uint64_t hash = hash64(bytes_of(id));
    for (const View string : strings) hash = hash64(string, hash);
    add(hash);
  }
  void totals(const streams::Totals& totals) override { add(hash64(bytes_of(totals.last))); }
  void group(const rdb::Group& group) override {
    const uint64_t name = hash64(group.name);
    add(hash64(bytes_of(group.progress.last_delivered), name));
    for (const streams::Pending& pending : group.pending)
      add(hash64(bytes_of(pending.id), hash64(pending.consumer, name)));
  }

  uint64_t finish() {
    if (type_ == Type::kString) add(place_ == 0 ? hash_of_short_string(block_) : hash64(block_, place_));
    return sum_;
  }

 private:
  static constexpr size_t kBlockBytes = 64 * kKiB;  // more than any HyperLogLog

  void add(uint64_t hash) { sum_ += hash64(bytes_of(hash), static_cast<uint64_t>(type_)); }

  // The parts may be cut anywhere.
  void add_part_of_string(View part) {
    while (!part.empty()) {
      const View some = part.substr(0, kBlockBytes - block_.size());
      block_ += some;
      part.remove_prefix(some.size());
      if (block_.size() < kBlockBytes) continue;
      add(hash64(block_, place_++));
      block_.clear();
    }
  }

  UnixMs until_;
  Type type_ = Type::kString;
  uint64_t sum_ = 0;
  uint64_t place_ = 0;
  Bytes block_;
};

}  // namespace

uint64_t digest_of_record(const Copy& copy, int database, View record, UnixMs until) {
  const auto header = keyspace::Header::read(record);
  const View body = record.substr(header.size());
  const store::Space pages = copy.state.catalog.databases[database].pages;
  if (header.type == Type::kStream) {  // which can be walked only into a writer
    rdb::Writer writer(rdb::kRedis72Version);
    writer.begin(Type::kStream);
    must(rdb::write_stored_stream(*copy.records, pages, body, writer, [] { return Status(); }));
    writer.end();
    return digest_of_dump(writer.take_payload(), until).value_or(0);
  }
  Digest digest(until);
  digest.begin(header.type);
  must(has_field_deadlines(header.type, body)
           ? types::walk_timed(*copy.records, pages, body, std::bind_front(&Digest::timed_field, &digest))
           : values::walk(*copy.records, pages, record, std::bind_front(&Digest::element, &digest)));
  return digest.finish();
}

std::optional<uint64_t> digest_of_dump(View payload, UnixMs until) {
  if (payload.empty()) return 0;
  const std::optional<View> contents = rdb::payload_contents(payload);
  if (!contents) return std::nullopt;
  try {
    Digest digest(until);
    rdb::Input in(*contents, UINT64_MAX);
    return rdb::read_value(in, digest) ? 0 : digest.finish();  // a module's value is no key of the cluster's
  } catch (const rdb::Malformed&) {
    return std::nullopt;
  }
}

}  // namespace lockstep::follow
