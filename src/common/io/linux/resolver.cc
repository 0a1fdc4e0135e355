#include "common/io/linux/resolver.h"

#include <thread>

namespace lockstep::io {

Resolver::Resolver(EventLoop& loop, BlockingLookup look_up) : loop_(loop), look_up_(std::move(look_up)) {
  owner_->resolver = this;
}

Resolver::~Resolver() {
  const std::lock_guard lock(owner_->mutex);
  owner_->resolver = nullptr;
}

void Resolver::find(const Address& address, Callback<void(const Answer&)> done) {
  auto& askers = askers_[address.text()];
  askers.push_back(std::move(done));
  if (askers.size() == 1) start_look_up(address);
}

void Resolver::start_look_up(const Address& address) {
  std::thread([address, look_up = look_up_, owner = owner_] {
    std::unique_lock lock(owner->mutex);
    if (owner->resolver == nullptr) return;
    owner->resolver->loop_.free_new_thread();
    lock.unlock();
    Answer answer = look_up(address);
    lock.lock();
    if (owner->resolver == nullptr) return;
    owner->resolver->loop_.post([address, owner, answer = std::move(answer)] {
      if (owner->resolver != nullptr) owner->resolver->tell_askers(address, answer);
    });
  }).detach();
}

void Resolver::tell_askers(const Address& address, const Answer& answer) {
  const auto askers = askers_.extract(address.text());
  for (auto& asker : askers.mapped()) asker(answer);
}

}  // namespace lockstep::io
