#include "tools/transfer/import.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_join.h>

#include <ranges>

#include "common/base/logging.h"
#include "common/base/numbers.h"
#include "common/base/passwords.h"
#include "common/base/size.h"
#include "common/io/address.h"
#include "node/rdb/reader.h"
#include "tools/transfer/bookmark.h"
#include "tools/transfer/inspector.h"
#include "tools/transfer/mirror.h"
#include "tools/transfer/pieces.h"
#include "tools/transfer/rehearsal.h"

namespace lockstep::transfer {
namespace {

// Reads an RDB file from its start.
class Pass {
 public:
  Pass(Errand& errand, io::File& file, View name)
      : errand_(errand), file_(file), name_(name), size_(file.size()), in_(size_, [this] { return next_block(); }) {}

  void run(rdb::FileSink& sink) {
    try {
      rdb::read_file(in_, sink);
    } catch (const rdb::Malformed& error) {
      fail("{} cannot be read: {} (at byte {} of {})", name_, error.cause, in_.offset(), size_);
    }
  }

  void show(View doing, uint64_t keys) {
    errand_.progress([&] {
      return fmt::format("{}: {}% of {}, {} keys", doing, 100 * in_.offset() / size_, rough_size(size_), keys);
    });
  }

 private:
  View next_block() {
    const size_t bytes = must(file_.read(offset_, block_));
    offset_ += bytes;
    return View(block_).substr(0, bytes);
  }

  Errand& errand_;
  io::File& file_;
  View name_;
  uint64_t size_;
  uint64_t offset_ = 0;
  Bytes block_ = Bytes(kMiB, '\0');
  rdb::Input in_;
};

class Loader final : public rdb::FileSink {
 public:
  Loader(Errand& errand, const ImportOptions& options, Pass& pass, const Inspector& inspector, SourceKeys noted)
      : handover{std::move(noted)}, options_(options), inspector_(inspector) {
    while (lanes_.size() < kLanes) {
      lanes_.emplace_back(errand, options.destination, options.follow ? &handover.keys : nullptr,
                          [this, &pass] { pass.show("loading", keys); });
    }
  }

  void take_over(View name, Uploader::Purpose purpose) {
    for (size_t lane = 0; lane < kLanes; ++lane)
      lanes_[lane].uploader.take_over(fmt::format("{} {}", name, lane), purpose);
  }
  void become_import_source() {
    for (Lane& lane : lanes_) lane.uploader.become_import_source();
  }
  void finish() {
    for (Lane& lane : lanes_) lane.uploader.finish();
  }

  void expect_unharmed() {
    for (Lane& lane : lanes_) lane.uploader.expect_not_overtaken();
  }

  rdb::ValueSink& key(const rdb::Key& key) override {
    const bool is_rejected = inspector_.rejects(number_++);
    // The source no longer has such a key, so it replaces nothing. But a follower may yet hear of a later deadline.
    const auto now =
        options_.replace && !options_.follow ? std::optional(lanes_[0].uploader.cluster_time()) : std::nullopt;
    if (now && key.deadline && *key.deadline < *now) return discard_;
    if (is_rejected) return leave_out(key);
    Pieces& pieces = lanes_[keys++ % kLanes].pieces;
    pieces.key(key, now);
    return pieces;
  }
  void unsupported(View /*what*/, bool /*of_key*/) override {}
  void library(View source) override {
    if (inspector_.rejects(number_++)) return;
    ++libraries;
    lanes_[0].uploader.add(0, {"FUNCTION", "LOAD", "REPLACE", source});
    finish();  // a library that does not load is told before the keys go in
  }

  void property(View name, View value) override {
    if (name == "repl-stream-db") handover.database = std::max(0, static_cast<int>(parse_integer(value).value_or(0)));
  }

  uint64_t keys = 0;
  uint64_t libraries = 0;
  Handover handover;

 private:
  // Keys do not depend on each other, so several transactions can wait for the log at once.
  static constexpr size_t kLanes = 4;
  struct Lane {
    Lane(Errand& errand, const Destination& destination, SourceKeys* noted, Task after_each)
        : uploader(errand, destination), pieces(uploader, noted, std::move(after_each)) {}
    Uploader uploader;
    Pieces pieces;
  };

