#include "node/data/values/values.h"

#include "common/base/numbers.h"
#include "node/data/keyspace/body.h"
#include "node/data/keyspace/string.h"
#include "node/data/streams/stream.h"
#include "node/data/types/any.h"
#include "node/data/types/hash.h"
#include "node/data/types/layout.h"
#include "node/data/types/list.h"
#include "node/data/types/live_fields.h"
#include "node/data/types/set.h"
#include "node/data/types/sorted_set.h"
#include "node/data/types/sorted_set_repair.h"
#include "node/data/values/scrub.h"
#include "node/storage/tree/whole.h"

namespace lockstep::values {
namespace {

constexpr size_t kTotalsBytes = sizeof(streams::Totals);
static_assert(kTotalsBytes == keyspace::kStreamTreeOffset);

Object copy_stream(const Database& source_db, Object source, Database destination, View key) {
  Object copy = destination.create(key, Type::kStream, source.body().substr(0, kTotalsBytes));
  keyspace::BodyHome home(destination, copy, kTotalsBytes);
  tree::copy(keyspace::BodyHome(source_db, source, kTotalsBytes), home);
  return copy;
}

// Copying pages is far quicker than setting fields, unless nearly all that they hold only awaits a sweep.
bool has_mostly_expired(const Database& db, Object& object) {
  constexpr uint64_t kStoredPerLiveMin = 128;
  const keyspace::Context& context = db.context();
  if (!context.catalog.has(Feature::kLiveFieldWalks) || !keyspace::has_field_deadlines(object.type(), object.body()))
    return false;
  if (keyspace::first_field_deadline(object.body()) >= context.expiry_time()) return false;
  const uint64_t stored = tree::Tree::size_of(object.body().substr(keyspace::kTimedOffset));
  return (stored - keyspace::FieldDeadlines(db, object).count_before(context.expiry_time())) * kStoredPerLiveMin <
         stored;
}

void copy_live_fields(const Database& source_db, Object& source, Database destination, View key) {
  destination.create(key, Type::kHash, types::kEmptyPacked, source.deadline());
  types::Hash copy(destination, key);
  const keyspace::FieldDeadlines deadlines(source_db, source);
  types::LiveFields(source_db, source).each({}, [&](View field, View value) {
    tree::Scratch name;
    copy.set(field, value);
    copy.set_deadline(field, deadlines.of(types::NameTree::write_key(name, field)));
  });
}

void copy_contents(const Database& source_db, Object source, Database destination, View key) {
  if (!source.paged()) {
    destination.create(key, source.type(), source.body(), source.deadline());
    return;
  }
  if (source.type() == Type::kString) {
    keyspace::String(source_db, {}, source).copy_to(destination, key);
    return;
  }
  if (has_mostly_expired(source_db, source)) return copy_live_fields(source_db, source, destination, key);
  Object copy = (source.type() == Type::kStream ? copy_stream : types::copy)(source_db, source, destination, key);
  destination.set_deadline(copy, source.deadline());
}

}  // namespace

void rename(Database db, Object& object, View key) {
  const bool suspect = types::awaits_repair(db, object);
  const std::optional<Bytes> unscrubbed = scrub_progress_of(db, object);
  db.rename(object, key);
  if (unscrubbed) scrub_too(db, key, *unscrubbed);
  if (suspect) types::repair_too(db, key);
}

void copy(const Database& source_db, Object source, Database destination, View key) {
  const bool suspect = types::awaits_repair(source_db, source);
  const std::optional<Bytes> unscrubbed = scrub_progress_of(source_db, source);
  if (source.is_recorded())
    source.record({"COPY", source.key(), key, "DB", fmt::to_string(destination.index()), "REPLACE"},
                  source.whole_until());
  const keyspace::Effects::Muted muted(source_db.context().effects);
  copy_contents(source_db, source, destination, key);
  if (unscrubbed) scrub_too(destination, key, *unscrubbed);
  if (suspect) types::repair_too(destination, key);
}

Status walk(const store::Snapshot& snapshot, store::Space pages, View record,
            Visitor<void(View part, View detail)> visit) {
  const auto header = keyspace::Header::read(record);
  const Type type = header.type;
  const View body = record.substr(header.size());
  if (type == Type::kString) {
    if (header.paged) return keyspace::walk_pieces(snapshot, pages, body, [&](View part) { visit(part, {}); });
    visit(body, {});
    return {};
  }
  if (type != Type::kStream) return types::walk(snapshot, pages, type, body, visit);
  visit({}, body.substr(0, kTotalsBytes));
  return tree::walk(snapshot, pages, body.substr(kTotalsBytes), [&](View item) { visit(item, {}); });
}

uint64_t estimated_bytes(const Database& db, View key, const Object& object) {
  if (!object.paged()) return object.stored_bytes();
  if (object.type() == Type::kString) return object.stored_bytes() + keyspace::length_in_pieces(object.body());
  constexpr tree::Range kSample{0, 16};
  constexpr auto kForward = tree::Direction::kForward;
  constexpr size_t kFramingBytes = 4;
  uint64_t elements = 0;
  uint64_t sampled_bytes = 0;
  const auto add = [&](size_t bytes) { sampled_bytes += kFramingBytes + bytes; };
  if (object.type() == Type::kList) {
    const types::List list(db, key);
    elements = list.size();
    list.each(kSample, kForward, [&](View element) { add(element.size()); });
  } else if (object.type() == Type::kSet) {
    const types::Set set(db, key);
    elements = set.size();
    set.each(kSample, [&](View member) { add(member.size()); });
  } else if (object.type() == Type::kHash) {
    const types::Hash hash(db, key);
    elements = hash.size();
    hash.each(kSample, [&](View field, View value) { add(field.size() + value.size()); });
  } else if (object.type() == Type::kSortedSet) {
    const types::SortedSet members(db, key);
    elements = members.size();
    // Each is stored twice: by score and by name.
    members.each(kSample, kForward, [&](View member, double score) { add(2 * (member.size() + sizeof score)); });
  } else {
    const streams::Stream stream(db, key);
    elements = stream.totals().length;
    stream.each(stream.locate({}, kSample.count), kForward,
                [&](const streams::Entry& entry) { add(entry.encoded.size()); });
  }
  return object.stored_bytes() + sampled_bytes * elements / std::clamp<uint64_t>(elements, 1, kSample.count);
}

View encoding_of(const Object& object) {
  constexpr size_t kEmbeddedBytesMax = 44;
  if (object.type() == Type::kStream) return "stream";
  if (object.type() != Type::kString) return types::encoding(object.type(), object.body());
  if (object.paged() || object.body().size() > kEmbeddedBytesMax) return "raw";
  return parse_integer(object.body()) ? "int" : "embstr";
}

}  // namespace lockstep::values
