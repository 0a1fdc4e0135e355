#include "node/rdb/packed.h"

#include "common/base/codec.h"
#include "common/base/numbers.h"
#include "common/base/serial.h"
#include "node/rdb/format.h"

namespace lockstep::rdb {
namespace {

using Visit = Visitor<void(View item)>;

constexpr uint8_t kEnd = 0xff;
constexpr uint8_t kLongForm = 0xfe;          // of a length in a ziplist or zipmap: four bytes follow
constexpr uint16_t kUncounted = UINT16_MAX;  // in place of a count that is too large

void expect(bool condition) {
  if (!condition) throw Malformed{"a packed collection is damaged"};
}

int64_t read_number(Decoder& in, size_t bytes) {
  uint64_t bits = 0;
  in.raw(bytes).copy(reinterpret_cast<char*>(&bits), bytes);
  const size_t unused = 64 - 8 * bytes;
  return static_cast<int64_t>(bits << unused) >> unused;
}

// An item is a View, or an int64_t that stands for its digits. Writing those out is most of the cost of a walk.
auto as_text(auto visit) {
  return Cases{[=](View text) { visit(text); }, [=](int64_t number) { visit(IntegerText(number).view()); }};
}

size_t trailer_bytes(size_t item_bytes) {
  constexpr std::array<size_t, 4> kLargest = {127, 16382, 2097150, 268435454};
  return 1 + std::ranges::count_if(kLargest, [&](size_t largest) { return item_bytes > largest; });
}

// The byte that an old trailer has too many is a leading zero.
size_t trailer_bytes(Trailers trailers, size_t item_bytes, View rest) {
  if (item_bytes < 0x80) return 1;
  const bool is_short = trailers == Trailers::kEither && rest.starts_with('\x7f');
  return trailer_bytes(is_short ? item_bytes - 1 : item_bytes);
}

// A call would keep the decoder out of registers.
[[gnu::always_inline]] inline void listpack_item(Trailers trailers, uint8_t first, Decoder& in, auto visit) {
  const size_t before = in.rest().size() + 1;
  if (first < 0x80) {
    visit(int64_t{first});
  } else if (first < 0xc0) {
    visit(in.raw(first & 0x3f));
  } else if (first < 0xe0) {
    const int64_t bits = (first & 0x1f) << 8 | in.fixed<uint8_t>();
    visit(bits < 0x1000 ? bits : bits - 0x2000);
  } else if (first < 0xf0) {
    visit(in.raw((first & 0x0f) << 8 | in.fixed<uint8_t>()));
  } else if (first == 0xf0) {
    visit(in.raw(in.fixed<uint32_t>()));
  } else {
    expect(first <= 0xf4);
    visit(read_number(in, first == 0xf4 ? 8 : first - 0xf1 + 2));
  }
  in.raw(trailer_bytes(trailers, before - in.rest().size(), in.rest()));
}

void ziplist_item(uint8_t previous_size, Decoder& in, auto visit) {
  constexpr View kNumberForms = "\xfe\xc0\xf0\xd0";  // of one to four bytes
  if (previous_size == kLongForm) in.raw(4);
  const auto first = in.fixed<uint8_t>();
  if (first < 0x40) {
    visit(in.raw(first));
  } else if (first < 0x80) {
    visit(in.raw((first & 0x3f) << 8 | in.fixed<uint8_t>()));
  } else if (first < 0xc0) {
    visit(in.raw(__builtin_bswap32(in.fixed<uint32_t>())));
  } else if (first > 0xf0 && first < 0xfe) {
    visit(int64_t{first - 0xf1});
  } else {
    const size_t form = kNumberForms.find(static_cast<char>(first));
    expect(form != View::npos || first == 0xe0);
    visit(read_number(in, first == 0xe0 ? 8 : form + 1));
  }
}

void zipmap_pair(uint8_t first, Decoder& in, auto visit) {
  const auto length = [&](uint8_t byte) { return byte == kLongForm ? in.fixed<uint32_t>() : byte; };
  visit(in.raw(length(first)));
  const size_t value_bytes = length(in.fixed<uint8_t>());
  const auto unused = in.fixed<uint8_t>();
  visit(in.raw(value_bytes));
  in.raw(unused);
}

void each_item(Packing packing, Trailers trailers, View packed, auto visit) {
  Decoder in(packed);
  if (packing == Packing::kIntset) {
    const uint64_t width = in.fixed<uint32_t>();
    const uint64_t count = in.fixed<uint32_t>();
    expect(in.ok() && (width == 2 || width == 4 || width == 8) && count * width == in.rest().size());
    while (!in.empty()) visit(read_number(in, width));
    return;
  }
  uint16_t declared = kUncounted;
  if (packing == Packing::kZipmap) {
    in.raw(1);
  } else {
    expect(in.fixed<uint32_t>() == packed.size());
    if (packing == Packing::kZiplist) in.raw(4);  // where its last item is
    declared = in.fixed<uint16_t>();
  }
  size_t count = 0;
  for (auto first = in.fixed<uint8_t>(); in.ok() && first != kEnd; first = in.fixed<uint8_t>(), ++count) {
    if (packing == Packing::kListpack) {
      listpack_item(trailers, first, in, visit);
    } else {
      packing == Packing::kZiplist ? ziplist_item(first, in, visit) : zipmap_pair(first, in, visit);
    }
  }
  expect(in.finished() && (declared == kUncounted || declared == count));
}

}  // namespace

void unpack(Packing packing, Trailers trailers, View packed, Visit visit) {
  each_item(packing, trailers, packed, as_text(visit));
}

ListpackReader::ListpackReader(Trailers trailers, View listpack) : trailers_(trailers), in_(listpack) {
  each_item(Packing::kListpack, trailers, listpack, [](auto /*item*/) {});
  in_.raw(sizeof(uint32_t) + sizeof(uint16_t));
}

void ListpackReader::next(Visit visit) {
  expect(more());
  listpack_item(trailers_, in_.fixed<uint8_t>(), in_, as_text(visit));
}

std::optional<int64_t> ListpackReader::next_number() {
  expect(more());
  std::optional<int64_t> found;
  listpack_item(trailers_, in_.fixed<uint8_t>(), in_,
                Cases{[&](View text) { found = parse_integer(text); }, [&](int64_t number) { found = number; }});
  return found;
}

uint64_t ListpackReader::skip(uint64_t items) {
  uint64_t bytes = 0;
  Decoder in = in_;
  for (; items > 0; --items) {
    expect(in.rest().size() > 1);
    listpack_item(trailers_, in.fixed<uint8_t>(), in, as_text([&](View text) { bytes += text.size(); }));
  }
  in_ = in;
  return bytes;
}

void ListpackBuilder::add(View text) {
  constexpr size_t kFramingBytesMax = 32;
  const size_t start = items_.size();
  items_.reserve(start + text.size() + kFramingBytesMax);  // or what follows a long one would have it copied
  if (text.size() < 0x40) {
    Encoder(items_).fixed<uint8_t>(0x80 | text.size());
  } else {
    Encoder(items_).fixed<uint8_t>(0xf0).fixed<uint32_t>(text.size());
  }
  items_ += text;
  end_item(start);
}

void ListpackBuilder::add(int64_t number) {
  const size_t start = items_.size();
  if (number >= 0 && number < 0x80) {
    Encoder(items_).fixed<uint8_t>(number);
  } else if (number == static_cast<int16_t>(number)) {
    Encoder(items_).fixed<uint8_t>(0xf1).fixed<int16_t>(number);
  } else {
    Encoder(items_).fixed<uint8_t>(0xf4).fixed(number);
  }
  end_item(start);
}

void ListpackBuilder::end_item(size_t start) {
  const size_t size = items_.size() - start;
  const size_t bytes = trailer_bytes(size);
  for (size_t i = 0; i < bytes; ++i)
    items_ += static_cast<char>((size >> 7 * (bytes - 1 - i) & 0x7f) | (i == 0 ? 0 : 0x80));
  ++count_;
}

void ListpackBuilder::finish(const ListpackBuilder& rest, Visitor<void(size_t bytes)> begin, Visit put) const {
  constexpr size_t kFrameBytes = 7;
  const size_t size = bytes() + rest.bytes() + kFrameBytes;
  begin(size);
  Bytes header;
  Encoder(header).fixed<uint32_t>(size).fixed<uint16_t>(std::min<size_t>(count_ + rest.count_, kUncounted));
  for (const View part : {View(header), View(items_), View(rest.items_), bytes_of(kEnd)}) put(part);
}

}  // namespace lockstep::rdb
