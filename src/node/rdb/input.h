// The numbers and strings of an RDB file or payload. Safe on any input: each call may throw Malformed.
#pragma once

#include "common/base/codec.h"
#include "node/rdb/format.h"
#include "node/rdb/packed.h"

namespace lockstep::keyspace {
struct Context;
}

namespace lockstep::rdb {

class Input {
 public:
  // Compressed strings may come to `expanded_bytes_max` in all; past that it throws OverWorkLimit.
  Input(View bytes, uint64_t expanded_bytes_max);
  // Of a command, which is charged for what is made of them.
  Input(View bytes, const keyspace::Context& context);
  // `next` gives the next part of the `size` bytes, which lasts until its next call.
  Input(uint64_t size, Callback<View()> next);
  ~Input();
  Input(const Input&) = delete;
  Input& operator=(const Input&) = delete;

  View raw(size_t size);  // lasts until the next call
  template <typename T>
  T fixed() {
    return load<T>(raw(sizeof(T)).data());
  }
  uint64_t length();
  View string(Bytes& storage);           // replaces what `storage` holds, and gives that
  void count_expansion(uint64_t bytes);  // for memory that the caller makes of little input
  void charge(uint64_t units);           // for work that may come to nothing, and so never reaches the sink
  void charge_walk(View listpack);       // for going through all its items
  void will_hold(uint64_t bytes);        // before taking so much memory for a while

  Trailers trailers() const;
  Known known() const;
  uint64_t offset() const { return size_ - left_; }
  uint64_t left() const { return left_; }
  uint64_t checksum();  // of all before `offset`, when the input comes in parts

 private:
  uint64_t length_from(uint8_t first);
  void expand(Bytes& out);

  bool charges() const;

  const keyspace::Context* context_ = nullptr;
  uint64_t held_bytes_ = 0;  // the most at once
  Callback<View()> next_;
  View part_;
  size_t used_ = 0;  // of the part
  uint64_t size_;
  uint64_t left_;
  uint64_t expanded_bytes_left_ = UINT64_MAX;
  Bytes joined_;  // what straddles parts
  Checksum checksum_;
};

}  // namespace lockstep::rdb
