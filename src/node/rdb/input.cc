#include "node/rdb/input.h"

#include "common/base/numbers.h"
#include "node/data/keyspace/database.h"

namespace lockstep::rdb {
namespace {

// In place of a string's length.
enum Special : uint8_t { kInteger8 = 0xc0, kInteger16, kInteger32, kCompressed };

constexpr uint64_t kExpansionMax = 88;  // three bytes of LZF repeat 264
constexpr uint64_t kExpandedBytesPerUnit = 128;
constexpr uint64_t kWalkedBytesPerUnit = 32;      // an item may take as little as two
constexpr uint64_t kOldWalkedBytesPerUnit = 128;  // before behaviour 4

[[noreturn]] void ends_early() { throw Malformed{"it ends early"}; }

// LZF is runs of literal bytes, and copies of earlier output. Returns whether it fills `out` exactly.
bool expand_lzf(View compressed, std::span<char> out) {
  size_t filled = 0;
  for (Decoder in(compressed); !in.empty();) {
    const auto control = in.fixed<uint8_t>();
    size_t count = control >> 5;
    if (count == 0) {
      const View literal = in.raw(control + 1);
      if (!in.ok() || literal.size() > out.size() - filled) return false;
      filled += literal.copy(out.data() + filled, literal.size());
      continue;
    }
    count += 2 + (count == 7 ? in.fixed<uint8_t>() : 0);
    const size_t back = ((control & 0x1f) << 8) + in.fixed<uint8_t>() + 1;
    if (!in.ok() || back > filled || count > out.size() - filled) return false;
    // A copy may overlap its source, and then repeats it. So each part can be twice as long as the one before.
    for (const size_t from = filled - back, end = filled + count; filled < end;)
      filled += View(out.data() + from, filled - from).copy(out.data() + filled, end - filled);
  }
  return filled == out.size();
}

}  // namespace

Input::Input(View bytes, uint64_t expanded_bytes_max)
    : part_(bytes), size_(bytes.size()), left_(size_), expanded_bytes_left_(expanded_bytes_max) {}

Input::Input(View bytes, const keyspace::Context& context) : Input(bytes, context.txn.limit().bytes / 2) {
  context_ = &context;
}

Input::Input(uint64_t size, Callback<View()> next) : next_(std::move(next)), size_(size), left_(size) {}

Input::~Input() {
  if (charges()) context_->txn.refund_bytes(held_bytes_);
}

bool Input::charges() const { return context_ != nullptr && context_->catalog.has(Feature::kRestoreCharged); }

Trailers Input::trailers() const {
  return context_ == nullptr || context_->catalog.has(Feature::kEitherListpackTrailer) ? Trailers::kEither
                                                                                       : Trailers::kOld;
}

Known Input::known() const { return context_ == nullptr ? Known::kAll : known_in(context_->catalog.behaviour); }

void Input::charge(uint64_t units) {
  if (charges()) context_->txn.charge(units);
}

void Input::charge_walk(View listpack) {
  if (charges())
    charge(listpack.size() /
           (context_->catalog.has(Feature::kListpackWalksRepriced) ? kWalkedBytesPerUnit : kOldWalkedBytesPerUnit));
}

void Input::will_hold(uint64_t bytes) {
  if (context_ == nullptr || bytes <= held_bytes_) return;
  const uint64_t more = bytes - std::exchange(held_bytes_, bytes);
  charges() ? context_->txn.charge_bytes(more) : context_->txn.expect_growth(more);
}

View Input::raw(size_t size) {
  if (size > left_) ends_early();
  left_ -= size;
  if (size <= part_.size() - used_) return part_.substr(std::exchange(used_, used_ + size), size);
  joined_.assign(part_.substr(used_));
  while (joined_.size() < size) {
    checksum_.process_bytes(part_.data(), part_.size());
    part_ = next_();
    if (part_.empty()) ends_early();
    used_ = std::min(part_.size(), size - joined_.size());
    joined_ += part_.substr(0, used_);
  }
  return joined_;
}

uint64_t Input::checksum() {
  checksum_.process_bytes(part_.data(), used_);
  part_.remove_prefix(std::exchange(used_, 0));
  return checksum_.checksum();
}

uint64_t Input::length() { return length_from(fixed<uint8_t>()); }

uint64_t Input::length_from(uint8_t first) {
  if (first < kLength14Bits) return first;
  if (first < kLength32Bits) return (first - kLength14Bits) << 8 | fixed<uint8_t>();
  if (first == kLength32Bits) return __builtin_bswap32(fixed<uint32_t>());
  if (first == kLength64Bits) return __builtin_bswap64(fixed<uint64_t>());
  throw Malformed{"a length is in no known form"};
}

View Input::string(Bytes& storage) {
  switch (const auto first = fixed<uint8_t>()) {
    case kInteger8:
      return storage = IntegerText(fixed<int8_t>()).view();
    case kInteger16:
      return storage = IntegerText(fixed<int16_t>()).view();
    case kInteger32:
      return storage = IntegerText(fixed<int32_t>()).view();
    case kCompressed:
      expand(storage);
      return storage;
    default:
      return storage = raw(length_from(first));
  }
}

void Input::count_expansion(uint64_t bytes) {
  if (bytes > expanded_bytes_left_) throw cache::OverWorkLimit{};
  expanded_bytes_left_ -= bytes;
}

void Input::expand(Bytes& out) {
  const uint64_t compressed_bytes = length();
  const uint64_t bytes = length();
  const View compressed = raw(compressed_bytes);
  if (bytes > compressed.size() * kExpansionMax) throw Malformed{"a compressed string is damaged"};
  count_expansion(bytes);
  charge(bytes / kExpandedBytesPerUnit);
  will_hold(bytes);
  out.resize(bytes);
  if (!expand_lzf(compressed, out)) throw Malformed{"a compressed string is damaged"};
}

}  // namespace lockstep::rdb
