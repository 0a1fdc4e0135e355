#include "log/feed/log_client.h"

#include <algorithm>

#include "common/base/logging.h"
#include "log/feed/branches.h"
#include "log/feed/bypass.h"
#include "log/feed/detour.h"
#include "log/feed/entry_rate.h"
#include "log/feed/inbox.h"
#include "log/feed/origin.h"
#include "log/feed/outbox.h"
#include "log/feed/petitions.h"
#include "log/feed/placer.h"
#include "log/feed/pulse.h"
#include "log/feed/ring_service.h"
#include "log/feed/shortcut.h"
#include "log/feed/trim_gate.h"

namespace lockstep::feed {
namespace {

constexpr Duration kIdleBarrierInterval = 250ms;
constexpr Duration kBusyBarrierInterval = 100ms;  // while the node writes, or the parent is in doubt
// The leader gets every node's reports, so in a large cluster not every barrier carries one.
constexpr Duration kReportIntervalPerMember = 1ms;
constexpr Duration kReportIntervalMax = 450ms;
constexpr Duration kWatchInterval = 100ms;
constexpr Duration kUnreachableAfter = 1200ms;      // longer than a failover
constexpr Duration kAllowedForDistanceMax = 500ms;  // on top of that, for a failover's round trips
constexpr Duration kStrandedAfter = 600ms;
constexpr Duration kResendAfter = 2s;
// Without a log for this long, a node checkpoints: if the log is gone for good, that is all that will be left.
constexpr Duration kSaveAfter = 3s;
constexpr Duration kLagAllowed = 200ms;    // and `kWatchInterval` more a level, so that the highest node moves first
constexpr Duration kOwnStallsShowIn = 1s;  // until then, they may be what makes its hop slow
constexpr Duration kImproveSoonest = 1s;
constexpr Duration kImproveLatest = 64s;
// Unsettled proposals: all members' together, and one node's. Past its share a node takes no more writes.
constexpr size_t kClusterWindowBytes = 48 * kMiB;
constexpr size_t kWindowBytesMin = 256 * kKiB;
constexpr size_t kWindowBytesMax = 4 * kMiB;
constexpr size_t kRingBytesMax = 8 * kMiB;  // a relay fills it for orphans, which are a failover's length behind
constexpr size_t kMemoryBytesPerRingByte = 32;
constexpr size_t kLeafSpareBytes = 256 * kKiB;
constexpr size_t kAsksMax = 256;

// A start that may not know what the last one promised is a stranger to it, and so has to be admitted.
uint64_t nonce_for(const ClientOptions& options, uint64_t random) {
  return raft::make_nonce(options.directory_id ^ (options.promise ? options.promise->salt() : 0), random);
}

class Client final : public LogClient, private Lobby::Listener, private Uplink::Listener {
 public:
  Client(io::Env& env, wire::Endpoint& endpoint, ClientOptions options, LogClient::Listener& listener)
      : listener_(listener),
        ring_bytes_(std::clamp<uint64_t>(options.memory_bytes / kMemoryBytesPerRingByte, kMiB, kRingBytesMax)),
        is_new_(options.cluster == 0),
        origin_(options.origin ? options.origin : std::make_shared<Origin>()),
        self_{.loop = env.loop,
              .endpoint = endpoint,
              .rng = Rng(env.loop.entropy()),
              .replicas = std::move(options.replicas),
              .caller = {.address = options.self.peer_address,
                         .zone = options.self.zone,
                         .nonce = nonce_for(options, env.loop.entropy()),
                         .bookmark = options.bookmark},
              .origin = origin_->tag(),
              .history_bytes_max =
                  std::min<uint64_t>(options.memory_bytes / kMemoryBytesPerRingByte / 2, kHistoryBytesMax)},
        donors_(self_),
        inbox_(self_, listener, [this](Status cause) { end(std::move(cause)); }),
        detour_(self_, inbox_.ring(), listener,
                [this](uint32_t epoch, raft::Records records) {
                  if (!ended_ && epoch == inbox_.epoch() && inbox_.receive(epoch, std::move(records))) pass_on(false);
                }),
        bypass_(self_),
        pulse_(env.loop),
        outbox_(env.loop, [this](uint64_t last, std::vector<Slice> run) { bypass_.on_sent(last, std::move(run)); }),
        branches_(env.loop, endpoint, options.self.zone, inbox_.ring(), kStrandedAfter),
        ring_service_(self_, inbox_, branches_),
        lobby_(self_, options, *this),
        placer_(
            self_, lobby_, [this] { return describe(); }, [this](auto uplink) { adopt(std::move(uplink)); }),
        shortcut_(
            self_, [this] { on_shortcut(); }, [this](const Answer& answer) { take_answer(answer, true); },
            [this] { on_uncongested(); }),
        watch_(env.loop.alarm([this] { watch(); })) {
    if (!options.promise || !options.promise->is_known_lost()) self_.ended = origin_->ended();
    lobby_.set_open(true);
  }

