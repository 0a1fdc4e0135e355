// What a node does for its server.
#include "node/machine/capacity.h"
#include "node/machine/reads/dump.h"
#include "node/machine/request_parts.h"
#include "node/machine/run/work_limits.h"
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

// What FLUSHALL and FUNCTION FLUSH would leave.
uint64_t once_records(const keyspace::Catalog& catalog, const cache::Cache& cache) {
  cache::SpaceSizes sizes = cache.sizes();
  const keyspace::Space ids = catalog.since2.once.ids;
  return sizes[keyspace::kOnceSpace].records + (ids == 0 ? 0 : sizes[ids].records);
}

uint64_t lasting_bytes(const keyspace::Catalog& catalog, const cache::Cache& cache) {
  cache::SpaceSizes sizes = cache.sizes();
  uint64_t bytes = cache.stored_bytes() - sizes[catalog.functions].stored_bytes();
  for (const keyspace::Contents& contents : catalog.databases)
    bytes -= sizes[contents.keys].stored_bytes() + sizes[contents.pages].stored_bytes();
  return bytes;
}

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
  clock_readings_[0] = {Instant::min()};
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
  copy_->machine().set_clock_doubt(lease_.terms().log_time_doubt_ms(now_, wall_at(now_, 0)));
  const Read result = copy_->machine().read(request, lease_.log_time(now_), reply, waiter, outcome);
  if (result == Read::kNeedsLog) copy_->sweep_now_if_due();
  return result;
}

Node::Read Node::read_on_client_thread(const machine::Request& request, Instant now, resp::Reply& reply, size_t thread,
                                       machine::ColdReads* cold_reads, Waiter& waiter, machine::Outcome& outcome) {
  const SharedCopy::Reader copy(shared_copy_, thread);
  const UnixMs wall = wall_at(now, thread);
  if (!copy || !copy->lease.is_current(now, wall)) {
    waiter.hold.reset();
    return Read::kLong;
  }
  const machine::Machine::Reader reader{thread, copy->lease.log_time(now), copy->lease.log_time_doubt_ms(now, wall),
                                        waiter.snapshot.get(), cold_reads};
  const auto run = [&] { return copy->machine->read_on_thread(request, reader, reply, outcome); };
  if (cold_reads != nullptr) return cold_reads->run(copy->machine->store(), waiter, run);
  return run() ? Read::kDone : Read::kLong;
}

Node::Read Node::read_plain(machine::PlainRead& read, resp::Reply& reply, Waiter& waiter) {
  if (read.thread == 0) {
    if (!usable() || disputed() || lease_.is_withheld() || !lease_.terms().is_current(read.now, read.wall))
      return Read::kLong;
    now_ = std::max(now_, read.now);
    clock_readings_[0] = {now_, read.wall};
    machine::Outcome outcome;
    const Read result = this->read(read.request(), reply, waiter, outcome);
    read.take_from(outcome);
    return result;
  }
  const SharedCopy::Reader copy(shared_copy_, read.thread);
  if (!copy || !copy->lease.is_current(read.now, read.wall)) {
    waiter.hold.reset();
    return Read::kLong;
  }
  const machine::Machine::Reader reader{read.thread, copy->lease.log_time(read.now),
                                        copy->lease.log_time_doubt_ms(read.now, read.wall), nullptr, read.cold_reads};
  return read.cold_reads->run(copy->machine->store(), waiter,
                              [&] { return copy->machine->read_on_thread(read, reader, reply); });
}

std::shared_ptr<machine::ColdReads> Node::cold_reads(io::Loop& loop) {
  return std::make_shared<machine::ColdReads>(loop, env_, threads_reads_, [this](machine::ColdReads::Offer offer) {
    env_.loop.post([this, alive = std::weak_ptr(offers_to_), offer = std::move(offer)] {
      if (!alive.expired() && usable()) offer.give_to(copy_->machine().ground().cache);
    });
  });
}

