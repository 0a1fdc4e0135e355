#include "machine/musters.h"

#include "base/check.h"
#include "base/codec.h"

namespace lockstep::machine {
namespace {

constexpr size_t kMustersMax = 4;
constexpr size_t kBytesMax = kRequestBytesMax + kMiB;
constexpr Duration kAnswerTime = 30ms;  // for a node to say that it is reading
constexpr Duration kPatience = 2s;      // with a node that reads for more than twice as long as this one
constexpr Duration kKept = 3s;          // for the write to come, perhaps sent again

}  // namespace

bool Musters::has_room(size_t bytes) const {
  size_t count = 0;
  for (const Muster& muster : musters_) {
    bytes += muster.operation.size();
    count += muster.over_at ? 0 : 1;
  }
  return count < kMustersMax && bytes <= kBytesMax;
}

std::optional<Musters::Id> Musters::call(const Request& request) {
  const Bytes operation = operation_of(request);
  if (!has_room(operation.size()) || !owner_.say(Bytes(bytes_of(Word::kCall)).append(operation))) return std::nullopt;
  return hash64(operation);
}

std::optional<Musters::Found> Musters::find(const Request& request) const {
  if (musters_.empty() || !std::ranges::count(musters_, Depths::kind_of(request), &Muster::kind)) return std::nullopt;
  const auto muster = std::ranges::find(musters_, hash64(operation_of(request)), &Muster::id);
  return muster == musters_.end() ? std::nullopt : std::optional(Found{muster->id, muster->over_at.has_value()});
}

void Musters::on_said(feed::Incarnation origin, View detail) {
  Decoder in(detail);
  const auto word = in.fixed<Word>();
  if (word == Word::kCall) return on_called(in.rest());
  const auto muster = std::ranges::find(musters_, in.fixed<Id>(), &Muster::id);
  if (muster == musters_.end()) return;
  if (word == Word::kReading) muster->readers.insert(origin);
  if (word == Word::kRead) muster->readers.erase(origin);
  alarm_->this_turn();
}

void Musters::on_called(View bytes) {
  const Id id = hash64(bytes);
  if (const auto muster = std::ranges::find(musters_, id, &Muster::id); muster != musters_.end()) {
    if (muster->over_at) owner_.on_over(id);
    return;
  }
  Operation operation;
  if (!has_room(bytes.size()) || !operation.decode(bytes) || operation.kind != Kind::kRequest) {
    return owner_.on_over(id);
  }
  Muster& muster = musters_.emplace_back();
  muster.id = id;
  muster.kind = Depths::kind_of(operation.request);
  muster.spot = ground_.applier.next_spot();
  muster.operation = bytes;
  alarm_->this_turn();
}

void Musters::advance() {
  for (; !musters_.empty(); musters_.pop_front()) {
    Muster& muster = musters_.front();
    Applier::set_running(muster.spot);  // a write that crashes nodes would do so here, and again at each restart
    const bool was_read = muster.read_at || read(muster);
    Applier::set_running({});
    if (!was_read) return;
    if (!muster.over_at) {
      const Instant last_chance = *muster.read_at + (*muster.read_at - muster.begun_at) + kPatience;
      if (!has_come(muster.readers.empty() ? muster.begun_at + kAnswerTime : last_chance)) return;
      muster.over_at = ground_.env.loop.now();
      muster.operation = Bytes();
      owner_.on_over(muster.id);
    }
    if (musters_.size() == 1 && !has_come(*muster.over_at + kKept)) return;
  }
}

bool Musters::read(Muster& muster) {
  if (!muster.run) {
    muster.begun_at = ground_.env.loop.now();
    muster.run.emplace(ground_, [this] { alarm_->this_turn(); });
    muster.run->set_apart();
  }
  const bool was_cold = muster.run->was_cold();
  if (muster.run->waiting()) return false;
  if (was_cold || !owner_.is_warm(muster.id)) {
    Operation operation;
    CHECK(operation.decode(muster.operation));
    if (!muster.run->advance(&operation.request)) {
      if (!was_cold) say(Word::kReading, muster.id);
      return false;
    }
  }
  if (was_cold) say(Word::kRead, muster.id);
  muster.read_at = ground_.env.loop.now();
  return true;
}

// Else it sets the alarm for then.
bool Musters::has_come(Instant time) {
  const Duration left = time - ground_.env.loop.now();
  if (left > 0us) alarm_->after(left);
  return left <= 0us;
}

}  // namespace lockstep::machine
