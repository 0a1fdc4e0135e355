// A data node's whole connection to the log: registration, committed entries in, proposals and barriers out, acting as
// a witness, and relaying to other nodes. It finds the leader and survives its loss by itself.
#pragma once

#include <array>

#include "common/wire/link.h"
#include "log/feed/roster.h"

namespace lockstep::feed {

// The last occurs only in reports. It is a kind of catching up, and has that name.
enum class NodeState : uint8_t { kCatchingUp, kServing, kCutOff, kDiverged, kTooSlow };
constexpr View name_of(NodeState state) {
  constexpr std::array<View, 4> kNames{"catching_up", "serving", "cut_off", "diverged"};
  return static_cast<size_t>(state) < kNames.size() ? kNames[static_cast<size_t>(state)] : kNames[0];
}

struct Report {
  NodeState state = NodeState::kCatchingUp;
  Position applied = 0;
  Position checkpointed = 0;  // durable here. The log trims by it; it may fall, when the node discards a bad copy
  uint64_t memory_used = 0;
  uint64_t disk_used = 0;
  FIELDS(state, applied, checkpointed, memory_used, disk_used)
};

// After `asked`, a leader confirmed with a majority that it led, and that the log ended at `commit`.
struct Barrier {
  uint64_t number = 0;  // rising; an answer also stands for all lower numbers
  Instant asked;
  Position commit = 0;
  UnixMs time = 0;        // no entry after `commit` is earlier
  UnixMs present = 0;     // the latest that the time can have been then
  UnixMs asked_wall = 0;  // `asked`, by this machine's wall clock
};

class LogClient {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // This start's registration and admission are committed. Comes once, before everything below.
    virtual void on_joined(ClusterId cluster, Incarnation incarnation) = 0;
    // In order and without gaps. A delivered entry is final: no recovery drops it.
    virtual void on_entry(Entry entry) = 0;
    // Arrives several times a second unasked, while a majority can be reached, also while entries are paused.
    virtual void on_barrier(const Barrier& barrier) = 0;
    // The next entry is gone, and delivery has stopped. Install a peer's snapshot, then `read_from` again.
    virtual void on_trimmed(Position first) = 0;
    // This position should be checkpointed: the log is filling up, or the node cannot serve until then.
    virtual void on_checkpoint_wanted(Position position) = 0;
    // This incarnation is over: it was dropped as absent, or its registration was lost. The client is dead, and its
    // unsettled proposals have unknown fates. Make a new one (not inside this call).
    virtual void on_expelled() = 0;
    // The node must not run: it belongs to another cluster, or was replaced or removed by an operator.
    virtual void on_refused(const Status& cause) = 0;
    // The members, as far as it knows them. A node deep in the tree asks some for entries that are late.
    virtual const Roster* roster() const { return nullptr; }
  };

  virtual ~LogClient() = default;

  virtual void read_from(Position next) = 0;    // starts or restarts delivery
  virtual void pause_entries(bool paused) = 0;  // a few megabytes may still arrive

  // Whether to take a new write now. kUnreachable: no leader has answered for longer than a failover takes.
  enum class Intake : uint8_t { kOpen, kUnreachable, kFull };
  virtual Intake intake() const = 0;
  virtual bool clocks_disagree() const { return false; }  // the replicas' do, and that is why it is kFull
  // Never refuses. Numbers the payload and sends it, again after each failover, until `settle` covers it.
  virtual uint64_t propose(Bytes payload) = 0;
  virtual void settle(uint64_t sequence) = 0;  // the roster has accepted this node's proposals up to here

  // The number of a barrier that is sent after this call. Many calls share one.
  virtual uint64_t request_barrier() = 0;

  virtual void report(const Report& report) = 0;  // cheap: the latest one rides on the next barrier
  // Whether trimming counts this node, and that durable checkpoint covers all that the log may trim without a new
  // report from it. `on_checkpoint_wanted` leads there.
  virtual bool may_serve_with(Position checkpoint) const = 0;
  // The peer addresses of serving members, the best donors of a snapshot first. Keeps asking until it has some.
  virtual void find_donors(Callback<void(std::vector<Bytes>)> done) = 0;
  // Before a clean stop. The next start can then show that this one has ended, even if the machine restarts between.
  virtual void say_farewell() {}
  // Registers in that node's name, unless it has a seat. To be repeated until the roster shows it.
  virtual void keep_seat(const Member& /*absent*/) {}
  virtual std::vector<Bytes> replicas() const {
    return {};
  }  // where the log is now, for a client that takes this one's place
};

class Origin;
class Promise;

struct ClientOptions {
  std::vector<Bytes> replicas;
  Member self;
  ClusterId cluster = 0;               // from the node's directory, if it has one
  Bookmark bookmark;                   // from the roster in its checkpoint
  uint64_t memory_bytes = UINT64_MAX;  // the node's, of which recent entries take a part
  uint64_t directory_id = 0;           // equal only for processes that cannot run at the same time
  ClusterId restored_as = 0;           // in place of `cluster`, for a restored copy that no node has used (lineage.h)
  std::shared_ptr<Origin> origin;      // of the node's directory. May be null
  std::shared_ptr<Promise> promise;    // likewise. Without one, it bears no witness
  bool rejoins = false;                // this process was expelled, and nobody has started it anew
};

std::unique_ptr<LogClient> make_log_client(io::Env& env, wire::Endpoint& endpoint, ClientOptions options,
                                           LogClient::Listener& listener);

}  // namespace lockstep::feed
