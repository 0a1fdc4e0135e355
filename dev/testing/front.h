// Real servers over a fake backend, on the simulator. The nodes share one copy of the data and one queue for a log, and
// a test decides when that moves, what is cold and what is refused.
//
//   testing::Front front;
//   auto& client = front.connect(0);
//   EXPECT_EQ(client("SET k v; GET k"), "OK; \"v\"");  // one pipeline; replies as resp::describe prints them
#pragma once

#include <deque>
#include <list>
#include <map>
#include <set>

#include "node/machine/behaviour.h"
#include "node/machine/instruments/instruments.h"
#include "node/machine/reads/snapshot.h"
#include "node/resp/reply_parser.h"
#include "node/server/server.h"
#include "testing/session.h"

namespace lockstep::testing {

class Front {
 public:
  class Node final : public machine::Backend {
   public:
    Node(Front& front, size_t index, server::Options options, std::optional<server::Port> lacking);

    void attach(machine::Submitter& submitter, machine::Observer& observer) override;
    machine::Observer& observer() { return *observer_; }
    feed::NodeState state() override { return condition; }
    Read read(const machine::Request& request, resp::Reply& reply, Waiter& waiter, machine::Outcome& outcome) override;
    size_t confirm(machine::ReadStamps stamps, bool timely) override;
    size_t confirm_on_client_thread(machine::ReadStamps stamps, bool timely, Instant /*now*/,
                                    size_t /*thread*/) override {
      return confirm(stamps, timely);
    }
    machine::SnapshotPtr snapshot() override;
    void publish() override { published = applied(); }
    Read read_plain(machine::PlainRead& plain, resp::Reply& reply, Waiter& waiter) override;
    Read read_on_client_thread(const machine::Request& request, Instant now, resp::Reply& reply, size_t thread,
                               machine::ColdReads* cold_reads, Waiter& waiter, machine::Outcome& outcome) override;
    bool serves_on_client_thread(Instant /*now*/, size_t /*thread*/) override {
      return condition == feed::NodeState::kServing;
    }
    std::optional<machine::Refusal> refusal() override;
    size_t log_room() override {
      return (crowded_from - std::min(crowded_from, front_.log_.size())) * kBytesPerRequest;
    }
    void submit(const machine::Request& request, uint64_t ticket) override;
    uint64_t request_barrier() override;
    Position applied() const override { return front_.position_; }
    Position shown() const override { return front_.position_; }
    Position vouched_by(feed::Incarnation /*node*/) const override { return vouched ? vouched() : 0; }
    void digest(std::optional<Position> at, std::weak_ptr<void> asker, Callback<void(Result<Digest>)> done) override;
    Duration expiry_lag() const override { return sweeps_behind; }
    bool has_served() const override { return served; }
    bool has_restarted() const override { return restarted; }
    feed::Incarnation incarnation() const override { return index_ + 1; }
    uint32_t behaviour() const override { return behaviour_in_force; }
    ClusterId cluster() const override { return front_.cluster; }
    uint32_t epoch() const override { return front_.epoch; }
    std::vector<feed::Member> members() const override;
    size_t member_count() const override { return std::ranges::count(front_.nodes_, true, &Node::is_member); }
    uint64_t proposals_of(feed::Incarnation member) const override { return front_.nodes_.at(member - 1).applied_; }
    const keyspace::Settings& settings() const override { return front_.data.catalog.settings; }
    machine::DatabaseSize database_size(int /*database*/) const override { return {}; }
    bool is_known_absent(int database, View key) const override {
      return front_.data.cache().is_known_absent(store::Key::of(front_.data.catalog.keys_of(database), key));
    }
    std::vector<machine::Figure> figures() const override { return {}; }
    machine::Instruments& instruments() override { return instruments_; }

    void kill() { server_.reset(); }  // without a word to the others
    void drain(Task done) { server_->drain(std::move(done)); }
    void skip_operations() { submitter_->on_gap(); }  // only says so
    void warm(View key);                              // ends the wait for a cold key
    uint64_t figure(View name) const;
    // Whether the request at this place in a stalled log could be sent again, had it bounced.
    bool may_resend(size_t index) { return submitter_->promise_room(front_.log_.at(index).ticket, 0).has_value(); }
    // As if what is at this place in a stalled log had been found void, and been sent again.
    void begin_in_vain(size_t index) { observer_->before_apply(front_.log_.at(index).ticket); }
    // Ends what is at this place in a stalled log, out of turn.
    void answer(size_t index, View reply, const machine::Outcome& outcome = {});

