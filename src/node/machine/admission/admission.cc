#include "node/machine/admission/admission.h"

#include <queue>

#include "common/base/check.h"
#include "node/machine/run/named_keys.h"

namespace lockstep::machine {
namespace {

constexpr uint8_t kModestScale = commands::kModestScale;  // all that an unknown request asks for while others wait
constexpr uint8_t kScaleStep = 3;
// A request whose queue's cost is known tolerates so many windows of other work. Any other tolerates one, and one more
// for each time that it came too late.
constexpr uint64_t kWindowsMax = 3;
constexpr uint64_t kWindowsMaxIfModest = 5;
constexpr size_t kUnseenConnections = 3;    // on other nodes. Their windows matter where applying is slow
constexpr Duration kHandicapPerUnit = 4us;  // how long a dearer request lets cheaper ones pass
constexpr Duration kLastMoment = Margins::kGrace - 50ms;
constexpr Duration kHeldUpMax = 300ms;
constexpr Duration kStandstillMax = 500ms;  // of a pipeline that waits for slower nodes: a third of a write's time
constexpr Duration kLagToKeepUp = 100ms;
constexpr Duration kLinger = 200ms;  // a costly connection keeps its empty queue, so that its next burst is paced
constexpr size_t kLoggedFootprintBytesMax = 256 * kKiB;
constexpr Duration kPeriod = 25ms;
constexpr size_t kSentAfterBounce = 16;

uint8_t scale_above(uint64_t units) {
  return std::clamp<uint8_t>(std::bit_width(units) - 1 + kScaleStep, kModestScale, Terms::kOrdinaryScale);
}

// Such a write gets a long preflight at once. Finding that out by attempts in the log may use up all its time.
bool is_known_large(const Request& request) {
  return names_many_keys(request) ||
         std::ranges::any_of(request.steps, [](const Step& step) { return is_commit(*step.command); });
}

}  // namespace

Admission::Admission(const DryRun::Ground& ground, Listener& listener)
    : loop_(ground.env.loop),
      state_(ground.state),
      listener_(listener),
      chaos_(ground.env.chaos),
      heavy_slots_(ground, *this),
      preflighter_(
          ground, [this] { alarm_->this_turn(); }, [this] { return are_all_nodes_warm(); }),
      draws_(ground.state),
      recent_removals_(ground.cache, ground.state.catalog, ground.state.version),
      alarm_(ground.env.loop.alarm([this] { advance(); })) {
  alarm_->after(kPeriod);
}

void Admission::submit(Request request, uint64_t ticket, Outbox& outbox) {
  outbox_ = &outbox;
  const std::vector<keyspace::Watch> watches = recent_removals_.renewed(request.watches, state_.version, state_.time);
  request.watches = watches;
  if (request.connection == 0) return outbox.add(request, ticket);
  Submission submission = Submission::of(request, ticket);
  const Instant now = loop_.now();
  submission.seed = draws_.seed_for(request, now);
  if (hides_keys(request) && may_meet_cold_records()) submission.kind = Depths::kind_of(request);
  // An attempt in the log could take the memory that its own preflight holds, which would then have to begin again.
  const bool is_resent = preflighter_.has_unclaimed(request);
  const bool preflighted = submission.preflighted =
      is_resent || needs_preflight(request) || was_crowded_out(submission);
  if (preflighted || must_queue(request.connection, now)) {
    Waiting waiting{submission, operation_of(request)};
    if (preflighted)
      waiting.preflight = preflighter_.preflight(request, is_resent || is_known_large(request), submission.seed);
    Queue& queue = queue_of(request.connection);
    return wait(queue, queue.waiting.size(), std::move(waiting));
  }
  request.terms = {.connection = request.connection,
                   .scale = first_scale(wanted_scale(request)),
                   .until = state_.allowances.mark(pace_.window_units(now)),
                   .reply_room = request.reply_room,
                   .links_seen = links_seen(submission)};
  if (submission.seed) request.terms->plan = {.seed = *submission.seed};
  if (chaos_.sometimes("a reply has no room")) request.terms->reply_room = 1;
  submission.sent_at = now;
  outbox.add(request, submission);
}

bool Admission::submit_encoded(const EncodedRequest& request, uint64_t ticket, Instant now, Outbox& outbox) {
  outbox_ = &outbox;
  const OpenTerms terms = OpenTerms::of(request);
  if (draws_.keeps_any() || preflighter_.has_unclaimed() || must_queue(terms.connection, now) ||
      chaos_.sometimes("a plain write is decoded")) {
    return false;
  }
  const Submission submission{.ticket = ticket,
                              .protocol = request.protocol,
                              .connection = terms.connection,
                              .expires = request.expires,
                              .sent_at = now};
  outbox.add(request.bytes, submission, [&](char* bytes) {
    terms.close(bytes, first_scale(terms.scale), state_.allowances.mark(pace_.window_units(now)));
  });
  return true;
}

// A client thread may have accepted a write just before the halt.
bool Admission::must_queue(uint32_t connection, Instant now) const {
  return queues_.contains(connection) || heavy_slots_.is_still() || is_halted(now);
}

uint8_t Admission::first_scale(uint8_t wanted) {
  if (chaos_.sometimes("a write bounces")) return 0;
  return waiting_operations_ > 0 ? kModestScale : wanted;
}

bool Admission::needs_preflight(const Request& request) {
  const bool foreseen = is_known_large(request) || (hides_keys(request) && strays_.spend(Depths::kind_of(request)));
  return foreseen || chaos_.sometimes("a write is preflighted");
}

// Else links cost nothing.
bool Admission::may_meet_cold_records() const { return preflighter_.ground().may_meet_cold_records(); }

bool Admission::are_all_nodes_warm() {
  if (may_meet_cold_records()) return false;
  if (warm_nodes_.has_all_but(incarnation(), state_.roster, loop_.now())) return true;
  tell_if_warm(true);
  return false;
}

void Admission::tell_if_warm(bool asks) {
  if (state_.catalog.has(Feature::kWarmNodes) && !may_meet_cold_records() && warm_nodes_.should_tell(loop_.now()))
    say(Warm{asks});
}

bool Admission::was_crowded_out(const Submission& own) const {
  return own.kind && link_needs_.needs_preflight(*own.kind, loop_.now());
}

void Admission::preflight_the_crowded_out(Queue& queue) {
  for (Waiting& waiting : queue.waiting) {
    if (!was_crowded_out(waiting.submission) || waiting.submission.preflighted) continue;
    CHECK(operation_.decode(waiting.operation));
    waiting.submission.preflighted = true;
    waiting.preflight = preflighter_.preflight(operation_.request, false, waiting.submission.seed);
  }
}

std::optional<uint16_t> Admission::links_seen(const Submission& own) const {
  return own.kind ? std::optional(state_.links.mark()) : std::nullopt;
}

void Admission::abandon() {
  for (auto& [connection, queue] : std::exchange(queues_, {})) {
    while (!queue.waiting.empty()) listener_.on_lost(*take_first(queue).submission.ticket);
  }
}

void Admission::measure(const Submission& own, uint64_t units, uint32_t links) {
  if (own.kind) link_needs_.on_run(*own.kind, links);
  const Instant now = loop_.now();
  if (links > 0 && own.is_from_queue()) paces_links_until_ = now + kLinger;
  note_pace(std::max<uint64_t>(units + links * LinkNeeds::kUnitsPerLink, own.expected_units), own.began_at);
}

void Admission::note_pace(uint64_t units, Instant began_at) {
  if (units < Pace::kMeasuredUnitsMin) return;
  const Instant now = loop_.now();
  pace_.on_applied(units, now - began_at, now);
  if (!state_.catalog.has(Feature::kPaceReports) ||
      !slower_nodes_.should_tell(now, listener_.lag(), state_.roster.seats().size()))
    return;
  if (Outbox* outbox = listener_.outbox()) outbox->add_signal(strain::Pace{pace_.rate(now)});
}

void Admission::on_costly(feed::Incarnation origin, uint64_t units, std::optional<Instant> began_at) {
  senders_.on_applied(origin, units, state_.time);
  if (units < Pace::kMeasuredUnitsMin) return;
  const bool own = origin == incarnation();
  if (began_at && !own) note_pace(units, *began_at);
  const Instant now = loop_.now();
  slower_nodes_.on_applied(now, units, own, pace_.rate(now));
}

void Admission::on_pace_told(feed::Incarnation origin, uint64_t rate) {
  slower_nodes_.on_told(loop_.now(), origin, rate, state_.roster.seats().size());
}

uint64_t Admission::window_units(Instant now) const {
  return std::min(pace_.window_units(now), slower_nodes_.rate(now, pace_.rate(now)).value_or(UINT64_MAX));
}

void Admission::on_return(Submission& own, std::optional<uint64_t> units) {
  if (std::exchange(own.probe, false)) probing_ = false;
  if (own.is_from_queue() && own.scale <= Terms::kOrdinaryScale)
    margins_.on_ordinary(loop_.now() - own.sent_at, loop_.now());
  units_on_their_way_ -= std::min<uint64_t>(units_on_their_way_, own.expected_units);
  alarm_->this_turn();
  const auto found = queues_.find(own.connection);
  if (found == queues_.end()) return;
  Queue& queue = found->second;
  if (own.is_from_queue() && queue.sent > 0) --queue.sent;
  if (!units) return;
  queue.has_run = true;
  if (queue.sent_max != SIZE_MAX) ++queue.sent_max;
  queue.cost = *units;
  queue.costly = *units > Allowances::kSmallUnits;
  queue.moved_at = loop_.now();
}

// Costly writes that never bounce can outrun a slower node too, and only those in a queue wait for it.
void Admission::queue_if_others_lag(Submission& own, uint64_t units) {
  if (own.connection == 0 || queues_.contains(own.connection) || !listener_.waits_for_slower_nodes(true)) return;
  queue_of(own.connection);
  on_return(own, units);
}

Admission::Queue& Admission::queue_of(uint32_t connection) {
  const auto [queue, is_new] = queues_.try_emplace(connection);
  if (is_new) queue->second.moved_at = loop_.now();
  return queue->second;
}

void Admission::on_bounced(Submission& own, View operation, uint64_t granted_units, uint32_t links,
                           const Outcome& outcome) {
  ++counters_.bounces;
  // In a crowd, first attempts tell how long the next will take. Those from a queue count on their return.
  if (!own.is_from_queue() && queues_.size() > 1) margins_.on_ordinary(loop_.now() - own.sent_at, loop_.now());
  own.preflighted = own.preflighted || outcome.strayed;
  CHECK(operation_.decode(operation));
  const bool has_borrowed = own.loan == Submission::Loan::kTaken;
  if (has_borrowed) own.loan = outcome.strayed ? Submission::Loan::kFailed : Submission::Loan::kNone;
  const bool left_plan =
      outcome.strayed && !outcome.crowded_out && !has_borrowed && operation_.request.terms->is_preflighted();
  if (outcome.drawn_with) own.seed = outcome.drawn_with;
  own.allows_any_record = left_plan && !own.allows_any_record && !may_meet_cold_records();
  own.needs_quiet_preflight =
      (left_plan && !own.allows_any_record) || chaos_.sometimes("a write needs a quiet preflight");
  if (outcome.too_long_to_log) {
    own.too_long_to_log = true;
  } else if (outcome.outgrew_room) {
    own.needed_room = outcome.reply_weight;
    if (operation_.request.terms->heavy()) room_needs_.note(operation_.request, own.needed_room, loop_.now());
  } else if (!outcome.strayed && !outcome.awaits_time && outcome.contested_by.empty()) {
    if (granted_units < uint64_t{1} << own.scale && own.times_late < UINT8_MAX) ++own.times_late;
    const bool heavy = granted_units >= Allowances::kOrdinaryUnits;
    own.scale = heavy ? Terms::kUnlimitedScale : std::max(own.scale, scale_above(granted_units));
  }
  if (own.needs_quiet_preflight || chaos_.sometimes("a write seems heavy")) own.scale = Terms::kUnlimitedScale;
  Queue& queue = queue_of(own.connection);
  // A bounce shows only the least that it can cost. One that came too late was granted next to nothing.
  queue.cost = std::max({queue.cost, granted_units + 1, Allowances::kSmallUnits + 1});
  if (granted_units > 0 && !outcome.outgrew_room) queue.costly = true;  // else it only has to wait for room
  if (own.kind && outcome.crowded_out) {
    link_needs_.on_crowded_out(*own.kind, loop_.now());
    preflight_the_crowded_out(queue);
  } else if (is_measured(own)) {
    measure(own, granted_units, links);
  }
  // One that bounces again and again would have all its rest voided each time, and every node has to read that.
  if (queue.has_run) queue.sent_max = kSentAfterBounce;
  queue.bounced = true;
  queue.returned = 0;
  if (!queue.waiting.empty() && std::exchange(queue.waiting.front().reply_room, std::nullopt))
    listener_.release_room(*queue.waiting.front().submission.ticket);
  on_voided(own, operation);
}

// Unless the request that bounced is here too, this one must not run: that one was lost with an earlier copy.
void Admission::on_voided(Submission& own, View operation) {
  on_return(own, std::nullopt);
  Queue& queue = queue_of(own.connection);
  if (!queue.bounced) return listener_.on_lost(*std::exchange(own.ticket, std::nullopt));
  own.preflighted = own.preflighted || was_crowded_out(own);
  Waiting waiting{std::exchange(own, {}), Bytes(operation)};
  if (waiting.submission.preflighted && !waiting.submission.needs_quiet_preflight) {
    CHECK(operation_.decode(operation));
    waiting.preflight =
        preflighter_.preflight(operation_.request, queue.returned == 0 || is_known_large(operation_.request),
                               waiting.submission.seed, waiting.submission.loan != Submission::Loan::kFailed);
  }
  wait(queue, queue.returned++, std::move(waiting));
}

void Admission::on_heavy(feed::Incarnation origin, Duration took) {
  heavy_slots_.on_slot_over(origin, took);
  const Instant now = loop_.now();
  last_heavy_at_ = now;
  margins_.on_heavy(std::max(took, now - held_up_since_.value_or(now)), now);
  if (!queues_.empty()) alarm_->this_turn();
}

void Admission::on_word(feed::Incarnation origin, Word word) {
  if (const auto* fence = std::get_if<Fence>(&word); fence != nullptr && origin == incarnation()) on_fence(*fence);
  if (const auto* warm = std::get_if<Warm>(&word)) {
    warm_nodes_.on_told(loop_.now(), origin, state_.roster);
    if (warm->asks && origin != incarnation()) tell_if_warm(false);
  }
  heavy_slots_.on_word(origin, std::move(word));
  if (!queues_.empty()) alarm_->this_turn();
}

void Admission::on_fence(const Fence& fence) {
  const auto found = queues_.find(fence.connection);
  if (found == queues_.end() || state_.allowances.voids(incarnation(), fence.connection)) return;
  found->second.fence.reset();
  found->second.bounced = false;
}

bool Admission::say(const Word& word) {
  Outbox* outbox = listener_.outbox();
  if (outbox != nullptr) outbox->add_signal(Kind::kAdmission, serialize(word));
  return outbox != nullptr;
}

void Admission::wait(Queue& queue, size_t place, Waiting waiting) {
  waiting.submission.move_to(Submission::Stage::kQueued);
  listener_.release_room(*waiting.submission.ticket);
  waiting_bytes_ += waiting.bytes();
  ++waiting_operations_;
  queue.waiting.insert(queue.waiting.begin() + static_cast<ptrdiff_t>(place), std::move(waiting));
  alarm_->this_turn();
}

Admission::Waiting Admission::take_first(Queue& queue) {
  Waiting first = std::move(queue.waiting.front());
  queue.waiting.pop_front();
  waiting_bytes_ -= first.bytes();
  --waiting_operations_;
  return first;
}

void Admission::advance() {
  for (auto& [connection, queue] : queues_) plan_first(queue);
  refuse_the_late();
  if (Outbox* outbox = listener_.outbox()) {
    const Instant now = loop_.now();
    fence_bounces(*outbox);
    for (auto& [connection, queue] : queues_) find_room(queue);
    if (longest_waiting(true) != nullptr) heavy_slots_.call();
    const bool waits = listener_.waits_for_slower_nodes(queues_.size() > 1);
    send_ordinary(*outbox, waits);
    const Duration linger = kLinger + margins_.of_ordinary(now, queues_.size());
    std::erase_if(queues_, [&](const auto& entry) {
      const Queue& queue = entry.second;
      return queue.waiting.empty() && !queue.fence &&
             (queue.cost <= Allowances::kSmallUnits || (queue.sent == 0 && !waits && now - queue.moved_at > linger));
    });
  }
  const bool idle = queues_.empty() && state_.allowances.bounces_of(incarnation()).empty();
  if (!idle && !alarm_->pending()) alarm_->after(kPeriod);
}

void Admission::plan_first(Queue& queue) {
  if (queue.waiting.empty()) return;
  Waiting& first = queue.waiting.front();
  if (first.preflight &&
      first.preflight->too_long) {  // it will bounce, and then be preflighted as the first of its connection
    if (first.preflight->drawn_with) first.submission.seed = first.preflight->drawn_with;
    first.preflight.reset();
    first.submission.preflighted = false;
  }
  if (!first.preflight || !first.preflight->findings || std::exchange(first.planned, true)) return;
  const DryRun::Findings& found = *Preflighter::source_of(first.preflight)->findings;
  queue.cost = found.units + found.disk_units;
  const uint64_t units = std::max(found.units, found.disk_units);
  // Only in a slot are records read ahead as the write runs. Else the log would wait for each that could not be kept.
  const bool is_bulky = may_meet_cold_records() && found.records > Links::kPendingMax &&
                        found.bytes > std::min(kPrepareLimit.bytes, preflighter_.ground().cache.work_bytes());
  const bool heavy = is_bulky || found.records > Allowances::kOrdinaryRecords || units > Allowances::kOrdinaryUnits ||
                     found.footprint.size() > kLoggedFootprintBytesMax;
  first.submission.scale = std::max(first.submission.scale, heavy ? Terms::kUnlimitedScale : scale_above(units + 1));
  CHECK(operation_.decode(first.operation));
  if (found.records > Allowances::unforeseen_records(operation_.request, state_.catalog.behaviour) ||
      found.marks > cache::FootprintLimit::kOthersMax)
    strays_.went_deep(Depths::kind_of(operation_.request));
}

void Admission::find_room(Queue& queue) {
  if (queue.waiting.empty() || queue.fence || queue.bounced) return;
  Waiting& first = queue.waiting.front();
  if (first.reply_room || (first.preflight && !first.planned)) return;
  uint64_t needed = first.submission.needed_room;
  if (first.submission.scale > Terms::kOrdinaryScale && room_needs_.any(loop_.now()) &&
      operation_.decode(first.operation))
    needed = std::max(needed, room_needs_.of(operation_.request));
  first.reply_room = listener_.promise_room(*first.submission.ticket, needed);
}

void Admission::fence_bounces(Outbox& outbox) {
  for (const auto& [connection, version] : state_.allowances.bounces_of(incarnation())) {
    if (std::exchange(queue_of(connection).fence, version) != version)
      outbox.add_signal(Kind::kAdmission, serialize(Word(Fence{connection, version})));
  }
}

bool Admission::is_halted(Instant now) const {
  return heavy_slots_.is_halted(now) || (held_up_since_ && heavy_slots_.has_halted());
}

bool Admission::holds_writes(Instant now) const {
  return is_halted(now) || (held_up_since_ && now - *held_up_since_ > kHeldUpMax);
}

// A small one has lost nothing by trying, and may be a bystander that has only waited for others to hold still.
Duration Admission::margin_of(const Queue& queue, Instant now) const {
  if (queue.waiting.front().submission.scale > Terms::kOrdinaryScale) {
    // Between regions the halt takes long. If that counted, a write that had its slot in time might never run.
    if (heavy_slots_.awaits_halts()) return 0us;
    return queue.moved_at >= last_heavy_at_ ? margins_.of_lone_heavy(now) : margins_.of_heavy(now);
  }
  if (!queue.costly && link_units(queue) <= Allowances::kSmallUnits) return 0us;
  const Duration round = Pace::time_at(window_units(now), senders_.count(state_.time) * expected_units(queue));
  return margins_.to_refuse_ordinary(now, crowd(now), round);
}

size_t Admission::crowd(Instant now) const {
  return std::max(queues_.size(), pace_.is_slow(now) ? kUnseenConnections : 0);
}

// If not, it waits for the log to get quicker, until it has to be refused.
bool Admission::would_be_in_time(const Queue& queue, Instant now) const {
  if (!queue.costly && link_units(queue) <= Allowances::kSmallUnits) return true;
  return now + margins_.to_send_ordinary(now, crowd(now), listener_.lag()) < expiry_of(queue);
}

// Of its first request. Those behind it have at least as long.
Instant Admission::expiry_of(const Queue& queue) const {
  const Submission& first = queue.waiting.front().submission;
  if (first.too_long_to_log) return Instant::min();
  const Instant renewed = listener_.renewed_expiry(*first.ticket);  // or brought forward, on a slow node
  return renewed != Instant::min() ? renewed : first.expires;
}

// It needs nothing of the log, which may be held up. Answers keep their order, so what a connection has there goes
// first. After a bounce all that is void. Otherwise it is waited for until it is about to be in doubt, and its reply
// gives the queue more time.
void Admission::refuse_the_late() {
  const Instant now = loop_.now();
  std::map<uint32_t, bool> late;  // and whether it has to wait
  for (auto& [connection, queue] : queues_) {
    queue.late = !queue.waiting.empty() && now + margin_of(queue, now) >= expiry_of(queue);
    if (queue.late) late.emplace(connection, false);
  }
  if (late.empty()) return;
  if (outbox_ != nullptr) {
    outbox_->visit_unanswered([&](Submission& own) {
      const auto found = late.find(own.connection);
      if (found == late.end()) return;
      Queue& queue = queues_.at(own.connection);
      if (!queue.bounced) return void(found->second = now - kLastMoment < expiry_of(queue));
      on_return(own, std::nullopt);
      wait(queue, queue.returned++, {std::exchange(own, {})});
    });
  }
  for (const auto& [connection, waits] : late) {
    if (waits) continue;
    Queue& queue = queues_.at(connection);
    while (!queue.waiting.empty()) refuse(take_first(queue));
    queue.returned = 0;
    queue.late = false;
    queue.sent_max = SIZE_MAX;
  }
}

void Admission::refuse(const Waiting& waiting) {
  const std::optional<uint64_t> preflighted_with =
      waiting.preflight ? preflighter_.leave(waiting.preflight) : std::nullopt;
  if (const std::optional<uint64_t> seed = waiting.submission.seed ? waiting.submission.seed : preflighted_with) {
    const bool has_bytes = !waiting.operation.empty() && operation_.decode(waiting.operation);
    draws_.on_refused(has_bytes ? &operation_.request : nullptr, *seed, loop_.now());
  }
  listener_.on_refused(*waiting.submission.ticket);
}

bool Admission::may_send(const Queue& queue, bool heavy) {
  if (queue.waiting.empty() || queue.fence || queue.bounced || queue.late) return false;
  const Waiting& first = queue.waiting.front();
  return first.reply_room && (!first.preflight || first.planned) &&
         (first.submission.scale > Terms::kOrdinaryScale) == heavy;
}

// Links are paced only once a plan has spared what it can.
uint64_t Admission::link_units(const Queue& queue) const {
  const Submission& first = queue.waiting.front().submission;
  return first.kind && first.preflighted ? link_needs_.units(*first.kind) : 0;
}

// One that has only bounced will probably cost as much as the others of its crowd.
uint64_t Admission::likely_cost(const Queue& queue) const {
  return std::max(queue.cost, queue.costly && !queue.has_run ? senders_.last_units(state_.time) : 0);
}

uint64_t Admission::expected_units(const Queue& queue) const {
  return std::clamp(std::max(likely_cost(queue), link_units(queue)), Allowances::kSmallUnits,
                    Pace::kWindowUnitsMax / 2);
}

Admission::Queue* Admission::longest_waiting(bool heavy) {
  Queue* longest = nullptr;
  for (auto& [connection, queue] : queues_) {
    if (may_send(queue, heavy) && (longest == nullptr || queue.moved_at < longest->moved_at)) longest = &queue;
  }
  return longest;
}

void Admission::send_ordinary(Outbox& outbox, bool waits) {
  const Instant now = loop_.now();
  if (heavy_slots_.is_still() || holds_writes(now)) return;
  const bool holds_back = heavy_slots_.has_right_of_way(now);
  const uint64_t unapplied = slower_nodes_.unapplied_units(now);
  // If all went up step by step, a crowd of heavy requests would run out of time before any had proved heavy.
  const bool probes = !probing_ && !holds_back && !waits && unapplied == 0 && longest_waiting(true) == nullptr;
  if (Queue* queue = probes ? longest_waiting(false) : nullptr; queue != nullptr && would_be_in_time(*queue, now)) {
    probing_ = queue->waiting.front().submission.probe = true;
    send_first(outbox, *queue, Terms::kOrdinaryScale);
  }
  const uint64_t window = window_units(now) / senders_.count(state_.time);
  // A costly queue that has its part of the window on its way comes after all others, so that each makes headway.
  using Due = std::tuple<bool, Instant, uint32_t>;
  std::priority_queue<Due, std::vector<Due>, std::greater<>> order;
  // The wait for slower nodes can outlast a write's time. It should slow a pipeline, and not have it refused.
  const auto needs_headway = [&](const Queue& queue) {
    return queue.has_run && queue.sent == 0 && !queue.waiting.empty() && now - queue.moved_at > kStandstillMax &&
           listener_.lag() < kLagToKeepUp;
  };
  const auto enqueue = [&](uint32_t connection, const Queue& queue) {
    if (holds_back && queue.cost > uint64_t{1} << kModestScale) return;
    if (waits && queue.costly && !needs_headway(queue)) return;
    if (queue.sent >= queue.sent_max) return;
    if (!may_send(queue, false) || !would_be_in_time(queue, now)) return;
    const uint64_t expected = expected_units(queue);
    const bool has_its_part = queue.costly && queue.sent * expected * queues_.size() > window / 2;
    order.emplace(has_its_part, queue.moved_at + kHandicapPerUnit * expected, connection);
  };
  for (const auto& [connection, queue] : queues_) enqueue(connection, queue);
  while (!order.empty()) {
    const uint32_t connection = std::get<uint32_t>(order.top());
    order.pop();
    Queue& queue = queues_.at(connection);
    const uint64_t taken = units_on_their_way_ + (queue.costly ? unapplied : 0);
    if (taken > 0 && taken + expected_units(queue) > window) return;
    send_first(outbox, queue, std::max(queue.waiting.front().submission.scale, scale_above(likely_cost(queue) + 1)));
    enqueue(connection, queue);
  }
}

std::optional<Bytes> Admission::choose_heavy() {
  const Queue* queue = longest_waiting(true);
  if (queue == nullptr) return std::nullopt;
  const Preflighter::PreflightPtr& preflight = queue->waiting.front().preflight;
  chosen_ = Preflighter::source_of(preflight);
  return preflight ? chosen_.lock()->findings->footprint : Bytes();
}

bool Admission::next_needs_quiet_preflight() {
  const Queue* queue = longest_waiting(true);
  return queue != nullptr && queue->waiting.front().submission.needs_quiet_preflight;
}

void Admission::begin_quiet_preflight() {
  chosen_.reset();
  Queue* soonest = nullptr;
  for (auto& [connection, queue] : queues_) {
    if (!may_send(queue, true) || !queue.waiting.front().submission.needs_quiet_preflight) continue;
    if (soonest == nullptr || expiry_of(queue) < expiry_of(*soonest)) soonest = &queue;
  }
  if (soonest == nullptr) return;
  Waiting* first = &soonest->waiting.front();
  first->submission.needs_quiet_preflight = false;
  first->still_at = state_.version;
  CHECK(operation_.decode(first->operation));
  chosen_ = first->preflight = preflighter_.preflight(operation_.request, true, first->submission.seed, false);
}

std::optional<Bytes> Admission::footprint_of_quiet_preflight() {
  const Preflighter::PreflightPtr chosen = chosen_.lock();
  if (!chosen) return Bytes();
  return chosen->findings ? std::optional(chosen->findings->footprint) : std::nullopt;
}

bool Admission::can_take_slot() {
  if (listener_.outbox() == nullptr) return false;
  refuse_the_late();
  return taker_of_slot() != nullptr;
}

// One that has no footprint can use any slot.
Admission::Queue* Admission::taker_of_slot() {
  const Preflighter::PreflightPtr chosen = chosen_.lock();
  Queue* taker = nullptr;
  const auto is_chosen = [&](const Queue& queue) {
    return Preflighter::source_of(queue.waiting.front().preflight) == chosen;
  };
  const auto rank = [&](const Queue& queue) { return std::pair(!is_chosen(queue), queue.moved_at); };
  for (auto& [connection, queue] : queues_) {
    if (!may_send(queue, true) || queue.waiting.front().submission.needs_quiet_preflight) continue;
    if (queue.waiting.front().preflight && !is_chosen(queue)) continue;
    if (taker == nullptr || rank(queue) < rank(*taker)) taker = &queue;
  }
  return taker;
}

bool Admission::take_slot() {
  Outbox* outbox = listener_.outbox();
  Queue* taker = taker_of_slot();
  if (outbox == nullptr || taker == nullptr) return false;
  const Preflighter::PreflightPtr chosen = chosen_.lock();
  ++counters_.heavy_writes;
  // The same write from another connection may take another way after this one.
  for (auto& [connection, queue] : queues_) {
    if (&queue == taker || queue.waiting.empty() || !chosen || queue.waiting.front().preflight != chosen) continue;
    queue.waiting.front().preflight.reset();
  }
  send_first(*outbox, *taker, Terms::kUnlimitedScale);
  return true;
}

void Admission::send_first(Outbox& outbox, Queue& queue, uint8_t scale) {
  const uint64_t expected = expected_units(queue);
  auto [submission, operation, preflight, planned, reply_room, still_at] = take_first(queue);
  if (submission.scale == 0) queue.moved_at = loop_.now();
  submission.sent_at = loop_.now();
  ++queue.sent;
  units_on_their_way_ += submission.expected_units = expected;
  CHECK(operation_.decode(operation));
  const uint64_t windows_max = scale <= kModestScale + kScaleStep ? kWindowsMaxIfModest : kWindowsMax;
  const bool is_paced = submission.probe || queue.has_run;
  const uint64_t windows = is_paced ? windows_max : std::min<uint64_t>(1 + submission.times_late, windows_max);
  operation_.request.terms = {submission.connection, scale,
                              state_.allowances.mark(windows * pace_.window_units(loop_.now())), *reply_room,
                              links_seen(submission)};
  if (preflight) {
    const DryRun::Findings& found = *Preflighter::source_of(preflight)->findings;
    const uint64_t seed = preflight->findings->seed;
    if (Preflighter::source_of(preflight) != preflight) submission.loan = Submission::Loan::kTaken;
    const bool fetched = operation_.request.terms->heavy();
    operation_.request.terms->plan = {found.records, seed, fetched ? View() : found.footprint};
    const View filter = submission.allows_any_record ? cache::kFilterOfAll : found.filter;
    operation_.request.terms->plan->preflight = {filter, found.version};
    if (found.version >= still_at) operation_.request.terms->plan->time = found.time;  // else older than the request
    if (found.has_drawn) submission.seed = seed;                                       // it may yet be void
    preflighter_.use_up(preflight);
  } else if (submission.seed) {
    operation_.request.terms->plan = {.seed = *submission.seed};
  }
  outbox.add(operation_.request, submission);
  plan_first(queue);
  find_room(queue);
}

}  // namespace lockstep::machine
