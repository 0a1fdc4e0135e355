#include "node/member/preloader.h"

namespace lockstep::node {
namespace {

constexpr size_t kStepBytes = 256 * kKiB;
constexpr size_t kRecordBytesMax = 64 * kKiB;  // few larger ones fit, so their reads cannot add up to much

}  // namespace

Preloader::Preloader(machine::Machine& machine, std::unique_ptr<io::Worker> worker)
    : cache_(machine.ground().cache), applier_(machine.applier()), worker_(std::move(worker)) {
  if (cache_.counters().evictions == 0) read(machine.store().snapshot(), {});
}

// The rest of the records of a hash at which a step ends are left out.
void Preloader::read(const machine::Machine::SnapshotPtr& snapshot, store::Point from) {
  struct Step {
    Bytes records;
    std::optional<store::Point> next;
  };
  auto step = std::make_shared<Step>();
  worker_->run(
      [step, snapshot, from] {
        size_t bytes = 0;
        const auto visit = [&](const store::Key& key, View value) {
          if (value.size() <= kRecordBytesMax) Encoder(step->records).varint(key.space).string(key.name).string(value);
          bytes += key.name.size() + value.size();
          if (bytes >= kStepBytes) step->next = store::Point::of(key).next();
          return !step->next;
        };
        snapshot->scan(from.space, from.hash, visit).IgnoreError();  // whoever needs a damaged record reports it
      },
      [this, step, snapshot] {
        if (stopped_ || !adopt(step->records)) return;
        if (step->next) return read(snapshot, *step->next);
        applier_.prepare_afresh();  // or thousands of listings would still be made, one at a time
      });
}

// Until the first eviction, a record that is not in the cache has not changed since the store was opened.
bool Preloader::adopt(View records) {
  if (cache_.counters().evictions > 0 || cache_.memory_bytes() > cache_.budget_bytes() / 8 * 7) return false;
  for (Decoder in(records); !in.empty();) {
    const auto space = static_cast<store::Space>(in.varint());
    const store::Key key = store::Key::of(space, in.string());
    cache_.adopt(key, in.string());
  }
  return true;
}

}  // namespace lockstep::node
