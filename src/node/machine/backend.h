// What the server, which owns clients and their protocol, needs of the rest of the node.
#pragma once

#include "log/feed/log_client.h"
#include "node/machine/reads/read_stamp.h"

namespace lockstep::machine {

class ColdReads;
class Dump;
class WatchTable;
struct EncodedRequest;
struct Instruments;
struct Snapshot;
using SnapshotPtr = std::shared_ptr<Snapshot>;

enum class Refusal : uint8_t { kLoading, kClusterDown, kTryAgain };  // no effect, now or ever

// Keeps what cold reads need in memory until they have run. Destroying it ends the wait.
class ReadHold {
 public:
  virtual ~ReadHold() = default;
  virtual bool waiting() const = 0;
  // Its read is long, and answers with the state as it was when it became so.
  virtual bool is_long() const { return false; }
  // Such a read has proved to be of a huge collection or a whole keyspace, and so has no deadline.
  virtual bool is_huge() const { return false; }
  virtual bool keeps_others_waiting() const { return false; }  // for a read slot, a lane or a checkpoint
  virtual size_t ready_bytes() const { return 0; }             // of such a read's reply
};

class Submitter {
 public:
  virtual ~Submitter() = default;
  // In the order submitted, for each `Request::connection`. `reply` is in the request's protocol. May call `submit`,
  // and `read`, which sees the state just after it and ends the outcome's views. But if it has `bounced`, it never
  // takes effect, nor does anything that its connection has submitted since.
  virtual void on_applied(uint64_t ticket, View reply, const Outcome& outcome) = 0;
  // Its fate will never be known here: INDOUBT, if it was a write. Timeouts are the server's own business.
  virtual void on_lost(uint64_t ticket) = 0;
  // While a request waits to be sent to the log, no room is kept for its reply. Before it goes, it is promised at least
  // what it has proved to need, unless that cannot be had yet. 0: nobody waits for its reply.
  virtual void release_room(uint64_t ticket) = 0;
  virtual std::optional<uint64_t> promise_room(uint64_t ticket, uint64_t needed) = 0;
  // Replies on its connection put off `Request::expires`. This is how far, by now.
  virtual Instant renewed_expiry(uint64_t ticket) = 0;
  // Call the waiters of `request_barrier` up to this number.
  virtual void on_barrier(uint64_t number) = 0;
  virtual void on_gap() = 0;       // the node has skipped operations, so their events will never come
  virtual void on_progress() = 0;  // the applied position or the state has changed
};

struct Figure {
  View section;  // of INFO
  View name;
  uint64_t value = 0;
  bool counter = false;  // only ever rises
};

struct DatabaseSize {
  uint64_t keys = 0;
  uint64_t deadlines = 0;
};

// One command that reads the keys that it names (plain_runner.h), and what it has seen once it is done.
struct PlainRead {
  Request request() const {
    return {.steps = {&step, 1},
            .database = database,
            .privilege = privilege,
            .protocol = protocol,
            .brief = is_early,
            .is_early = is_early,
            .timely = is_timely};
  }
  void take_from(const Outcome& outcome) {
    seen = {outcome.version, outcome.valid_until, outcome.counts, outcome.units};
  }

  Step step;
  int database = 0;
  commands::Privilege privilege = commands::Privilege::kReadOnly;
  resp::Protocol protocol = resp::Protocol::kResp2;
  bool is_early = false;   // as Request::is_early
  bool is_timely = false;  // as Request::timely
  Instant now;             // this and `wall` were read after the request had arrived
  UnixMs wall = 0;
  size_t thread = 0;                // 0 is the loop
  ColdReads* cold_reads = nullptr;  // of a client thread
  Seen seen;
};

class Backend {
 public:
  virtual ~Backend() = default;
  virtual void attach(Submitter& submitter, Observer& observer) = 0;

  // Reads the clock. Plain reads may run only while this, asked after they arrived, says kServing.
  virtual feed::NodeState state() = 0;

