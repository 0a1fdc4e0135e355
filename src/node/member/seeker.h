// Fetches until the local store holds a peer's checkpoint: from several donors together, and when none takes a share,
// from one after another.
#pragma once

#include "log/feed/log_client.h"
#include "node/member/caretaker.h"
#include "node/storage/catchup/fetch.h"

namespace lockstep::node {

class Seeker {
 public:
  enum class Result : uint8_t {
    kInstalled,
    kStoreDamaged,  // it goes on, and the store must be salvaged before it is next opened
    kNoRoom,        // in the store, beside what it holds. It has stopped
    kTooLarge,      // for this node's memory. It has stopped
    kNoDonor,       // none has made an offer for a while; it goes on
  };

  using Prepare = Callback<lockstep::Result<store::Options>()>;  // for the store to be filled, once there is an offer

  // `tell` must not destroy this.
  Seeker(io::Env& env, Caretaker& caretaker, wire::Endpoint& endpoint, feed::LogClient& log, feed::Member self,
         Position at_least, Callback<UnixMs()> log_time, Prepare prepare, Callback<void(Result)> tell);
  ~Seeker() { retire_fetch(); }

  uint64_t bytes_received() const { return bytes_received_ + (fetch_ ? fetch_->bytes_received() : 0); }
  // Of the fetch that is under way.
  View offer() const { return fetch_->offer(); }
  void limit_chunks(size_t bytes) { fetch_->limit_chunks(bytes); }
  void keep_old_state() { fetch_->keep_old_state(); }
  uint64_t chunks_received() const { return fetch_ ? fetch_->chunks_received() : 0; }
  std::optional<store::Usage> store_usage() const { return fetch_ ? fetch_->store_usage() : std::nullopt; }

 private:
  void try_next();
  void retire_fetch();
  Status open_store();
  void fetched(const Status& status);
  void check_patience();

  io::Env& env_;
  Caretaker& caretaker_;
  wire::Endpoint& endpoint_;
  feed::LogClient& log_;
  feed::Member self_;
  Position at_least_;
  Callback<UnixMs()> log_time_;
  Prepare prepare_;
  Callback<void(Result)> tell_;

  std::shared_ptr<Seeker*> alive_ = std::make_shared<Seeker*>(this);
  std::deque<Bytes> donors_;
  std::deque<Bytes> asked_;
  bool tried_together_ = false;
  int64_t patience_factor_ = 1;
  uint64_t bytes_received_ = 0;
  std::shared_ptr<Gate> gate_;
  std::shared_ptr<catchup::Fetch> fetch_;
  std::unique_ptr<io::Alarm> retry_;
  std::unique_ptr<io::Alarm> patience_;
};

}  // namespace lockstep::node
