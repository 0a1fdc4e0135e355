#include "testing/front.h"

#include <absl/strings/str_split.h>

#include "node/machine/behaviour.h"
#include "node/machine/operation.h"

namespace lockstep::testing {
namespace {

constexpr View kPasswordFile = "/etc/passwords";
constexpr Duration kCommitTime = 1ms;

Bytes address_of(size_t node, server::Port port) {
  return fmt::format("servers:{}", 6000 + (1000 * static_cast<size_t>(port)) + node);
}

// All threads share one runner and one cache, so no other runs while one uses those.
struct Alone {
  ~Alone() { io::Interleaver::current = interleaver; }
  io::Interleaver* interleaver = std::exchange(io::Interleaver::current, nullptr);
};

}  // namespace

class Front::Node::Hold final : public machine::ReadHold {
 public:
  Hold(Node& node, View key, Waiter& waiter)
      : node_(node),
        key_(key),
        wake_(waiter.wake),
        owner_(waiter.owner),
        place_(node.holds_.insert(node.holds_.end(), this)) {}
  ~Hold() override { node_.holds_.erase(place_); }

  bool waiting() const override { return node_.cold.contains(key_); }
  bool is_long() const override { return node_.reads_are_long; }
  bool is_huge() const override { return node_.reads_are_long; }
  void wake_if_ready() const {
    if (!waiting()) wake_(owner_);
  }

