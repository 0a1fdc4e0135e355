#include "node/storage/cache/shedder.h"

#include "node/storage/cache/stub.h"

namespace lockstep::cache {
namespace {

bool is_worth_shedding(const Item& item) { return !Stub::is(item) && item.value_bytes >= Stub::kValueBytesMin; }

}  // namespace

void Shedder::before_commit() {
  if (file_) cache_.take_overflow(std::move(file_));
}

void Shedder::end() {
  file_.reset();
  if (!stubs_.empty()) std::ranges::for_each(std::exchange(stubs_, {}), Item::destroy);
}

void Shedder::shed_original(Slot& slot) {
  if (!may_shed() || !is_worth_shedding(*slot.original)) return;
  Item* stub = Stub::make(*slot.original, 0);
  stubs_.insert(stub);
  snapshot_->release(slot);
  if (slot.item == slot.original) slot.item = stub;
  slot.original = stub;
}

void Shedder::shed(Slot& slot) {
  shed_original(slot);
  if (write_ == nullptr) return;
  write_->free_slack(slot);  // a value that has been erased is not worth the disk
  if (!may_shed() || !is_worth_shedding(*slot.item) || !cache_.overflow_.has_disk() || !write_->may_shed(slot)) return;
  if (!file_) file_ = cache_.overflow_.make_file();
  const uint64_t offset = file_->append(slot.item->key(), slot.item->value());
  write_->replace_copy(slot, Stub::make(*slot.item, offset));
  if (file_->is_behind()) fetcher_.wait_for_job([&](Task done) { file_->after_writes(std::move(done)); });
}

void Shedder::restore(Slot& slot) {
  if (!Stub::is(*slot.item)) return;
  if (!fetcher_.may_wait_for_jobs()) throw OverWorkLimit{};  // it is cold, and has to run again in any case
  slot.item == slot.original ? restore_original(slot) : restore_change(slot);
}

void Shedder::restore_original(Slot& slot) {
  Item* stub = slot.original;
  const Snapshot::Found found = snapshot_->open(stub->key(), {}, fetcher_);
  slot.item = slot.original = found.item;
  slot.pinned_bytes = found.pinned_bytes;
  stubs_.erase(stub);
  Item::destroy(stub);
}

void Shedder::restore_change(Slot& slot) {
  const Stub stub = Stub::of(*slot.item);
  const auto read = std::make_shared<store::OwnedBatch>();  // the transaction may give up before it arrives
  fetcher_.wait_for_job([&](Task done) {
    file_->read({OverflowFile::Extent::of(stub.offset, slot.item->name(), stub.value_bytes)},
                [read, done = std::move(done)](store::OwnedBatch records) mutable {
                  *read = std::move(records);
                  done();
                });
  });
  write_->replace_copy(slot, make_lone_item(slot.item->key(), read->at(0).value).release());
}

}  // namespace lockstep::cache
