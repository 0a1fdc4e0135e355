// Turns values into commands that replace their keys. A large collection goes as RESTORE and then LOCKSTEP EXTEND, in
// pieces far below the work limit, and gets its deadline last, so that it cannot expire half way.
#pragma once

#include "node/rdb/writer.h"
#include "tools/transfer/source_keys.h"
#include "tools/transfer/uploader.h"

namespace lockstep::transfer {

class Pieces final : public rdb::ValueSink {
 public:
  using Send = Callback<void(int database, resp::Args args, size_t elements)>;

  // `noted`, unless it is null, is told of each key.
  Pieces(const Limits& limits, Send send, SourceKeys* noted, Task after_each);
  Pieces(Uploader& uploader, SourceKeys* noted, Task after_each);

  void key(const rdb::Key& key);  // before each value. The name must last until its end

  void begin(rdb::Type type) override;
  void element(View element, View detail) override;
  void entry(streams::Id id, std::span<const View> strings) override;
  void totals(const streams::Totals& totals) override;
  void group(const rdb::Group& group) override;
  void end() override;
  void begin_timed_hash() override;
  void timed_field(View field, View value, UnixMs deadline) override;

 private:
  void send(std::initializer_list<View> args, size_t elements = 1);
  void start(rdb::Type type, bool timed);
  void begin_piece();
  void send_long_string(View value);
  void make_room();
  void send_piece(bool last);
  void close_entries();

  size_t piece_bytes_;
  size_t piece_elements_;
  size_t whole_string_bytes_max_;
  Send send_;
  SourceKeys* noted_;
  Task after_each_;
  rdb::Writer writer_{rdb::kRedis72Version};
  rdb::Key key_;
  rdb::Type type_ = rdb::Type::kString;
  bool timed_ = false;
  bool first_piece_ = true;
  size_t elements_ = 0;  // in this piece
  // Of a stream: those of this piece's own entries, which are written before its first group or at its end.
  streams::Totals totals_;
  bool totals_written_ = false;
};

}  // namespace lockstep::transfer