  void read_from(Position next) override {
    checkpoint_wanted_ = 0;  // it may have been asked of an earlier copy
    inbox_.read_from(next);
  }
  void pause_entries(bool paused) override { inbox_.pause(paused); }

  Intake intake() const override {
    if (unreachable_) return Intake::kUnreachable;
    return outlook_.full || outbox_.bytes() >= window_bytes_ ? Intake::kFull : Intake::kOpen;
  }
  bool clocks_disagree() const override { return clocks_disagree_; }
  uint64_t propose(Bytes payload) override { return outbox_.propose(std::move(payload)); }
  void settle(uint64_t sequence) override {
    outbox_.settle(sequence);
    inbox_.on_settled(sequence);
  }
  uint64_t request_barrier() override { return ask(true); }

  void report(const Report& report) override {
    const Report before = std::exchange(self_.vitals.report, report);
    if (gate_.on_epoch(self_.caller.epoch) || report.checkpointed < before.checkpointed) checkpoint_wanted_ = 0;
    gate_.on_checkpoint(report.checkpointed);
    if (gate_.admits(report.checkpointed)) settle_origin();  // the log counts the copy at this address now
    if (uplink_ && (before.checkpointed != report.checkpointed || before.state != report.state)) ask_with_vitals();
  }
  bool may_serve_with(Position checkpoint) const override { return gate_.admits(checkpoint); }
  void find_donors(Callback<void(std::vector<Bytes>)> done) override { donors_.find(std::move(done)); }
  void say_farewell() override {
    if (self_.joined()) origin_->save_farewell(self_.ended = self_.caller.nonce);
  }
  void keep_seat(const Member& absent) override { petitions_.keep_seat(absent); }
  std::vector<Bytes> replicas() const override { return self_.replicas; }

 private:
  struct Ask {
    uint64_t number;
    uint64_t ticket;
    bool by_shortcut;
    Instant at;
    UnixMs wall;
    Position seen;  // an answer that is short of this comes from another history
  };

  void on_offers() override { placer_.on_offers(); }
  void on_dismissed(const Dismissed& dismissed) override { end(dismissal(dismissed, self_.caller.address)); }
  void on_denied(const Status& cause) override { end(cause); }
  void on_summoned() override {
    if (uplink_) on_lost(*uplink_, {});  // its answers bear no epoch
  }

  void on_registered(ClusterId cluster) override {
    if (ended_) return;
    self_.endpoint.set_cluster(cluster);
    if (is_new_) settle_origin();
    inbox_.begin();
    outbox_.set_origin(self_.caller.incarnation);
    unreachable_ = false;
    waiting_since_ = self_.loop.now();
    placer_.seek({});
    watch_->after(kWatchInterval);
    listener_.on_joined(cluster, self_.caller.incarnation);
  }

  void settle_origin() {
    origin_->set(self_.caller.address);
    self_.origin = origin_->tag();
  }

