// In import mode nothing expires under the source's commands, so nearly all do here what they did there. One that might
// not is never run: it is unknown or too large here, breaks ties as it likes, or names a key that is not exact. Nor is
// one that has failed here, which undoes its transaction. The keys that it writes are then in *doubt*. They are fetched
// whole, together with the source's offset at that moment, and replaced when the stream of writes has reached exactly
// that offset. All from the first doubt to the last replacement is applied as one write, so readers go from one state
// of the source's to another.
#include "tools/transfer/mirror.h"

#include "common/base/logging.h"
#include "common/base/size.h"
#include "node/commands/arguments.h"
#include "node/rdb/reader.h"
#include "tools/transfer/bookmark.h"
#include "tools/transfer/effect.h"
#include "tools/transfer/inspector.h"
#include "tools/transfer/pieces.h"

namespace lockstep::transfer {
namespace {

using commands::Command;
using commands::is_word;

constexpr Duration kBetweenClaimChecks = 5s;   // which also show the cluster that its import source lives
constexpr Duration kBetweenSettlingsMax = 1s;  // behind a source that never pauses
constexpr size_t kKeysPerFetch = 128;
constexpr size_t kFetchedBytesMax = 64 * kMiB;  // past it, the other doubts wait for the next round
// A larger value is staged.
constexpr uint64_t kPlainBytesMax = 64 * kKiB;
constexpr uint64_t kUnitsPerPlainByte = 64;
// A node of the default size deletes so many in one write, which holds up the others for under a second.
constexpr size_t kFlushedKeysMax = 100'000;

const Command* runnable(resp::Args args) {
  const Command* command = commands::lookup(args);
  return command != nullptr && command->run != nullptr ? command : nullptr;
}

bool moves_slots(View name) {
  constexpr std::array<View, 3> kSigns = {"restore-asking", "cluster", "trimslots"};
  return std::ranges::any_of(kSigns, [&](View sign) { return is_word(name, sign); });
}

std::optional<Bytes> read_payload(const Source::Value& value, rdb::ValueSink& sink) {
  try {
    const std::optional<View> contents = rdb::payload_contents(value.payload);
    if (!contents) throw rdb::Malformed{"its version or checksum is wrong"};
    rdb::Input in(*contents, UINT64_MAX);
    return rdb::read_value(in, sink);
  } catch (const rdb::Malformed& error) {
    fail("the source's DUMP of {} cannot be read: {}", quoted(value.key), error.cause);
  }
}

class Mirror {
 public:
  Mirror(Errand& errand, ReplicaLink& link, Source& source, Uploader& uploader, Claim& claim,
         const ImportOptions& options, Handover handover)
      : errand_(errand),
        link_(link),
        uploader_(uploader),
        claim_(claim),
        options_(options),
        source_(source),
        keys_(std::move(handover.keys)),
        database_(handover.database),
        offset_(link.snapshot_offset()) {
    source_.expect_stream(link.stream_id());
    uploader_.become_atomic();
    uploader_.report_to([this](int database, resp::Args probe, const resp::Value& reply) {
      judge_emptied(KeySet::Name(database, probe[1]), reply);
    });
  }

  void run() {
    log_info("following {}; to cut over, stop its writers and then press Ctrl-C", options_.source);
    errand_.stop_gently();
    while (!errand_.asked_to_stop() || !settled_) step();
    for (const uint64_t end = source_.offset(); *settled_ < end;) step();
    source_.ask_slots();
    if (source_.is_cut_off()) {
      fail("the cluster has all that {} has, but that replica has lost its primary, whose later writes are missing",
           options_.source);
    }
    claim_.expect_unharmed(uploader_);
    fmt::print("the cluster has every write of the source's: {} since the snapshot, up to offset {}\n", writes_,
               *settled_);
    for (const auto& [database, key] : keys_.left_out)
      fmt::print("left out of database {}: {}\n", database, quoted(View(key)));
  }

 private:
  struct Emptying {
    size_t probes = 0;        // that are unanswered
    bool is_current = false;  // no write has followed the last
  };

  bool is_here(int database) const { return database >= 0 && database < uploader_.limits().databases; }