    feed::NodeState condition = feed::NodeState::kServing;
    Bytes zone;
    bool served = true;
    bool restarted = false;
    bool is_member = true;
    Duration sweeps_behind{};
    uint32_t behaviour_in_force = machine::kBehaviourVersion;
    bool overloaded = false;
    size_t crowded_from = UINT32_MAX;         // requests in the log
    uint64_t unreachable_after = UINT64_MAX;  // the log is, once so many have been submitted
    std::function<Position()> vouched;
    bool hears_notes = true;
    bool tells_before_apply = true;
    bool confirms = true;                // early reads, if nothing has been written since
    machine::SnapshotPtr next_snapshot;  // to be given in place of a new one
    bool reads_are_long = false;         // the cold ones: they are pinned and under way
    std::set<Bytes, std::less<>> cold;
    std::set<Bytes, std::less<>> due;          // keys whose deadline only the log can tell
    std::deque<std::pair<Read, Bytes>> parts;  // while there are any, each read ends as the next says, and writes that
    Duration read_time{0};                     // by which each read moves the servers' clock
    uint64_t reads = 0;
    uint64_t reads_on_client_threads = 0;  // of those
    uint64_t plain_reads = 0;              // that were asked for as such
    std::vector<Bytes> fetched;            // the cold keys that reads have met
    uint64_t submitted = 0;
    uint64_t barriers = 0;
    uint64_t snapshots = 0;
    Position published = 0;

   private:
    friend class Front;
    class Hold;

    machine::Instruments instruments_;
    Front& front_;
    size_t index_;
    uint64_t applied_ = 0;  // of its requests
    machine::Submitter* submitter_ = nullptr;
    machine::Observer* observer_ = nullptr;
    std::list<Hold*> holds_;
    std::deque<Duration> barriers_due_;  // of those that have not passed
    std::unique_ptr<server::Server> server_;
  };

  class Client final : private io::Socket::Handler {
   public:
    Client(Front& front, io::Env& outside, View address);

    // Words split at spaces, and commands at "; ". Waits up to 10 seconds for one reply to each.
    Bytes operator()(View commands) { return receive(send(commands)); }
    size_t send(View commands);
    void send_raw(View bytes) { socket_->output().append(bytes); }
    Bytes receive(size_t count = 1, Duration limit = 10s);  // what has come by then, joined by "; "
    void stop_reading(bool stopped = true) { socket_->pause_reading(stopped); }
    void finish_sending() { socket_->finish_sending(); }
    void close() { socket_.reset(); }
    size_t unsent() const { return socket_->unsent(); }

    std::deque<Bytes> replies;
    bool closed = false;

   private:
    void on_data(View bytes) override;
    void on_closed(const Status& /*cause*/) override { closed = true; }

    Front& front_;
    std::unique_ptr<io::Socket> socket_;
    resp::ReplyParser parser_;
  };

  // With `passwords`, that is the text of every node's password file.
  explicit Front(size_t nodes = 1, server::Options options = {}, View passwords = {},
                 bool threads = threads_are_asked_for());
  static bool threads_are_asked_for();  // by LOCKSTEP_TEST_THREADS, so that every test can run both ways

  Node& node(size_t index = 0) { return nodes_[index]; }
  Client& connect(size_t node = 0, bool strict = false);
  // Node i has the ports 6000, 7000, 8000 and 9000 + i, in the order of Port. `host` is the client's machine.
  Client& connect(size_t node, server::Port port, const Bytes& host = "outside");
  Node& add_node(std::optional<server::Port> lacking = {});
  void write_passwords(View text);
  void stall_log(bool stalled = true);  // barriers too

  sim::World world{1};
  sim::Machine& host = world.add_machine("servers");
  Session data;
  ClusterId cluster = 1;
  uint32_t epoch = 0;
  Task after_each_request;                // in the log
  size_t requests_per_commit = SIZE_MAX;  // a commit takes 1 ms
  Duration log_delay{0};                  // what distance adds to each request and barrier

 private:
  struct Submitted {
    Node* origin;
    uint64_t ticket;
    Bytes request;
    resp::Protocol protocol;
    Duration due;
  };

  Bytes run(const machine::Request& request, resp::Protocol protocol, machine::Snapshot* snapshot = nullptr);
  void stir();
  void apply_all();

  io::Env& servers_;
  server::Options options_;
  std::map<Bytes, io::Env*> outside_;  // by host
  std::unique_ptr<io::Alarm> alarm_;
  std::deque<Submitted> log_;
  Position position_ = 1;
  machine::Checkpoint state_;  // only for snapshots. Its version is that of the last request in the log
  machine::SnapshotLender lender_{data.cache(), state_, [] {}};
  bool stalled_ = false;
  std::deque<Node> nodes_;
  std::deque<Client> clients_;
};

}  // namespace lockstep::testing