  // Runs a request without writes on this node's copy, at once.
  enum class Read : uint8_t {
    kDone,
    kCold,      // nothing was written to `reply`; run it again when `hold` is ready
    kNeedsLog,  // nothing was written to `reply`; `submit` an empty request, and then run it as `timely`
    kLong,      // the end of a `brief` one that is not kDone or kCold
    // The next part of a long reply was written; go on as if it were cold. The request is no longer looked at.
    // Unless it ends as kDone, its parts are void.
    kPart,
    kBroken,     // it has failed after a part; its error can be had by running it without `takes_parts`
    kOvertaken,  // writes have taken the state that it needs; it may be run again
    kCrowded,    // the disk has too little room to keep a checkpoint for as long as a client may take
  };
  // What a long read runs on.
  enum class Footing : uint8_t {
    kSnapshot,    // the cache, for as long as writes leave it enough of what they replace
    kCheckpoint,  // a new one, which is slower, and lost only if the node runs out of disk or replaces its copy
    kRehearsed,   // the same, and it first runs to its end with no parts, so that it cannot fail after one
  };
  // `hold` is made if it is null and one is needed; then `wake` is called with `owner` each time it becomes ready.
  using Wake = void (*)(void* owner);
  struct Waiter {
    Wake wake = nullptr;
    void* owner = nullptr;
    std::unique_ptr<ReadHold> hold;
    bool takes_parts = false;
    Footing footing = Footing::kSnapshot;
    bool has_read_much = false;    // in some try at this request. The owner resets these three for the next
    std::optional<uint64_t> seed;  // every try draws alike, or the draws that need another would come up too seldom
    // If set, the read runs on this. kOvertaken then says that it never can.
    SnapshotPtr snapshot;

    bool is_long() const { return hold && hold->is_long(); }
  };
  virtual Read read(const Request& request, resp::Reply& reply, Waiter& waiter, Outcome& outcome) = 0;
  // The state as it is now, between two operations. Writes copy what they change for as long as it is held. It may be
  // dropped on any thread.
  virtual SnapshotPtr snapshot() { return nullptr; }
  // Lets client threads see all that has been applied. It must be called before a write's reply may leave.
  virtual void publish() {}
  // How many early reads, from the first on, have the replies that their reads would give now. Now and then it is too
  // few.
  virtual size_t confirm(ReadStamps stamps, bool timely) = 0;
  virtual size_t confirm_on_client_thread(ReadStamps stamps, bool timely, Instant now, size_t thread) = 0;
  // Whether the node serves, as far as a client thread can tell.
  virtual bool serves_on_client_thread(Instant /*now*/, size_t /*thread*/) { return false; }
  // As `read`, on a client thread, for a request that arrived before `now`. It is kDone or kCold if the node serves and
  // the read is short and draws nothing. Otherwise it is kLong, has no hold, and is for the loop, as are all cold reads
  // without `cold_reads`. The waiter is woken on the same thread, and its hold is of no use to `read`, nor that one's
  // here.
  virtual Read read_on_client_thread(const Request& /*request*/, Instant /*now*/, resp::Reply& /*reply*/,
                                     size_t /*thread*/, ColdReads* /*cold_reads*/, Waiter& /*waiter*/,
                                     Outcome& /*outcome*/) {
    return Read::kLong;
  }
  // As `read` on the loop, and as `read_on_client_thread` on a client thread. On either it is kLong unless the node
  // serves.
  virtual Read read_plain(PlainRead& read, resp::Reply& reply, Waiter& waiter) = 0;
  // For the client thread with this loop. It must end before the backend and that loop do, and may be null.
  virtual std::shared_ptr<ColdReads> cold_reads(io::Loop& /*loop*/) { return nullptr; }
  // Keys with these hashes are about to be looked up: lets the processor fetch them side by side. Any thread.
  virtual void expect_keys(int /*database*/, std::span<const uint64_t> /*hashes*/, size_t /*thread*/) {}

