#include "log/feed/ring_service.h"

namespace lockstep::feed {
namespace {

constexpr Duration kDropAfter = 2s;
constexpr size_t kHistoryBytesEnough = 256 * kKiB;

}  // namespace

RingService::RingService(const Identity& self, const Inbox& inbox, const Branches& branches)
    : loop_(self.loop),
      endpoint_(self.endpoint),
      self_(self.caller),
      inbox_(inbox),
      branches_(branches),
      silence_check_(loop_.alarm([this] { drop_silent_guests(); })) {
  endpoint_.serve(wire::Service::kRing, [this](std::unique_ptr<wire::Link> link) {
    guests_.emplace_back(*this, std::move(link));
    if (!silence_check_->pending()) silence_check_->after(kDropAfter);
  });
}

RingService::~RingService() { endpoint_.serve(wire::Service::kRing, nullptr); }

void RingService::Guest::on_message(View head, Slice /*bulk*/) {
  const auto request = deserialize<ToService>(head);
  // A guest waits for each reply, which bounds what is queued for it.
  if (!request || channel.backlog() > kHistoryBytesEnough) return on_closed(garbled());
  if (std::holds_alternative<Hello>(*request)) return channel.send(FromService(service.self_));
  const Read* read = std::get_if<Read>(&*request);
  if (read == nullptr) return on_closed(garbled());
  heard = service.loop_.now();
  const raft::Tail& ring = service.inbox_.ring();
  const raft::Records records =
      ring.has(read->from) ? ring.range(read->from, ring.end() - 1, kHistoryBytesEnough) : raft::Records();
  channel.send(FromService(History{.epoch = service.inbox_.epoch(), .routed = service.branches_.weight() > 1}),
               raft::slices_of(records));
}

void RingService::Guest::on_closed(const Status& /*cause*/) {
  service.guests_.remove_if([this](const Guest& guest) { return &guest == this; });
}

void RingService::drop_silent_guests() {
  guests_.remove_if([&](const Guest& guest) { return loop_.now() - guest.heard > kDropAfter; });
  if (!guests_.empty()) silence_check_->after(kDropAfter);
}

}  // namespace lockstep::feed