  void end(Status cause) {
    if (ended_) return;
    ended_ = std::move(cause);
    unreachable_ = true;
    inbox_.stop();
    watch_->this_turn();
  }

  void finish() {
    placer_.stop();
    detour_.aim(0, {}, {});
    detach();
    branches_.dismiss_all();
    if (ended_->ok()) return listener_.on_expelled();
    listener_.on_refused(*ended_);
  }

  Attach describe() const {
    return {.address = self_.caller.address,
            .zone = self_.caller.zone,
            .next = inbox_.ring().end(),
            .weight = branches_.weight()};
  }

  void adopt(std::unique_ptr<Uplink> uplink) {
    uplink_ = std::move(uplink);
    uplink_->set_listener(*this);
    moved_at_ = self_.loop.now();
    tried_grandparent_ = false;
    improve_at_ = std::max(improve_at_, moved_at_ + kImproveSoonest);
    on_route(*uplink_);
  }

  void detach() {
    outbox_.reroute(nullptr);
    branches_.reroute(nullptr, 0, 0);
    uplink_.reset();
    shortcut_.close();
    proposes_by_shortcut_ = false;
    asks_.clear();
  }

  void on_route(Uplink& uplink) override {
    if (placer_.seeking()) placer_.stop();
    self_.vitals.depth = uplink.depth();
    detour_.aim(uplink.depth(), uplink.parent(), {});
    routed_at_ = self_.loop.now();
    if (uplink.depth() > 1) branches_.dismiss_up_only();
    branches_.reroute(&uplink, uplink.depth(), kNodeFanout);
    shortcut_.close();
    proposes_by_shortcut_ = false;
    asks_.clear();
    send_again();
  }

  // The parent's answers still count: far from the leader, the lease would end before new ones came.
  void on_shortcut() {
    std::erase_if(asks_, [](const Ask& ask) { return ask.by_shortcut; });
    proposes_by_shortcut_ || is_shortcut_better() ? choose_way() : void(ask(true));
  }

  // A follower's reading spares a round. But a busy log would nearly double that follower's packets, unless distance
  // keeps entries and proposals far apart; and near the leader the gain is only one hop.
  bool is_shortcut_better() {
    const Uplink* shortcut = shortcut_.get();
    return shortcut != nullptr && (!uplink_->parent_adds_reading() || (entry_rate_.is_high() && !shortcut->is_far()));
  }

  // A node at the top takes its subtree's proposals along.
  void choose_way() {
    proposes_by_shortcut_ = is_shortcut_better();
    if (uplink_->depth() == 1) branches_.reroute(uplink_.get(), 1, kNodeFanout, quickest());
    send_again();
  }

  Address shortcut_target() const {
    if (uplink_->to_follower()) return outlook_.shortcut;
    return uplink_->depth() > 2 ? outlook_.shortcut : Address();
  }

  Uplink* quickest() { return proposes_by_shortcut_ ? shortcut_.get() : uplink_.get(); }  // for proposals

  void send_again() {
    resend_at_ = self_.loop.now();
    outbox_.reroute(quickest());
    gate_.on_asks_lost();
    ask_with_vitals();
    ask(true);
  }

  void on_lost(Uplink& uplink, const Address& /*redirect*/) override {
    Address parent = uplink.parent();
    detach();
    if (!ended_) placer_.seek(std::move(parent));
  }

  void on_uncongested() override { branches_.on_uncongested(); }

  void on_entries(uint32_t epoch, raft::Records&& records) override {
    if (ended_) return;
    detour_.on_streamed(records);
    if (!inbox_.receive(epoch, std::move(records))) return on_lost(*uplink_, {});
    pass_on(true);
  }

  void pass_on(bool streamed) {
    detour_.on_entries(streamed);
    branches_.publish(inbox_.epoch(), inbox_.ring().end() - 1);
    branches_.send_now();
    outbox_.on_entries();
    inbox_.deliver();
    bypass_.on_entries(inbox_.logged(), inbox_.repeated(), inbox_.next() >= inbox_.ring().end());
    pulse_.sample();
    release_ring();
  }

