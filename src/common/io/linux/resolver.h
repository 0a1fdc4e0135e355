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
  using BlockingLookup = std::function<Answer(const Address&)>;  // NotFound if a name server denies the name

  Resolver(EventLoop& loop, BlockingLookup look_up);
  ~Resolver();

  // Those who ask for one address share a look-up. If that is slow, or no name server answers it, they get the last
  // addresses that were found. `done` is called in a later turn.
  void find(const Address& address, Callback<void(const Answer&)> done);

 private:
  struct Name {
    bool is_being_looked_up = false;
    std::vector<SocketAddress> last_found;
    std::vector<Callback<void(const Answer&)>> askers;
    std::unique_ptr<Alarm> impatience;
  };
  // By this a thread sees whether anybody still wants its answer.
  struct Owner {
    std::mutex mutex;
    Resolver* resolver = nullptr;
  };

  void start_look_up(const Address& address, Name& name);
  static void conclude(Name& name, const Answer& answer);
  static void tell_askers(Name& name, const Answer& answer);

  EventLoop& loop_;
  BlockingLookup look_up_;
  std::map<Bytes, Name> names_;
  std::shared_ptr<Owner> owner_ = std::make_shared<Owner>();
};

}  // namespace lockstep::io
