// What `lockstep purge` asks of each replica and data node (Service::kPurge): one order, one report.
#pragma once

#include <list>

#include "log/feed/channel.h"

namespace lockstep::log {

constexpr uint32_t kBehaviourWithPurges = 6;

// It is repeated until the member is done. A member that restarts forgets it.
struct PurgeOrder {
  Position after = 0;         // what was deleted up to here is to go
  bool acts = false;          // else it only asks
  Position trim_through = 0;  // no data node or follower of the log needs these entries
  FIELDS(after, acts, trim_through)
};

struct PurgeReport {
  Bytes address;  // as the member knows it
  bool has_begun = false;
  Position needs_log_after = 0;  // for a node's restart, or for those who follow a replica's log
  Bytes activity;                // for the operator. Empty once the member is done
  FIELDS(address, has_begun, needs_log_after, activity)
};

class PurgeService {
 public:
  PurgeService(wire::Endpoint& endpoint, Callback<PurgeReport(const PurgeOrder&)> answer);
  PurgeService(const PurgeService&) = delete;
  PurgeService& operator=(const PurgeService&) = delete;
  ~PurgeService() { endpoint_.serve(wire::Service::kPurge, nullptr); }

 private:
  struct Caller final : feed::Channel::Handler {
    Caller(PurgeService& owner, std::unique_ptr<wire::Link> link) : service(owner), channel(std::move(link), *this) {}
    void on_message(View head, raft::Slice bulk) override;
    void on_closed(const Status& cause) override;

    PurgeService& service;
    feed::Channel channel;
  };

  wire::Endpoint& endpoint_;
  Callback<PurgeReport(const PurgeOrder&)> answer_;
  std::list<Caller> callers_;
};

}  // namespace lockstep::log
