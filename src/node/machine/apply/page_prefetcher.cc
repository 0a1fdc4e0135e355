#include "node/machine/apply/page_prefetcher.h"

#include "node/commands/element_writes.h"

namespace lockstep::machine {
namespace {

constexpr keyspace::Version kLastLead = 1;
constexpr size_t kUsedHintsKept = 256;
constexpr size_t kHintsMax = 8192;

}  // namespace

View PagePrefetcher::record_of(const QueuedOperation& plain) const {
  const cache::Item* item = records_.table_of(database_of(plain).keys).fetch_item(plain.plain.key_hash, 0);
  return item != nullptr && item->hash == plain.plain.key_hash ? item->value() : View();
}

bool PagePrefetcher::is_paged(const QueuedOperation& plain) const {
  return keyspace::Header::read(record_of(plain)).paged;
}

bool PagePrefetcher::begin(types::Lookahead& lookahead, const QueuedOperation& plain) {
  decoded_.decode(plain.bytes, plain.plain.command);
  const std::optional<types::ElementWrite> write = commands::element_written(*plain.plain.command, decoded_.step.args);
  return write && lookahead.begin(records_.table_of(database_of(plain).pages), record_of(plain), *write);
}

void PagePrefetcher::find(Visitor<void(QueuedOperation&, Report)> report) {
  if (added_.empty()) return;
  uint32_t begun = 0;  // a bit for each
  for (size_t index = 0; index < added_.size(); ++index) {
    suspects_.set_running(added_[index]->id);
    if (begin(lookaheads_[index], *added_[index])) begun |= 1U << index;
  }
  for (uint32_t going = begun; going != 0;) {
    for (uint32_t left = going; left != 0; left &= left - 1) {
      const int index = std::countr_zero(left);
      suspects_.set_running(added_[index]->id);
      if (!lookaheads_[index].step()) going &= ~(1U << index);
    }
  }
  suspects_.set_running({});
  for (size_t index = 0; index < added_.size(); ++index) {
    if ((begun >> index & 1) == 0) {
      report(*added_[index], Report::kUnforeseen);
      continue;
    }
    added_[index]->set_lookups(1 + lookaheads_[index].hints().size());
    keep_hints(*added_[index], lookaheads_[index].hints());
    report(*added_[index], lookaheads_[index].has_found_all() ? Report::kAllInMemory : Report::kMayNeedDisk);
  }
  added_.clear();
}

void PagePrefetcher::keep_hints(const QueuedOperation& plain, const tree::PageHints& pages) {
  if (!hints_.empty() && hints_.back().version >= plain.version) return;  // it is being prepared again
  if (next_hint_ > std::max(kUsedHintsKept, hints_.size() / 2))
    hints_.erase(hints_.begin(), hints_.begin() + static_cast<ptrdiff_t>(std::exchange(next_hint_, 0)));
  if (hints_.size() + pages.size() > kHintsMax) return;
  for (const tree::PageHint& page : pages) hints_.emplace_back(plain.version, database_of(plain).pages, page);
}

// One page for each operation, while there is time: the core stalls if it is asked for more lines than it can wait for.
void PagePrefetcher::fetch_hinted() {
  const keyspace::Version first = queue_.front().version;
  do {
    const Hint& hint = hints_[next_hint_++];
    if (hint.version >= first) hint.page.fetch(records_.table_of(hint.space));
  } while (next_hint_ < hints_.size() && hints_[next_hint_].version <= first + kLastLead);
}

}  // namespace lockstep::machine
