#include "log/feed/shortcut.h"

namespace lockstep::feed {
namespace {

constexpr Duration kIdleAskInterval = 1s;
constexpr Duration kRedialSoonest = 1s;
constexpr Duration kRedialLatest = 64s;

}  // namespace

void Shortcut::aim(const Address& target) {
  if (target != target_) {
    if (uplink_) on_lost(*uplink_, {});
    target_ = target;
    dial_at_ = {};
    dial_wait_ = {};
  }
  if (uplink_ || target.empty() || self_.loop.now() < dial_at_) return;
  uplink_ = std::make_unique<Uplink>(self_.loop, self_.endpoint, target,
                                     Attach{.address = self_.caller.address, .up_only = true},
                                     static_cast<Uplink::Listener&>(*this));
}

void Shortcut::watch(bool suspect) {
  if (uplink_ && uplink_->failing()) return on_lost(*uplink_, {});
  if (get() == nullptr || (!suspect && self_.loop.now() < asked_at_ + kIdleAskInterval)) return;
  asked_at_ = self_.loop.now();
  uplink_->ask(false);  // a link that owes an answer can be seen to fail
}

void Shortcut::on_lost(Uplink& /*uplink*/, const Address& /*redirect*/) {
  dial_wait_ = std::clamp(2 * dial_wait_, kRedialSoonest, kRedialLatest);
  dial_at_ = self_.loop.now() + dial_wait_;
  if (const auto lost = std::move(uplink_); lost->attached()) changed_();
}

}  // namespace lockstep::feed
