#include "node/script/program_cache.h"

namespace lockstep::script {

ProgramCache::Entry* ProgramCache::find(Kind kind, const Digest& digest) {
  const auto found = index_.find(Key{kind, digest.view()});
  return found != index_.end() ? &*found->second : nullptr;
}

ProgramCache::Entry& ProgramCache::add(Kind kind, const Digest& digest, Program program) {
  Entry& added = entries_.emplace_back(kind, digest, std::move(program));
  index_.emplace(Key{kind, added.digest.view()}, std::prev(entries_.end()));
  bytes_ += added.program.image.bytes.size();
  return added;
}

void ProgramCache::use(Entry& entry) {
  if (&entry != &entries_.front())
    entries_.splice(entries_.begin(), entries_, index_.at(Key{entry.kind, entry.digest.view()}));
  if (std::exchange(entry.operation, operation_) != operation_) used_bytes_ += entry.program.image.bytes.size();
}

void ProgramCache::end_operation() {
  ++operation_;
  used_bytes_ = 0;
}

void ProgramCache::fit(size_t bytes_max, size_t used_bytes_max) {
  while (entries_.size() > 1 && bytes_ > (is_used(entries_.back()) ? used_bytes_max : bytes_max)) drop_oldest();
}

void ProgramCache::clear() {
  while (!entries_.empty()) drop_oldest();
}

void ProgramCache::drop_oldest() {
  const Entry& oldest = entries_.back();
  bytes_ -= oldest.program.image.bytes.size();
  if (is_used(oldest)) used_bytes_ -= oldest.program.image.bytes.size();
  index_.erase(Key{oldest.kind, oldest.digest.view()});
  entries_.pop_back();
}

}  // namespace lockstep::script
