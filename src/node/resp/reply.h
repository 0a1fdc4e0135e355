// Writes one reply in RESP2, RESP3, both (to be stored for ONCE) or neither (on a node that owes no reply).
// Commands say what shape a reply has and never ask which protocol is spoken.
#pragma once

#include <array>
#include <optional>
#include <span>

#include "common/base/bytes.h"

namespace lockstep::resp {

using Args = std::span<const View>;  // a command, its name first

enum class Protocol : uint8_t { kResp2 = 2, kResp3 = 3 };

// A double as Redis 7.2 prints it: the shortest digits that read back the same, "inf", "-inf" or "nan".
class RealText {
 public:
  explicit RealText(double value);
  View view() const { return {text_.data(), size_}; }

 private:
  std::array<char, 40> text_;
  size_t size_ = 0;
};

class Reply {
 public:
  Reply(Bytes* resp2, Bytes* resp3) : resp2_(resp2), resp3_(resp3) {}  // appends to each that is not null
  Reply(Bytes& out, Protocol protocol)
      : Reply(protocol == Protocol::kResp2 ? &out : nullptr, protocol == Protocol::kResp3 ? &out : nullptr) {}

  void ok();
  void status(View text);  // line breaks become spaces, here and in errors
  void error(View text);   // starts with its code: "ERR ..."
  void integer(int64_t value);
  void bulk(View bytes);
  void joined_bulk(std::span<const View> parts);
  // The same a part at a time, so that the start can be sent before the end is read. `write` gives all `bytes` to
  // `add`.
  void bulk_in_parts(size_t bytes, Visitor<void(Visitor<void(View part)> add)> write);
  void real(double value);  // RESP2: a bulk string
  void boolean(bool value);
  void big_number(View digits);
  void verbatim(View text, View format = "txt");
  void null();
  void null_array();

  // Each is followed by its contents.
  void array(size_t items);
  void set(size_t items);
  void push(size_t items);
  void map(size_t pairs);
  void pairs(size_t pairs);  // RESP2: one flat array; RESP3: an array of arrays. Start each pair with `pair`
  void pair();
  void keyed(size_t pairs);  // RESP2: an array of arrays; RESP3: a map. Start each pair with `keyed_pair`
  void keyed_pair();

  void raw(View resp2, View resp3);     // an earlier reply, again
  void take(Bytes resp2, Bytes resp3);  // the same, with no copy if it is large

  // For a reply in both protocols that is stored only if it has at most `bytes` in RESP2, and is then passed on to
  // `heir`. While it is longer, it is written only in the heir's protocol, if that has one. Nothing may use `since`.
  void narrow_past(size_t bytes, const Reply& heir);

  struct Mark {
    size_t resp2 = 0;
    size_t resp3 = 0;
  };
  Mark mark() const {
    return {resp2_ != nullptr ? resp2_->size() : narrowed_at_.resp2,
            resp3_ != nullptr ? resp3_->size() : narrowed_at_.resp3};
  }
  std::pair<View, View> since(Mark mark) const {  // in RESP2 and RESP3
    return {resp2_ != nullptr ? View(*resp2_).substr(mark.resp2) : View(),
            resp3_ != nullptr ? View(*resp3_).substr(mark.resp3) : View()};
  }
  void rewind(Mark mark);  // gives back no weight
  void free_rewound();     // the memory that held it, if that was much
  // For a count that is known last: `insert_at(gap, [&](Reply& head) { head.array(n); })`.
  struct Gap {
    Mark mark;
  };
  Gap leave_gap() {
    has_gap_ = true;
    return {mark()};
  }
  void insert_at(Gap gap, Visitor<void(Reply&)> write);
  bool has_gap() const { return has_gap_; }  // or has had one, so what is written so far may yet change

  // A reply's weight is its strings' bytes plus 16 an item, the same whatever is or is not written. Past the limit a
  // call throws TooHeavy. There is none at first.
  struct TooHeavy {};
  // `growing`, if given, is told of each addition to a reply that is written and already large.
  using Growing = Callback<void(size_t bytes)>;
  uint64_t room() const { return room_; }
  void limit_weight(uint64_t bytes, Growing* growing = nullptr) {
    constexpr uint64_t kQuietBytes = 256 * kKiB;
    room_ = bytes;
    growing_ = growing;
    quiet_room_ =
        growing != nullptr && (resp2_ != nullptr || resp3_ != nullptr) ? bytes - std::min(bytes, kQuietBytes) : 0;
  }
  void expect_long() { quiet_room_ = quiet_room_ > 0 ? room_ : 0; }  // it counts as large from here on

 private:
  friend class Bulks;
  static constexpr size_t kItemWeight = 16;

  struct Buffers {
    Bytes* resp2 = nullptr;
    Bytes* resp3 = nullptr;
  };
  struct Narrowing {
    size_t past_bytes = 0;
    Buffers wide;
    Buffers narrow;
  };

  void write_to(Buffers buffers, Mark narrowed_at);
  void weigh(size_t bytes);
  bool weigh_quietly(size_t bytes) {  // does nothing, and returns false, if there is more to do than to count
    if (room_ < quiet_room_ + bytes + kItemWeight) return false;
    room_ -= bytes + kItemWeight;
    return true;
  }
  void text(View resp2, View resp3);
  void header(char resp2, size_t items2, char resp3, size_t items3);
  void line(char type, View text);

  Bytes* resp2_;
  Bytes* resp3_;
  uint64_t room_ = UINT64_MAX;
  uint64_t quiet_room_ = 0;
  Growing* growing_ = nullptr;
  size_t rewound_bytes_ = 0;
  bool has_gap_ = false;
  std::optional<Narrowing> narrowing_;
  Mark narrowed_at_;  // zeros unless it is narrow now
};

}  // namespace lockstep::resp
