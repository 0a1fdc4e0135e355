// Turns values into commands that replace their keys. A large collection goes as RESTORE and then LOCKSTEP EXTEND, in
// pieces far below the work limit. It has its deadline from the first piece on, so what an interrupted import leaves of
// it does not outlive the source's key. If it expires half way, the other pieces leave nothing.
#pragma once

#include "node/rdb/writer.h"
#include "tools/transfer/source_keys.h"
#include "tools/transfer/uploader.h"

namespace lockstep::transfer {

class Pieces final : public rdb::ValueSink {
 public:
  enum class Manner : uint8_t { kPlain, kTiedToLast, kKeyMayBeGone };
  using Send = Callback<void(int database, resp::Args args, size_t elements, Manner manner)>;

  // `noted`, unless it is null, is told of each key.
  Pieces(const Limits& limits, Send send, SourceKeys* noted, Task after_each);
  Pieces(Uploader& uploader, SourceKeys* noted, Task after_each);

  // Before each value. The name must last until its end. Fields that expired before `now` are left out, if that is
  // given, and a hash that has no others replaces nothing.
  void key(const rdb::Key& key, std::optional<UnixMs> now = std::nullopt);

  void begin(rdb::Type type) override;
  void element(View element, View detail) override;
  void entry(streams::Id id, std::span<const View> strings) override;
  void totals(const streams::Totals& totals) override;
  void group(const rdb::Group& group) override;
  void end() override;
  void begin_timed_hash() override;
  void timed_field(View field, View value, UnixMs deadline) override;

 private:
  void send(std::initializer_list<View> args, size_t elements = 1, Manner manner = Manner::kPlain);
  void tie_deadline();  // to the last command, which may have created the key
  void start(rdb::Type type, bool timed);
  void begin_piece();
  void send_long_string(View value);
  void make_room();
  void send_piece();
  void close_entries();

  size_t piece_bytes_;
  size_t piece_elements_;
  size_t whole_string_bytes_max_;
  Send send_;
  SourceKeys* noted_;
  Task after_each_;
  rdb::Writer writer_{rdb::kRedis72Version};
  rdb::Key key_;
  std::optional<UnixMs> now_;
  rdb::Type type_ = rdb::Type::kString;
  bool timed_ = false;
  bool first_piece_ = true;
  size_t elements_ = 0;  // in this piece
  // Of a stream: those of this piece's own entries, which are written before its first group or at its end.
  streams::Totals totals_;
  bool totals_written_ = false;
};

}  // namespace lockstep::transfer
