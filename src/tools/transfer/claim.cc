#include "tools/transfer/claim.h"

#include "common/base/logging.h"

namespace lockstep::transfer {
namespace {

Bytes claim_on(View name) { return fmt::format("{} claimed", name); }

void set_import_mode(Uploader& uploader, View value) {
  const Bytes reply = uploader.ask({"CONFIG", "SET", "import-mode", value});
  if (reply.starts_with('-')) fail("the cluster refused CONFIG SET import-mode: {}", parse(reply).text);
}

void end_followers(Errand& errand, const Destination& destination, std::span<const ImportList::Follower> ended) {
  try {
    Uploader uploader(errand, destination);  // another may have been interrupted as it waited for a reply
    ImportList list(uploader);
    for (const ImportList::Follower& follower : ended) list.add_end_of(follower);
    const std::vector<ImportList::Follower> others = list.followers();
    if (others.empty()) return set_import_mode(uploader, "no");
    log_info("import mode stays on for the import that follows {}", quoted(View(others[0].name)));
  } catch (const Failed& failed) {
    log_warning("import mode may still be on, until `CONFIG SET import-mode no`: {}", message_of(failed.cause));
  }
}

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
    list_.add(name_ = default_name(slots));
  }
  holder_.take_over(claim_on(name_), Uploader::Purpose::kToWrite);
}

// An import that claims the name after the last check here also takes the ids after this one, and so ends it.
void Claim::take_over(const Slots& written, bool flushes, Visitor<void(View name)> take_ids) {
  std::vector<ImportList::Follower> followers = list_.followers();
  const auto others =
      has_default_name_ || flushes ? list_.default_names(written, name_) : std::vector<ImportList::Name>();
  for (const auto& [other, is_later] : others) {
    holder_.expect_not_overtaken();
    if (!is_later) Uploader(errand_, destination_).take_over(claim_on(other), Uploader::Purpose::kToEnd);
    take_ids(other);
  }
  holder_.expect_not_overtaken();
  take_ids(name_);
  holder_.expect_not_overtaken();
  std::erase_if(followers, [&](const ImportList::Follower& follower) {
    const bool is_ended =
        follower.name == name_ || std::ranges::count(others, follower.name, &ImportList::Name::text) > 0;
    return !is_ended || (follower_ && follower.run == follower_->run);
  });
  if (!followers.empty()) end_followers(errand_, destination_, followers);  // they may have been killed
}

void Claim::expect_import_mode() {
  if (!has_feature(holder_.limits().behaviour, Feature::kImportMode))
    fail("nothing was imported: --follow needs import mode. Upgrade every node of the cluster to 0.7.0 first");
  if (const Bytes reply = holder_.ask({"CLIENT", "IMPORT-SOURCE", "OFF"}); reply.starts_with('-'))
    fail("nothing was imported: --follow needs import mode, which is for administrators: {}", parse(reply).text);
}

void Claim::begin_following() {
  list_.add_follower(follower_.emplace(fmt::format("{:016x}", errand_.env().loop.entropy()), name_));
  set_import_mode(holder_, "yes");
}

void Claim::end_following() {
  if (!follower_) return;
  errand_.carry_on();
  end_followers(errand_, destination_, {&*follower_, 1});
}

void Claim::begin_loading(const Slots& filled) {
  filled_ = filled;
  list_.add(loading_mark());
}

void Claim::expect_unharmed(Uploader& writer) {
  writer.expect_not_overtaken();
  if (list_.has_flush_since(loading_mark(), filled_))
    fail(
        "another client's flush, or another import's --flush, has deleted keys of this one, which ends. To run imports "
        "side by side, give --replace");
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
  fail("the source has flushed or swapped a database as another import began. Start both again, with --replace");
}

}  // namespace lockstep::transfer