  void step() {
    errand_.progress([&] {
      const bool level = settled_ && link_.backlog_bytes() == 0 && keys_.doubted.empty();
      return fmt::format("{}: {} writes since the snapshot",
                         level ? "in step" : rough_size(link_.backlog_bytes()) + " behind", writes_);
    });
    const Bytes bytes = link_.take();
    const bool level = link_.backlog_bytes() == 0;
    has_caught_up_ = has_caught_up_ || level;
    mark_whole();
    if (!parser_.feed(bytes, [&](View command) { on_command(command); })) fail("the source sent something garbled");
    if (!is_in_whole() && (level || errand_.now() >= settling_due_)) settle();
    if (uploader_.is_held_up()) return sift();
    if (!keys_.doubted.empty() && fetched_.empty()) return fetch();
    if (!level) return;
    if (link_.backlog_bytes() == 0 && !link_.status().ok()) {
      fail("{}. The cluster has {}; to go on following, start again with {}", message_of(link_.status()),
           settled_ ? fmt::format("its writes up to offset {}", *settled_) : "not caught up",
           options_.replace ? "--replace" : "--flush");
    }
    bool waited = false;
    errand_.wait([&] { return link_.backlog_bytes() > 0 || std::exchange(waited, true); });
  }

  // Until it has first caught up, readers are promised nothing, and a doubt could span more than one write can hold.
  bool is_in_whole() const { return in_transaction_ || (has_caught_up_ && !keys_.doubted.empty()); }
  void mark_whole() {
    if (is_in_whole()) return uploader_.begin_whole();
    uploader_.end_whole();
    often_failing_.clear();
  }

  // Waits for the replies to all commands.
  void settle() {
    uploader_.finish();
    if (uploader_.is_held_up()) return;
    settling_due_ = errand_.now() + kBetweenSettlingsMax;
    if (std::exchange(has_touched_all_, false)) claim_.after_touching_all();
    if (keys_.doubted.empty() && std::exchange(settled_, offset_) != offset_) link_.acknowledge(offset_);
    if (errand_.now() - claim_checked_ <= kBetweenClaimChecks) return;
    claim_.expect_unharmed(uploader_);
    claim_checked_ = errand_.now();
  }

  void fetch() {
    size_t bytes = 0;
    for (auto next = keys_.doubted.begin(); next != keys_.doubted.end() && bytes < kFetchedBytesMax;) {
      const int database = next->first;
      std::vector<Bytes> keys;
      for (; next != keys_.doubted.end() && next->first == database && keys.size() < kKeysPerFetch; ++next)
        keys.push_back(next->second);
      for (Source::Values& some : source_.fetch(database, keys)) {
        for (const Source::Value& value : some.values) bytes += value.key.size() + value.payload.size();
        fetched_.push_back(std::move(some));
      }
    }
    replace_due();
  }

  void replace_due() {
    for (; !fetched_.empty() && fetched_.front().offset <= offset_; fetched_.pop_front()) {
      mark_whole();
      uploader_.set_reported(false);  // if a replacement fails, another would too
      for (const Source::Value& value : fetched_.front().values) replace(fetched_.front().database, value);
      uploader_.set_reported(true);
    }
    mark_whole();
  }

  void replace(int database, const Source::Value& value) {
    if (!keys_.doubted.contains(database, value.key)) return;
    const bool was_left_out = keys_.left_out.contains(database, value.key);
    const bool was_unconfirmed = keys_.unconfirmed.contains(database, value.key);
    keys_.set_exact(database, value.key);
    if (value.payload.empty()) {
      keys_.hidden.insert(database, value.key);
      // What removed an unconfirmed key there has run here too, and a client may have used the name since.
      return was_unconfirmed ? keys_.release(database, value.key) : remove(database, value.key);
    }
    if (was_unconfirmed) return;
    hold(database, value.key);
    const rdb::Key key{static_cast<uint64_t>(database), value.key, value.deadline};
    Inspector inspector(uploader_.limits(), [] {});
    if (const auto what = read_payload(value, inspector.key(key))) inspector.unsupported(*what, true);
    if (inspector.problems() > 0 && !(was_left_out && inspector.rejects(0))) leave_out(inspector.named().front());
    if (inspector.rejects(0)) {
      keys_.left_out.insert(database, value.key);
      return remove(database, value.key);
    }
    if (value.payload.size() <= plain_bytes_max() || !replace_by_staging(database, value)) write(key, value, &keys_);
  }

  size_t plain_bytes_max() const {
    return std::min(kPlainBytesMax, uploader_.limits().work.units / kUnitsPerPlainByte);
  }

