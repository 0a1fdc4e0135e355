#include "tools/transfer/errand.h"

#include <csignal>

#include "common/base/logging.h"

namespace lockstep::transfer {
namespace {

constexpr Duration kTick = 50ms;
constexpr Duration kBetweenLines = 2s;

}  // namespace

Errand::Errand(io::System& system)
    : system_(system),
      tick_(env().loop.alarm([this] { wake(); })),
      next_turn_(now()),
      next_line_(now() + kBetweenLines) {
  for (const int signal : {SIGINT, SIGTERM}) {
    system.on_signal(signal, [this] {
      ++signals_;
      wake();
    });
  }
}

Status Errand::run(io::System& system, Visitor<void(Errand&)> steps) {
  Errand errand(system);
  try {
    steps(errand);
  } catch (const Failed& failed) {
    return failed.cause;
  }
  return {};
}

void Errand::wait(Visitor<bool()> done) {
  while (!done()) {
    if (!tick_->pending()) tick_->after(kTick);
    if (system_.run() != 0) fail("the data could not be written, for the reason above");
    if (signals_ > signals_allowed_) throw Failed{absl::CancelledError("interrupted")};
  }
}

void Errand::sleep(Duration time) {
  const Instant end = now() + time;
  tick_->after(std::min(time, kTick));
  bool turned = false;
  wait([&] { return std::exchange(turned, true) && now() >= end; });
}

void Errand::progress(Visitor<Bytes()> line) {
  if (now() < next_turn_) return;
  sleep(0s);
  next_turn_ = now() + kTick / 5;
  if (now() < next_line_) return;
  next_line_ = now() + kBetweenLines;
  if (Bytes text = line(); text != last_line_) log_info("{}", last_line_ = std::move(text));
}

}  // namespace lockstep::transfer
