#include "tools/transfer/pieces.h"

#include <map>

#include "common/base/numbers.h"

namespace lockstep::transfer {
namespace {

constexpr size_t kPieceBytes = 128 * kKiB;
constexpr size_t kPieceElements = 2000;
constexpr size_t kElementsPerTimedField = 4;  // by the work that it makes
constexpr size_t kGroupSliceItems = 32;       // with the longest names, still about a piece

// The most that they take, for a cluster whose work limit has been lowered.
constexpr uint64_t kUnitsPerElement = 64;
constexpr uint64_t kChargesPerByte = 16;
constexpr uint64_t kBytesPerUnit = 16;

size_t bytes_within(const cache::WorkLimit& work) {
  return std::min(work.units * kBytesPerUnit, work.bytes / kChargesPerByte);
}

}  // namespace

Pieces::Pieces(const Limits& limits, Send send, SourceKeys* noted, Task after_each)
    : piece_bytes_(std::clamp<size_t>(bytes_within(limits.work), 1, kPieceBytes)),
      piece_elements_(std::clamp<size_t>(limits.work.units / kUnitsPerElement, 1, kPieceElements)),
      whole_string_bytes_max_(
          std::min({cache::kValueBytesMax, limits.element_bytes_max(), 4 * bytes_within(limits.work)})),
      send_(std::move(send)),
      noted_(noted),
      after_each_(std::move(after_each)) {}

Pieces::Pieces(Uploader& uploader, SourceKeys* noted, Task after_each)
    : Pieces(
          uploader.limits(),
          [&uploader](int database, resp::Args args, size_t elements, Manner manner) {
            if (manner == Manner::kTiedToLast) uploader.tie_next();
            uploader.add(database, args, elements);
            if (manner == Manner::kKeyMayBeGone) uploader.excuse_missing_key();
          },
          noted, std::move(after_each)) {}

void Pieces::send(std::initializer_list<View> args, size_t elements, Manner manner) {
  send_(static_cast<int>(key_.database), resp::Args(args), elements, manner);
}

void Pieces::tie_deadline() {
  if (key_.deadline) send({"PEXPIREAT", key_.name, IntegerText(*key_.deadline).view()}, 1, Manner::kTiedToLast);
}

void Pieces::key(const rdb::Key& key, std::optional<UnixMs> now) {
  now_ = now;
  key_ = key;
  if (key_.deadline) key_.deadline = std::max<UnixMs>(*key_.deadline, 1);
}

void Pieces::begin(rdb::Type type) { start(type, false); }

void Pieces::begin_timed_hash() { start(rdb::Type::kHash, true); }

void Pieces::start(rdb::Type type, bool timed) {
  if (noted_ != nullptr) noted_->hold(static_cast<int>(key_.database), key_.name);
  type_ = type;
  timed_ = timed;
  first_piece_ = true;
  elements_ = 0;
  totals_ = {};
  totals_written_ = false;
  if (type != rdb::Type::kString) begin_piece();
}

void Pieces::begin_piece() { timed_ ? writer_.begin_timed_hash() : writer_.begin(type_); }

void Pieces::timed_field(View field, View value, UnixMs deadline) {
  if (now_ && deadline != keyspace::kNoDeadline && deadline < *now_) return;
  make_room();
  elements_ += kElementsPerTimedField;
  writer_.timed_field(field, value, deadline);
}

void Pieces::element(View element, View detail) {
  if (type_ != rdb::Type::kString) {
    make_room();
    ++elements_;
    return writer_.element(element, detail);
  }
  if (element.size() > whole_string_bytes_max_) return send_long_string(element);
  const IntegerText deadline(key_.deadline.value_or(0));
  const std::array<View, 5> set = {"SET", key_.name, element, "PXAT", deadline.view()};
  send_(static_cast<int>(key_.database), resp::Args(set).first(key_.deadline ? 5 : 3), 1, Manner::kPlain);
}

// Its last byte gives it its length, so the empty stretches of a bitmap need not be sent.
void Pieces::send_long_string(View value) {
  const auto send_part = [&](size_t offset, View part) {
    send({"SETRANGE", key_.name, IntegerText(static_cast<int64_t>(offset)).view(), part});
    tie_deadline();
  };
  send({"DEL", key_.name});
  send_part(value.size() - 1, value.substr(value.size() - 1));
  for (size_t offset = 0; (offset = value.find_first_not_of('\0', offset)) != View::npos; offset += piece_bytes_) {
    send_part(offset, value.substr(offset, piece_bytes_));
  }
}

void Pieces::entry(streams::Id id, std::span<const View> strings) {
  make_room();
  elements_ += strings.size() / 2;
  writer_.entry(id, strings);
  totals_.entries_added = ++totals_.length;
  totals_.last = id;
}

void Pieces::totals(const streams::Totals& totals) {
  const uint64_t length = totals_.length;
  totals_ = totals;
  totals_.length = length;
}

void Pieces::close_entries() {
  if (type_ == rdb::Type::kStream && !std::exchange(totals_written_, true)) writer_.totals(totals_);
}

// A group may come more than once, each time with some of its consumers and pending entries.
void Pieces::group(const rdb::Group& group) {
  rdb::Group slice{group.name, group.progress};
  const auto send_slice = [&] {
    make_room();
    close_entries();
    elements_ += 1 + slice.consumers.size() + 2 * slice.pending.size();
    writer_.group(slice);
    slice.consumers.clear();
    slice.pending.clear();
  };
  std::map<View, const rdb::Consumer*> consumers;
  for (const rdb::Consumer& consumer : group.consumers) {
    consumers[consumer.name] = &consumer;
    slice.consumers.push_back(consumer);
    if (slice.consumers.size() == kGroupSliceItems) send_slice();
  }
  send_slice();
  for (const streams::Pending& pending : group.pending) {
    if (std::ranges::count(slice.consumers, pending.consumer, &rdb::Consumer::name) == 0) {
      slice.consumers.push_back(*consumers.at(pending.consumer));
    }
    slice.pending.push_back(pending);
    if (slice.pending.size() == kGroupSliceItems || &pending == &group.pending.back()) send_slice();
  }
}

void Pieces::make_room() {
  if (elements_ == 0 || (elements_ < piece_elements_ && writer_.bytes() < piece_bytes_)) return;
  send_piece();
  begin_piece();
  totals_.length = 0;
  totals_written_ = false;
}

void Pieces::send_piece() {
  const IntegerText deadline(key_.deadline.value_or(0));
  close_entries();
  writer_.end();
  const Bytes payload = writer_.take_payload();
  if (elements_ == 0 && timed_ && now_) return;
  // Valkey can have an empty hash, if it was copied when its fields had expired. Old releases of Redis saved others.
  if (elements_ == 0 && type_ != rdb::Type::kStream) {
    if (noted_ != nullptr) noted_->hidden.insert(static_cast<int>(key_.database), key_.name);
    return send({"DEL", key_.name});
  }
  if (std::exchange(first_piece_, false)) {
    send({"RESTORE", key_.name, deadline.view(), payload, "REPLACE", "ABSTTL"}, elements_);
  } else {
    send({"LOCKSTEP", "EXTEND", key_.name, payload}, elements_, key_.deadline ? Manner::kKeyMayBeGone : Manner::kPlain);
    if (timed_) tie_deadline();  // only such a piece creates a key that is missing
  }
  elements_ = 0;
  after_each_();
}

void Pieces::end() { type_ == rdb::Type::kString ? after_each_() : send_piece(); }

}  // namespace lockstep::transfer
