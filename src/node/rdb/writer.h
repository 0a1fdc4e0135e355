// Writes RDB files and payloads, in the plainest encodings, which Redis packs as it likes when it loads them.
#pragma once

#include "common/base/status.h"
#include "node/rdb/format.h"
#include "node/rdb/packed.h"
#include "node/rdb/sink.h"

namespace lockstep::rdb {

class Writer final : public ValueSink {
 public:
  // Is told the payload's size each time that has grown by a good step. Once it returns false, nothing more is kept:
  // the payload is lost, and only `bytes` goes on.
  using Growing = Callback<bool(size_t bytes)>;
  // Of a payload. `version` decides only how much of a stream's consumers is kept.
  explicit Writer(int version, Growing growing = nullptr) : version_(version), growing_(std::move(growing)) {}
  // Of a file, but for its checksum. A value of any size takes little memory: its length is filled in afterwards.
  using Output = Callback<Status(uint64_t offset, View bytes)>;
  explicit Writer(Output output);

  void key(const Key& key);  // in a file, before each value. The name must last until `begin`
  void library(View source);

  void begin(Type type) override;
  void element(View element, View detail) override;
  void entry(streams::Id id, std::span<const View> strings) override;
  void totals(const streams::Totals& totals) override;
  void group(const Group& group) override;
  void end() override;
  // Redis and Valkey do not load each other's form of these. They make the file or payload Valkey 9's.
  void begin_timed_hash() override;
  void timed_field(View field, View value, UnixMs deadline) override;
  void whole_string(std::span<const View> parts);  // in a payload, in place of `element`
  void long_string(uint64_t bytes);                // behind `begin`, if the string's elements are its parts

  // In place of `group`, for one of any size: its pending entries, and then each consumer with the ids of its own.
  void begin_group(View name, const streams::Progress& progress);
  void pending(const streams::Pending& pending);
  void begin_consumers();
  void begin_consumer(const Consumer& consumer);
  void owned(streams::Id id);
  void end_consumer() { close_count(); }
  void end_group() { close_count(); }

  size_t bytes() const { return written_ + out_.size() + node_.bytes(); }
  bool has_lost_payload() const { return written_ > 0; }
  Bytes take_payload();  // and starts another
  Status finish_file();  // tells of any failure so far
  const Status& status() const { return status_; }

 private:
  void put(Code code) { out_ += static_cast<char>(code); }
  void begin(Type type, Code code);
  void put_length(uint64_t length);
  void put_string(View text);
  void put_part(View text);
  void put_numbers(streams::Id id);
  void put_raw(streams::Id id);
  void overwrite(uint64_t offset, View bytes);
  void open_count();
  void count_one() { ++counts_.back().items; }
  void close_count();
  void end_node();
  void drain(size_t above_bytes);
  void report_growth();

  int version_;
  Growing growing_;
  size_t reported_bytes_ = 0;
  bool needs_valkey_ = false;
  Output output_;
  uint64_t written_ = 0;
  Status status_;
  Bytes out_;  // what follows that

  std::optional<uint64_t> database_;
  View key_;
  Type type_ = Type::kString;
  bool in_parts_ = false;
  // A count comes before what it counts, so room is left for it.
  struct Count {
    uint64_t offset;
    uint64_t items = 0;
  };
  std::vector<Count> counts_;  // the innermost last

  // The listpack of stream entries that is being filled.
  ListpackBuilder node_;
  int64_t node_entries_ = 0;
  streams::Id node_base_;
  std::vector<Bytes> node_fields_;
};

}  // namespace lockstep::rdb
