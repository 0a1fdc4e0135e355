#include "common/io/linux/resolver.h"

#include <thread>

namespace lockstep::io {
namespace {

constexpr Duration kPatience = 100ms;  // well within the time that a dial is given

}  // namespace

Resolver::Resolver(EventLoop& loop, BlockingLookup look_up) : loop_(loop), look_up_(std::move(look_up)) {
  owner_->resolver = this;
}

Resolver::~Resolver() {
  const std::lock_guard lock(owner_->mutex);
  owner_->resolver = nullptr;
}

void Resolver::find(const Address& address, Callback<void(const Answer&)> done) {
  Name& name = names_[address.text()];
  if (!name.impatience) name.impatience = loop_.alarm([&name] { tell_askers(name, name.last_found); });
  if (name.askers.empty() && !name.last_found.empty()) name.impatience->after(kPatience);
  name.askers.push_back(std::move(done));
  if (!std::exchange(name.is_being_looked_up, true)) start_look_up(address, name);
}

void Resolver::start_look_up(const Address& address, Name& name) {
  std::thread([address, &name, look_up = look_up_, owner = owner_] {
    std::unique_lock lock(owner->mutex);
    if (owner->resolver == nullptr) return;
    owner->resolver->loop_.free_new_thread();
    lock.unlock();
    Answer answer = look_up(address);
    lock.lock();
    if (owner->resolver == nullptr) return;
    owner->resolver->loop_.post([&name, owner, answer = std::move(answer)] {
      if (owner->resolver != nullptr) conclude(name, answer);
    });
  }).detach();
}

void Resolver::conclude(Name& name, const Answer& answer) {
  name.is_being_looked_up = false;
  name.impatience->cancel();
  if (answer.ok()) name.last_found = *answer;
  if (absl::IsNotFound(answer.status())) name.last_found.clear();
  if (!name.last_found.empty()) return tell_askers(name, name.last_found);
  tell_askers(name, absl::UnavailableError(answer.status().message()));
}

void Resolver::tell_askers(Name& name, const Answer& answer) {
  for (auto& asker : std::exchange(name.askers, {})) asker(answer);
}

}  // namespace lockstep::io
