#include "machine/admission.h"

#include <queue>

#include "base/check.h"

namespace lockstep::machine {
namespace {

constexpr uint64_t kWindowUnits = Allowances::kOrdinaryUnits;
constexpr uint8_t kModestScale = 9;  // all that an unknown request asks for while others wait
constexpr uint8_t kScaleStep = 3;
// A request tolerates one more window of other work for each time that it came too late, so no node always loses.
constexpr uint64_t kWindowsMax = 3;
constexpr uint64_t kWindowsMaxIfModest = 5;
constexpr Duration kHandicapPerUnit = 4us;  // how long a dearer request lets cheaper ones pass
constexpr Duration kHeavyRun = 300ms;       // a heavy request is refused that much sooner, or it would end in doubt
constexpr Duration kLinger = 200ms;         // a costly connection keeps its empty lane, so that its next burst is paced
constexpr Duration kPeriod = 25ms;

uint8_t scale_above(uint64_t units) {
  return std::clamp<uint8_t>(std::bit_width(units) - 1 + kScaleStep, kModestScale, Terms::kOrdinaryScale);
}

}  // namespace

Admission::Admission(io::Env& env, const Checkpoint& state, Listener& listener)
    : loop_(env.loop),
      state_(state),
      listener_(listener),
      chaos_(env.chaos),
      turns_(env.loop, state, *this),
      alarm_(env.loop.alarm([this] { advance(); })) {
  alarm_->after(kPeriod);
}

void Admission::submit(Request request, uint64_t ticket, Outbox& outbox) {
  if (state_.catalog.behaviour < 2 || request.connection == 0) return outbox.add(request, ticket);
  if (const auto lane = lanes_.find(request.connection); lane != lanes_.end()) {
    Waiting waiting{Outbox::submission_of(request, ticket)};
    if (waiting.submission.read.empty()) waiting.operation = operation_of(request);
    return wait(lane->second, lane->second.waiting.size(), std::move(waiting));
  }
  if (!writes(request)) return outbox.add(request, ticket);
  request.terms = {.connection = request.connection,
                   .scale = waiting_operations_ > 0 ? kModestScale : Terms::kOrdinaryScale,
                   .until = state_.allowances.mark(kWindowUnits)};
  if (chaos_.sometimes("a write bounces")) request.terms->scale = 0;
  outbox.add(request, ticket);
}

void Admission::abandon() {
  for (auto& [connection, lane] : std::exchange(lanes_, {})) {
    while (!lane.waiting.empty()) listener_.on_lost(*take_first(lane).submission.ticket);
  }
}

void Admission::on_return(Outbox::Submission& own, std::optional<uint64_t> units) {
  if (std::exchange(own.probe, false)) probing_ = false;
  units_on_their_way_ -= std::min<uint64_t>(units_on_their_way_, own.expected_units);
  alarm_->this_turn();
  const auto found = lanes_.find(own.connection);
  if (found == lanes_.end()) return;
  Lane& lane = found->second;
  if (own.expected_units > 0 && lane.sent > 0) --lane.sent;
  if (!units) return;
  lane.cost = *units;
  lane.moved_at = loop_.now();
}

Admission::Lane& Admission::lane_of(uint32_t connection) {
  const auto [lane, is_new] = lanes_.try_emplace(connection);
  if (is_new) lane->second.moved_at = loop_.now();
  return lane->second;
}

void Admission::on_bounced(Outbox::Submission& own, View operation, uint64_t granted_units) {
  ++counters_.bounces;
  if (granted_units < uint64_t{1} << own.scale && own.times_late < UINT8_MAX) ++own.times_late;
  own.scale = granted_units >= Allowances::kOrdinaryUnits ? Terms::kUnlimitedScale
                                                          : std::max(own.scale, scale_above(granted_units));
  if (chaos_.sometimes("a write seems heavy")) own.scale = Terms::kUnlimitedScale;
  Lane& lane = lane_of(own.connection);
  lane.cost = std::max(granted_units, Allowances::kSmallUnits) + 1;
  lane.bounced = true;
  lane.returned = 0;
  on_voided(own, operation);
}

// Unless the request that bounced is here too, this one must not run: that one was lost with an earlier copy.
void Admission::on_voided(Outbox::Submission& own, View operation) {
  on_return(own, std::nullopt);
  own.expected_units = 0;
  Lane& lane = lane_of(own.connection);
  if (!lane.bounced) return listener_.on_lost(*std::exchange(own.ticket, std::nullopt));
  wait(lane, lane.returned++, {std::exchange(own, {}), Bytes(operation)});
}

void Admission::on_word(feed::Incarnation origin, const Word& word) {
  std::visit(Cases{[&](const Fence& fence) { origin == incarnation() ? on_fence(fence) : void(); },
                   [&](const Call&) { turns_.on_call(origin, state_.version + 1); },
                   [&](const Ready& ready) { turns_.on_ready(origin, ready.call); },
                   [&](const Pass&) { turns_.on_turn_over(origin, 0us); }},
             word);
  alarm_->this_turn();
}

void Admission::on_fence(const Fence& fence) {
  const auto found = lanes_.find(fence.connection);
  if (found == lanes_.end() || state_.allowances.voids(incarnation(), fence.connection)) return;
  Lane& lane = found->second;
  if (lane.fence != fence.bounced && !lane.bounced) return;
  lane.fence.reset();
  lane.bounced = false;
  lane.quiet = true;
}

bool Admission::say(const Word& word) {
  Outbox* outbox = listener_.outbox();
  if (outbox != nullptr) outbox->add_signal(Kind::kAdmission, serialize(word));
  return outbox != nullptr;
}

void Admission::wait(Lane& lane, size_t place, Waiting waiting) {
  waiting_bytes_ += waiting.bytes();
  ++waiting_operations_;
  lane.waiting.insert(lane.waiting.begin() + static_cast<ptrdiff_t>(place), std::move(waiting));
  alarm_->this_turn();
}

Admission::Waiting Admission::take_first(Lane& lane) {
  Waiting first = std::move(lane.waiting.front());
  lane.waiting.pop_front();
  waiting_bytes_ -= first.bytes();
  --waiting_operations_;
  return first;
}

void Admission::advance() {
  if (listener_.outbox() != nullptr) {
    const Instant now = loop_.now();
    fence_bounces();
    for (auto& [connection, lane] : lanes_) refuse_if_late(connection, lane, now);
    send_ordinary();
    if (longest_waiting(true) != nullptr) turns_.call();
    std::erase_if(lanes_, [&](const auto& entry) {
      const Lane& lane = entry.second;
      return lane.waiting.empty() && !lane.fence &&
             (lane.cost <= Allowances::kSmallUnits || (lane.sent == 0 && now - lane.moved_at > kLinger));
    });
  }
  const bool idle = lanes_.empty() && state_.allowances.bounces_of(incarnation()).empty();
  if (!idle && !alarm_->pending()) alarm_->after(kPeriod);
}

void Admission::fence_bounces() {
  for (const auto& [connection, version] : state_.allowances.bounces_of(incarnation())) {
    if (std::exchange(lane_of(connection).fence, version) != version) say(Fence{connection, version});
  }
}

// Answers keep their order, so a fence first shows that all which the connection sent before has been answered.
void Admission::refuse_if_late(uint32_t connection, Lane& lane, Instant now) {
  if (lane.waiting.empty() || lane.fence) return;
  if (now + (may_send(lane, true) ? kHeavyRun : 0us) < lane.waiting.front().submission.expires) return;
  if (!lane.quiet) return void(say(Fence{connection, lane.fence.emplace(state_.version)}));
  while (!lane.waiting.empty()) listener_.on_refused(*take_first(lane).submission.ticket);
}

bool Admission::may_send(const Lane& lane, bool heavy) {
  return !lane.waiting.empty() && !lane.fence && !lane.bounced &&
         (lane.waiting.front().submission.scale > Terms::kOrdinaryScale) == heavy;
}

uint64_t Admission::expected_units(const Lane& lane) {
  return std::clamp(lane.cost, Allowances::kSmallUnits, kWindowUnits / 2);
}

Admission::Lane* Admission::longest_waiting(bool heavy) {
  Lane* longest = nullptr;
  for (auto& [connection, lane] : lanes_) {
    if (may_send(lane, heavy) && (longest == nullptr || lane.moved_at < longest->moved_at)) longest = &lane;
  }
  return longest;
}

void Admission::send_ordinary() {
  // If all went up step by step, a crowd of heavy requests would run out of time before any had proved heavy.
  if (Lane* lane = !probing_ && longest_waiting(true) == nullptr ? longest_waiting(false) : nullptr) {
    probing_ = lane->waiting.front().submission.probe = true;
    send_first(*lane, Terms::kOrdinaryScale);
  }
  using Due = std::pair<Instant, uint32_t>;
  std::priority_queue<Due, std::vector<Due>, std::greater<>> queue;
  const auto enqueue = [&](uint32_t connection, const Lane& lane) {
    if (may_send(lane, false)) queue.emplace(lane.moved_at + kHandicapPerUnit * expected_units(lane), connection);
  };
  for (const auto& [connection, lane] : lanes_) enqueue(connection, lane);
  while (!queue.empty()) {
    const uint32_t connection = queue.top().second;
    queue.pop();
    Lane& lane = lanes_.at(connection);
    if (units_on_their_way_ + expected_units(lane) > kWindowUnits) return;
    send_first(lane, std::max(lane.waiting.front().submission.scale, scale_above(lane.cost + 1)));
    enqueue(connection, lane);
  }
}

void Admission::on_turn() {
  if (listener_.outbox() == nullptr) return;
  for (auto& [connection, lane] : lanes_) refuse_if_late(connection, lane, loop_.now());
  Lane* lane = longest_waiting(true);
  if (lane == nullptr) return void(say(Pass{}));
  ++counters_.heavy_writes;
  send_first(*lane, Terms::kUnlimitedScale);
}

void Admission::send_first(Lane& lane, uint8_t scale) {
  const uint64_t expected = expected_units(lane);
  auto [submission, operation] = take_first(lane);
  if (submission.scale == 0) lane.moved_at = loop_.now();
  lane.quiet = false;
  ++lane.sent;
  units_on_their_way_ += submission.expected_units = expected;
  if (submission.read.empty()) {
    CHECK(operation_.decode(operation));
    const uint64_t windows_max = scale <= kModestScale + kScaleStep ? kWindowsMaxIfModest : kWindowsMax;
    const uint64_t windows =
        submission.probe ? windows_max : std::min<uint64_t>(1 + submission.times_late, windows_max);
    operation_.request.terms = {submission.connection, scale, state_.allowances.mark(windows * kWindowUnits)};
  }
  listener_.outbox()->add(operation_.request, std::move(submission));
}

}  // namespace lockstep::machine
