#include "common/io/linux/socket_meter.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <atomic>
#include <deque>
#include <mutex>

#include "common/io/linux/tcp.h"
#include "common/io/socket_memory.h"

namespace lockstep::io {
namespace {

constexpr Duration kWhileChanging = 100ms;
constexpr Duration kWhileStill = 1s;
// The kernel keeps a closed socket's output until its peer takes it, or for about this long. Nothing tells which.
constexpr Duration kKeptAfterClose = 120s;

std::atomic<size_t> unsent_bytes_max = SIZE_MAX;
std::atomic<size_t> all_unsent = 0;
std::atomic<size_t> all_unread = 0;

struct Closed {
  std::chrono::steady_clock::time_point at;
  size_t unsent = 0;
};
std::mutex closed_mutex;
std::deque<Closed> closed;  // NOLINT(cert-err58-cpp)

size_t queued_bytes(int descriptor, int queue) {
  int bytes = 0;
  ioctl(descriptor, queue, &bytes);  // NOLINT(cppcoreguidelines-pro-type-vararg)
  return bytes;
}

bool change(size_t& part, size_t bytes, std::atomic<size_t>& all) {
  if (part == bytes) return false;
  all.fetch_add(bytes - std::exchange(part, bytes), std::memory_order_relaxed);  // which wraps for a decrease
  return true;
}

}  // namespace

size_t socket_memory_bytes() {
  const std::lock_guard lock(closed_mutex);
  for (; !closed.empty() && std::chrono::steady_clock::now() - closed.front().at > kKeptAfterClose; closed.pop_front())
    all_unsent -= closed.front().unsent;
  return all_unsent + all_unread;
}

void limit_unsent_bytes(size_t bytes) { unsent_bytes_max = bytes; }

bool SocketMeter::is_over_limit() {
  return all_unsent.load(std::memory_order_relaxed) > unsent_bytes_max.load(std::memory_order_relaxed);
}

SocketMeter::~SocketMeter() {
  all_unread -= unread_;
  if (unsent_ == 0) return;
  // One that was reset has dropped its output, though the count of that stays.
  change(unsent_, is_connected(descriptor_) ? queued_bytes(descriptor_, SIOCOUTQNSD) : 0, all_unsent);
  const std::lock_guard lock(closed_mutex);
  if (unsent_ > 0) closed.push_back({std::chrono::steady_clock::now(), unsent_});
}

void SocketMeter::take_pieces(bool on) {
  takes_pieces_ = on;
  park_output(descriptor_, !on);
}

void SocketMeter::on_input_left(Loop& loop) {
  if (!std::exchange(has_input_left_, true)) measure_soon(loop);
}

void SocketMeter::join_loop(Loop& loop) {
  if (unsent_ > 0 || has_input_left_) measure_soon(loop);
}

bool SocketMeter::update() {
  const bool input_changed = has_input_left_ && change(unread_, queued_bytes(descriptor_, SIOCINQ), all_unread);
  return change(unsent_, queued_bytes(descriptor_, SIOCOUTQNSD), all_unsent) || input_changed;
}

void SocketMeter::measure(Loop* loop) {
  unmeasured_ = 0;
  change(unsent_, queued_bytes(descriptor_, SIOCOUTQNSD), all_unsent);
  if (loop != nullptr && unsent_ > 0 && !(alarm_ && alarm_->pending())) measure_soon(*loop);
}

void SocketMeter::measure_soon(Loop& loop) {
  if (!alarm_) {
    alarm_ = loop.alarm([this] {
      const bool has_changed = update();
      has_input_left_ = unread_ > 0;
      if (unsent_ > 0 || unread_ > 0) alarm_->after(has_changed ? kWhileChanging : kWhileStill);
    });
  }
  alarm_->after(kWhileChanging);
}

}  // namespace lockstep::io
