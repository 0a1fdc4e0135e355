#include "node/resp/reply.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <cstring>

namespace lockstep::resp {
namespace {

constexpr size_t kHeaderBytesMax = 24;  // a type, a 64-bit number and a line end

char* put(char* at, View text) { return std::copy(text.begin(), text.end(), at); }

[[gnu::always_inline]] inline char* put_header(char* at, char type, int64_t number) {
  *at++ = type;
  if (number < 0 || number >= 1000) return put(std::to_chars(at, at + 20, number).ptr, "\r\n");
  const auto small = static_cast<uint32_t>(number);
  if (small >= 100) *at++ = static_cast<char>('0' + (small / 100));
  if (small >= 10) *at++ = static_cast<char>('0' + (small / 10 % 10));
  *at++ = static_cast<char>('0' + (small % 10));
  return put(at, "\r\n");
}

// As `put`, in a few moves of fixed sizes, which may overlap. For a short text, a call would cost more than those.
char* put_short(char* at, View text) {
  const size_t size = text.size();
  const auto move = [&](size_t offset, size_t bytes) { std::memcpy(at + offset, text.data() + offset, bytes); };
  if (size > 32) return put(at, text);
  if (size >= 16) {
    move(0, 16);
    move(size - 16, 16);
  } else if (size >= 8) {
    move(0, 8);
    move(size - 8, 8);
  } else if (size >= 4) {
    move(0, 4);
    move(size - 4, 4);
  } else if (size > 0) {
    move(0, 1);
    move(size / 2, 1);
    move(size - 1, 1);
  }
  return at + size;
}

void append_header(Bytes* out, char type, int64_t number) {
  if (out == nullptr) return;
  std::array<char, kHeaderBytesMax> header;
  out->append(header.data(), put_header(header.data(), type, number) - header.data());
}

void append_parts(Bytes* out, std::span<const View> parts, size_t bytes) {
  if (out == nullptr) return;
  // Grown once: left to itself, the line end after a huge value would double the buffer.
  const size_t needed = out->size() + kHeaderBytesMax + bytes + 2;
  if (needed > out->capacity()) out->reserve(needed + needed / 64);
  append_header(out, '$', static_cast<int64_t>(bytes));
  for (const View part : parts) out->append(part);
  out->push_back('\r');
  out->push_back('\n');
}

void append_bulk(Bytes* out, View bytes) {
  if (out == nullptr) return;
  // One append of a short string that was put together on the stack costs less than three.
  constexpr size_t kShortBytes = 96;
  if (bytes.size() > kShortBytes) return append_parts(out, {&bytes, 1}, bytes.size());
  std::array<char, kHeaderBytesMax + kShortBytes + 2> stack;
  char* end = put_header(stack.data(), '$', static_cast<int64_t>(bytes.size()));
  out->append(stack.data(), put(put_short(end, bytes), "\r\n") - stack.data());
}

void append_line(Bytes* out, char type, View text) {
  if (out == nullptr) return;
  out->push_back(type);
  out->append(text).append("\r\n", 2);
}

// Lays out `digits` times ten to the `scale`, choosing between plain and scientific notation as Redis does.
char* put_decimal(char* at, View digits, int scale) {
  const int count = static_cast<int>(digits.size());
  const int exponent = scale + count - 1;
  if (scale >= 0 && exponent < count + 7) return std::fill_n(put(at, digits), scale, '0');
  if (scale < 0 && (scale > -7 || std::abs(exponent) < 4)) {
    const int whole = count + scale;
    if (whole <= 0) return put(std::fill_n(put(at, "0."), -whole, '0'), digits);
    return put(put(put(at, digits.substr(0, whole)), "."), digits.substr(whole));
  }
  *at++ = digits.front();
  if (count > 1) at = put(put(at, "."), digits.substr(1));
  at = put(at, exponent < 0 ? "e-" : "e+");
  return std::to_chars(at, at + 3, std::abs(exponent)).ptr;
}

char* put_real(char* at, double value) {
  if (std::isnan(value)) return put(at, "nan");
  if (std::signbit(value)) *at++ = '-';
  value = std::abs(value);
  if (std::isinf(value)) return put(at, "inf");
  if (value <= 0x1.0p62) {
    const auto whole = static_cast<int64_t>(value);
    if (static_cast<double>(whole) == value) return std::to_chars(at, at + 20, whole).ptr;
  }
  std::array<char, 32> shortest;  // "d.ddde+xx", or "de+xx"
  char* const end = std::to_chars(shortest.begin(), shortest.end(), value, std::chars_format::scientific).ptr;
  char* const mark = std::find(shortest.data(), end, 'e');
  int exponent = 0;
  std::from_chars(mark + (mark[1] == '+' ? 2 : 1), end, exponent);
  const View digits(shortest.data(), std::remove(shortest.data(), mark, '.'));
  return put_decimal(at, digits, exponent + 1 - static_cast<int>(digits.size()));
}

}  // namespace

RealText::RealText(double value) { size_ = put_real(text_.data(), value) - text_.data(); }

void Reply::weigh(size_t bytes) {
  if (bytes + kItemWeight > room_) throw TooHeavy{};
  room_ -= bytes + kItemWeight;
  if (room_ >= quiet_room_) return;
  if (narrowing_ && narrowed_at_.resp2 == 0 && resp2_->size() > narrowing_->past_bytes)
    write_to(narrowing_->narrow, mark());
  if (resp2_ == nullptr && resp3_ == nullptr) return;
  // A large buffer that is about to be copied counts by half, since the listener allows for twice what it is told.
  constexpr size_t kFramingBytesMax = 64;
  Bytes& buffer = resp2_ != nullptr ? *resp2_ : *resp3_;
  const auto must_move = [&] {
    return buffer.size() > 4 * kMiB && buffer.size() + bytes + kFramingBytesMax > buffer.capacity();
  };
  (*growing_)(bytes + kItemWeight + (must_move() ? buffer.size() / 2 : 0));
  if (must_move()) buffer.reserve(std::max(2 * buffer.capacity(), buffer.size() + bytes + kFramingBytesMax));
}

void Reply::text(View resp2, View resp3) {
  if (resp2_ != nullptr) resp2_->append(resp2);
  if (resp3_ != nullptr) resp3_->append(resp3);
}

void Reply::header(char resp2, size_t items2, char resp3, size_t items3) {
  weigh(0);
  append_header(resp2_, resp2, static_cast<int64_t>(items2));
  append_header(resp3_, resp3, static_cast<int64_t>(items3));
}

void Reply::line(char type, View text) {
  weigh(text.size());
  for (Bytes* out : {resp2_, resp3_}) {
    if (out == nullptr) continue;
    append_line(out, type, text);
    const auto end = out->end() - 2;
    std::replace_if(end - std::ssize(text), end, [](char c) { return c == '\r' || c == '\n'; }, ' ');
  }
}

void Reply::ok() {
  weigh(2);
  text("+OK\r\n", "+OK\r\n");
}

void Reply::status(View text) { line('+', text); }
void Reply::error(View text) { line('-', text); }

void Reply::integer(int64_t value) {
  weigh(0);
  append_header(resp2_, ':', value);
  append_header(resp3_, ':', value);
}

void Reply::bulk(View bytes) {
  weigh(bytes.size());
  append_bulk(resp2_, bytes);
  append_bulk(resp3_, bytes);
}

void Reply::joined_bulk(std::span<const View> parts) {
  if (parts.size() == 1) return bulk(parts[0]);
  size_t bytes = 0;
  for (const View part : parts) bytes += part.size();
  weigh(bytes);
  append_parts(resp2_, parts, bytes);
  append_parts(resp3_, parts, bytes);
}

void Reply::bulk_in_parts(size_t bytes, Visitor<void(Visitor<void(View part)> add)> write) {
  header('$', bytes, '$', bytes);
  write([&](View part) {
    weigh(part.size());
    text(part, part);
  });
  text("\r\n", "\r\n");
}

void Reply::real(double value) {
  weigh(sizeof value);
  if (resp2_ == nullptr && resp3_ == nullptr) return;
  const RealText digits(value);
  append_bulk(resp2_, digits.view());
  append_line(resp3_, ',', digits.view());
}

void Reply::boolean(bool value) {
  weigh(0);
  text(value ? ":1\r\n" : ":0\r\n", value ? "#t\r\n" : "#f\r\n");
}

void Reply::big_number(View digits) {
  weigh(digits.size());
  append_bulk(resp2_, digits);
  append_line(resp3_, '(', digits);
}

void Reply::verbatim(View text, View format) {
  weigh(text.size());
  append_bulk(resp2_, text);
  if (resp3_ == nullptr) return;
  Bytes prefix(format);
  prefix.resize(3, ' ');
  append_header(resp3_, '=', std::ssize(text) + 4);
  resp3_->append(prefix).append(":").append(text).append("\r\n");
}

void Reply::null() {
  weigh(0);
  text("$-1\r\n", "_\r\n");
}

void Reply::null_array() {
  weigh(0);
  text("*-1\r\n", "_\r\n");
}

void Reply::array(size_t items) { header('*', items, '*', items); }
void Reply::set(size_t items) { header('*', items, '~', items); }
void Reply::push(size_t items) { header('*', items, '>', items); }
void Reply::map(size_t pairs) { header('*', 2 * pairs, '%', pairs); }
void Reply::pairs(size_t pairs) { header('*', 2 * pairs, '*', pairs); }
void Reply::keyed(size_t pairs) { header('*', pairs, '%', pairs); }

void Reply::pair() {
  if (resp3_ != nullptr) resp3_->append("*2\r\n");
}

void Reply::keyed_pair() {
  if (resp2_ != nullptr) resp2_->append("*2\r\n");
}

void Reply::raw(View resp2, View resp3) {
  weigh(std::max(resp2.size(), resp3.size()));
  text(resp2, resp3);
}

void Reply::take(Bytes resp2, Bytes resp3) {
  weigh(std::max(resp2.size(), resp3.size()));
  for (const auto& [out, bytes] : {std::pair(resp2_, &resp2), std::pair(resp3_, &resp3)}) {
    if (out == nullptr) continue;
    out->empty() && bytes->size() > out->capacity() ? out->swap(*bytes) : void(out->append(*bytes));
  }
}

void Reply::narrow_past(size_t bytes, const Reply& heir) {
  narrowing_ = Narrowing{
      bytes, {resp2_, resp3_}, {heir.resp2_ != nullptr ? resp2_ : nullptr, heir.resp3_ != nullptr ? resp3_ : nullptr}};
}

void Reply::write_to(Buffers buffers, Mark narrowed_at) {
  resp2_ = buffers.resp2;
  resp3_ = buffers.resp3;
  narrowed_at_ = narrowed_at;
}

void Reply::free_rewound() {
  constexpr size_t kKeptBytes = 16 * kKiB;
  if (std::exchange(rewound_bytes_, 0) <= kKeptBytes) return;
  if (resp2_ != nullptr) resp2_->shrink_to_fit();
  if (resp3_ != nullptr) resp3_->shrink_to_fit();
}

void Reply::rewind(Mark mark) {
  const Mark end = this->mark();
  rewound_bytes_ += (end.resp2 - mark.resp2) + (end.resp3 - mark.resp3);
  if (mark.resp2 < narrowed_at_.resp2) write_to(narrowing_->wide, {});  // both are whole up to there
  if (resp2_ != nullptr) resp2_->resize(mark.resp2);
  if (resp3_ != nullptr) resp3_->resize(mark.resp3);
}

void Reply::insert_at(Gap gap, Visitor<void(Reply&)> write) {
  const Mark mark = gap.mark;
  Bytes resp2;
  Bytes resp3;
  Reply head(resp2_ != nullptr ? &resp2 : nullptr, resp3_ != nullptr ? &resp3 : nullptr);
  head.room_ = room_;
  write(head);
  room_ = head.room_;
  if (resp2_ != nullptr) resp2_->insert(mark.resp2, resp2);
  if (resp3_ != nullptr) resp3_->insert(mark.resp3, resp3);
}

}  // namespace lockstep::resp