  void write(const rdb::Key& key, const Source::Value& value, SourceKeys* noted) {
    Pieces pieces(uploader_, noted, [] {});
    pieces.key(key);
    read_payload(value, pieces);
  }

  // So a value may be larger than one write can build. Returns false if it has to be written in place.
  bool replace_by_staging(int database, const Source::Value& value) {
    const std::optional<Bytes> staged =
        uploader_.stage_value([&](const rdb::Key& key) { write(key, value, nullptr); }, database);
    if (uploader_.is_held_up()) doubt({database, value.key});
    if (!staged) return uploader_.is_held_up();
    uploader_.add(database, {"RENAME", *staged, value.key});
    uploader_.tie_next();
    value.deadline
        ? uploader_.add(database, {"PEXPIREAT", value.key, fmt::to_string(std::max<UnixMs>(*value.deadline, 1))})
        : uploader_.add(database, {"PERSIST", value.key});
    return true;
  }

  void remove(int database, View key) {
    if (keys_.holds(database, key) && key.size() <= keyspace::kKeyBytesMax) uploader_.add(database, {"DEL", key});
    keys_.release(database, key);
  }

  void on_command(View encoded) {
    const std::vector<View> args = arguments_of(encoded);
    if (args.empty()) fail("the source sent something garbled");
    const View name = args[0];
    if (is_word(name, "select") && args.size() == 2) {
      database_ = to_database(args[1]);
    } else if (is_word(name, "multi") || is_word(name, "exec")) {
      in_transaction_ = is_word(name, "multi");
    } else if (!is_word(name, "ping") && !is_word(name, "replconf")) {
      repeat(args, encoded.size() + 8 * args.size());
    }
    offset_ += encoded.size();
    replace_due();
  }

  void repeat(resp::Args args, size_t bytes) {
    ++writes_;
    if (moves_slots(args[0])) Source::fail_for_moving_slots();
    const Command* command = runnable(args);
    if (command == nullptr) return doubt_unknown(args);
    // These reach beyond the selected database, which may be one that is not here.
    const View name = command->name;
    if (name == "swapdb") return swap_databases(args);
    if (name == "flushall") return flush(0, uploader_.limits().databases, args);
    // Every shard of a source is told to load the same library.
    if (name == "function|load") return uploader_.add(0, {"FUNCTION", "LOAD", "REPLACE", args.back()});
    if (name.starts_with("function")) return uploader_.add(0, args);

    if (name == "set" && database_ == 0 && args[1] == bookmark_key_) fail_for_exported_source(bookmark_key_);
    const Effect effect(*command, database_, args);
    for (const Effect::Key& key : effect.keys) {
      if (source_.slots() && !source_.slots()->test(server::slot_of(key.name))) Source::fail_for_moving_slots();
    }
    const bool runs = exists(database_) && fits(args, bytes) && !effect.is_unsure &&
                      (effect.blind || !often_failing_.contains(command)) &&
                      std::ranges::all_of(effect.keys, [&](const auto& key) { return may_use(key, effect); });
    if (name.starts_with("eval")) admit_script(runs);
    if (!runs) {
      if (effect.keys.empty() && is_here(database_)) leave_out_command(args, "it cannot be run here");
      for (const Effect::Key& key : effect.keys) {
        if (key.written) doubt(key);
      }
    } else if (name == "flushdb") {
      flush(database_, database_ + 1, args);
    } else if (effect.deletes) {
      delete_held(effect);
    } else {
      pass_on(*command, args, effect);
    }
  }

  bool fits(resp::Args args, size_t bytes) const {
    return bytes <= uploader_.limits().element_bytes_max() &&
           std::ranges::all_of(args, [](View arg) { return arg.size() <= cache::kValueBytesMax; });
  }

  bool may_use(const Effect::Key& key, const Effect& effect) {
    if (!exists(key.database) || key.name.size() > keyspace::kKeyBytesMax) return false;
    return effect.blind ||
           (keys_.is_exact(key.database, key.name) && (key.written || keys_.holds(key.database, key.name)));
  }

