#include "node/machine/carried_records.h"

#include "common/base/codec.h"
#include "common/base/planted.h"
#include "node/data/keyspace/header.h"

namespace lockstep::machine {
namespace {

constexpr View kPrefix = "records ";
constexpr size_t kCreditBytesMax = 256 * kKiB;
constexpr size_t kOperationBytesMax = 64 * kKiB;  // beside a longer one, a disk read costs little
constexpr size_t kFootprintBytesMax = 16 * kKiB;
constexpr keyspace::Version kAdoptedAheadMax = 8192;  // further than the prepare stage looks
constexpr size_t kAdoptedTogether = 16;

// One that a write has changed or brought along since this node read it is likely to be in the others' caches too. One
// with pages is of little use without those.
bool is_worth_carrying(const cache::Item& item) {
  return item.is_as_stored() && item.carried == 0 && item.present != 0 &&
         item.name_bytes + item.value_bytes <= RecordCarrier::kRecordBytesMax &&
         !keyspace::Header::read(item.value()).paged;
}

}  // namespace

std::shared_ptr<Outbox::Preface> RecordCarrier::preface_for(View payload) {
  const Checkpoint& state = ground_.state;
  credit_bytes_ = std::min(credit_bytes_ + payload.size(), kCreditBytesMax);
  const bool pays = state.roster.seats().size() > 1 && credit_bytes_ >= kRecordBytesMax &&
                    !ground_.cache.much_is_held() && ground_.may_meet_cold_records();
  if (state.catalog.behaviour < 6 || !(pays || ground_.env.chaos.sometimes("records are carried"))) return nullptr;
  Bytes footprint = footprint_of(payload);
  if (footprint.empty()) return nullptr;

  auto preface = std::make_shared<Outbox::Preface>();
  const auto reading = readings_.emplace(readings_.end(), preface, std::move(footprint));
  reading->hold.emplace(ground_.cache, [this, reading] { finish(reading); }).fetch(reading->footprint);
  if (!reading->hold->waiting()) finish(reading);
  return preface;
}

Bytes RecordCarrier::footprint_of(View payload) {
  cache::Footprint footprint;
  for (Decoder in(payload); !in.empty();) {
    const View bytes = in.string();
    if (bytes.size() > kOperationBytesMax || kind_of(bytes) != Kind::kRequest || !operation_.decode(bytes)) continue;
    for_each_declared_key(operation_.request, ground_.state.catalog, [&](store::Space space, View name) {
      if (name.size() > kRecordBytesMax || footprint.bytes() > kFootprintBytesMax) return;
      const store::Key key = store::Key::of(space, name);
      if (const cache::Item* item = ground_.cache.peek(key); item == nullptr || is_worth_carrying(*item))
        footprint.add(key);
    });
  }
  return footprint.take();
}

void RecordCarrier::finish(std::list<Reading>::iterator reading) {
  if (const auto preface = reading->preface.lock()) preface->complete(load(reading->footprint));
  readings_.erase(reading);
}

Bytes RecordCarrier::load(View footprint) {
  cache::Cache& cache = ground_.cache;
  if (cache.stored_through() > ground_.state.version) return {};
  Bytes detail(kPrefix);
  Encoder out(detail);
  out.varint(cache.stored_through()).varint(ground_.state.version);
  const uint64_t carried_before = carried_;
  const auto on_record = [&](const store::Key& key) {
    const cache::Item* item = cache.peek(key);
    if (item == nullptr || !is_worth_carrying(*item) || key.name.size() + item->value_bytes > credit_bytes_) return;
    credit_bytes_ -= key.name.size() + item->value_bytes;
    out.varint(key.space).string(key.name).string(item->value());
    cache.note_carried(key);
    ++carried_;
  };
  while (!footprint.empty()) footprint = cache::Footprint::read(footprint, on_record, [](const auto& /*range*/) {});
  return carried_ > carried_before ? detail : Bytes();
}

void CarriedRecords::on_queued(keyspace::Version version, View operation) {
  if (!operation.starts_with(static_cast<char>(Kind::kPlace)) || !operation.substr(1).starts_with(kPrefix)) return;
  Decoder in(operation.substr(1 + kPrefix.size()));
  const Queued queued{version, in.varint(), in.varint(), in.rest()};
  if (in.ok() && queued.same_from <= queued.same_through && queued.same_through < version) queued_.push_back(queued);
}

void CarriedRecords::adopt_due() {
  for (; !queued_.empty(); queued_.pop_front()) {
    const Queued& first = queued_.front();
    if (first.version <= state_.version) continue;
    const bool is_early = first.version > state_.version + kAdoptedAheadMax || first.same_from > state_.version;
    const bool overlaps = cache_.stored_through() <= std::min(first.same_through, state_.version);
    if (is_early && !strikes(always_fit_)) return;
    if (overlaps || strikes(always_fit_)) adopt(first.records);
  }
}

void CarriedRecords::adopt(View records) {
  for (Decoder in(records); !in.empty();) {
    absl::InlinedVector<std::pair<store::Key, View>, kAdoptedTogether> group;
    while (!in.empty() && group.size() < kAdoptedTogether) {
      const auto space = static_cast<store::Space>(in.varint());
      const store::Key key = store::Key::of(space, in.string());
      const View value = in.string();
      if (!in.ok()) return;
      cache_.prefetch_places(store::Point::of(key));
      group.emplace_back(key, value);
    }
    for (const auto& [key, value] : group) adopted_ += cache_.adopt_carried(key, value) ? 1 : 0;
  }
}

}  // namespace lockstep::machine
