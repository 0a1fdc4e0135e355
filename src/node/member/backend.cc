// What a node does for its server.
#include "node/machine/request_parts.h"
#include "node/member/copy_figures.h"
#include "node/member/node.h"

namespace lockstep::node {
namespace {

// Of this node's operations that are on their way through the log. Beyond this, or its write window, it is crowded.
constexpr size_t kOutboxBytesMax = 4 * kMiB;
// On slow cores that many bytes are seconds of work, and the other nodes' strains wait behind them. A node that is
// behind in applying gains nothing by logging more, so it is crowded sooner.
constexpr size_t kOutboxBytesMaxIfBehind = 256 * kKiB;
constexpr Duration kLagIfBehind = 150ms;
constexpr size_t kOutgoingBytesMax = 16 * kMiB;  // past this even small writes wait, and are then refused

}  // namespace

void Node::attach(machine::Submitter& submitter, machine::Observer& observer) {
  submitter_ = &submitter;
  observer_ = &observer;
}

void Node::detach() {
  submitter_ = nullptr;
  observer_ = nullptr;
}

feed::NodeState Node::state() {
  now_ = env_.loop.now();
  wall_.forget();
  const feed::NodeState by_lease = lease_.state(now_);
  if (!is_sound() || by_lease != feed::NodeState::kServing) ++counters_.times_out_of_service;
  if (is_sound()) return by_lease;
  // It says so only once a restart would not make it forget.
  return saved_health_ == Identity::Health::kSound ? feed::NodeState::kCatchingUp : feed::NodeState::kDiverged;
}

machine::Outbox* Node::outbox() { return state() == feed::NodeState::kServing ? &*outbox_ : nullptr; }

machine::Outbox* Node::outbox_if_current() {
  return usable() && lease_.is_current(env_.loop.now()) ? &*outbox_ : nullptr;
}

Node::Read Node::read(const machine::Request& request, resp::Reply& reply, Waiter& waiter, machine::Outcome& outcome) {
  if (!copy_ && waiter.snapshot) return Read::kOvertaken;
  if (!copy_) return machine::LongReads::collect_rest(reply, waiter, outcome);  // nothing else is asked for then
  copy_->machine().set_clock_doubt(lease_.terms().log_time_doubt_ms(now_, wall_.at(now_, env_.loop)));
  const Read result = copy_->machine().read(request, lease_.log_time(now_), reply, waiter, outcome);
  if (result == Read::kNeedsLog) copy_->sweep_now_if_due();
  return result;
}

Node::Read Node::read_plain(machine::PlainRead& read, resp::Reply& reply, Waiter& waiter) {
  if (read.thread != 0) return thread_reads_.read_plain(read, reply, waiter);
  if (!usable() || disputed() || lease_.is_withheld() || !lease_.terms().is_current(read.now, read.wall))
    return Read::kLong;
  now_ = std::max(now_, read.now);
  wall_.set(now_, read.wall);
  machine::Outcome outcome;
  const Read result = this->read(read.request(), reply, waiter, outcome);
  read.take_from(outcome);
  return result;
}

void Node::adopt_records(const machine::ColdReads::Offer& offer) {
  if (usable()) offer.give_to(copy_->machine().ground().cache);
}

void Node::share_copy() {
  const bool may_serve = usable() && !disputed() && !lease_.is_withheld();
  may_serve ? thread_reads_.offer(copy_->machine(), lease_.terms()) : thread_reads_.withdraw();
}

size_t Node::confirm(machine::ReadStamps stamps, bool timely) {
  if (!usable() || disputed()) return 0;
  const UnixMs latest_time =
      timely ? 0 : lease_.log_time(now_) + lease_.terms().log_time_doubt_ms(now_, wall_.at(now_, env_.loop));
  return copy_->machine().confirm(stamps, latest_time, 0);
}

std::optional<machine::Refusal> Node::refusal() {
  const feed::NodeState current = state();
  if (current == feed::NodeState::kCutOff) return machine::Refusal::kClusterDown;
  if (current != feed::NodeState::kServing) return machine::Refusal::kLoading;
  const feed::LogClient::Intake intake = log_->intake();
  if (intake == feed::LogClient::Intake::kUnreachable) {
    ++counters_.times_out_of_service;
    return machine::Refusal::kClusterDown;
  }
  const bool is_behind = now_ >= lease_.until();  // it serves only since others vouch for it
  if (outgoing_bytes() > kOutgoingBytesMax || copy_->holds_writes(now_) || is_behind ||
      intake == feed::LogClient::Intake::kFull)
    return machine::Refusal::kTryAgain;
  return std::nullopt;
}

View Node::hindrance() const {
  if (!log_) return {};
  if (log_->clocks_disagree()) return "the clocks of the log replicas disagree; see `lockstep status`";
  if (log_->intake() == feed::LogClient::Intake::kFull)
    return "the log is full and waits for data nodes; see `lockstep status`";
  return {};
}

size_t Node::log_room() {
  if (copy_->holds_a_load(now_)) return 0;
  machine::Machine& machine = copy_->machine();
  const size_t operations_max = outbox_->window().operations_max(now_, machine.state().roster.seats().size());
  const size_t operations = outbox_->operations() + machine.admission().waiting_operations();
  const size_t bytes = outgoing_bytes();
  if (bytes > kOutboxBytesMaxIfBehind && machine.applier().backlog_bytes() > 0 && copy_->lag() > kLagIfBehind) return 0;
  return std::min(kOutboxBytesMax - std::min(kOutboxBytesMax, bytes),
                  (operations_max - std::min(operations_max, operations)) * kBytesPerRequest);
}

void Node::submit(const machine::Request& request, uint64_t ticket) {
  if (!outbox_) {
    lost_.push_back(ticket);
    return ticker_->this_turn();
  }
  // The headroom covers a request that fits one entry. A larger one is copied whole, and again in parts, in one turn.
  if (const size_t size = machine::argument_bytes(request); size > machine::kRequestBytesMax) {
    memory_.on_large_message(size);
    fit_memory();
  }
  const size_t before = outbox_->bytes();
  copy_ ? copy_->machine().admission().submit(request, ticket, *outbox_) : outbox_->add(request, ticket);
  const size_t bytes = outbox_->bytes() - before;
  if (copy_) copy_->on_submitted(bytes);
  if (bytes > kMiB) ticker_->this_turn();
}

bool Node::submit_encoded(const machine::EncodedRequest& request, uint64_t ticket, Instant now) {
  if (!outbox_ || !copy_ || request.bytes.size() > kMiB / 2) return false;
  const size_t before = outbox_->bytes();
  if (!copy_->machine().admission().submit_encoded(request, ticket, now, *outbox_)) return false;
  copy_->on_submitted(outbox_->bytes() - before);
  return true;
}

uint64_t Node::request_barrier() {
  const uint64_t number = barriers_before_ + (log_ ? log_->request_barrier() : 1);
  last_barrier_ = std::max(last_barrier_, number);
  return number;
}

void Node::digest(std::optional<Position> at, std::weak_ptr<void> asker, Callback<void(Result<Digest>)> done) {
  if (!usable()) return done(absl::UnavailableError("this node is replacing its copy of the data"));
  copy_->digests().request(at, std::move(asker), std::move(done));
}

Result<std::shared_ptr<machine::Dump>> Node::dump(Task wake) {
  if (!usable()) return failure("this node is replacing its copy of the data");
  return dump_.begin(env_.loop, *copy_, std::move(wake), [this](auto& cause) { on_damage(cause); });
}

std::vector<feed::Member> Node::members() const {
  std::vector<feed::Member> members;
  if (!copy_) return members;
  for (const auto& [incarnation, seat] : copy_->machine().state().roster.seats()) members.push_back(seat.member);
  return members;
}

uint64_t Node::proposals_of(feed::Incarnation member) const {
  if (!copy_) return 0;
  const auto& seats = copy_->machine().state().roster.seats();
  const auto found = seats.find(member);
  return found == seats.end() ? 0 : found->second.next_sequence - 1;
}

// Whoever joins has the highest incarnation, and whoever leaves lowers the count.
Node::MembersStamp Node::members_stamp() const {
  if (member_count() == 0) return {};
  return {member_count(), copy_->machine().state().roster.seats().rbegin()->first};
}

const keyspace::Settings& Node::settings() const {
  static const keyspace::Settings kDefaults;
  return copy_ ? copy_->machine().state().catalog.settings : kDefaults;
}

const machine::WatchTable* Node::watch_table() const { return copy_ ? &copy_->machine().state().watches : nullptr; }

Duration Node::expiry_lag() const {
  if (!copy_) return {};
  const auto& state = copy_->machine().state();
  UnixMs first = state.time;
  for (const keyspace::Contents& contents : state.catalog.databases) first = std::min(first, contents.first_indexed);
  return std::chrono::milliseconds(state.time - first);
}

machine::DatabaseSize Node::database_size(int database) const {
  if (!copy_) return {};
  const keyspace::Catalog& catalog = copy_->machine().state().catalog;
  if (database >= catalog.database_count()) return {};
  const auto& spaces = catalog.databases[database];
  return {copy_->machine().cache().sizes()[spaces.keys].records, spaces.deadlines};
}

bool Node::is_known_absent(int database, View key) const {
  if (!copy_) return false;
  const machine::Machine& machine = copy_->machine();
  return machine.cache().is_known_absent(store::Key::of(machine.state().catalog.keys_of(database), key));
}

std::vector<machine::Figure> Node::figures() const {
  std::vector<machine::Figure> figures{
      {"memory", "used_memory", memory_.used_bytes()},
      {"memory", "used_memory_peak", memory_.peak_bytes()},
      {"lockstep", "leases_lost", counters_.leases_lost, true},
      {"lockstep", "out_of_service_checks", counters_.times_out_of_service, true},
      {"lockstep", "too_slow", own_lag_.probation().is_on()},
      {"lockstep", "times_too_slow", own_lag_.probation().count(), true},
      {"lockstep", "repairs", counters_.repairs, true},
      {"lockstep", "write_brakings", disk_.brakings(), true},
      {"lockstep", "comeback_pleas", own_lag_.slowdown_requests(), true},
      {"lockstep", "snapshots_installed", counters_.snapshots_installed, true},
      {"lockstep", "snapshot_bytes_received", counters_.snapshot_bytes + (seeker_ ? seeker_->bytes_received() : 0),
       true},
      {"lockstep", "operations_in_flight", outbox_ ? outbox_->operations() : 0},
      {"lockstep", "disk_limit_bytes", options_.self.disk_bytes},
      {"lockstep", "disk_lacks_io_uring", env_.disk.lacks().io_uring},
      {"lockstep", "disk_lacks_direct_io", env_.disk.lacks().direct_io},
  };
  if (copy_) add_copy_figures(*copy_, thread_reads_.cold_counts(), figures);
  return figures;
}

}  // namespace lockstep::node
