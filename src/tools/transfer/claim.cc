#include "tools/transfer/claim.h"

namespace lockstep::transfer {
namespace {

Bytes claim_on(View name) { return fmt::format("{} claimed", name); }

}  // namespace

Claim::Claim(Errand& errand, const Destination& destination, View name, View source, Visitor<Slots()> ask_slots)
    : errand_(errand), destination_(destination), has_default_name_(name.empty()), name_(name) {
  if (has_default_name_) {
    // The source may be slow to answer.
    const Bytes start = fmt::format("starting:{:016x}", hash64(source));
    list_.add(start);
    const Slots slots = ask_slots();
    if (std::ranges::any_of(list_.default_names(slots, start), &ImportList::Name::is_later))
      fail("nothing was imported: {}", Uploader::kOvertaken);
    list_.add_default_name(name_ = default_name(slots));
  }
  holder_.take_over(claim_on(name_), Uploader::Purpose::kToWrite);
}

// An import that claims the name after the last check here also takes the ids after this one, and so ends it.
void Claim::take_over(const Slots& written, bool flushes, Visitor<void(View name)> take_ids) {
  const auto others =
      has_default_name_ || flushes ? list_.default_names(written, name_) : std::vector<ImportList::Name>();
  for (const auto& [other, is_later] : others) {
    holder_.expect_not_overtaken();
    if (!is_later) Uploader(errand_, destination_).take_over(claim_on(other), Uploader::Purpose::kToEnd);
    take_ids(other);
  }
  for (const Bytes& other : flushes ? list_.given_names(written) : std::vector<Bytes>()) {
    holder_.expect_not_overtaken();
    if (other != name_) take_ids(other);
  }
  holder_.expect_not_overtaken();
  take_ids(name_);
  holder_.expect_not_overtaken();
}

void Claim::begin_loading(const Slots& filled) {
  filled_ = filled;
  list_.add(loading_mark());
}

void Claim::expect_unharmed(Uploader& writer) {
  writer.expect_not_overtaken();
  if (list_.has_flush_since(loading_mark(), filled_))
    fail("another import's --flush has deleted keys of this one, which ends. To run side by side, give --replace");
}

void Claim::before_touching_all() {
  if (!list_.has_load_since(loading_mark())) return;
  fail(
      "the source has flushed or swapped a database, which would hit the keys of another import too. Delete this "
      "source's keys, and start again with --replace");
}

void Claim::after_touching_all() {
  if (!list_.has_load_since(loading_mark())) return;
  list_.add_flush(~Slots());
  fail("the source has flushed or swapped a database as another import began. Start both again, each with a --name");
}

}  // namespace lockstep::transfer