  // Why a new write must be refused now, if it must.
  virtual std::optional<Refusal> refusal() = 0;
  virtual View hindrance() const { return {}; }  // the cause of a kTryAgain, if that is not load
  // Whether clients' writes should wait for a moment, for another node's sake. The log takes all else as ever.
  virtual bool gives_way(size_t /*write_bytes*/) { return false; }
  // How many more bytes may go to the log before it is *crowded*, and each connection should send only a little more.
  // A request takes kBytesPerRequest of that at least.
  static constexpr size_t kBytesPerRequest = 512;
  virtual size_t log_room() { return SIZE_MAX; }
  // Gives the request a place in the log, after all submitted before; it never fails, so ask `refusal` first. Every
  // node runs it, even if it only reads.
  virtual void submit(const Request& request, uint64_t ticket) = 0;
  // The same for a plain one, without decoding it. It may decline by returning false, and `submit` has to take it.
  virtual bool submit_encoded(const EncodedRequest& /*request*/, uint64_t /*ticket*/, Instant /*now*/) { return false; }

  // While one operation holds up all nodes, no note gets through, but they vouch for each other (vouchers.h). This is
  // the last position that the node is known to have received while it served. At other times it is 0.
  virtual Position vouched_by(feed::Incarnation /*node*/) const { return 0; }
  // For how long the loop may stand still when the write that is running commits, beyond what deadlines allow for.
  virtual Duration coming_pause() const { return {}; }

  // Once `on_barrier` reaches this number, reads reflect every write acknowledged before this call.
  virtual uint64_t request_barrier() = 0;

  virtual Position applied() const = 0;  // entries applied whole: for AWAIT
  virtual Position shown() const = 0;    // the entry being applied counts too: for POSITION
  // Whether this copy has ever served. Until then it may lack writes that this node has acknowledged.
  virtual bool has_served() const { return true; }
  virtual bool has_restarted() const { return false; }  // so clients may remember more of it than it does of them
  // At the next boundary between entries, or at exactly `at`.
  struct Digest {
    Position position = 0;
    Bytes hex;
  };
  // It is given up soon after `asker` has expired.
  virtual void digest(std::optional<Position> at, std::weak_ptr<void> asker, Callback<void(Result<Digest>)> done) = 0;
  // Of all that has been applied, while serving. There is one at a time.
  virtual Result<std::shared_ptr<Dump>> dump(Task /*wake*/) { return failure("this node keeps no checkpoints"); }

  virtual feed::Incarnation incarnation() const = 0;
  virtual uint32_t behaviour() const = 0;                             // the version in force: see behaviour.h
  virtual uint64_t least_memory_bytes() const { return UINT64_MAX; }  // of any member, as far as it is known
  virtual ClusterId cluster() const = 0;
  virtual uint32_t epoch() const { return 0; }  // of the last entry applied. Every rebuild begins a new one
  // When the log stamped the latest write that reached this node over a second late. So it was running then.
  virtual Instant late_write_at() const { return Instant::max(); }
  virtual std::vector<feed::Member> members() const = 0;
  virtual size_t member_count() const { return members().size(); }
  virtual uint64_t proposals_of(feed::Incarnation member) const = 0;  // that have been applied
  using MembersStamp = std::pair<size_t, Position>;                   // equal only for equal members
  virtual MembersStamp members_stamp() const { return {0, shown()}; }
  virtual const keyspace::Settings& settings() const = 0;
  virtual const WatchTable* watch_table() const { return nullptr; }  // null while it has no copy
  virtual Duration expiry_lag() const { return {}; }  // how long keys may have been waiting for their sweep
  virtual DatabaseSize database_size(int database) const = 0;
  virtual bool is_known_absent(int database, View key) const = 0;  // from memory alone: true of nearly all missing keys
  virtual std::vector<Figure> figures() const = 0;
  virtual Instruments& instruments() = 0;
};

}  // namespace lockstep::machine
