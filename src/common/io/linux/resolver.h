// Looks up host names for one loop. A look-up may hang for as long as a name server is silent, so each has a thread of
// its own, for which neither other names nor the end of the process wait.
#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "common/io/linux/event_loop.h"
#include "common/io/linux/tcp.h"

namespace lockstep::io {

class Resolver {
 public:
  using Answer = Result<std::vector<SocketAddress>>;
  using BlockingLookup = std::function<Answer(const Address&)>;

  Resolver(EventLoop& loop, BlockingLookup look_up);
  ~Resolver();

  // Those who ask for one address share a look-up. `done` is called in a later turn.
  void find(const Address& address, Callback<void(const Answer&)> done);

 private:
  // By this a thread sees whether anybody still wants its answer.
  struct Owner {
    std::mutex mutex;
    Resolver* resolver = nullptr;
  };

  void start_look_up(const Address& address);
  void tell_askers(const Address& address, const Answer& answer);

  EventLoop& loop_;
  BlockingLookup look_up_;
  std::map<Bytes, std::vector<Callback<void(const Answer&)>>> askers_;  // of each look-up under way
  std::shared_ptr<Owner> owner_ = std::make_shared<Owner>();
};

}  // namespace lockstep::io
