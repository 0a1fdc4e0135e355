#include "sim/network.h"

#include "common/base/check.h"
#include "sim/pipe.h"

namespace lockstep::sim {

void Pipe::send(Task arrive, size_t bytes) {
  Network& network = from.network_;
  constexpr size_t kSmallPacketBytes = 1400;
  stuck |= to.drops_large_packets_ && bytes > kSmallPacketBytes;
  Processor& sender = from.loop_.processor();
  sender.work(sender.costs().send);
  const Duration carried = sender.carry(bytes) + to.loop_.processor().carry(bytes);
  on_the_way_.emplace_back(network.timeline_.now() + carried + network.draw_delay(from, to), std::move(arrive));
  if (on_the_way_.size() == 1) advance_at(on_the_way_.front().first);
}

void Pipe::advance_at(Duration time) {
  from.network_.timeline_.at(time, [self = shared_from_this()] { self->advance(); });
}

void Pipe::advance() {
  Network& network = from.network_;
  if (!network.passable(*this)) return network.held_.push_back(shared_from_this());
  for (; !on_the_way_.empty() && on_the_way_.front().first <= network.timeline_.now(); on_the_way_.pop_front()) {
    on_the_way_.front().second();
  }
  if (!on_the_way_.empty()) advance_at(on_the_way_.front().first);
  if (wake_reader) wake_reader();
}

Host& Network::host(View name) const {
  const auto found = hosts_.find(name);
  if (found == hosts_.end()) DIE(fmt::format("no machine is named {}", name));
  return *found->second;
}

Network::Route Network::route(View from, View to) const { return {host(from).number_, host(to).number_}; }

bool Network::passable(const Pipe& pipe) const {
  const Host& from = pipe.from;
  const Host& to = pipe.to;
  return to.powered_ && !(pipe.from_caller && to.ports_blocked_) && !(pipe.stuck && to.drops_large_packets_) &&
         (&from == &to || !(from.isolated_ || to.isolated_ || cuts_.contains({from.number_, to.number_})));
}

Duration Network::draw_delay(const Host& from, const Host& to) {
  const auto special = delays_.find({from.number_, to.number_});
  return timeline_.draw(special == delays_.end() ? timing_.delay : special->second);
}

void Network::retry_held() {
  for (std::shared_ptr<Pipe>& pipe : std::exchange(held_, {})) {
    if (passable(*pipe)) {
      timeline_.after(timeline_.draw(timing_.resend), [pipe] { pipe->advance(); });
    } else {
      held_.push_back(std::move(pipe));
    }
  }
}

void Network::mend(View from, View to) {
  cuts_.erase(route(from, to));
  retry_held();
}

void Network::stall(View from, View to, Duration length) {
  cut(from, to);
  timeline_.after(length, [this, from = Bytes(from), to = Bytes(to)] { mend(from, to); });
}

void Network::isolate(View name) { host(name).isolated_ = true; }

void Network::block_ports(View name) { host(name).ports_blocked_ = true; }

void Network::drop_large_packets(View name) { host(name).drops_large_packets_ = true; }

void Network::rejoin(View name) {
  host(name).isolated_ = false;
  retry_held();
}

void Network::partition(const std::vector<Bytes>& side, const std::vector<Bytes>& other_side) {
  for (const Bytes& one : side) {
    for (const Bytes& other : other_side) {
      cut(one, other);
      cut(other, one);
    }
  }
}

void Network::heal() {
  cuts_.clear();
  for (const auto& [name, host] : hosts_) host->isolated_ = host->ports_blocked_ = host->drops_large_packets_ = false;
  retry_held();
}

void Network::reset(View one, View other) {
  host(one).reset(host(other));
  host(other).reset(host(one));
}

void Network::reset_all(View name) {
  for (const auto& [other, host] : hosts_) reset(name, other);
}

uint64_t Network::bytes_sent(View name) const { return host(name).bytes_sent_; }

}  // namespace lockstep::sim