bool Node::serves_on_client_thread(Instant now, size_t thread) {
  const SharedCopy::Reader copy(shared_copy_, thread);
  clock_readings_[thread] = {Instant::min()};
  return copy && copy->lease.is_current(now, wall_at(now, thread));
}

void Node::share_copy() {
  const bool may_serve = usable() && !disputed() && !lease_.is_withheld();
  may_serve ? shared_copy_.offer({&copy_->machine(), lease_.terms()}) : shared_copy_.withdraw();
}

size_t Node::confirm(machine::ReadStamps stamps, bool timely) {
  if (!usable() || disputed()) return 0;
  const UnixMs latest_time =
      timely ? 0 : lease_.log_time(now_) + lease_.terms().log_time_doubt_ms(now_, wall_at(now_, 0));
  return copy_->machine().confirm(stamps, latest_time, 0);
}

size_t Node::confirm_on_client_thread(machine::ReadStamps stamps, bool timely, Instant now, size_t thread) {
  const SharedCopy::Reader copy(shared_copy_, thread);
  if (!copy) return 0;
  const UnixMs latest_time =
      timely ? 0 : copy->lease.log_time(now) + copy->lease.log_time_doubt_ms(now, wall_at(now, thread));
  return copy->machine->confirm(stamps, latest_time, thread);
}

// Many reads are asked for with one reading of the other clock.
UnixMs Node::wall_at(Instant now, size_t thread) {
  ClockReading& reading = clock_readings_[thread];
  if (reading.now != now) reading = {now, env_.loop.wall_ms()};
  return reading.wall;
}

void Node::expect_keys(int database, std::span<const uint64_t> hashes, size_t thread) {
  if (const SharedCopy::Reader copy(shared_copy_, thread); copy) copy->machine->expect_keys(database, hashes, thread);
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
  if (!dump_.expired()) return failure("this node is sending an RDB file already");
  auto made = std::make_shared<machine::Dump>(env_.loop, copy_->dump_worker(), std::move(wake),
                                              [this](auto& cause) { on_damage(cause); });
  copy_->machine().checkpoint([weak = dump_ = made](machine::Machine::SnapshotPtr snapshot) {
    if (const auto alive = weak.lock()) alive->begin(std::move(snapshot));
  });
  return made;
}

