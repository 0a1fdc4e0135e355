// Many bulk strings in a row, such as a collection's elements. Short ones are framed on the stack and appended
// together, which takes half the time of a `Reply::bulk` for each. The bytes and the weight are the same.
#pragma once

#include <cstring>

#include "node/resp/reply.h"

namespace lockstep::resp {

class Bulks {
 public:
  // Meanwhile nothing else may write to the reply. If `give` throws, the reply may lack the last strings.
  static void write(Reply& reply, auto give) {
    Bulks bulks(reply);
    give(bulks);
    bulks.flush();
  }

  void add(View bytes) {
    const size_t size = bytes.size();
    if (size > kShortBytesMax || size_ > kFlushedBytes || !reply_.weigh_quietly(size)) [[unlikely]]
      return add_apart(bytes);
    const Header& header = kHeaders[size];
    char* const start = framed_.data() + size_;
    char* const contents = start + (size < 10 ? 4 : 5);
    size_ = contents + size + 2 - framed_.data();
    std::memcpy(start, header.data(), header.size());
    std::memcpy(contents + size, "\r\n", 2);  // NOLINT(bugprone-not-null-terminated-result)
    std::ranges::copy(bytes, contents);
  }

 private:
  static constexpr size_t kShortBytesMax = 99;  // its length has two digits
  static constexpr size_t kFramingBytesMax = 7;
  static constexpr size_t kFlushedBytes = 2 * kKiB;

  using Header = std::array<char, 5>;
  static constexpr std::array<Header, kShortBytesMax + 1> kHeaders = [] {
    std::array<Header, kShortBytesMax + 1> headers{};
    for (size_t size = 0; size < headers.size(); ++size) {
      const auto tens = static_cast<char>('0' + (size / 10));
      const auto ones = static_cast<char>('0' + (size % 10));
      headers[size] = size < 10 ? Header{'$', ones, '\r', '\n'} : Header{'$', tens, ones, '\r', '\n'};
    }
    return headers;
  }();

  explicit Bulks(Reply& reply) : reply_(reply) {}  // NOLINT(cppcoreguidelines-pro-type-member-init)

  [[gnu::noinline]] void add_apart(View bytes) {
    flush();
    reply_.bulk(bytes);
  }
  void flush() {
    if (const View framed(framed_.data(), std::exchange(size_, 0)); !framed.empty()) reply_.text(framed, framed);
  }

  Reply& reply_;
  size_t size_ = 0;
  std::array<char, kFlushedBytes + kShortBytesMax + kFramingBytesMax> framed_;
};

}  // namespace lockstep::resp
