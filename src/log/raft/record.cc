#include "log/raft/record.h"

#include "common/base/check.h"
#include "common/base/hash.h"

namespace lockstep::raft {
namespace {

struct Header {
  uint64_t checksum;  // of all that follows it in the record
  uint32_t control_bytes;
  uint32_t body_bytes;
  uint64_t position;
  uint32_t epoch;
  uint32_t round;
  int64_t time;
  uint64_t seed;
};
static_assert(sizeof(Header) == 48);

constexpr size_t kOverheadBytes = sizeof(LogRecord) + 64;  // what a record in memory costs beyond its bytes

LogRecord view_record(const SharedBytes& owner, View bytes) {
  const auto header = load<Header>(bytes.data());
  return {.whole = {owner, bytes},
          .checksum = header.checksum,
          .stamp = {{header.epoch, header.round}, header.position},
          .time = header.time,
          .seed = header.seed,
          .control = bytes.substr(sizeof header, header.control_bytes),
          .body = bytes.substr(sizeof header + header.control_bytes)};
}

uint64_t checksum_of(View record) { return hash64(record.substr(sizeof(Header::checksum))); }

}  // namespace

Slice Slice::of(Bytes bytes) {
  auto owner = std::make_shared<const Bytes>(std::move(bytes));
  const View view = *owner;
  return {std::move(owner), view};
}

LogRecord make_record(Stamp stamp, UnixMs time, uint64_t seed, View control, std::span<const Slice> body) {
  size_t body_bytes = 0;
  for (const Slice& part : body) body_bytes += part.bytes.size();
  Bytes bytes;
  bytes.reserve(sizeof(Header) + control.size() + body_bytes);
  Encoder out(bytes);
  out.fixed(Header{0, static_cast<uint32_t>(control.size()), static_cast<uint32_t>(body_bytes), stamp.position,
                   stamp.term.epoch, stamp.term.round, time, seed});
  out.raw(control);
  for (const Slice& part : body) out.raw(part.bytes);
  const uint64_t checksum = checksum_of(bytes);
  std::memcpy(bytes.data(), &checksum, sizeof checksum);
  const Slice whole = Slice::of(std::move(bytes));
  return view_record(whole.owner, whole.bytes);
}

std::optional<Records> parse_records(const Slice& bytes) {
  Records records;
  for (View rest = bytes.bytes; !rest.empty();) {
    if (rest.size() < sizeof(Header)) return std::nullopt;
    const auto header = load<Header>(rest.data());
    const size_t size = sizeof header + size_t{header.control_bytes} + header.body_bytes;
    if (size > rest.size() || checksum_of(rest.substr(0, size)) != header.checksum) return std::nullopt;
    if (!records.empty() && header.position != records.back().position() + 1) return std::nullopt;
    records.push_back(view_record(bytes.owner, rest.substr(0, size)));
    rest.remove_prefix(size);
  }
  return records;
}

std::vector<Slice> slices_of(std::span<const LogRecord> records) {
  std::vector<Slice> slices;
  for (const LogRecord& record : records) {
    Slice* last = slices.empty() ? nullptr : &slices.back();
    if (last != nullptr && last->owner == record.whole.owner && last->bytes.end() == record.whole.bytes.begin()) {
      last->bytes = View(last->bytes.begin(), record.whole.bytes.end());
    } else {
      slices.push_back(record.whole);
    }
  }
  return slices;
}

Records Tail::range(Position from, Position through, size_t bytes_enough) const {
  Records records;
  for (size_t bytes = 0; from <= through && has(from) && bytes < bytes_enough; ++from) {
    records.push_back(at(from));
    bytes += records.back().size();
  }
  return records;
}

void Tail::restart(Position next) {
  records_.clear();
  end_ = next;
  bytes_ = 0;
}

void Tail::push(LogRecord record) {
  CHECK(record.position() == end_);
  ++end_;
  bytes_ += record.size() + kOverheadBytes;
  records_.push_back(std::move(record));
}

void Tail::drop_from(Position position) {
  for (; !empty() && end_ > position; --end_) {
    bytes_ -= records_.back().size() + kOverheadBytes;
    records_.pop_back();
  }
  end_ = std::min(end_, position);
}

void Tail::shrink(size_t bytes_max, Position through) {
  while (bytes_ > bytes_max && first() <= through) {
    bytes_ -= records_.front().size() + kOverheadBytes;
    records_.pop_front();
  }
}

}  // namespace lockstep::raft