 private:
  Node& node_;
  Bytes key_;
  Wake wake_;
  void* owner_;
  std::list<Hold*>::iterator place_;
};

Front::Node::Node(Front& front, size_t index, server::Options options, std::optional<server::Port> lacking)
    : front_(front), index_(index) {
  for (const server::Port port : server::kPorts) {
    if (port != lacking) options.listen[port] = options.advertised[port] = address_of(index, port);
  }
  options.spool_path = fmt::format("/etc/spool{}", index);
  server_ = std::make_unique<server::Server>(front.servers_, *this, std::move(options));
  CHECK(server_->start().ok());
}

void Front::Node::attach(machine::Submitter& submitter, machine::Observer& observer) {
  submitter_ = &submitter;
  observer_ = &observer;
}

Front::Node::Read Front::Node::read(const machine::Request& request, resp::Reply& reply, Waiter& waiter,
                                    machine::Outcome& outcome) {
  ++reads;
  if (read_time > 0us) front_.host.loop().step_clocks(read_time);
  if (!parts.empty()) {
    if (request.brief) return Read::kLong;
    const auto [result, bytes] = parts.front();
    parts.pop_front();
    reply.raw(bytes, bytes);
    if (!waiter.hold) waiter.hold = std::make_unique<Hold>(*this, View(), waiter);
    waiter.wake(waiter.owner);
    return result;
  }
  for (const machine::Step& step : request.steps) {
    if (step.args.size() < 2) continue;
    if (due.contains(step.args[1]) && !request.timely) return Read::kNeedsLog;
    if (!cold.contains(step.args[1])) continue;
    if (request.brief && reads_are_long) return Read::kLong;
    fetched.emplace_back(step.args[1]);
    waiter.hold = std::make_unique<Hold>(*this, step.args[1], waiter);
    return Read::kCold;
  }
  const Bytes bytes = front_.run(request, request.protocol, waiter.snapshot.get());
  reply.raw(bytes, bytes);
  outcome = front_.data.outcome;
  return Read::kDone;
}

Front::Node::Read Front::Node::read_plain(machine::PlainRead& plain, resp::Reply& reply, Waiter& waiter) {
  if (condition != feed::NodeState::kServing) return Read::kLong;
  ++plain_reads;
  machine::Outcome outcome;
  const Read result = plain.thread == 0 ? read(plain.request(), reply, waiter, outcome)
                                        : read_on_client_thread(plain.request(), plain.now, reply, plain.thread,
                                                                nullptr, waiter, outcome);
  plain.take_from(outcome);
  if (!plain.is_early) plain.seen.units += read_time / 1us;  // a read that takes long has done much work
  return result;
}

machine::SnapshotPtr Front::Node::snapshot() {
  ++snapshots;
  if (next_snapshot) return std::exchange(next_snapshot, nullptr);
  const Alone alone;
  front_.state_.catalog = front_.data.catalog.copy_for_reads();
  front_.state_.time = front_.data.now;
  return front_.lender_.take();
}

size_t Front::Node::confirm(machine::ReadStamps stamps, bool timely) {
  const auto stands = [&](const machine::ReadStamp* stamp) {
    return confirms && stamp->is_complete && stamp->version >= front_.state_.version &&
           front_.data.now <= stamp->valid_until && (timely || due.empty());
  };
  return std::ranges::find_if_not(stamps, stands) - stamps.begin();
}

Front::Node::Read Front::Node::read_on_client_thread(const machine::Request& request, Instant now, resp::Reply& reply,
                                                     size_t thread, machine::ColdReads* /*cold_reads*/, Waiter& waiter,
                                                     machine::Outcome& outcome) {
  const View key = request.steps.empty() ? View() : request.steps[0].args[1];
  if (!serves_on_client_thread(now, thread) || !parts.empty() || cold.contains(key) || due.contains(key))
    return Read::kLong;
  ++reads_on_client_threads;
  io::interleave();
  if (read(request, reply, waiter, outcome) == Read::kDone) return Read::kDone;
  waiter.hold.reset();
  return Read::kLong;
}

void Front::Node::warm(View key) {
  cold.erase(Bytes(key));
  for (const Hold* hold : holds_) hold->wake_if_ready();
}

std::optional<machine::Refusal> Front::Node::refusal() {
  if (condition == feed::NodeState::kCutOff) return machine::Refusal::kClusterDown;
  if (condition != feed::NodeState::kServing) return machine::Refusal::kLoading;
  if (submitted >= unreachable_after) return machine::Refusal::kClusterDown;
  return overloaded ? std::optional(machine::Refusal::kTryAgain) : std::nullopt;
}

void Front::Node::submit(const machine::Request& request, uint64_t ticket) {
  ++submitted;
  front_.log_.push_back({this, ticket, {}, request.protocol, front_.world.now() + front_.log_delay});
  machine::encode_request(request, front_.log_.back().request);
  front_.stir();
}

void Front::Node::answer(size_t index, View reply, const machine::Outcome& outcome) {
  submitter_->on_applied(std::exchange(front_.log_.at(index).ticket, 0), reply, outcome);
}

uint64_t Front::Node::request_barrier() {
  front_.stir();
  barriers_due_.push_back(front_.world.now() + front_.log_delay);
  return ++barriers;
}

void Front::Node::digest(std::optional<Position> at, std::weak_ptr<void> /*asker*/,
                         Callback<void(Result<Digest>)> done) {
  front_.world.after(kCommitTime, [position = at.value_or(applied()), done = std::move(done)]() mutable {
    done(Digest{position, "00"});
  });
}

std::vector<feed::Member> Front::Node::members() const {
  std::vector<feed::Member> members;
  for (const Node& node : front_.nodes_) {
    if (!node.is_member) continue;
    const Bytes address = address_of(node.index_, server::Port::kPlain);
    members.push_back({.peer_address = address,
                       .client_address = address,
                       .zone = node.zone,
                       .behaviour_version = machine::kBehaviourVersion,
                       .incarnation = node.incarnation()});
  }
  return members;
}

uint64_t Front::Node::figure(View name) const {
  const std::vector<machine::Figure> all = server_->figures();
  return all.at(std::ranges::find(all, name, &machine::Figure::name) - all.begin()).value;
}

Front::Client::Client(Front& front, io::Env& outside, View address)
    : front_(front), socket_(outside.network.connect(address)) {
  socket_->start(*this);
}

size_t Front::Client::send(View commands) {
  size_t count = 0;
  for (const absl::string_view command : absl::StrSplit(to_absl(commands), "; ")) {
    std::vector<View> words;
    for (const absl::string_view word : absl::StrSplit(command, ' ')) words.push_back(from_absl(word));
    resp::encode_request(words, socket_->output());
    ++count;
  }
  return count;
}

Bytes Front::Client::receive(size_t count, Duration limit) {
  front_.world.run_until([&] { return replies.size() >= count || closed; }, limit);
  Bytes joined;
  for (; count > 0 && !replies.empty(); --count, replies.pop_front()) {
    joined.append(joined.empty() ? "" : "; ").append(resp::describe(replies.front()));
  }
  return joined;
}

void Front::Client::on_data(View bytes) {
  CHECK(parser_.feed(bytes, [&](View reply) { replies.emplace_back(reply); }));
}

bool Front::threads_are_asked_for() {
  return std::getenv("LOCKSTEP_TEST_THREADS") != nullptr;  // NOLINT(concurrency-mt-unsafe)
}

Front::Front(size_t nodes, server::Options options, View passwords, bool threads)
    : servers_(host.env()), options_(std::move(options)), alarm_(servers_.loop.alarm([this] { apply_all(); })) {
  world.network().timing().split_chance = 0;  // so that a pipeline arrives as one
  CHECK(servers_.disk.make_directory("/etc").ok());
  if (threads) {
    host.loop().set_cores(3);
    host.loop().timing().thread_stop.spike_chance = 0;
    world.chaos().force("a connection leaves the loop at once", 1);
  }
  if (!passwords.empty()) {
    write_passwords(passwords);
    options_.password_file = kPasswordFile;
  }
  while (nodes_.size() < nodes) add_node();
  // Tests count from after the two notes that each node sends as it joins.
  world.run_until([&] { return position_ > 2 * nodes; }, 1s);
  position_ = 1;
  for (Node& node : nodes_) node.submitted = 0;
}

Front::Client& Front::connect(size_t node, bool strict) {
  return connect(node, strict ? server::Port::kStrict : server::Port::kPlain);
}

Front::Client& Front::connect(size_t node, server::Port port, const Bytes& host) {
  io::Env*& outside = outside_[host];
  if (outside == nullptr) outside = &world.add_machine(host).env();
  return clients_.emplace_back(*this, *outside, address_of(node, port));
}

Front::Node& Front::add_node(std::optional<server::Port> lacking) {
  return nodes_.emplace_back(*this, nodes_.size(), options_, lacking);
}

void Front::write_passwords(View text) {
  CHECK(servers_.disk.create(kPasswordFile, io::Access::kBuffered).value()->write(0, text).ok());
}

void Front::stall_log(bool stalled) {
  stalled_ = stalled;
  stir();
}

void Front::stir() {
  if (!alarm_->pending()) alarm_->after(kCommitTime);
}

Bytes Front::run(const machine::Request& request, resp::Protocol protocol, machine::Snapshot* snapshot) {
  const Alone alone;
  lender_.end_returned();
  data.options.protocol = protocol;
  if (snapshot == nullptr) return data.run(request);
  machine::Runner runner(data.cache(), cache::Txn::Kind::kRetained);
  runner.read_from(snapshot->records, snapshot->catalog);
  Bytes bytes;
  resp::Reply reply(bytes, protocol);
  const machine::Runner::Run how{.now = snapshot->time, .clock = snapshot->time, .version = snapshot->version};
  CHECK(runner.run(&request, how, reply, data.outcome, []() -> cache::Hold& { DIE("nothing is cold here"); }) ==
        machine::Runner::End::kDone);
  return bytes;
}

void Front::apply_all() {
  if (stalled_) return;
  for (size_t left = std::min(log_.size(), requests_per_commit); left > 0; --left) {
    if (log_.front().due > world.now()) break;
    if (const Node& origin = *log_.front().origin;
        origin.server_ && origin.observer_->reply_backlog() == machine::Observer::Backlog::kSpooling) {
      break;
    }
    const Submitted submitted = std::move(log_.front());
    log_.pop_front();
    machine::Operation operation;
    CHECK(operation.decode(Decoder(submitted.request).string()));
    if (submitted.origin->server_ && submitted.origin->tells_before_apply)
      submitted.origin->observer_->before_apply(submitted.ticket);
    ++position_;
    ++submitted.origin->applied_;
    const Bytes reply = run(operation.request, submitted.protocol);
    data.outcome.reply_weight = reply.size();
    state_.version = data.outcome.version;
    for (Node& node : nodes_) {
      if (!node.server_) continue;
      if (!operation.request.note.empty() && node.hears_notes)
        node.observer_->on_note(submitted.origin->incarnation(), operation.request.note, data.outcome);
      if (node.observer_->wants_events()) node.observer_->on_events(data.events);
    }
    if (submitted.origin->server_) submitted.origin->submitter_->on_applied(submitted.ticket, reply, data.outcome);
    if (after_each_request) after_each_request();
    if (std::ranges::any_of(nodes_, [](const Node& node) { return node.server_ && node.observer_->needs_turn(); }))
      break;
    if (submitted.origin->server_ &&
        submitted.origin->observer_->reply_backlog() != machine::Observer::Backlog::kNone) {
      break;
    }
  }
  if (!log_.empty()) stir();
  for (Node& node : nodes_) {
    if (!node.server_) continue;
    std::erase_if(node.barriers_due_, [&](Duration due) { return due <= world.now(); });
    if (!node.barriers_due_.empty()) stir();
    node.submitter_->on_barrier(node.barriers - node.barriers_due_.size());
    node.submitter_->on_progress();
  }
}

}  // namespace lockstep::testing