  void release_ring() {
    inbox_.release(branches_.next_wanted(), outlook_.depth_enough > 1 ? ring_bytes_ : kLeafSpareBytes, ring_bytes_);
  }

  uint64_t ask(bool urgent) {
    if (!uplink_) return asked_ + 1;  // the next route asks
    const bool by_shortcut = urgent && shortcut_.get() != nullptr;
    const uint64_t ticket = (by_shortcut ? shortcut_.get() : uplink_.get())->ask(urgent);
    const Ask* last = asks_.empty() || asks_.back().number != asked_ ? nullptr : &asks_.back();
    if (last != nullptr && last->ticket == ticket && last->by_shortcut == by_shortcut) return asked_;
    if (asks_.size() == kAsksMax) asks_.pop_back();
    const Instant now = self_.loop.now();
    asks_.push_back({++asked_, ticket, by_shortcut, now, self_.loop.wall_ms(), self_.vitals.seen.position});
    if (!waiting_since_) waiting_since_ = now;
    return asked_;
  }

  void ask_with_vitals() {
    uplink_->report(self_.vitals);
    ask(false);
    if (gate_.has_news()) gate_.on_reported(uplink_->ask(true));
    reported_at_ = renewed_at_ = self_.loop.now();
  }

  void renew_lease(Instant now) {
    const Duration interval = std::min<Duration>(outlook_.members * kReportIntervalPerMember, kReportIntervalMax);
    if (now - reported_at_ >= interval) return ask_with_vitals();
    ask(false);
    renewed_at_ = now;
  }

  void want_checkpoint(Position position) {
    if (position <= std::max(checkpoint_wanted_, self_.vitals.report.checkpointed)) return;
    checkpoint_wanted_ = position;
    listener_.on_checkpoint_wanted(position);
  }

  void on_answer(const Answer& answer) override {
    if (ended_) return;
    Answer relayed = answer;
    if (uplink_->depth() == 1) relayed.outlook.shortcut = self_.caller.address;
    branches_.answer(relayed);
    outlook_ = answer.outlook;
    note_dispute(answer);
    outbox_.set_members(outlook_.members);
    window_bytes_ = std::clamp(kClusterWindowBytes / std::max(1U, outlook_.members), kWindowBytesMin, kWindowBytesMax);
    gate_.on_answer(answer.ask, answer.commit);
    want_checkpoint(std::max(outlook_.checkpoint_wanted, gate_.checkpoint_wanted(self_.caller.incarnation)));
    take_answer(answer, false);
    shortcut_.aim(shortcut_target());
    detour_.aim(uplink_->depth(), uplink_->parent(), shortcut_target());
  }

  void note_dispute(const Answer& answer) {
    if (std::exchange(clocks_disagree_, answer.clocks_disagree) || !clocks_disagree_) return;
    log_warning("the replicas' clocks are {:.1f} s apart, so writes are refused; see `lockstep status`",
                static_cast<double>(answer.present - answer.time) / 1000);
  }

  void take_answer(const Answer& answer, bool by_shortcut) {
    const auto answered = std::find_if(asks_.rbegin(), asks_.rend(), [&](const Ask& ask) {
      return ask.by_shortcut == by_shortcut && ask.ticket <= answer.ask;
    });
    if (ended_ || answered == asks_.rend() || answer.commit < answered->seen) return;
    const Ask latest = *answered;
    asks_.erase(asks_.begin(), answered.base());
    waiting_since_ = asks_.empty() ? std::nullopt : std::optional(asks_.front().at);
    unreachable_ = false;
    barrier_time_ += (std::min(self_.loop.now() - latest.at, 2 * barrier_time_ + 10ms) - barrier_time_) / 4;
    commit_ = answer.commit;
    self_.caller.time = std::max(self_.caller.time, answer.time);
    listener_.on_barrier({latest.number, latest.at, answer.commit, answer.time, answer.present, latest.wall});
  }

