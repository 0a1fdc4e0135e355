// The cache's side of a commit whose changes lie partly in an overflow file. See overflow.h.
#include "node/storage/cache/cache.h"
#include "node/storage/cache/stub.h"

namespace lockstep::cache {
namespace {

constexpr size_t kDrainShare = 16;  // of the budget, for one batch
constexpr size_t kDrainedBytesMin = 256 * kKiB;

}  // namespace

void Cache::take_overflow(std::unique_ptr<OverflowFile> file) {
  overflow_.add_file(std::move(file));
  batches_.note_overflow();
  windows_.set_paused(true);
}

void Cache::outdate(SpaceState& space, const Item& stub) {
  const store::Key key = stub.key();
  const auto [offset, value_bytes] = Stub::of(stub);
  overflow_.add_record(key, OverflowFile::Extent::of(offset, key.name, value_bytes));
  windows_.keep(stub);
  ++counters_.evictions;
  keep_unread_version(space, key);
  // The drain waits for no snapshot, so none can count on the store for the old value.
  removals_.give_up_all();
  Item* old = find(key);
  if (old == nullptr || old->loading != 0) return;

  // The item stays in its queue, and goes when its turn comes.
  if (versions_.is_seen(space.table, *old)) {
    versions_.keep(space.table, old);
    old->shared = 1;
  }
  space.cached_records -= old->present;
  if (changed_.holds(old)) (changed_.staying.holds(old) ? changed_.staying : changed_.leaving).remove(old);
  // A record is read once at a time, so a read that the item had overtaken gets its place back.
  const Load* load = loads_.find(key);
  load != nullptr ? space.table.replace(old, load->item) : void(space.table.erase(old));
}

void Cache::drain_first_overflow() {
  const size_t batch_bytes =
      std::min<uint64_t>(std::max(budget_bytes_ / kDrainShare, kDrainedBytesMin), batch_bytes_max_);
  overflow_.drain_first(batch_bytes, [this] {
    --batches_.first().overflows;
    loads_.before_drain_ends();
    count_store_write();  // before client threads may use the store again
    overflow_.forget_first();
    windows_.set_paused(overflow_.store_is_stale());
    loads_.after_drain();
    write_first_batch();
  });
}

}  // namespace lockstep::cache