  // An older value of the key does not stay in its place.
  rdb::ValueSink& leave_out(const rdb::Key& key) {
    if (std::cmp_greater_equal(key.database, lanes_[0].uploader.limits().databases)) return discard_;
    if (options_.follow) handover.keys.left_out.insert(static_cast<int>(key.database), key.name);
    if (options_.replace && key.name.size() <= keyspace::kKeyBytesMax) {
      lanes_[0].uploader.add(static_cast<int>(key.database), {"DEL", key.name});
    }
    return discard_;
  }

  const ImportOptions& options_;
  const Inspector& inspector_;
  std::deque<Lane> lanes_;
  rdb::Discard discard_;
  uint64_t number_ = 0;
};

void judge(const Inspector& inspector, const ImportOptions& options) {
  if (inspector.problems() == 0) return;
  Bytes list = "\n  " + absl::StrJoin(inspector.named(), "\n  ");
  if (const uint64_t more = inspector.problems() - inspector.named().size())
    list += fmt::format("\n  and {} more", more);
  if (options.skip_unsupported) return log_warning("leaving out:{}", list);
  fail("nothing was imported, because a cluster cannot take these; --skip-unsupported leaves them out:{}", list);
}

// What is a source's to fill: the whole cluster, or for a shard only its slots, since other shards fill the others.
using Share = std::optional<Source::Slots>;

Source::Slots slots_of(const Share& share) { return share.value_or(~Source::Slots()); }

// The imports that it harms are told before, as it may not live to the end; and after, as more may have begun.
void flush(Uploader& uploader, ImportList& list, const Share& share) {
  list.add_flush(slots_of(share));
  if (share) {
    for (int database = 0; database < uploader.limits().databases; ++database) {
      uploader.delete_keys(database, [&](View key) { return share->test(server::slot_of(key)); });
    }
  } else {
    uploader.add(0, {"FLUSHALL"});
    uploader.add(0, {"FUNCTION", "FLUSH"});
  }
  uploader.finish();
  list.add_flush(slots_of(share));
}

uint64_t count_keys_in(Uploader& uploader, const Source::Slots& slots) {
  uint64_t keys = 0;
  for (int database = 0; database < uploader.limits().databases; ++database) {
    uploader.scan(database, [&](View key) { keys += slots.test(server::slot_of(key)) ? 1 : 0; });
  }
  return keys;
}

void expect_no_keys(Uploader& uploader, Source* source) {
  uint64_t keys = uploader.count_keys();
  const bool of_shard = keys > 0 && source != nullptr && source->ask_slots();
  if (of_shard) keys = count_keys_in(uploader, *source->slots());
  if (keys == 0) return;
  fail(
      "the cluster has {} keys{} already. --replace overwrites those that the source has too, and keeps the others. To "
      "delete them first, as when starting an interrupted import again, {}",
      keys, of_shard ? " of this shard's slots" : "", source != nullptr ? "give --flush" : "send it FLUSHALL");
}

// Returns what the import will store.
cache::SpaceSize rehearse(Errand& errand, io::File& file, View name, const Limits& limits, Inspector& inspector) {
  constexpr uint64_t kReplyBytes = 8;  // that ONCE keeps for a command, on two shelves of each of two kinds
  Pass pass(errand, file, name);
  Rehearsal rehearsal(errand, limits, inspector, [&] { pass.show("rehearsing", rehearsal.keys()); });
  pass.run(rehearsal);
  const uint64_t shelves = 4 * limits.capacity.share(keyspace::Share::kOnceShelfSpace).stored_bytes;
  cache::SpaceSize size = rehearsal.size();
  size.bytes += std::min(rehearsal.commands() * kReplyBytes, shelves);
  return size;
}

SourceKeys names_in(Errand& errand, io::File& file, View name) {
  struct Names final : rdb::FileSink {
    explicit Names(Pass& of) : pass(of) {}
    rdb::ValueSink& key(const rdb::Key& key) override {
      if (key.database < keyspace::kDatabasesMax) keys.hold(static_cast<int>(key.database), key.name);
      pass.show("listing", ++count);
      return discard;
    }
    void unsupported(View /*what*/, bool /*of_key*/) override {}
    void library(View /*source*/) override {}

    Pass& pass;
    SourceKeys keys{true};
    uint64_t count = 0;
    rdb::Discard discard;
  };
  Pass pass(errand, file, name);
  Names names(pass);
  pass.run(names);
  return std::move(names.keys);
}

// Of the cluster's keys that the import will neither overwrite nor flush, as far as MEMORY USAGE tells.
uint64_t bytes_that_stay(Uploader& uploader, Visitor<bool(int database, View key)> stays) {
  cache::SpaceSize size;
  uploader.report_to([&](int, resp::Args, const resp::Value& reply) {
    if (reply.type == resp::Type::kInteger) size.add({1, static_cast<uint64_t>(reply.number)});
  });
  for (int database = 0; database < uploader.limits().databases; ++database) {
    uploader.scan(database, [&](View key) {
      if (stays(database, key)) uploader.add(database, {"MEMORY", "USAGE", key}, 1, true);
    });
  }
  uploader.finish();
  uploader.report_to(nullptr);
  return size.stored_bytes();
}

// Finding out what stays takes a scan of the cluster, so that is done only if it decides.
void expect_room(const Limits& limits, cache::SpaceSize size, Visitor<uint64_t()> staying_bytes) {
  if (limits.capacity.holds({size.records, size.bytes + limits.stored_bytes})) return;
  const bool fits_alone = limits.capacity.holds({size.records, size.bytes + limits.lasting_bytes});
  size.bytes += std::min(limits.stored_bytes, limits.lasting_bytes + (fits_alone ? staying_bytes() : 0));
  if (limits.capacity.holds(size)) return;
  if (size.stored_bytes() <= limits.capacity.stored_bytes)
    fail("nothing was imported: the cluster has too little memory to index it all. Raise --memory on every node");
  fail("nothing was imported: the cluster would then store {}, and has room for {}. Raise --disk on every node",
       rough_size(size.stored_bytes()), rough_size(limits.capacity.stored_bytes));
}

// A mere check has no uploader and no claim.
std::optional<Handover> copy(Errand& errand, io::File& file, View name, Uploader* uploader, Claim* claim, Source* live,
                             const ImportOptions& options) {
  Pass check(errand, file, name);
  const Limits limits = uploader != nullptr ? uploader->limits() : Limits();
  Inspector inspector(limits, [&] { check.show("checking", inspector.keys()); });
  if (live != nullptr && uploader != nullptr) inspector.refuse_bookmark(bookmark_key_of(uploader->cluster_id()));
  check.run(inspector);
  const cache::SpaceSize size = rehearse(errand, file, name, limits, inspector);
  judge(inspector, options);
  if (uploader == nullptr) {
    fmt::print("{} is sound, and has {} keys\n", name, inspector.keys());
    return {};
  }

  const Instant start = errand.now();
  const Share share = live != nullptr ? live->slots() : std::nullopt;
  const Source::Slots filled = live != nullptr ? slots_of(share) : inspector.used_slots();
  expect_room(limits, size, [&]() -> uint64_t {
    if (!options.flush && !options.replace) return share ? limits.stored_bytes : 0;
    if ((options.flush && !share) || !uploader->may_scan()) return 0;
    if (options.flush)
      return bytes_that_stay(*uploader, [&](int, View key) { return !share->test(server::slot_of(key)); });
    const SourceKeys replaced = names_in(errand, file, name);
    return bytes_that_stay(*uploader, [&](int database, View key) { return !replaced.holds(database, key); });
  });
  Pass load(errand, file, name);
  Loader loader(errand, options, load, inspector, SourceKeys(options.replace || share));
  if (options.follow) claim->begin_following();
  claim->take_over(filled, options.flush, [&](View import) {
    const auto purpose = import == claim->name() ? Uploader::Purpose::kToWrite : Uploader::Purpose::kToEnd;
    const Bytes ids = fmt::format("{} named", import);
    uploader->take_over(ids, purpose);
    loader.take_over(ids, purpose);
  });
  if (options.follow) {
    uploader->become_import_source();
    loader.become_import_source();
  }
  // A late write may have come meanwhile. And an import source counts the overdue keys, on which its writes would
  // build.
  if (!options.flush && !options.replace) expect_no_keys(*uploader, live);
  if (options.flush) flush(*uploader, claim->list(), share);
  claim->begin_loading(filled);
  try {
    load.run(loader);
    loader.finish();
  } catch (const Failed& failed) {
    if (absl::IsCancelled(failed.cause)) throw;
    fail(
        "{}\nThe import is incomplete: keys are missing, and a few may be there in part. Once the cause is gone, run "
        "it again with --replace{}",
        message_of(failed.cause), live != nullptr ? " or --flush" : "");
  }
  claim->expect_unharmed(*uploader);
  loader.expect_unharmed();  // last, so that `uploader` notices any later loss of the lanes' writes
  fmt::print("imported {} keys and {} libraries in {:.1f} s\n", loader.keys, loader.libraries,
             std::chrono::duration<double>(errand.now() - start).count());
  std::fflush(stdout);
  return std::move(loader.handover);
}

}  // namespace

void run_import(Errand& errand, ImportOptions options) {
  if (options.flush && options.replace) fail("give --flush or --replace, not both");
  if (options.check_only && options.follow) fail("give --check or --follow, not both");
  if (options.follow && !options.name.empty())
    fail("give --name or --follow, not both: only the shards of one Redis Cluster can be followed side by side");
  Result<std::unique_ptr<io::File>> file = errand.env().disk.open(options.source, io::Access::kBuffered);
  const bool live = absl::IsNotFound(file.status()) && io::Address::parse(options.source).ok();
  if (!file.ok() && !live && (may_hold_password(options.source) || options.source.find(':') != Bytes::npos))
    fail("--from takes a file that can be read or HOST:PORT, not a URL. Give a password with --from-password-file");
  if (!live) must(file.status());
  if (!live && options.follow) fail("--follow needs a server's HOST:PORT in --from, and {} is a file", options.source);
  if (!live && options.flush) {
    fail(
        "--flush needs a server's HOST:PORT in --from, since a file does not say which slots are its own. Give "
        "--replace; "
        "to start afresh, send the cluster FLUSHALL and FUNCTION FLUSH first");
  }

  Source source(errand, options.source, options.source_login);
  const auto ask_slots = [&] {
    if (live && (options.flush || options.follow || source.allows_questions())) source.ask_slots();
    return slots_of(source.slots());
  };
  std::unique_ptr<Uploader> uploader;
  std::unique_ptr<Claim> claim;
  if (!options.check_only) {
    uploader = std::make_unique<Uploader>(errand, options.destination);
    options.destination.cluster_id = uploader->cluster_id();
    if (!options.flush && !options.replace) expect_no_keys(*uploader, live ? &source : nullptr);
    claim = std::make_unique<Claim>(errand, options.destination, options.name, options.source, ask_slots);
    log_info("this import's name is {}", quoted(View(claim->name())));
    if (options.follow) claim->expect_import_mode();
    if (!options.name.empty()) ask_slots();
  }
  if (!live) {
    copy(errand, **file, options.source, uploader.get(), claim.get(), nullptr, options);
    return;
  }

  ReplicaLink link(errand, options.source, options.source_login, options.scratch_directory);
  if (source.slots()) source.ask_slots();
  if (!options.follow) link.hang_up();
  const absl::Cleanup ends = [&] {
    if (options.follow) claim->end_following();
  };
  std::optional<Handover> handover =
      copy(errand, link.snapshot(), "the snapshot of " + options.source, uploader.get(), claim.get(), &source, options);
  link.drop_snapshot();
  if (options.follow) mirror(errand, link, source, *uploader, *claim, options, *std::move(handover));
}

}  // namespace lockstep::transfer