  void watch() {
    if (ended_) return finish();
    const Instant now = self_.loop.now();
    if (!uplink_ && !waiting_since_) waiting_since_ = now;
    unreachable_ = waiting_since_ &&
                   now - *waiting_since_ > kUnreachableAfter + std::min(3 * barrier_time_, kAllowedForDistanceMax);
    if (waiting_since_ && now - *waiting_since_ > kSaveAfter) want_checkpoint(self_.caller.bookmark.stamp.position);
    const bool lagging = watch_stream(now);
    release_ring();
    petitions_.hang_up_if_idle();
    bypass_.forget_through(inbox_.logged());
    bypass_.watch(outlook_.full ? nullptr : quickest(), outlook_.shortcut);
    if (!uplink_) return watch_->after(kWatchInterval);

    self_.round_trip = uplink_->round_trip();
    const bool failing = uplink_->failing() || (unreachable_ && now - routed_at_ > 2 * kUnreachableAfter);
    branches_.set_failing(failing, uplink_->stranded());
    uplink_->set_stalls(pulse_.stalls_per_mille());
    branches_.set_stalls(pulse_.stalls_per_mille());
    branches_.set_limping(uplink_->verdict().limps, uplink_->parent());
    if (failing || lagging || uplink_->parent_leaves()) {
      placer_.seek(uplink_->parent());
    } else if (placer_.seeking()) {
      placer_.stop();
    } else {
      improve_place(now);
    }
    const bool settling = std::exchange(settled_before_, outbox_.settled()) != outbox_.settled();
    const bool stuck = !settling && !outbox_.empty();
    shortcut_.watch(stuck);
    entry_rate_.sample(now, self_.vitals.seen.position);
    if (is_shortcut_better() != proposes_by_shortcut_) choose_way();
    resend_if(stuck, now);
    const bool wary = settling || stuck || (uplink_->depth() > 1 && uplink_->lately_slow());
    const Duration interval = wary ? kBusyBarrierInterval : kIdleBarrierInterval;
    if (now - renewed_at_ >= interval) renew_lease(now);
    watch_->after(!wary && !lag_ && asks_.empty() ? renewed_at_ + interval - now : kWatchInterval);
  }

  // A barrier overtakes entries, so it shows when the stream is late. Returns whether to blame the parent.
  bool watch_stream(Instant now) {
    const Position received = inbox_.ring().end() - 1;
    if (lag_ && (lag_->first <= self_.vitals.seen.position || lag_->first > commit_)) lag_.reset();
    if (!lag_ && commit_ > self_.vitals.seen.position) lag_ = {commit_, now};
    if (lag_ && uplink_ && uplink_->receiving_long_message()) lag_->second += kWatchInterval / 2;
    const bool late = lag_ && now - lag_->second >= kLagAllowed + (kWatchInterval * self_.vitals.depth);
    const bool stalled = std::exchange(received_before_, received) == received;
    const bool relayed = self_.vitals.depth > 1;
    const bool blame = late && relayed && now - moved_at_ > kImproveSoonest;
    if (late && stalled && !blame && !(uplink_ && uplink_->receiving_long_message())) inbox_.expect(commit_);
    return blame;
  }

