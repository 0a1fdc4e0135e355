#include "node/machine/apply/page_finder.h"

#include "node/commands/element_writes.h"

namespace lockstep::machine {

const cache::Item* PageFinder::item_of(const QueuedOperation& plain) const {
  const cache::Item* item = records_.table_of(database_of(plain).keys).fetch_item(plain.plain.key_hash, 0);
  return item != nullptr && item->hash == plain.plain.key_hash ? item : nullptr;
}

View PageFinder::record_of(const QueuedOperation& plain) const {
  const cache::Item* item = item_of(plain);
  return item != nullptr ? item->value() : View();
}

bool PageFinder::is_loading(const QueuedOperation& plain) const {
  const cache::Item* item = item_of(plain);
  return item != nullptr && item->loading != 0;
}

bool PageFinder::is_paged(const QueuedOperation& plain) const { return keyspace::Header::read(record_of(plain)).paged; }

bool PageFinder::begin(types::Lookahead& lookahead, const QueuedOperation& plain) {
  decoded_.decode_again(plain.bytes, *plain.plain.command);
  const std::optional<types::ElementWrite> write = commands::element_written(*plain.plain.command, decoded_.step.args);
  return write && lookahead.begin(records_.table_of(database_of(plain).pages), record_of(plain), *write);
}

void PageFinder::find(Visitor<void(QueuedOperation&, bool has_looked)> on_doubt) {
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
    const bool has_looked = (begun >> index & 1) != 0;
    if (has_looked && lookaheads_[index].has_found_all()) {
      added_[index]->set_lookups(1 + lookaheads_[index].pages());
      keys_.expect_pages(*added_[index], lookaheads_[index].last_pages());
    } else {
      on_doubt(*added_[index], has_looked);
    }
  }
  added_.clear();
}

}  // namespace lockstep::machine