  void pass_on(const Command& command, resp::Args args, const Effect& effect) {
    for (const auto& [database, key, written] : effect.keys) {
      if (!written) continue;
      if (effect.blind) {
        keys_.set_exact(database, key);
      } else if (!keys_.holds(database, key)) {
        uploader_.add(database, {"DEL", key});
        uploader_.tie_next();
      }
      hold(database, key);
    }
    if (command.name == "xclaim" && source_.keeps_deleted_entries_pending()) {
      std::vector<View> guarded(args.begin(), args.end());
      guarded.emplace_back("EXISTING");
      uploader_.add(database_, guarded);
    } else {
      uploader_.add(database_, args, args.size() / 2);
    }
    const bool may_empty = !effect.blind && (!command.has(commands::kGrows) || effect.keys.size() > 1);
    if (keys_.shared() && may_empty) probe_for_emptied(effect);
  }

  void hold(int database, View key) {
    keys_.hold(database, key);
    const auto probed = emptying_.empty() ? emptying_.end() : emptying_.find(KeySet::Name(database, key));
    if (probed != emptying_.end()) probed->second.is_current = false;
  }

  // A source sends no DEL for a key that it has emptied or renamed, but others may use the name from then on.
  void probe_for_emptied(const Effect& effect) {
    for (const auto& [database, key, written] : effect.keys) {
      if (!written) continue;
      Emptying& emptying = emptying_[KeySet::Name(database, key)];
      emptying = {.probes = emptying.probes + 1, .is_current = true};
      uploader_.tie_next();
      uploader_.add(database, {"TYPE", key}, 1, true);
    }
  }

  void judge_emptied(const KeySet::Name& name, const resp::Value& reply) {
    if (--emptying_.at(name).probes > 0 || !emptying_.extract(name).mapped().is_current) return;
    const auto& [database, key] = name;
    if (reply.text == "none") keys_.release(database, key);
    if (Uploader::is_lost(reply) && keys_.doubted.insert(database, key)) keys_.unconfirmed.insert(database, key);
  }

  // Redis before 5 sends a script instead of its writes, and it may use keys that it does not name.
  void admit_script(bool runs) const {
    if (runs && !keys_.shared() && keys_.left_out.empty() && keys_.doubted.empty()) return;
    fail(
        "the source sends whole scripts, which may use keys that were left out or are not its own; set "
        "lua-replicate-commands to yes there");
  }

  void delete_held(const Effect& effect) {
    std::vector<View> args{"DEL"};
    for (const Effect::Key& key : effect.keys) {
      if (keys_.holds(database_, key.name)) args.push_back(key.name);
      keys_.release(database_, key.name);
      keys_.set_exact(database_, key.name);
    }
    if (args.size() > 1) uploader_.add(database_, args, args.size());
  }

  void note_touching_all() {
    if (!keys_.shared()) claim_.before_touching_all();
    has_touched_all_ = !keys_.shared();
  }

  // In a shared cluster, the source's keys are deleted by name.
  void flush(int first, int end, resp::Args args) {
    note_touching_all();
    if (!keys_.shared()) uploader_.add(first, args);
    if (has_caught_up_) expect_few_keys(first, end);
    has_caught_up_ ? uploader_.begin_whole() : uploader_.end_whole();
    for (int database = first; database < end; ++database) {
      if (keys_.shared()) uploader_.delete_keys(database, [&](View key) { return keys_.holds(database, key); });
      keys_.clear(database);
    }
  }

  void expect_few_keys(int first, int end) const {
    size_t keys = 0;
    for (int database = first; database < end; ++database) keys += keys_.count_held(database);
    if (keys <= kFlushedKeysMax) return;
    fail(
        "the source has flushed {} keys, and beside other keys one write deletes at most {}, so the cluster still has "
        "them. {}",
        keys, kFlushedKeysMax, options_.replace ? "Delete them there, and start again" : "Start again with --flush");
  }

  void swap_databases(resp::Args args) {
    const int one = to_database(args[1]);
    const int other = to_database(args[2]);
    if (is_here(one) != is_here(other)) {
      fail("the source swapped databases {} and {}, and {}; start the import again", one, other,
           uploader_.limits().lack_of_databases());
    }
    if (!exists(one) || one == other) return;
    note_touching_all();
    for (const int database : {one, other}) {
      if (!keys_.shared()) break;
      uploader_.scan(database, [&](View key) {
        if (keys_.holds(database, key)) return;
        fail("the source swapped databases {} and {}, which would move {}, a key that is not from it; start again", one,
             other, quoted(key));
      });
    }
    for (auto& [name, emptying] : emptying_) emptying.is_current = false;
    uploader_.add(0, args);
    keys_.swap(one, other);
  }

