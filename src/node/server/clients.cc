#include "node/server/clients.h"

#include "common/base/hash.h"
#include "node/machine/instruments/instruments.h"

namespace lockstep::server {
namespace {

using machine::Refusal;

// Each start numbers its connections from a random place, so that an id which is carried to another node names nobody
// there. JavaScript's numbers hold these exactly.
constexpr uint64_t kFirstIdMax = uint64_t{1} << 52;
constexpr Duration kIdleDeadlineTick = 1s;
static_assert(kWriteWaitMax == machine::WriteStages::kRequestLifetime);
// These run from when a node begins to stop. Connections that never fall idle are refused from the first time on, and
// closed at the second.
constexpr Duration kDrainServing = 1s;
constexpr Duration kDrainMax = kDrainServing + kWriteReplyMax + 500ms;
// Until this one it answers no probe. So whoever asks for a node waits for the news, and is not sent here.
constexpr Duration kDrainSilence = kDrainServing + 2 * kDeadlineTick;
static_assert(kDrainSilence < Liveness::kDownAfter);
// And the node ends at this one, unless a client is reading the replies to its writes, with no longer pause than that.
constexpr Duration kDeliveryMax = 8s;
constexpr Duration kReadingPauseMax = 20s;  // TCP shows a steady reader's progress in steps of 100 KB or more

// What it is sent without asking was allowed by the rights that it had then.
bool may_keep_receiving(const Session& session, const PubSub& pubsub) {
  const auto may = [&](std::initializer_list<View> words) {
    const std::vector<View> args(words);
    return !session.denial(*commands::lookup(args), args);
  };
  const auto may_keep = [&](TopicKind kind, View command) {
    return std::ranges::all_of(pubsub.topics_of(session.id, kind), [&](View topic) { return may({command, topic}); });
  };
  return may_keep(TopicKind::kChannel, "subscribe") && may_keep(TopicKind::kPattern, "psubscribe") &&
         may_keep(TopicKind::kShardChannel, "ssubscribe") && (!session.monitoring || may({"monitor"})) &&
         (!session.tracking || may({"client", "tracking", "on"})) && (!session.rdb_only || may({"sync"}));
}

}  // namespace

Clients::Clients(io::Env& environment, machine::Backend& node, Options chosen)
    : ServingThread(environment.loop, 0),
      backend(node),
      options(std::move(chosen)),
      started(loop.now()),
      run_id(loop.entropy()),
      memory(*this, environment),
      users(environment, options.password_file, [this] { review_logins(); }),
      pubsub([this](TopicKind kind, View topic) { census.on_local_change(kind, topic); }),
      delivery(loop, pubsub, options.buffer_bytes / 2),
      tracker(loop, options.buffer_bytes / 3, [this](uint64_t id) { return find(id); }),
      announcer(loop, backend),
      waiters(loop, backend, announcer, options.buffer_bytes),
      census(loop, backend, announcer, pubsub, options.buffer_bytes / 3 * 2),
      liveness(loop, backend, announcer, options.advertised),
      locator(backend, liveness),
      sentinel_events(*this),
      pings(loop, backend, [this](Position ping) { announcer.post(Pong{ping}); }),
      named_clients(*this),
      diagnostics(loop),
      pause(loop,
            [this] {
              if (pause.holds_any()) threads.fetch_all();
              wake_all(awaiting_unpause_);
            }),
      threads(*this, environment.chaos),
      network_(environment.network),
      tick_alarm_(loop.alarm([this] { on_deadline_tick(); })),
      coarse_now_(started),
      rate_since_(started),
      last_id_(run_id % kFirstIdMax) {}

Clients::~Clients() { threads.fetch_all(); }

Status Clients::start() {
  RETURN_IF_ERROR(users.start());
  backend.attach(*this, *this);
  for (const Port port : kPorts) {
    const Bytes& address = options.listen[port];
    if (address.empty()) continue;
    auto listener =
        network_.listen(address, io::Traffic::kClients, [this, port](auto socket) { accept(std::move(socket), port); });
    RETURN_IF_ERROR(listener.status());
    listeners_.push_back(*std::move(listener));
  }
  tick_alarm_->after(kIdleDeadlineTick);
  return absl::OkStatus();
}

void Clients::accept(std::unique_ptr<io::Socket> socket, Port port) {
  if (connections_.size() + farewells_.size() >= options.connections_max && !farewells_.drop_one() &&
      !drop_anonymous()) {
    ++counters.rejected_connections;
    resp::Reply(socket->output(), resp::Protocol::kResp2).error("ERR max number of clients reached");
    return socket->flush();
  }
  ++counters.connections;
  Connection& connection = connections_.try_emplace(connections_.end(), ++last_id_, *this, std::move(socket))->second;
  by_id_.emplace(last_id_, &connection);
  Session& session = connection.session();
  session.id = last_id_;
  session.created = session.last_active = coarse_now();
  session.port = port;
  session.strict = is_routed(port);
  if (port == Port::kCluster)
    session.redirection = std::make_unique<Redirection>(host_of(connection.socket()), redirected_hosts_);
  log_out(session);
  if (!session.logged_in) follow(connection);
  memory.note_growth();
}

// So that connections which never log in cannot keep out one that will.
bool Clients::drop_anonymous() {
  const auto oldest = std::ranges::find_if(followed(), &Connection::is_stranger);
  if (oldest == followed().end()) return false;
  remove(*locate(oldest->session().id));
  return true;
}

void Clients::log_out(Session& session) const {
  session.user = Users::kDefault;
  session.rules = nullptr;
  session.is_import_source = false;
  session.logged_in = !users.required();
  session.privilege = session.logged_in ? commands::Privilege::kAdmin : commands::Privilege::kReadOnly;
}

void Clients::review_logins() {
  threads.fetch_all();
  for (auto& [id, connection] : connections_) {
    Session& session = connection.session();
    if (!session.logged_in) continue;
    const Users::User* user = users.find(session.user);
    if (user != nullptr) user->give_rights_to(session);
    if (user == nullptr || !may_keep_receiving(session, pubsub_for(session))) {
      end_pushes(connection);
      log_out(session);
      session.rdb_only ? connection.close() : connection.leave();  // no error may go into the middle of a file
    }
  }
}

bool Clients::is_strict_by_default() const {
  return backend.settings().default_consistency == keyspace::Settings::Consistency::kStrict;
}

int64_t Clients::history() const {
  return 1 + static_cast<int64_t>(hash64(bytes_of(backend.cluster()), backend.epoch()) >> 16);
}

const std::map<uint64_t, Connection>& Clients::connections() const {
  CHECK(threads.is_held());
  return connections_;
}

Connection* Clients::find(uint64_t id) {
  Connection* connection = locate(id);
  if (connection != nullptr) threads.fetch(*connection);
  return connection;
}

Connection* Clients::locate(uint64_t id) {
  const auto found = by_id_.find(id);
  return found == by_id_.end() ? nullptr : found->second;
}

const Clients::Totals& Clients::totals(Instant after) {
  if (totals_.counted_at > after) return totals_;
  totals_ = {.counted_at = loop.now(), .output_bytes = closed_output_bytes_};
  const ClientThreads::Hold hold(threads);
  for (const auto& [id, connection] : connections()) totals_.output_bytes += connection.socket().sent();
  totals_.blocked = std::ranges::count_if(followed(), &Connection::blocked);
  return totals_;
}

void Clients::end_pushes(Connection& connection) {
  pubsub_for(connection.session()).forget(connection);
  tracker.stop(connection);
  diagnostics.set_monitoring(connection, false);
}

void Clients::remove(Connection& connection) {
  watch_keeper.on_close(connection);
  memory.end_upload(connection);
  end_pushes(connection);
  closed_output_bytes_ += connection.socket().sent();
  std::unique_ptr<io::Socket> socket = connection.release_socket();
  const bool is_given_up = draining() && socket && socket->unsent() > 0;  // so the stop does not wait for it again
  const bool has_written = connection.has_ever_written() && !is_given_up;
  const bool may_resend = connection.may_resend_when_moved();
  by_id_.erase(connection.session().id);
  connections_.erase(connection.session().id);
  if (socket) farewells_.add(std::move(socket), {.has_written = has_written, .may_resend_when_moved = may_resend});
}

std::optional<Refusal> Clients::read_refusal() {
  const feed::NodeState state = backend.state();
  if (state == feed::NodeState::kServing) return refusing_all_ ? std::optional(Refusal::kTryAgain) : std::nullopt;
  return state == feed::NodeState::kCutOff ? Refusal::kClusterDown : Refusal::kLoading;
}

std::optional<Refusal> Clients::write_refusal() {
  if (refusing_all_) return Refusal::kClusterDown;
  const std::optional<Refusal> cause = backend.refusal();
  return !cause && tickets_.size() >= kInFlightMax ? Refusal::kTryAgain : cause;
}

void Clients::submit(Connection& connection, const machine::Request& request, uint64_t request_number) {
  backend.submit(request, issue_ticket(connection, {connection.session().id, request_number, request.follows_reads}));
}

uint64_t Clients::issue_ticket(Connection& connection, const Tickets::Holder& holder) {
  ticking_until_ = running_time() + kReplyMax + kWriterSpan;
  tick_often();
  ++connection.placement.tickets;
  return tickets_.add(holder);
}

void Clients::await(Connection& connection, Wait reason) {
  switch (reason) {
    case Wait::kRoom:
      return awaiting_room_.push_back(connection);
    case Wait::kMemory:
      return memory.await(connection);
    case Wait::kPause:
      return awaiting_unpause_.push_back(connection);
    case Wait::kProgress:
      return awaiting_progress_.push_back(connection);
    default:
      return;
  }
}

void Clients::run_woken() {
  const auto must_wait = [&] {
    const std::optional<Refusal> cause = write_refusal();
    return cause ? cause == Refusal::kTryAgain : backend.gives_way(0);
  };
  Queue too_large;  // they keep their places
  while (!awaiting_room_.empty() && !must_wait()) {
    Connection& first = awaiting_room_.front();
    if (write_refusal() || !backend.gives_way(first.write_bytes())) {
      first.advance();
    } else {
      too_large.splice(too_large.end(), awaiting_room_, awaiting_room_.begin());
    }
  }
  awaiting_room_.splice(awaiting_room_.begin(), too_large);
  ServingThread::run_woken();
}

std::pair<Connection*, uint64_t> Clients::holder_of(uint64_t ticket) {
  const Tickets::Holder holder = tickets_.holder_of(ticket);
  return {find(holder.connection), holder.number};
}

std::pair<Connection*, Tickets::Holder> Clients::release(uint64_t ticket) {
  const Tickets::Holder holder = tickets_.holder_of(ticket);
  tickets_.release(ticket);
  Connection* connection = locate(holder.connection);
  if (connection != nullptr) --connection->placement.tickets;
  return {connection, holder};
}

void Clients::before_apply(uint64_t ticket) {
  const Tickets::Holder holder = tickets_.holder_of(ticket);
  Connection* connection = holder.follows_reads ? locate(holder.connection) : nullptr;
  if (connection == nullptr) return;
  connection->placement.thread != nullptr ? threads.writes.before_apply(*connection, ticket, holder)
                                          : connection->before_apply(holder.number);
}

void Clients::on_applied(uint64_t ticket, View reply, const machine::Outcome& outcome) {
  tracker.set_author(0);
  const auto [connection, holder] = release(ticket);
  const uint64_t number = holder.number;
  if (connection == nullptr || threads.writes.pass_reply(*connection, holder, reply, outcome)) return;
  threads.fetch(*connection);
  if (outcome.bounced && connection->awaits(number))
    threads.writes.drop_leftovers(*connection);  // they are refused with it
  backend.publish();
  connection->on_applied(number, reply, outcome);
}

// What its thread has sent behind it is lost too, since that could not be placed before or after it.
void Clients::on_lost(uint64_t ticket) {
  const auto [connection, holder] = release(ticket);
  const uint64_t number = holder.number;
  if (connection == nullptr) return;
  threads.fetch(*connection);
  connection->on_lost(std::max(number, connection->awaits(number) ? threads.writes.drop_leftovers(*connection) : 0));
}

void Clients::release_room(uint64_t ticket) {
  if (const auto [connection, number] = holder_of(ticket); connection != nullptr) connection->release_room(number);
}

std::optional<uint64_t> Clients::promise_room(uint64_t ticket, uint64_t needed) {
  const auto [connection, number] = holder_of(ticket);
  return connection != nullptr ? connection->promise_room(number, needed) : 0;
}

Instant Clients::renewed_expiry(uint64_t ticket) {
  const auto [connection, number] = holder_of(ticket);
  return connection != nullptr ? connection->renewed_expiry(number) : Instant::min();
}

void Clients::on_barrier(uint64_t number) {
  pass_barrier(number);
  threads.on_barrier(number);
  waiters.on_barrier(number);
  if (locator.on_barrier(number)) on_progress();
}

// As with Redis, a subscriber then knows that it misses messages only while it is not connected.
void Clients::on_gap() {
  waiters.on_gap();
  census.on_gap();
  tracker.invalidate_all();
  liveness.on_gap();
  for (auto& [id, connection] : connections_) {
    if (connection.placement.thread == nullptr && connection.session().subscribed) connection.leave();
  }
}

void Clients::follow_request_limits() {
  const uint64_t memory_bytes = std::min<uint64_t>(options.memory_bytes, backend.least_memory_bytes());
  const auto limits = transaction_limits_in(memory_bytes);
  if (limits.bytes == options.transaction_limits.bytes) return;
  const ClientThreads::Hold hold(threads);
  options.request_limits = command_limits_in(memory_bytes);
  options.transaction_limits = limits;
}

void Clients::on_progress() {
  applied_batch = {};
  follow_request_limits();
  threads.publish_conditions();
  waiters.on_progress();
  census.on_progress();
  liveness.on_progress();
  sentinel_events.on_progress();
  watch_keeper.on_progress();
  if (tracker.any()) {
    const bool serving = !read_refusal();
    tracker.set_serving(serving);
    if (serving) tracker.on_expiry_lag(backend.expiry_lag(), loop.now());
  }
  if (awaiting_progress_.empty() && awaiting_room_.empty()) return;
  wake_all(awaiting_progress_);
}

machine::Observer::Backlog Clients::reply_backlog() const {
  if (!memory.budget().crowded()) return Backlog::kNone;
  return memory.spool().unwritten_bytes() > 0 ? Backlog::kSpooling : Backlog::kLarge;
}

void Clients::on_events(std::span<const keyspace::Event> events) {
  if (pubsub.any()) delivery.on_events(events, backend.settings().notified_events, barrier_passed());
  if (tracker.any()) tracker.on_events(events);
  if (waiters.any()) waiters.on_events(events);
}

void Clients::on_note(uint64_t origin, View note, const machine::Outcome& outcome) {
  const std::optional<Note> parsed = deserialize<Note>(note);
  if (!parsed) return;  // from a later release: notes are only advice
  std::visit(
      Cases{[&](const Attempt& attempt) { waiters.on_attempt(origin, attempt, outcome); },
            [&](const Departure& departure) { waiters.on_departure(origin, departure); },
            [&](const KnownWaiters& known) { waiters.on_known(origin, known); },
            [&](const RoundTrip& trip) { waiters.on_round_trip(origin, trip); },
            [&](const Author& author) { tracker.set_author(origin == backend.incarnation() ? author.client : 0); },
            [&](const Probe& probe) { liveness.on_probe(origin, probe); },
            [&](const Up& up) { liveness.on_up(origin, up); }, [&](const Down& down) { liveness.on_down(down); },
            [&](const Handover& handover) { sentinel_events.on_handover(handover); },
            [&](const Ping&) { pings.on_question(origin); },
            [&](const Pong& pong) { pings.on_answer(origin, pong.ping); },
            [&](const NamesWanted&) { named_clients.roll_call.on_question(origin); },
            [&](const Names& names) { named_clients.on_names(origin, names); },
            [&](const Subscriptions& counts) { census.on_subscriptions(origin, counts, outcome); },
            [&](const ListWanted& wanted) {
              census.on_list_wanted(origin, wanted, outcome.time);
              if (wanted.nodes.empty()) waiters.on_wanted(origin);
            },
            [&](const Silent& silent) { census.on_silent(silent); }, [](const Survivors&) {},
            []<int Kind>(const Retired<Kind>&) {}},
      *parsed);
}

void Clients::on_stall(uint64_t origin, const machine::Request& request, const machine::Outcome& outcome,
                       Duration length) {
  waiters.on_stall(length);
  backend.instruments().pauses.on_stall(request, length);
  if (!diagnostics.is_slow(length) || request.steps.empty()) return;
  const std::vector<feed::Member> members = backend.members();
  const auto member = std::ranges::find(members, origin, &feed::Member::incarnation);
  diagnostics.note_stall(member != members.end() ? member->client_address : "", request, outcome, length);
}

// A node that is catching up meets writes faster than they were made.
void Clients::on_sample(View operation) {
  if (!read_refusal()) hot_keys.count_writes(operation);
}

void Clients::tick_often() {
  if (!std::exchange(ticking_often_, true)) tick_alarm_->after(kDeadlineTick);
}

// One timer keeps every connection's deadlines, so that a request sets none.
void Clients::on_deadline_tick() {
  const Instant now = loop.now();
  const Duration period = ticking_often_ ? now - coarse_now() : 0us;
  running_time_ = running_time() + (ticking_often_ ? std::min(period, kRunningStepMax) : kIdleDeadlineTick);
  coarse_now_ = now;
  if (ticking_often_) lateness_.on_deadline_tick(period);
  runs_late_ = lateness_.haste() > 0us;
  haste = std::min({lateness_.haste() + backend.coming_pause(), haste + kHasteStepMax, kHasteOfWaitingMax});
  if (now - rate_since_ >= 1s) {
    const uint64_t commands = counters.commands - std::min(counters.commands, rate_commands_);
    commands_per_second_ = commands * Duration(1s) / (now - rate_since_);
    rate_commands_ = counters.commands;
    rate_since_ = coarse_now_;
  }
  if (draining()) continue_draining();
  const bool serving = !read_refusal();
  if (serving && write_refusal().value_or(Refusal::kTryAgain) == Refusal::kTryAgain) served_at_ = now;
  each_followed([&](Connection& connection) { connection.on_deadline_tick(now, period, serving); });
  on_progress();
  memory.on_deadline_tick();
  ticking_often_ = running_time() < ticking_until_ || !followed().empty() || draining();
  tick_alarm_->after(ticking_often_ ? kDeadlineTick : kIdleDeadlineTick);
  if (draining() && !liveness.has_left() && may_tell_clients_to_move()) liveness.leave();
  if (!drained_ || !connections_.empty() || !liveness.has_left() || liveness.is_leaving()) return;
  farewells_.drop_all();
  const bool is_overdue =
      now - *draining_since_ >= kDeliveryMax && !farewells_.has_writer_that_read_within(kReadingPauseMax);
  if (farewells_.size() == 0 || is_overdue) std::exchange(drained_, nullptr)();
}

void Clients::drain(Task done) {
  threads.fetch_all();
  liveness.keep_silent_for(kDrainSilence);
  listeners_.clear();
  draining_since_ = loop.now();
  drained_ = std::move(done);
  for (auto& [id, connection] : connections_) wake(connection);
  tick_alarm_->after(1ms);
}

// At that news, libraries close their connections and send again whatever was unanswered. So it comes last: when no
// write can run here any more, and the replies to those that ran have arrived. Meanwhile the node's other clients have
// nowhere to go, so slow readers hold it up only for kDeliveryMax.
bool Clients::may_tell_clients_to_move() {
  if (coarse_now() - *draining_since_ >= kDeliveryMax) return true;
  if (!connections_.empty() && !refusing_all_) return false;
  bool is_done = !farewells_.has_undelivered_that_may_be_resent();
  for (auto& [id, connection] : connections_) {
    if (connection.has_write_under_way() || (connection.may_resend_when_moved() && !connection.has_delivered_replies()))
      is_done = false;
  }
  return is_done;
}

void Clients::continue_draining() {
  const Duration elapsed = coarse_now() - *draining_since_;
  refusing_all_ = elapsed >= kDrainServing;
  for (auto& [id, connection] : connections_) {
    elapsed < kDrainMax ? wake(connection) : connection.close();
  }
  for (auto next = connections_.begin(); elapsed >= kDeliveryMax && next != connections_.end();) {
    Connection& connection = next++->second;
    if (!connection.is_reading_after_write(coarse_now(), kReadingPauseMax)) connection.evict();
  }
}

}  // namespace lockstep::server
