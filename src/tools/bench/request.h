// Writes commands straight into a socket's buffer, and counts them.
#pragma once

#include <fmt/format.h>

#include <concepts>

#include "tools/bench/dataset.h"

namespace lockstep::bench {

class Request {
 public:
  explicit Request(Bytes& out) : out_(out) {}

  template <typename... Args>
  void command(const Args&... args) {
    begin(sizeof...(args));
    (add(args), ...);
  }

  // A command in steps: `begin`, then `add` that many times.
  void begin(size_t arguments) {
    ++commands_;
    header('*', arguments);
  }
  void add(View text) { std::memcpy(bulk(text.size()), text.data(), text.size()); }
  void add(const Value& value) { value.write_to(bulk(value.size)); }
  void add(std::integral auto number) {
    const fmt::format_int digits(number);
    add(View(digits.data(), digits.size()));
  }
  void add(const Name& name) {
    const fmt::format_int digits(name.number);
    char* const at = bulk(name.prefix.size() + digits.size());
    std::copy_n(digits.data(), digits.size(), std::copy(name.prefix.begin(), name.prefix.end(), at));
  }

  uint32_t commands() const { return commands_; }

 private:
  // Returns where the `payload_bytes` after the header begin.
  char* header(char type, size_t number, size_t payload_bytes = 0) {
    const fmt::format_int digits(number);
    const size_t before = out_.size();
    out_.resize(before + digits.size() + 3 + payload_bytes);
    out_[before] = type;
    return std::copy_n("\r\n", 2, std::copy_n(digits.data(), digits.size(), &out_[before + 1]));
  }
  char* bulk(size_t size) {
    char* const at = header('$', size, size + 2);
    std::copy_n("\r\n", 2, at + size);
    return at;
  }

  Bytes& out_;
  uint32_t commands_ = 0;
};

}  // namespace lockstep::bench