  // Each try doubles the wait for the next, since the fault may be this node's own, or there may be no better place.
  void improve_place(Instant now) {
    if (!uplink_->sluggish() || pulse_.limping()) hop_excused_at_ = now;
    const bool hop_is_slow = now - hop_excused_at_ > (pulse_.stalls_per_mille() > 0 ? kOwnStallsShowIn : 0s);
    // One that limps belongs at the bottom.
    const bool too_deep = uplink_->depth() > outlook_.depth_enough + (uplink_->verdict().limps ? 1 : 0);
    const bool asked_to_move =
        uplink_->parent_limps() && (uplink_->depth() > 1 || uplink_->to_follower()) && !uplink_->verdict().limps;
    const bool slow = uplink_->depth() > 1 && (hop_is_slow || asked_to_move);
    // Nearer replicas make their offers first.
    const bool poor_replica = uplink_->depth() == 1 && (uplink_->has_receded() || asked_to_move);
    if (!too_deep && !slow && !poor_replica && !placer_.insisted()) {
      if (now - moved_at_ > 2 * improve_wait_) improve_wait_ = kImproveSoonest;
      deep_enough_at_ = now + Duration(self_.rng.below(kImproveSoonest.count()));  // so that a crowd moves one by one
    } else if (asked_to_move && !placer_.active() && !std::exchange(tried_grandparent_, true)) {
      placer_.improve(poor_replica && outlook_.depth_enough == 1 ? 2 : kDepthMax, uplink_->parent(),
                      uplink_->grandparent());
    } else if (!placer_.active() && now >= improve_at_ && (slow || now >= deep_enough_at_)) {
      improve_wait_ = std::min(improve_wait_ * 2, kImproveLatest);
      improve_at_ = now + (improve_wait_ / 2) + Duration(self_.rng.below(improve_wait_.count()));
      placer_.improve(poor_replica ? 2 : too_deep && !slow ? uplink_->depth() : kDepthMax, uplink_->parent());
    }
  }

  // Every loss should be followed by a Route. This is for the one that is not.
  void resend_if(bool stuck, Instant now) {
    const bool current = inbox_.next() > commit_ && self_.vitals.report.applied >= commit_ && !unreachable_;
    if (!stuck || outlook_.full || quickest()->congested()) resend_at_ = now;
    if (!current || now - resend_at_ < kResendAfter) return;
    resend_at_ = now + kResendAfter;
    outbox_.reroute(quickest());
  }

  LogClient::Listener& listener_;
  const size_t ring_bytes_;
  const bool is_new_;  // to the cluster
  std::shared_ptr<Origin> origin_;
  Identity self_;
  DonorSearch donors_;
  Inbox inbox_;
  Detour detour_;
  Bypass bypass_;
  Petitions petitions_{self_};
  Pulse pulse_;
  Outbox outbox_;
  Branches branches_;
  RingService ring_service_;
  Lobby lobby_;
  Placer placer_;
  std::unique_ptr<Uplink> uplink_;
  Shortcut shortcut_;
  bool proposes_by_shortcut_ = false;
  EntryRate entry_rate_;
  std::unique_ptr<io::Alarm> watch_;
  std::optional<Status> ended_;

  std::deque<Ask> asks_;
  uint64_t asked_ = 0;
  std::optional<Instant> waiting_since_;  // for an answer
  Duration barrier_time_{};               // a moving mean, which one late answer hardly moves
  Instant reported_at_;
  Instant renewed_at_;
  bool unreachable_ = true;
  Outlook outlook_;
  bool clocks_disagree_ = false;
  TrimGate gate_;
  size_t window_bytes_ = kWindowBytesMax;
  Position checkpoint_wanted_ = 0;
  Position commit_ = 0;

  std::optional<std::pair<Position, Instant>> lag_;  // committed, and not yet received, since then
  Position received_before_ = 0;
  uint64_t settled_before_ = 0;
  Instant routed_at_;
  Instant moved_at_;
  Instant resend_at_;
  Instant improve_at_;
  Instant hop_excused_at_;
  bool tried_grandparent_ = false;
  Instant deep_enough_at_;
  Duration improve_wait_ = kImproveSoonest;
};

}  // namespace

std::unique_ptr<LogClient> make_log_client(io::Env& env, wire::Endpoint& endpoint, ClientOptions options,
                                           LogClient::Listener& listener) {
  return std::make_unique<Client>(env, endpoint, std::move(options), listener);
}

}  // namespace lockstep::feed
