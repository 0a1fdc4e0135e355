#include "node/rdb/snapshot_file.h"

#include <map>

#include "common/base/glob.h"
#include "node/data/keyspace/field_deadlines.h"
#include "node/data/keyspace/string.h"
#include "node/data/types/any.h"
#include "node/data/values/values.h"
#include "node/rdb/stored_stream.h"
#include "node/script/libraries.h"

namespace lockstep::rdb {
namespace {

class Exporter {
 public:
  Exporter(const Source& source, Writer::Output output) : source_(source), writer_(std::move(output)) {}

  // All but the checksum. Returns the number of keys.
  Result<uint64_t> write() {
    RETURN_IF_ERROR(scan(source_.catalog.functions, [&](View name, View value) {
      const auto library = script::Libraries::in_record(name, value);
      if (library && source_.patterns.empty()) writer_.library(library->source);
      return Status();
    }));
    for (uint64_t database = 0; database < source_.catalog.databases.size(); ++database) {
      const keyspace::Contents& contents = source_.catalog.databases[database];
      RETURN_IF_ERROR(scan(
          contents.keys, [&](View name, View record) { return write_key({database, name}, contents.pages, record); }));
    }
    RETURN_IF_ERROR(writer_.finish_file());
    return keys_;
  }

 private:
  Status go_on() const { return writer_.status().ok() ? source_.go_on(keys_) : writer_.status(); }

  Status scan(store::Space space, Visitor<Status(View name, View value)> visit) const {
    Status status;
    RETURN_IF_ERROR(source_.snapshot.scan(space, 0, [&](const store::Key& key, View value) {
      if (key.space != space) return false;
      status = visit(key.name, value);
      if (status.ok()) status = go_on();
      return status.ok();
    }));
    return status;
  }

  Status write_key(Key key, store::Space pages, View record) {
    const auto header = keyspace::Header::read(record);
    const auto matches = [&](View pattern) { return glob_match(pattern, key.name); };
    if (header.expired(source_.now) || !(source_.patterns.empty() || std::ranges::any_of(source_.patterns, matches)))
      return {};
    if (header.deadline != keyspace::kNoDeadline) key.deadline = header.deadline;
    ++keys_;
    writer_.key(key);
    const store::Snapshot& snapshot = source_.snapshot;
    const View body = record.substr(header.size());
    const bool timed = has_field_deadlines(header.type, body);
    timed ? writer_.begin_timed_hash() : writer_.begin(header.type);
    if (header.type == Type::kString && header.paged) writer_.long_string(keyspace::length_in_pieces(body));
    if (timed) {
      RETURN_IF_ERROR(types::walk_timed(snapshot, pages, body, std::bind_front(&Writer::timed_field, &writer_)));
    } else if (header.type == Type::kStream) {
      RETURN_IF_ERROR(write_stored_stream(snapshot, pages, body, writer_, [&] { return go_on(); }));
    } else {
      RETURN_IF_ERROR(values::walk(snapshot, pages, record, std::bind_front(&Writer::element, &writer_)));
    }
    writer_.end();
    return {};
  }

  const Source& source_;
  Writer writer_;
  uint64_t keys_ = 0;
};

Result<uint64_t> write_body(const Source& source, Writer::Output output) {
  return Exporter(source, std::move(output)).write();
}

}  // namespace

Result<uint64_t> write_snapshot(const Source& source, io::File& file) {
  Result<uint64_t> keys = write_body(source, [&](uint64_t offset, View bytes) { return file.write(offset, bytes); });
  RETURN_IF_ERROR(keys.status());
  Checksum checksum;
  Bytes block(kMiB, '\0');
  const uint64_t size = file.size();
  for (uint64_t offset = 0; offset < size; offset += block.size()) {
    const Result<size_t> bytes = file.read(offset, block);
    RETURN_IF_ERROR(bytes.status());
    checksum.process_bytes(block.data(), *bytes);
  }
  RETURN_IF_ERROR(file.write(size, bytes_of<uint64_t>(checksum.checksum())));
  RETURN_IF_ERROR(file.sync());
  return keys;
}

Status stream_snapshot(const Source& source, Visitor<Status(uint64_t file_bytes, View piece)> put) {
  std::map<uint64_t, Bytes> lengths;  // those filled in afterwards, by offset: at most three for each piece
  uint64_t end = 0;
  const auto measure = [&](uint64_t offset, View bytes) {
    if (offset < end) lengths[offset] = bytes;
    end = std::max(end, offset + bytes.size());
    return put(0, {});
  };
  RETURN_IF_ERROR(write_body(source, measure).status());

  const uint64_t file_bytes = std::exchange(end, 0) + sizeof(uint64_t);
  Checksum checksum;
  const auto send = [&](uint64_t offset, View bytes) {
    if (offset < end) return Status();
    end += bytes.size();
    Bytes piece(bytes);
    for (auto length = lengths.begin(); length != lengths.end() && length->first < end;
         length = lengths.erase(length)) {
      piece.replace(length->first - offset, length->second.size(), length->second);
    }
    checksum.process_bytes(piece.data(), piece.size());
    return put(file_bytes, piece);
  };
  RETURN_IF_ERROR(write_body(source, send).status());
  return put(file_bytes, bytes_of<uint64_t>(checksum.checksum()));
}

}  // namespace lockstep::rdb
