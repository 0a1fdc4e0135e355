#include "log/replica/purge_service.h"

namespace lockstep::log {
namespace {

constexpr size_t kCallersMax = 16;  // past it, the oldest is hung up on

}  // namespace

PurgeService::PurgeService(wire::Endpoint& endpoint, Callback<PurgeReport(const PurgeOrder&)> answer)
    : endpoint_(endpoint), answer_(std::move(answer)) {
  endpoint_.serve(wire::Service::kPurge, [this](std::unique_ptr<wire::Link> link) {
    if (callers_.size() == kCallersMax) callers_.pop_front();
    callers_.emplace_back(*this, std::move(link));
  });
}

void PurgeService::Caller::on_message(View head, raft::Slice /*bulk*/) {
  if (const std::optional<PurgeOrder> order = deserialize<PurgeOrder>(head)) channel.send(service.answer_(*order));
  on_closed({});
}

void PurgeService::Caller::on_closed(const Status& /*cause*/) {
  service.callers_.remove_if([this](const Caller& other) { return &other == this; });
}

}  // namespace lockstep::log
