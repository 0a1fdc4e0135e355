// Sends a client of the cluster port to the node that the map names, by MOVED. Any node could run its commands, but
// some libraries that have lost their master send each command to a node at random, and only MOVED ends that.
//
// It begins only at WATCH, at MULTI, or at a command that comes alone. Libraries retry those, whereas a pipeline that
// is redirected may fail or run in part twice.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "node/server/routing/locator.h"

namespace lockstep::server {

struct Call;
enum class Flow : uint8_t;

class Redirection {
 public:
  // By the hash of an address: how many of its clients this node has sent to another, and not yet told to fetch the
  // map.
  using Hosts = absl::flat_hash_map<uint64_t, int>;

  Redirection(Bytes host, Hosts& redirected) : host_(std::move(host)), redirected_(redirected) {}

  // What becomes of the connection's first request, unless it is to run here. Call it again while it `holds` that.
  std::optional<Flow> route(Call& call);
  bool lets_stay(const Call& call);  // for any thread: `route` would have nothing to say
  bool holds(const commands::Command& command) const { return inquiry_ && held_ == &command; }

  // Whether the client takes this node for a replica. One whose map is old still takes it for the master.
  bool is_at_replica() const { return !may_stay_ && (reads_anywhere || !was_at_master_); }

  bool reads_anywhere = false;  // by READONLY

 private:
  bool may_stay(Call& call);
  bool take_warning(const Call& call);
  void note_sent_away();
  int& unwarned(int if_unknown);
  void begin(Call& call);
  bool settle(Call& call);

  const Bytes host_;
  Hosts& redirected_;
  enum class Warning : uint8_t { kNone, kOwed, kGiven } warning_ = Warning::kNone;
  bool was_sent_away_ = false;  // since this node was last its master
  bool was_at_master_ = false;  // and has not been told otherwise

  std::optional<uint64_t> judged_at_;  // Liveness::changes
  bool may_stay_ = false;
  int redirects_ = 0;  // since then
  Instant first_redirect_at_;

  uint64_t pipeline_end_ = 0;  // what had been received when the last request with a key began
  std::optional<Locator::Inquiry> inquiry_;
  const commands::Command* held_ = nullptr;
  std::optional<io::Address> target_;  // for the rest of this pipeline or transaction
  Instant redirects_all_until_;
};

}  // namespace lockstep::server
