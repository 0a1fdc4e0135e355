// Fetches until the local store holds a peer's checkpoint: from the donors of its own zone together, and failing that
// from those of all zones.
#pragma once

#include "log/feed/log_client.h"
#include "node/member/file_jobs.h"
#include "node/storage/catchup/range_fetch.h"
#include "node/storage/store/intake.h"

namespace lockstep::node {

class Seeker {
 public:
  enum class Result : uint8_t {
    kInstalled,
    kStoreDamaged,   // it goes on, and the store must be salvaged before it is next opened
    kNoRoom,         // in the store, beside what it holds. It has stopped
    kNoRoomForBoth,  // the new copy and a whole old one that had to stay. It has stopped
    kTooLarge,       // for this node's memory. It has stopped
    kNoDonor,        // none has made an offer for a while; it goes on
  };

  using Prepare = Callback<lockstep::Result<store::Options>()>;  // for the store to be filled, once there is an offer

  // `tell` must not destroy this.
  Seeker(io::Env& env, FileJobs& file_jobs, wire::Endpoint& endpoint, feed::LogClient& log, feed::Member self,
         Position at_least, Callback<UnixMs()> log_time, Prepare prepare, Callback<void(Result)> tell);
  ~Seeker() { retire_fetch(); }

  uint64_t bytes_received() const { return bytes_received_ + progress().bytes; }
  // Of the fetch that is under way.
  View offer() const { return fetch_->offer(); }
  void limit_chunks(size_t bytes) { fetch_->limit_chunks(bytes); }
  void treat_old_state(store::Intake::OldCheckpoint old) { old_ = {old.is_wrong, old.must_stay, old_.is_in_the_way}; }
  uint64_t chunks_received() const { return progress().chunks; }
  std::optional<store::Usage> store_usage() const { return progress().usage; }

 private:
  enum class Way : uint8_t { kOwnZone, kAllZones };

  catchup::RangeFetch::Progress progress() const {
    return fetch_ ? fetch_->progress() : catchup::RangeFetch::Progress();
  }
  void try_next();
  void fetch_ranges(View zone);
  void retire_fetch();
  lockstep::Result<store::Options> on_offer();
  void fetched(const Status& status, bool asked_all);
  void check_patience();

  io::Env& env_;
  FileJobs& file_jobs_;
  wire::Endpoint& endpoint_;
  feed::LogClient& log_;
  feed::Member self_;
  Position at_least_;
  Callback<UnixMs()> log_time_;
  Prepare prepare_;
  Callback<void(Result)> tell_;

  std::shared_ptr<Seeker*> alive_ = std::make_shared<Seeker*>(this);
  std::vector<Bytes> donors_;
  Way way_ = Way::kOwnZone;  // of the next try with these donors
  // A difference from any zone is better than a whole copy from this one. So the first round takes no whole copy.
  bool asks_for_difference_ = !self_.zone.empty();
  bool own_zone_has_whole_copy_ = false;  // so a difference is worth no longer a wait than that would take
  bool own_zone_hangs_ = false;           // so it is not waited for again, when a whole copy is needed
  store::Intake::OldCheckpoint old_;
  int64_t patience_factor_ = 1;
  uint64_t bytes_received_ = 0;
  std::shared_ptr<Gate> gate_;
  std::shared_ptr<catchup::RangeFetch> fetch_;
  std::unique_ptr<io::Alarm> retry_;
  std::unique_ptr<io::Alarm> patience_;
};

}  // namespace lockstep::node
