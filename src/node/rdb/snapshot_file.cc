#include "node/rdb/snapshot_file.h"

#include <map>

#include "node/rdb/values.h"
#include "node/rdb/writer.h"

namespace lockstep::rdb {
namespace {

class Exporter final : public FileSink {
 public:
  explicit Exporter(Writer::Output output) : writer(std::move(output)) {}

  ValueSink& key(const Key& key) override {
    ++keys;
    writer.key(key);
    return writer;
  }
  void unsupported(View /*what*/, bool /*of_key*/) override {}
  void library(View source) override { writer.library(source); }

  Writer writer;
  uint64_t keys = 0;
};

// All but the checksum.
Result<uint64_t> write_body(const Source& source, Writer::Output output) {
  Exporter exporter(std::move(output));
  RETURN_IF_ERROR(send_snapshot(source.snapshot, source.catalog, source.now, exporter, [&] {
    return exporter.writer.status().ok() ? source.go_on(exporter.keys) : exporter.writer.status();
  }));
  RETURN_IF_ERROR(exporter.writer.finish_file());
  return exporter.keys;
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
  std::map<uint64_t, Bytes> lengths;  // those filled in afterwards, by offset: at most one for each piece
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
