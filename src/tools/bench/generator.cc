#include "tools/bench/generator.h"

#include <cmath>

#include "tools/bench/reads.h"
#include "common/io/lab.h"

namespace lockstep::bench {
namespace {

constexpr Duration kTickMax = 1ms;
constexpr Duration kWatchPeriod = 50ms;
constexpr Duration kSliceMin = 100ms;
constexpr int64_t kSlicesMax = 6000;
constexpr Duration kSendingGrace = 2s;  // after the end, for what is still waiting
constexpr Duration kPauseWhenDown = 100ms;
constexpr uint64_t kWatchingPerMultiplexed = 4;  // connections
constexpr uint32_t kNodesStoodForMax = 32;       // more connections would only take the process's descriptors

constexpr double kProbesPerSecond = 200;
constexpr View kProbePrefix = "bench:probe:";
constexpr std::array kLogin = {Kind::kSetSession, Kind::kGetProfile, Kind::kGetInventory,
                               Kind::kGetSave,    Kind::kGetInbox,   Kind::kGetFriends};

bool is_probe(Kind kind) { return kind == Kind::kProbeWrite || kind == Kind::kProbeRead; }

}  // namespace

Duration Phase::slice() const { return kSliceMin * (1 + ((length - 1us) / (kSliceMin * kSlicesMax))); }

Generator::Generator(io::Env& env, const Parts& parts, const Phase& phase, Progress progress)
    : env_(env),
      loop_(env.loop),
      parts_(parts),
      phase_(phase),
      slice_(phase.slice()),
      progress_(std::move(progress)),
      stats_(Stats::sized(parts.mix.classes().size(), parts.target.endpoints.size())),
      left_(phase.operations == 0 ? UINT64_MAX : parts.share.size(phase.operations)),
      next_draw_(phase.rate > 0 ? phase.start : Instant::max()),
      next_login_(parts.traffic.logins > 0 ? phase.measured_from() : Instant::max()),
      next_probe_(parts.target.endpoints.size() > 1 && parts.mix.write_share() > 0 ? phase.start : Instant::max()),
      nodes_(parts.target.endpoints.size()),
      tick_(loop_.alarm([this] { tick(); })),
      watch_(loop_.alarm([this] { watch(); })) {
  for (uint32_t node = 0; node < nodes_.size(); ++node) {
    const std::optional<uint32_t> home = parts.traffic.home;
    const uint64_t each = is_background(node) ? Traffic::kMultiplexedConnections : parts.traffic.connections;
    connect(node, each * (!home ? 1 : node == *home ? nodes_.size() : 0));
  }
  tick_->after(std::max(phase.start - loop_.now(), 0us));
  watch_->after(kWatchPeriod);
}

// This thread's share of `count`, and at least one.
void Generator::connect(uint32_t node, uint64_t count) {
  const Share turn{(parts_.share.index + node) % parts_.share.count, parts_.share.count};
  const auto add = [&](uint64_t wanted, uint32_t depth, bool for_watching) {
    for (uint64_t i = 0; i < std::max<uint64_t>(wanted, 1); ++i) {
      connections_.emplace_back(env_, parts_.target, node, depth, static_cast<Owner&>(*this));
      connections_.back().for_watching = for_watching;
      if (node == 0) connections_.back().number = i * parts_.share.count + parts_.share.index;
    }
  };
  add(turn.size(count), is_background(node) ? Traffic::kMultiplexedPipeline : parts_.traffic.pipeline, false);
  // A watched trade keeps its connection for a round of the log. So a node that takes the trades of many needs the
  // connections of them all, or the trades would queue here.
  const uint64_t stands_for = is_background(node) ? std::min(parts_.traffic.one_of - 1, kNodesStoodForMax) : 1;
  if (is_multiplexed(node)) add(turn.size(count * kWatchingPerMultiplexed * stands_for), 1, true);
}

// The clients of a node that is down connect to the others. Those are further away, so it takes twice the connections.
void Generator::leave_home() {
  left_home_ = true;
  for (const uint32_t node : std::vector(up_)) connect(node, uint64_t{2} * parts_.traffic.connections);
}

void Generator::tick() {
  const Instant now = loop_.now();
  if (!std::exchange(started_, true)) {
    for (Connection& connection : connections_) on_room(connection);
  }
  if (thread_local int last_pool = 0; std::exchange(last_pool, lab::knob(lab::pool)) != lab::knob(lab::pool)) {
    for (Connection& connection : connections_) on_room(connection);
  }
  for (auto& waiting = nodes_[0].common.waiting; lab::knob(lab::drop) > 0 && !waiting.empty() && now - waiting.front().due > Duration(lab::knob(lab::drop)); waiting.pop_front()) {
    --waiting_;
    --open_;
    lab::add(lab::g_drop);
  }
  arrive(now);
  log_in(now);
  probe(now);
  if (parts_.traffic.spin) return tick_->next_turn();
  const Duration least(parts_.traffic.tick_us);
  tick_->after(may_start(next_draw_) ? std::max(std::min(next_draw_ - now, kTickMax), least) : kTickMax);
}

// Independent clients make a Poisson process. `rate` is that of all threads together.
Instant Generator::next_arrival(Instant last, double rate, double& carry_us) {
  carry_us -= std::log(1 - parts_.chooser.rng().fraction()) * 1e6 * parts_.share.count / rate;
  const auto whole = static_cast<int64_t>(carry_us);
  carry_us -= static_cast<double>(whole);
  return last + Duration(whole);
}

void Generator::arrive(Instant now) {
  const uint32_t one_of = parts_.traffic.one_of;
  const double rate = phase_.rate * lab::knob(lab::rate) / 100 * one_of * parts_.chooser.draws_per_op();
  for (; next_draw_ <= now && may_start(next_draw_); next_draw_ = next_arrival(next_draw_, rate, draw_carry_us_)) {
    Op op{.due = next_draw_};
    if (!parts_.chooser.draw(op.due - parts_.clock.origin, op)) continue;
    const bool elsewhere = one_of > 1 && parts_.chooser.rng().below(one_of * 100) >= static_cast<uint64_t>(lab::knob(lab::own));
    if (elsewhere && !parts_.mix.of(op.kind).writes) continue;
    if (op.due >= phase_.measured_from()) stats_.lag.add(now - op.due);
    if (!elsewhere) lab::add(lab::g_due);
    lab::top(lab::g_lag, (now - op.due).count());
    --left_;
    ++open_;
    dispatch(op, elsewhere ? pick_node(0) : pick_node(), now);
  }
}

void Generator::log_in(Instant now) {
  const Duration period = std::chrono::seconds(parts_.traffic.login_period_s);
  while (next_login_ <= now && may_start(next_login_)) {
    const Player player = parts_.chooser.own_player();
    const uint32_t node = pick_node();
    for (const Kind kind : kLogin) {
      Op op = parts_.chooser.login_step(kind, player);
      op.due = next_login_;
      ++open_;
      dispatch(op, node, now);
    }
    next_login_ = next_arrival(next_login_, parts_.traffic.logins, login_carry_us_);
    const Duration into_period = (next_login_ - phase_.measured_from()) % period;
    if (into_period >= 1s) next_login_ += period - into_period;
  }
}

// A probe increments a key on one node and, from the reply on, polls another until that shows the new number.
void Generator::probe(Instant now) {
  if (next_probe_ <= now && may_start(now)) {
    next_probe_ = next_arrival(now, kProbesPerSecond, probe_carry_us_);
    Op op{.due = now, .kind = Kind::kProbeWrite};
    ++open_;
    dispatch(op, pick_node(), now);
  }
  std::erase_if(polls_, [&](Poll poll) {
    if (poll.at <= now) dispatch(poll.op, nodes_[poll.node].up ? poll.node : pick_node(), now);
    return poll.at <= now;
  });
}

void Generator::on_probe(Connection& connection, Op& op, const Replies& replies, Instant now) {
  if (replies.error != nullptr) return finish(op, connection.node(), Outcome::kRefused, now);
  const int64_t number = integer_in(replies.tokens.front()).value_or(0);
  if (op.kind == Kind::kProbeWrite) {
    Op read{.due = now, .floor = number, .kind = Kind::kProbeRead};
    return dispatch(read, pick_node(connection.node()), now);
  }
  const Duration asked_after = Duration(op.stamp - parts_.clock.stamp(op.due));
  if (number < op.floor) {
    if (!parts_.target.strict && asked_after <= kStalenessMax) {
      polls_.push_back({now + ((now - op.due) / 16), connection.node(), op});
      return;
    }
    stats_.wrong.add(fmt::format("{} missed a write that another node acknowledged {} ms before the read",
                                 parts_.target.endpoints[connection.node()], asked_after / 1ms));
  }
  if (op.due >= phase_.measured_from()) stats_.visibility.add(now - op.due);
  finish(op, connection.node(), Outcome::kDone, now);
}

// By chance, not by who is free: a balancer that avoided a stalled node would hide the stall.
uint32_t Generator::pick_node(uint32_t except) {
  Rng& rng = parts_.chooser.rng();
  if (const auto home = parts_.traffic.home; home && *home != except && nodes_[*home].up) return *home;
  if (parts_.traffic.one_of > 1 && except != 0) return 0;
  if (up_.empty()) return rng.below(nodes_.size());
  uint32_t node = up_[rng.below(up_.size())];
  while (node == except && up_.size() > 1) node = up_[rng.below(up_.size())];
  return node;
}

void Generator::dispatch(Op& op, uint32_t node, Instant now) {
  Pool& pool = needs_own_connection(op, node) ? nodes_[node].watching : nodes_[node].common;
  std::deque<Connection*>& roomy = pool.roomy;
  while (!roomy.empty()) {
    Connection& connection = *roomy.front();
    const bool had_room = connection.has_room() && connection.number < lab::knob(lab::pool);
    if (had_room) send(connection, op, now);
    if (!had_room || !connection.has_room()) {
      connection.listed = false;
      roomy.pop_front();
    } else if (parts_.traffic.multiplexed) {
      roomy.pop_front();
      roomy.push_back(&connection);
    }
    if (had_room) return;
  }
  if (waiting_ >= kWaitingMax) return fail_unsent(op, node, now);
  ++waiting_;
  if (node == 0) lab::add(lab::g_full);
  pool.waiting.push_back(op);
}

// A closed loop. It also stops drawing while watched trades pile up, since their connections are few.
void Generator::keep_busy(uint32_t node) {
  const Instant now = loop_.now();
  const Node& busy = nodes_[node];
  while (!busy.common.roomy.empty() && busy.watching.waiting.size() < parts_.traffic.pipeline && may_start(now)) {
    Op op{.due = now};
    if (!parts_.chooser.draw(now - parts_.clock.origin, op)) continue;
    --left_;
    ++open_;
    dispatch(op, node, now);
  }
}

void Generator::send(Connection& connection, Op& op, Instant now) {
  const Stamp stamp = parts_.clock.stamp(now);
  if (op.sent == Instant()) op.sent = now;
  connection.send(op, now, [&](Request& request) {
    if (!is_probe(op.kind)) return parts_.game.write(op, stamp, request);
    op.stamp = stamp;
    request.command(op.kind == Kind::kProbeWrite ? "INCR" : "GET", Name{kProbePrefix, parts_.share.index});
  });
  connection.hold(Game::is_watching(op));
  if (parts_.traffic.churn != 0 && connection.sent() >= parts_.traffic.churn) connection.retire(0us);
}

void Generator::on_room(Connection& connection) {
  if (!connection.has_room() || connection.number >= lab::knob(lab::pool)) return;
  Node& node = nodes_[connection.node()];
  if (!std::exchange(node.up, true)) up_.push_back(connection.node());
  Pool& pool = connection.for_watching ? node.watching : node.common;
  const Instant now = pool.waiting.empty() ? Instant() : loop_.now();
  for (; connection.has_room() && !pool.waiting.empty(); --waiting_, pool.waiting.pop_front()) {
    send(connection, pool.waiting.front(), now);
  }
  if (connection.has_room() && !std::exchange(connection.listed, true)) pool.roomy.push_back(&connection);
  if (phase_.rate == 0 && started_ && parts_.traffic.home.value_or(connection.node()) == connection.node()) {
    keep_busy(connection.node());
  }
}

void Generator::on_replies(Connection& connection, Op& op, const Replies& replies) {
  const Instant now = loop_.now();
  if (Game::is_watching(op)) connection.hold(false);
  if (replies.error != nullptr && says_down(replies.error->text)) {
    connection.retire(kPauseWhenDown);
    on_down(connection, replies.error->text, false);
  }
  if (is_probe(op.kind)) return on_probe(connection, op, replies, now);
  Verdict verdict = parts_.game.judge(op, replies, parts_.clock.stamp(now));
  if (verdict.again) return send(connection, op, now);
  if (!verdict.complaint.empty()) {
    (verdict.outcome == Outcome::kWrong ? stats_.wrong : stats_.errors)
        .add(fmt::format("{}: {}", parts_.target.endpoints[connection.node()], verdict.complaint));
  }
  const View error_code = View(verdict.complaint).substr(0, verdict.complaint.find(' '));
  finish(op, connection.node(), verdict.outcome, now, verdict.outcome == Outcome::kWrong ? "wrong reply" : error_code);
}

void Generator::on_down(Connection& connection, View cause, bool lasting) {
  if (lasting) stats_.wrong.add(fmt::format("{}: {}", parts_.target.endpoints[connection.node()], cause));
  if (!std::exchange(nodes_[connection.node()].up, false)) return;
  stats_.errors.add(fmt::format("{}: {}", parts_.target.endpoints[connection.node()], cause));
  std::erase(up_, connection.node());
}

void Generator::on_lost(Connection& connection, Op& op) {
  if (!is_probe(op.kind)) parts_.game.lose(op);
  finish(op, connection.node(), Outcome::kLost, loop_.now(), "no reply");
}

void Generator::fail_unsent(const Op& op, uint32_t node, Instant now) {
  finish(op, node, Outcome::kUnsent, now,
         needs_own_connection(op, node) ? "no free connection for WATCH" : "no free connection");
}

void Generator::finish(const Op& op, uint32_t node, Outcome outcome, Instant now, View cause_of_failure) {
  --open_;
  if (is_probe(op.kind)) return;
  const bool write = parts_.mix.of(op.kind).writes;
  const Duration latency = now - op.due;
  if (node == 0 && succeeded(outcome)) {
    lab::add(write ? lab::g_writes : lab::g_reads);
    lab::add(write ? lab::g_write_us : lab::g_read_us, (now - op.sent).count());
    lab::add(lab::g_queue_us, (op.sent - op.due).count());
    lab::add(lab::g_late, latency > (write ? 20ms : 5ms));
  }
  if (op.due >= phase_.measured_from()) stats_.nodes[node].add(write, outcome, latency);
  if (is_background(node) && succeeded(outcome)) return;
  second_.add(write, outcome, latency);
  if (succeeded(outcome) && now >= phase_.measured_from() && now < phase_.end()) {
    ++stats_.finished_in_time;
    stats_.busy_us = (now - phase_.measured_from()).count();
    if (write) stats_.mark_write(now - phase_.measured_from());
  }
  if (op.due < phase_.measured_from()) return;
  ++stats_.outcomes[static_cast<size_t>(outcome)];
  if (!succeeded(outcome)) ++stats_.failures[Bytes(cause_of_failure)];
  const auto slice = static_cast<size_t>((op.due - phase_.measured_from()) / slice_);
  if (slice >= stats_.series.size()) stats_.series.resize(slice + 1);
  stats_.series[slice].add(write, outcome, latency);
  if (succeeded(outcome)) stats_.kinds[index_of(op.kind)].add(latency);
}

// What has waited too long fails, and what waits for a node that is down goes to another.
void Generator::give_up_waiting(Pool& pool, uint32_t node, Instant now) {
  const Instant too_old = now > phase_.end() + kSendingGrace ? now : now - parts_.target.timeout;
  const bool moves = !nodes_[node].up && !up_.empty() && parts_.traffic.one_of == 1;
  while (!pool.waiting.empty() && (pool.waiting.front().due < too_old || moves)) {
    Op op = pool.waiting.front();
    pool.waiting.pop_front();
    --waiting_;
    op.due < too_old ? fail_unsent(op, node, now) : dispatch(op, pick_node(), now);
  }
}

// Everything that needs no precise timing: time-outs, moving on from a dead node, progress and the end.
void Generator::watch() {
  const Instant now = loop_.now();
  watch_->after(kWatchPeriod - std::max((now - phase_.start) % kWatchPeriod, 0us));  // on the second, for progress
  for (Connection& connection : connections_) connection.check_timeout(now);
  if (const auto home = parts_.traffic.home; home && !left_home_ && now > phase_.start && !nodes_[*home].up)
    leave_home();
  for (uint32_t node = 0; node < nodes_.size(); ++node) {
    for (Pool* pool : {&nodes_[node].common, &nodes_[node].watching}) give_up_waiting(*pool, node, now);
  }
  for (; now >= phase_.start + std::chrono::seconds(seconds_reported_ + 1); ++seconds_reported_) {
    progress_(seconds_reported_, std::exchange(second_, {}));
  }
  if (!may_start(now) && !may_start(next_draw_) && open_ == 0) loop_.stop(0);
}

}  // namespace lockstep::bench