  // The commands that are held up were read before any was known to fail. So they are gone through again, and the
  // doubts spread as they would have then.
  void sift() {
    KeySet wrong;
    std::set<const Command*> failing;
    const auto drops = [&](int database, resp::Args args, const Uploader::Trouble& trouble) {
      const Command& command = *runnable(args);
      if (command.name == "type") return false;  // a probe
      const Effect effect(command, database, args);
      if (effect.keys.empty()) {
        if (command.name == "swapdb") wrong.swap(to_database(args[1]), to_database(args[2]));
        if (!trouble.error.empty()) judge_keyless(command, args, trouble.error);
        return !trouble.error.empty();
      }
      const auto is_wrong = [&](const Effect::Key& key) { return wrong.contains(key.database, key.name); };
      if (trouble.has_failed) failing.insert(&command);
      const bool fails_often = trouble.is_unlisted && failing.contains(&command);
      if (fails_often) often_failing_.insert(&command);
      const bool is_dropped =
          trouble.has_failed ||
          (!effect.blind && (trouble.is_suspect || fails_often || std::ranges::any_of(effect.keys, is_wrong)));
      for (const Effect::Key& key : effect.keys) {
        if (key.written) is_dropped ? wrong.insert(key.database, key.name) : wrong.erase(key.database, key.name);
      }
      return is_dropped;
    };
    uploader_.sift(drops, has_caught_up_);
    for (const auto& [database, key] : wrong) doubt({database, key});
  }

  void judge_keyless(const Command& command, resp::Args args, View error) {
    // No fetch makes up for one of these, so they cannot be left out.
    if (command.name.starts_with("flush") || command.name == "swapdb" || error.starts_with("OOM")) {
      fail("the cluster refused {}: {}", quoted(args[0]), error);
    }
    const bool done_by_another_shard = command.name == "function|delete" && error.starts_with("ERR Library not found");
    if (!done_by_another_shard) leave_out_command(args, error);
  }

  void doubt_unknown(resp::Args args) {
    if (!exists(database_)) return;
    const std::vector<Bytes> keys = source_.keys_of(args);
    for (const Bytes& key : keys) doubt({database_, key, false});
    if (keys.empty()) leave_out_command(args, "it cannot be run here");
  }

  void doubt(const Effect::Key& key) {
    if (!exists(key.database)) return;
    keys_.doubted.insert(key.database, key.name);
    keys_.unconfirmed.erase(key.database, key.name);
    if (key.written) hold(key.database, key.name);
  }

  void leave_out_command(resp::Args args, View cause) {
    leave_out(fmt::format("the command {}: {}", quoted(args[0]), quoted(cause)));
  }

  bool exists(int database) {
    if (is_here(database)) return true;
    leave_out(fmt::format("a write in database {}: {}", database, uploader_.limits().lack_of_databases()));
    return false;
  }

  void leave_out(View what) {
    if (!options_.skip_unsupported) fail("a cluster cannot take {}. --skip-unsupported leaves such things out", what);
    if (++warnings_ <= Inspector::kNamedMax) log_warning("leaving out {}", what);
  }

  Errand& errand_;
  ReplicaLink& link_;
  Uploader& uploader_;
  Claim& claim_;
  Instant claim_checked_ = errand_.now();
  const ImportOptions& options_;
  Source& source_;
  Bytes bookmark_key_ = bookmark_key_of(uploader_.cluster_id());
  SourceKeys keys_;
  resp::ReplyParser parser_;
  int database_;
  bool in_transaction_ = false;
  bool has_caught_up_ = false;
  bool has_touched_all_ = false;  // by a flush or a swap that may not have been applied yet
  uint64_t writes_ = 0;
  uint64_t warnings_ = 0;

  // Offsets in the source's stream of writes.
  uint64_t offset_;                  // of the next command
  std::optional<uint64_t> settled_;  // all before it is in the cluster, with no doubt left
  Instant settling_due_ = errand_.now() + kBetweenSettlingsMax;

  std::map<KeySet::Name, Emptying> emptying_;
  std::set<const Command*> often_failing_;  // are not run in the open whole, or else each try of it would be undone
  std::deque<Source::Values> fetched_;
};

}  // namespace

void mirror(Errand& errand, ReplicaLink& link, Source& source, Uploader& uploader, Claim& claim,
            const ImportOptions& options, Handover handover) {
  Mirror(errand, link, source, uploader, claim, options, std::move(handover)).run();
}

}  // namespace lockstep::transfer
