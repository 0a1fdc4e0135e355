// Says which of a parent's children may go on sending a long message. The others are not read meanwhile, which bounds
// the parent's memory. It does no I/O.
//
// They go one at a time, in the order in which they began. But one that is slow or silent must not hold up the rest, so
// the next starts beside it after a moment. If there is no room for that either, a silent one is cut off.
// Time is counted in the parent's ticks, so that its own stalls are held against nobody.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace lockstep::feed {

class LongSenders {
 public:
  void on_piece(uint64_t child) {
    const auto sender = std::ranges::find(line_, child, &Sender::child);
    sender == line_.end() ? line_.push_back({child}) : void(sender->silent_ticks = 0);
    admit();
  }
  void on_end(uint64_t child) {  // of its message, or of its link
    const auto sender = std::ranges::find(line_, child, &Sender::child);
    if (sender == line_.end()) return;
    if (!must_wait(child)) --admitted_;
    line_.erase(sender);
    admit();
  }
  // Call it only while the parent reads. Returns a child that is to be cut off.
  std::optional<uint64_t> tick() {
    for (Sender& sender : admitted()) {
      ++sender.ticks;
      ++sender.silent_ticks;
    }
    admit();
    if (admitted_ < kAdmittedMax || line_.size() == admitted_) return std::nullopt;
    // Never the first, so one message gets through even if all links are very slow.
    const Sender silent = std::ranges::max(admitted().subspan(1), {}, &Sender::silent_ticks);
    return silent.silent_ticks >= kSilentTicksMax ? std::optional(silent.child) : std::nullopt;
  }

  bool must_wait(uint64_t child) const {
    return std::ranges::count(std::span(line_).subspan(admitted_), child, &Sender::child) > 0;
  }
  bool empty() const { return line_.empty(); }

 private:
  static constexpr size_t kAdmittedMax = 3;
  static constexpr int kTicksAlone = 2;
  static constexpr int kSilentTicksMax = 5;

  struct Sender {
    uint64_t child = 0;
    int ticks = 0;  // since it was admitted
    int silent_ticks = 0;
  };

  std::span<Sender> admitted() { return std::span(line_).first(admitted_); }
  void admit() {
    if (admitted_ == std::min(line_.size(), kAdmittedMax)) return;
    if (admitted_ == 0 || admitted().back().ticks >= kTicksAlone) ++admitted_;
  }

  std::vector<Sender> line_;
  size_t admitted_ = 0;  // at the front of the line
};

}  // namespace lockstep::feed