void Node::abandon_dump(View cause) {
  if (const auto alive = std::exchange(dump_, {}).lock()) alive->abandon(failure("{}", cause));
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
      {"lockstep", "too_slow", probation_.is_on()},
      {"lockstep", "times_too_slow", probation_.count(), true},
      {"lockstep", "repairs", counters_.repairs, true},
      {"lockstep", "write_brakings", counters_.brakings, true},
      {"lockstep", "comeback_pleas", counters_.slowdown_requests, true},
      {"lockstep", "snapshots_installed", counters_.snapshots_installed, true},
      {"lockstep", "snapshot_bytes_received", counters_.snapshot_bytes + (seeker_ ? seeker_->bytes_received() : 0),
       true},
      {"lockstep", "operations_in_flight", outbox_ ? outbox_->operations() : 0},
      {"lockstep", "disk_limit_bytes", options_.self.disk_bytes},
      {"lockstep", "disk_lacks_io_uring", env_.disk.lacks().io_uring},
      {"lockstep", "disk_lacks_direct_io", env_.disk.lacks().direct_io},
  };
  if (!copy_) return figures;
  const machine::Machine& machine = copy_->machine();
  const machine::Applier& applier = machine.applier();
  const cache::Cache& cache = machine.cache();
  const keyspace::Catalog& catalog = machine.state().catalog;
  const store::Usage usage = machine.usage();
  figures.insert(figures.end(),
                 {
                     {"memory", "number_of_cached_scripts", cache.sizes()[machine.state().catalog.scripts].records},
                     {"stats", "keyspace_hits", machine.key_counts().hits, true},
                     {"stats", "keyspace_misses", machine.key_counts().misses, true},
                     {"stats", "expired_keys", machine.key_counts().expired, true},
                     {"lockstep", "members", machine.state().roster.seats().size()},
                     {"lockstep", "behaviour_version", machine.state().catalog.behaviour},
                     {"lockstep", "import_mode", catalog.settings.import_mode},
                     {"lockstep", "import_idle_seconds", machine.state().import_idle_seconds().value_or(0)},
                     {"lockstep", "checkpoint_position", machine.checkpointed()},
                     {"lockstep", "checkpoints", machine.checkpoints(), true},
                     {"lockstep", "snapshot_bytes_sent", copy_->donor().bytes_sent(), true},
                     {"lockstep", "audits_agreed", copy_->audits_agreed(), true},
                     {"lockstep", "applied_operations", applier.counters().operations, true},
                     {"lockstep", "applied_writes", applier.counters().writes, true},
                     {"lockstep", "plain_operations", applier.counters().plain, true},
                     {"lockstep", "scouted_operations", applier.counters().prepared, true},
                     {"lockstep", "dry_runs", applier.counters().dry_runs, true},
                     {"lockstep", "rehearsals", applier.counters().rehearsals, true},
                     {"lockstep", "apply_stalls", applier.counters().stalls, true},
                     {"lockstep", "apply_wait_us", static_cast<uint64_t>(applier.counters().waited / 1us), true},
                     {"lockstep", "sliced_writes", applier.counters().sliced, true},
                     {"lockstep", "overflow_bytes_written", cache.overflow().bytes_written(), true},
                     {"lockstep", "pinned_reads", machine.long_reads_begun(), true},
                     {"lockstep", "apply_suspensions", applier.counters().suspensions, true},
                     {"lockstep", "bounced_writes", copy_->machine().admission().counters().bounces, true},
                     {"lockstep", "heavy_writes", copy_->machine().admission().counters().heavy_writes, true},
                     {"lockstep", "surveyed_writes", copy_->machine().admission().preflights(), true},
                     {"lockstep", "apply_busy_us", static_cast<uint64_t>(applier.counters().busy.count()), true},
                     {"lockstep", "apply_lag_ms", static_cast<uint64_t>(copy_->lag() / 1ms)},
                     {"lockstep", "apply_backlog_bytes", applier.backlog_bytes()},
                     {"lockstep", "stored_bytes", cache.stored_bytes()},
                     {"lockstep", "stored_limit_bytes", applier.capacity_bytes()},
                     {"lockstep", "lasting_bytes", lasting_bytes(catalog, cache)},
                     {"lockstep", "once_records", once_records(catalog, cache)},
                     {"lockstep", "once_ids_percent", machine::once_ids_percent(catalog, cache)},
                     {"lockstep", "has_small_node", !machine::small_nodes(catalog).empty()},
                     {"lockstep", "capacity_bytes", catalog.capacity.stored_bytes},
                     {"lockstep", "least_memory_bytes", catalog.capacity.memory_bytes},
                     {"lockstep", "databases", catalog.databases.size()},
                     {"lockstep", "work_limit_units", machine::usual_work_limit(catalog, cache.total()).units},
                     {"lockstep", "work_limit_bytes", machine::usual_work_limit(catalog, cache.total()).bytes},
                     {"lockstep", "cache_bytes", cache.memory_bytes()},
                     {"lockstep", "cache_lookups", cache.counters().lookups, true},
                     {"lockstep", "cache_misses", cache.counters().misses + threads_reads_->misses, true},
                     {"lockstep", "cache_evictions", cache.counters().evictions, true},
                     {"lockstep", "store_memory_bytes", usage.memory_bytes},
                     {"lockstep", "disk_bytes", usage.disk_bytes},
                     {"lockstep", "disk_reads", usage.disk_reads + threads_reads_->disk_reads, true},
                     {"lockstep", "disk_bytes_written", usage.bytes_written, true},
                     {"lockstep", "disk_bytes_removed", usage.bytes_removed, true},
                 });
  return figures;
}

}  // namespace lockstep::node
