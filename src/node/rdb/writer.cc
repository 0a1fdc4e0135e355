#include "node/rdb/writer.h"

#include <map>

namespace lockstep::rdb {
namespace {

constexpr size_t kBufferBytes = kMiB;
constexpr size_t kCountBytes = 9;
constexpr int64_t kNodeEntriesMax = 100;  // Redis's own defaults
constexpr size_t kNodeBytesMax = 4 * kKiB;

Bytes longest_length(uint64_t length) {
  Bytes bytes;
  Encoder(bytes).fixed(kLength64Bits).fixed(__builtin_bswap64(length));
  return bytes;
}

void add_length(uint64_t length, Bytes& out) {
  if (length < 1U << 6) {
    out += static_cast<char>(length);
  } else if (length < 1U << 14) {
    Encoder(out).fixed(__builtin_bswap16(kLength14Bits << 8 | length));
  } else if (length <= UINT32_MAX) {
    Encoder(out).fixed(kLength32Bits).fixed(__builtin_bswap32(length));
  } else {
    out += longest_length(length);
  }
}

Code code_of(Type type, int version) {
  switch (type) {
    case Type::kString:
      return Code::kString;
    case Type::kList:
      return Code::kList;
    case Type::kSet:
      return Code::kSet;
    case Type::kSortedSet:
      return Code::kSortedSet;
    case Type::kHash:
      return Code::kHash;
    case Type::kStream:
      break;
  }
  return version >= kRedis72Version ? Code::kStream3 : Code::kStream2;
}

}  // namespace

Writer::Writer(Output output)
    : version_(kRedis70Version), output_(std::move(output)), out_(fmt::format("REDIS{:04}", version_)) {}

void Writer::put_length(uint64_t length) { add_length(length, out_); }

void Writer::put_string(View text) {
  put_length(text.size());
  put_part(text);
  drain(kBufferBytes);
}

void Writer::put_part(View text) {
  for (; output_ && text.size() > kBufferBytes; text.remove_prefix(kBufferBytes)) {
    out_ += text.substr(0, kBufferBytes);
    drain(0);
  }
  out_ += text;
}

void Writer::put_numbers(streams::Id id) {
  put_length(id.ms);
  put_length(id.sequence);
}

void Writer::put_raw(streams::Id id) {
  Encoder(out_).fixed(__builtin_bswap64(id.ms)).fixed(__builtin_bswap64(id.sequence));
}

void Writer::drain(size_t above_bytes) {
  if (out_.size() <= above_bytes) return;
  if (!output_) return report_growth();
  if (status_.ok()) status_ = output_(written_, out_);
  written_ += out_.size();
  out_.clear();
}

void Writer::report_growth() {
  if (!growing_ || bytes() < reported_bytes_ + kBufferBytes) return;
  reported_bytes_ = bytes();
  if (growing_(reported_bytes_) && written_ == 0) return;
  written_ += out_.size();
  Bytes().swap(out_);
}

void Writer::overwrite(uint64_t offset, View bytes) {
  if (offset >= written_) {
    out_.replace(offset - written_, bytes.size(), bytes);
  } else if (status_.ok()) {
    status_ = output_(offset, bytes);
  }
}

void Writer::open_count() {
  counts_.push_back({written_ + out_.size()});
  out_.append(kCountBytes, '\0');
}

void Writer::close_count() {
  const auto [offset, items] = counts_.back();
  counts_.pop_back();
  if (offset < written_ && output_) return overwrite(offset, longest_length(items));
  Bytes count;
  add_length(items, count);
  if (offset < written_) return void(written_ -= kCountBytes - count.size());
  out_.replace(offset - written_, kCountBytes, count);
}

void Writer::key(const Key& key) {
  if (std::exchange(database_, key.database) != key.database) {
    put(Code::kSelect);
    put_length(key.database);
  }
  if (key.deadline) Encoder(out_).fixed(Code::kDeadlineMs).fixed(*key.deadline);
  key_ = key.name;
}

void Writer::library(View source) {
  put(Code::kLibrary);
  put_string(source);
}

void Writer::begin(Type type) { begin(type, code_of(type, version_)); }

void Writer::begin_timed_hash() {
  if (!std::exchange(needs_valkey_, true) && output_) overwrite(0, fmt::format("VALKEY{:03}", kValkeyVersion));
  begin(Type::kHash, Code::kValkeyTimedHash);
}

void Writer::timed_field(View field, View value, UnixMs deadline) {
  element(field, value);
  out_ += bytes_of(deadline == keyspace::kNoDeadline ? kValkeyNoDeadline : deadline);
}

void Writer::begin(Type type, Code code) {
  type_ = type;
  in_parts_ = false;
  put(code);
  if (output_) put_string(key_);
  if (type != Type::kString) open_count();
}

void Writer::whole_string(std::span<const View> parts) {
  constexpr size_t kTrailerBytes = 10;
  size_t bytes = 0;
  for (const View part : parts) bytes += part.size();
  put_length(bytes);
  out_.reserve(out_.size() + bytes + kTrailerBytes);  // so that it is never copied
  for (const View part : parts) out_ += part;
  drain(kBufferBytes);
}

void Writer::long_string(uint64_t bytes) {
  in_parts_ = true;
  put_length(bytes);
}

void Writer::element(View element, View detail) {
  if (in_parts_) {
    out_ += element;
    return drain(kBufferBytes);
  }
  if (type_ != Type::kString) count_one();
  put_string(element);
  if (type_ == Type::kHash) put_string(detail);
  if (type_ == Type::kSortedSet) out_ += detail;
}

void Writer::entry(streams::Id id, std::span<const View> strings) {
  const auto pairs = std::ssize(strings) / 2;
  if (node_entries_++ == 0) {
    node_base_ = id;
    node_fields_.reserve(pairs);
    for (int64_t pair = 0; pair < pairs; ++pair) node_fields_.emplace_back(strings[2 * pair]);
  }
  bool same_fields = pairs == std::ssize(node_fields_);
  for (int64_t pair = 0; same_fields && pair < pairs; ++pair) same_fields = strings[2 * pair] == node_fields_[pair];
  node_.add(same_fields ? kEntryHasFirstFields : 0);
  node_.add(static_cast<int64_t>(id.ms - node_base_.ms));
  node_.add(static_cast<int64_t>(id.sequence - node_base_.sequence));
  if (!same_fields) node_.add(pairs);
  for (size_t i = same_fields ? 1 : 0; i < strings.size(); i += same_fields ? 2 : 1) node_.add(strings[i]);
  node_.add(same_fields ? 3 + pairs : 4 + 2 * pairs);
  if (node_entries_ == kNodeEntriesMax || node_.bytes() >= kNodeBytesMax) end_node();
}

void Writer::end_node() {
  if (node_entries_ == 0) return;
  ListpackBuilder head;
  head.add(std::exchange(node_entries_, 0));
  head.add(0);  // deleted entries
  head.add(std::ssize(node_fields_));
  for (const Bytes& field : std::exchange(node_fields_, {})) head.add(field);
  head.add(0);
  count_one();
  put_length(sizeof node_base_);
  put_raw(node_base_);
  head.finish(std::exchange(node_, {}), [&](size_t bytes) { put_length(bytes); }, [&](View part) { put_part(part); });
  drain(kBufferBytes);
}

void Writer::totals(const streams::Totals& totals) {
  end_node();
  close_count();
  put_length(totals.length);
  put_numbers(totals.last);
  put_numbers(totals.first);
  put_numbers(totals.greatest_deleted);
  put_length(totals.entries_added);
  open_count();
}

void Writer::group(const Group& group) {
  begin_group(group.name, group.progress);
  std::map<View, std::vector<streams::Id>> ids;
  for (const streams::Pending& each : group.pending) {
    pending(each);
    ids[each.consumer].push_back(each.id);
  }
  begin_consumers();
  for (const Consumer& consumer : group.consumers) {
    begin_consumer(consumer);
    for (const streams::Id id : ids[consumer.name]) owned(id);
    end_consumer();
  }
  end_group();
}

void Writer::begin_group(View name, const streams::Progress& progress) {
  count_one();
  put_string(name);
  put_numbers(progress.last_delivered);
  put_length(progress.entries_read);
  open_count();
}

void Writer::pending(const streams::Pending& pending) {
  count_one();
  put_raw(pending.id);
  out_ += bytes_of(pending.delivered);
  put_length(pending.deliveries);
  drain(kBufferBytes);
}

void Writer::begin_consumers() {
  close_count();
  open_count();
}

void Writer::begin_consumer(const Consumer& consumer) {
  count_one();
  put_string(consumer.name);
  out_ += bytes_of(consumer.activity.seen);
  if (version_ >= kRedis72Version) out_ += bytes_of(consumer.activity.active);
  open_count();
}

void Writer::owned(streams::Id id) {
  count_one();
  put_raw(id);
  drain(kBufferBytes);
}

void Writer::end() {
  if (type_ != Type::kString) close_count();
}

Bytes Writer::take_payload() {
  Encoder(out_).fixed<uint16_t>(std::exchange(needs_valkey_, false) ? kValkeyVersion : version_);
  Checksum checksum;
  checksum.process_bytes(out_.data(), out_.size());
  Encoder(out_).fixed<uint64_t>(checksum.checksum());
  return std::exchange(out_, {});
}

// Counts were filled in after what follows them, so the checksum is taken of the file as it is read back.
Status Writer::finish_file() {
  put(Code::kEnd);
  drain(0);
  return status_;
}

}  // namespace lockstep::rdb
