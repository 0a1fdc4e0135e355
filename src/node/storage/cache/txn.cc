#include "node/storage/cache/txn.h"

#include "common/base/codec.h"
#include "node/storage/cache/deferred_write.h"
#include "node/storage/cache/direct_write.h"
#include "node/storage/cache/shared_snapshot.h"

namespace lockstep::cache {
namespace {

constexpr size_t kFreeRecordBytesMax = 64 * kKiB;  // reading less takes about as long as reading nothing
constexpr size_t kBytesPerCommittedRecord = 192;   // for its old version, and its places in the index and in a batch
constexpr size_t kBytesEvictedAtOnce = kMiB;
constexpr size_t kStepsPerPart = 1024;

}  // namespace

void Record::assign(View head, View tail) { txn_->write().splice(*slot_, 0, value().size(), head, tail); }

void Record::splice(size_t offset, size_t removed, View inserted) {
  const size_t size = value().size();
  if (!exists() || offset > size || removed > size - offset) {
    CHECK(txn_->cold());
    return;
  }
  Write& write = txn_->write();
  switch (removed == inserted.size() ? removed : 0) {
    case sizeof(uint16_t):
      return write.overwrite(*slot_, offset, load<uint16_t>(inserted.data()));
    case sizeof(uint32_t):
      return write.overwrite(*slot_, offset, load<uint32_t>(inserted.data()));
    case sizeof(uint64_t):
      return write.overwrite(*slot_, offset, load<uint64_t>(inserted.data()));
    default:
      return write.splice(*slot_, offset, removed, inserted, {});
  }
}

void Record::erase() { txn_->write().erase(*slot_); }

void Record::let_go() { txn_->let_go(*slot_); }

Txn::Txn(Cache& cache, Kind kind) : Read(cache), kind_(kind) {
  switch (kind) {
    case Kind::kLive:
      own_snapshot_ = std::make_unique<LiveSnapshot>(cache);
      write_ = std::make_unique<DirectWrite>(cache, opened(), *this);
      break;
    case Kind::kRetained:
      write_ = std::make_unique<DeferredWrite>(cache, opened(), *this);
      break;
    case Kind::kShared:
      own_snapshot_ = std::make_unique<SharedSnapshot>(cache);
      break;
  }
  read_from(own_snapshot_.get());
}

void Txn::begin(const WorkLimit& limit, Hold* hold) {
  start(limit, hold);
  if (write_) write_->begin(snapshot());
}

// Each step asks for all that the earlier ones did, since others may have taken some of it during the pause.
void Txn::make_room_to_commit() {
  const size_t bytes = write().changed_records() * kBytesPerCommittedRecord;
  try {
    for (size_t asked = kBytesEvictedAtOnce; asked < bytes; asked += kBytesEvictedAtOnce) {
      expect_growth(asked);
      pause();
    }
    expect_growth(bytes);
  } catch (const OverWorkLimit&) {  // NOLINT(bugprone-empty-catch): `gave_up` tells the caller
  }
}

void Txn::commit() {
  CHECK(!cold());
  note_uses();
  if (working_set().is_begun()) working_set().shedder().before_commit();
  if (write_) write_->commit();
  finish();
}

void Txn::abort() {
  if (write_) {
    write_->undo_all();
    write_->discard();
  }
  finish();
}

void Txn::abort_and_wait(Hold& hold) {
  CHECK(cold());
  write().undo_all();
  fetcher().wait_with(hold, opened());
  write().discard();
  finish();
}

Record Txn::find_maybe_huge(Space space, View name) {
  const uint64_t met = records_met();
  const Record record(this, open_needed(space, name, {.expect = Lookup::Expect::kMaybeHuge}));
  if (prices().huge_records && records_met() > met && record.value().size() > kFreeRecordBytesMax)
    charge_pass(record.value().size());
  return record;
}

void Txn::erase_unread(Space space, View name, size_t value_bytes) {
  charge(1);
  const store::Key key = store::Key::of(space, name);
  Slot* slot = opened().find(key);
  if (slot == nullptr) return write().erase_unread(key, value_bytes);
  write().erase(reopen(*slot));
  let_go(*slot);
}

void Txn::release_records(const Savepoint& savepoint) {
  if (write_) write_->drop_needless_undos(savepoint);
  working_set().release(savepoint.in_use);
}

void Txn::run_part(Visitor<void()> part) {
  if (!prices().large_jobs) return part();  // a savepoint changes what writes are charged
  const Savepoint start = mark();
  part();
  release(start);
}

void Txn::run_in_parts(size_t steps, Visitor<void(size_t index)> step) {
  for (size_t index = 0; index < steps;) {
    run_part([&] {
      for (const size_t end = std::min(index + kStepsPerPart, steps); index < end; ++index) step(index);
    });
  }
}

void Txn::fingerprint_into(uint64_t& sum) {
  fetcher().set_in_apply();
  write().fingerprint_into(sum);
}

}  // namespace lockstep::cache
