// Lets other nodes read this one's newest entries, for their detours. It answers `Read` as a replica's node service
// does. To a `Hello`, which `lockstep recover` sends, it says how far this node has come.
#pragma once

#include <list>

#include "log/feed/branches.h"
#include "log/feed/channel.h"
#include "log/feed/inbox.h"

namespace lockstep::feed {

class RingService {
 public:
  RingService(const Identity& self, const Inbox& inbox,
              const Branches& branches);  // serves Service::kRing while it lives
  ~RingService();

 private:
  struct Guest final : Channel::Handler {
    Guest(RingService& owner, std::unique_ptr<wire::Link> link)
        : service(owner), channel(std::move(link), *this), heard(owner.loop_.now()) {}
    void on_message(View head, Slice bulk) override;
    void on_closed(const Status& cause) override;

    RingService& service;
    Channel channel;
    Instant heard;
  };

  void drop_silent_guests();

  io::Loop& loop_;
  wire::Endpoint& endpoint_;
  const Caller& self_;
  const Inbox& inbox_;
  const Branches& branches_;
  std::list<Guest> guests_;
  std::unique_ptr<io::Alarm> silence_check_;
};

}  // namespace lockstep::feed
