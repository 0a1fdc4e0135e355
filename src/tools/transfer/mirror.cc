// A Redis replica never expires a key by itself, but the cluster does, and it runs behind the source. So a key or a
// field can expire here before a write to it arrives. Each write to one that has a deadline therefore goes with a
// *probe*, which asks at the same instant whether it is still there. If not, the key is in *doubt*; so are the keys of
// a command that failed, cannot be run here, or names a key that was left out or is in doubt. A key in doubt is fetched
// whole, together with the source's offset at that moment, and replaced when the stream of writes has reached exactly
// that offset. Where a doubt is known before the command is sent, that command and those behind it are *held* back for
// a moment, so that the cluster applies them together with the replacement, and readers see no wrong value.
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

constexpr Duration kBetweenClaimChecks = 5s;
constexpr Duration kBetweenRoundsMax = 1s;  // of fetches, behind a source that never pauses
constexpr Duration kHoldMax = 500ms;
constexpr size_t kKeysPerFetch = 128;
constexpr size_t kFetchedBytesMax = 64 * kMiB;  // past it, the other doubts wait for the next round
constexpr size_t kWholeFetchBytesMax = kMiB;    // more than this is replaced in pieces

const Command* runnable(resp::Args args) {
  const Command* command = commands::lookup(args);
  return command != nullptr && command->run != nullptr ? command : nullptr;
}

size_t bytes_in(const Source::Values& fetched) {
  size_t bytes = 0;
  for (const Source::Value& value : fetched.values) bytes += value.key.size() + value.payload.size();
  return bytes;
}

bool moves_slots(View name) {
  constexpr std::array<View, 3> kSigns = {"restore-asking", "cluster", "trimslots"};
  return std::ranges::any_of(kSigns, [&](View sign) { return is_word(name, sign); });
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
        left_out_(std::move(handover.left_out)),
        offset_(link.snapshot_offset()),
        judged_(offset_) {
    source_.expect_stream(link.stream_id());
    uploader_.report_to(
        [this](int database, resp::Args args, const resp::Value& reply) { judge(database, args, reply); });
  }

  void run() {
    log_info("following {}; to cut over, stop its writers and then press Ctrl-C", options_.source);
    errand_.stop_gently();
    while (!errand_.asked_to_stop() || !whole_) step();
    for (const uint64_t end = source_.offset(); *whole_ < end;) step();
    source_.ask_slots();
    if (source_.is_cut_off()) {
      fail("the cluster has all that {} has, but that replica has lost its primary, whose later writes are missing",
           options_.source);
    }
    claim_.expect_unharmed(uploader_);
    fmt::print("the cluster has every write of the source's: {} since the snapshot, up to offset {}\n", writes_,
               *whole_);
    for (int database = 0; database < uploader_.limits().databases; ++database) {
      for (const Bytes& key : left_out_[database])
        fmt::print("left out of database {}: {}\n", database, quoted(View(key)));
    }
  }

 private:
  using Name = std::pair<int, Bytes>;  // a database and a key
  struct Emptying {
    size_t probes = 0;        // that are unanswered
    bool is_current = false;  // no write has followed the last
  };

  bool is_here(int database) const { return database >= 0 && database < uploader_.limits().databases; }

  void step() {
    errand_.progress([&] {
      const bool level = whole_ && link_.backlog_bytes() == 0;
      return fmt::format("{}: {} writes since the snapshot",
                         level ? "in step" : rough_size(link_.backlog_bytes()) + " behind", writes_);
    });
    const Bytes bytes = link_.take();
    const bool level = link_.backlog_bytes() == 0;
    if (!parser_.feed(bytes, [&](View command) { on_command(command); })) fail("the source sent something garbled");
    if (!level) return;
    send_unless_held();
    if (link_.backlog_bytes() == 0 && !link_.status().ok()) {
      fail("{}. The cluster has {}; to go on following, start again with {}", message_of(link_.status()),
           whole_ ? fmt::format("its writes up to offset {}", *whole_) : "not caught up",
           options_.replace ? "--replace" : "--flush");
    }
    bool waited = !in_transaction_ && fetched_.empty() && begin_round();
    errand_.wait([&] { return link_.backlog_bytes() > 0 || std::exchange(waited, true); });
  }

  void send_unless_held() {
    if (errand_.now() > held_until_) held_.clear();
    if (in_transaction_ || !held_.empty()) return;
    uploader_.finish();
    if (std::exchange(has_touched_all_, false)) claim_.after_touching_all();
    judged_ = offset_;
    if (errand_.now() - claim_checked_ <= kBetweenClaimChecks) return;
    claim_.expect_unharmed(uploader_);
    claim_checked_ = errand_.now();
  }

  // Fetches the keys that are in doubt now. Returns whether there is more to do at once.
  bool begin_round() {
    for (size_t bytes = 0; !doubted_.empty() && bytes < kFetchedBytesMax;) {
      const int database = doubted_.begin()->first.first;
      std::vector<Bytes> keys;
      while (!doubted_.empty() && doubted_.begin()->first.first == database && keys.size() < kKeysPerFetch) {
        keys.push_back(doubted_.begin()->first.second);
        awaited_.insert(doubted_.extract(doubted_.begin()).key());
      }
      for (Source::Values& some : source_.fetch(database, keys)) {
        bytes += bytes_in(some);
        fetched_.push_back(std::move(some));
      }
    }
    round_settles_ = doubted_.empty() ? std::optional(judged_) : std::nullopt;
    round_due_ = errand_.now() + kBetweenRoundsMax;
    replace_due();
    return fetched_.empty() && !doubted_.empty();
  }

  void replace_due() {
    const auto is_due = [&] { return !fetched_.empty() && fetched_.front().offset <= offset_; };
    if (is_due()) {
      for (; is_due(); fetched_.pop_front()) replace_all(fetched_.front());
      send_unless_held();
    }
    if (!fetched_.empty() || !round_settles_) return;
    uploader_.then([this, settled = *std::exchange(round_settles_, std::nullopt)] {
      if (std::exchange(whole_, settled) != settled) link_.acknowledge(settled);
    });
  }

  // The keys stay suspect until the commands before have been judged, or a doubt would not spread to their copies.
  // From then on, no doubt that those commands have raised matters.
  void replace_all(const Source::Values& fetched) {
    if (bytes_in(fetched) <= kWholeFetchBytesMax) {
      uploader_.begin_whole();
      if (!held_.empty()) uploader_.join_next();
    }
    uploader_.set_reported(false);  // if a replacement fails, another would too
    std::vector<std::pair<Name, uint64_t>> exact_as_of;
    for (const Source::Value& value : fetched.values) {
      // Such a name is left alone, but a reply may yet show that a value of the source's has stayed under it.
      const bool is_spared = value.payload.empty() && !keys_.holds(fetched.database, value.key);
      replace(fetched.database, value);
      exact_as_of.emplace_back(Name(fetched.database, value.key), is_spared ? 0 : fetched.offset);
    }
    uploader_.set_reported(true);
    if (!in_transaction_) uploader_.end_whole();
    uploader_.then([this, exact_as_of = std::move(exact_as_of)] {
      for (const auto& [name, offset] : exact_as_of) {
        awaited_.erase(awaited_.find(name));
        if (const auto found = doubted_.find(name); found != doubted_.end() && found->second < offset)
          doubted_.erase(found);
      }
    });
  }

  void replace(int database, const Source::Value& value) {
    held_.erase({database, value.key});
    const rdb::Key key{static_cast<uint64_t>(database), value.key, value.deadline};
    Inspector inspector(uploader_.limits(), [] {});
    rdb::ValueSink& inspected = inspector.key(key);
    if (!value.payload.empty()) {
      if (const auto what = read_payload(value, inspected)) inspector.unsupported(*what, true);
    }
    if (!inspector.rejects(0)) {
      left_out_[database].erase(value.key);
      if (inspector.problems() > 0) leave_out(inspector.named().front());
    } else if (left_out_[database].insert(value.key).second) {
      leave_out(inspector.named().front());
    }
    if (value.key.size() > keyspace::kKeyBytesMax) return;
    if (value.payload.empty()) {
      if (!keys_.holds(database, value.key)) return;
      uploader_.add(database, {"DEL", value.key});
      // A source that is a replica hides a key whose deadline has passed, and may yet hear that it was put off.
      return keys_.add(database, value.key, SourceKeys::kTimed, keyspace::kNever);
    }
    if (inspector.rejects(0)) {
      uploader_.add(database, {"DEL", value.key});
      return keys_.set(database, value.key, 0);
    }
    Pieces pieces(uploader_, &keys_, [] {});
    pieces.key(key);
    read_payload(value, pieces);
  }

  static std::optional<Bytes> read_payload(const Source::Value& value, rdb::ValueSink& sink) {
    try {
      const std::optional<View> contents = rdb::payload_contents(value.payload);
      if (!contents) throw rdb::Malformed{"its version or checksum is wrong"};
      rdb::Input in(*contents, UINT64_MAX);
      return rdb::read_value(in, sink);
    } catch (const rdb::Malformed& error) {
      fail("the source's DUMP of {} cannot be read: {}", quoted(value.key), error.cause);
    }
  }

  void on_command(View encoded) {
    const std::vector<View> args = arguments_of(encoded);
    if (args.empty()) fail("the source sent something garbled");
    const View name = args[0];
    if (is_word(name, "select") && args.size() == 2) {
      database_ = to_database(args[1]);
    } else if (is_word(name, "multi") || is_word(name, "exec")) {
      in_transaction_ = is_word(name, "multi");
      in_transaction_ ? uploader_.begin_whole() : uploader_.end_whole();
    } else if (!is_word(name, "ping") && !is_word(name, "replconf")) {
      repeat(args, encoded.size() + 8 * args.size());
    }
    offset_ += encoded.size();
    if (!fetched_.empty()) replace_due();
    if (in_transaction_ || errand_.now() < round_due_) return;
    round_due_ = errand_.now() + kBetweenRoundsMax;
    send_unless_held();
    if (fetched_.empty()) begin_round();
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
    bool runs = exists(database_) && bytes <= uploader_.limits().element_bytes_max();
    for (const Effect::Key& key : effect.keys) {
      if (source_.slots() && !source_.slots()->test(server::slot_of(key.name))) Source::fail_for_moving_slots();
      runs = runs && exists(key.database) && !left_out_[key.database].contains(key.name);
    }
    if (!runs) {
      if (effect.keys.empty() && is_here(database_)) leave_out_command(args, "it cannot be run here");
      for (const Effect::Key& key : effect.keys) hold(key);
      return;
    }
    if (name == "flushdb") return flush(database_, database_ + 1, args);
    if (name.starts_with("eval")) admit_script();
    if (effect.deletes) return delete_held(effect);

    for (const auto& [database, key, written] : effect.keys) {
      const auto probed = written && !emptying_.empty() ? emptying_.find(Name(database, key)) : emptying_.end();
      if (probed != emptying_.end()) probed->second.is_current = false;
    }
    // Should the hold end early, the key then stays missing, and shows nothing that was built on its absence.
    // The forecast can be wrong, so no transaction is torn for it.
    if (!in_transaction_ && !effect.blind && effect.keys.size() == 1 && effect.keys[0].written &&
        has_expired(effect.keys[0]))
      return hold(effect.keys[0]);
    if (!effect.blind) prepare(effect);
    if (name == "zremrangebylex") probe_scores(args[1]);
    const bool may_drop_entry = name == "xclaim" && source_.keeps_deleted_entries_pending();
    uploader_.add(database_, args, args.size() / 2, may_drop_entry || (!effect.blind && effect.keys.size() > 1));
    note(effect);
    if (effect.is_unsure) hold_written(effect);
    const bool may_empty = !effect.blind && (!command->has(commands::kGrows) || effect.keys.size() > 1);
    // A deadline that has passed here removes the key too, but the source may still have that, and put it off.
    const bool may_expire = (effect.gives & SourceKeys::kTimed) != 0;
    if (keys_.shared() && may_empty && !may_expire) probe_for_emptied(effect);
  }

  // A source sends no DEL for a collection that it has emptied, but others may use the name from then on.
  void probe_for_emptied(const Effect& effect) {
    for (const auto& [database, key, written] : effect.keys) {
      if (!written) continue;
      Emptying& emptying = emptying_[Name(database, key)];
      emptying = {.probes = emptying.probes + 1, .is_current = true};
      uploader_.tie_next();
      uploader_.add(database, {"TYPE", key}, 1, true);
    }
  }

  void judge_emptied(const Name& name, bool is_gone) {
    if (--emptying_.at(name).probes > 0 || !emptying_.extract(name).mapped().is_current) return;
    const bool may_differ = is_suspect(name) || (keys_.of(name.first, name.second) & SourceKeys::kTimedFields) != 0;
    if (is_gone && !may_differ) keys_.set(name.first, name.second, 0);
  }

  bool is_suspect(const Name& name) const { return doubted_.contains(name) || awaited_.contains(name); }

  // A range of members is defined only if all scores are equal. Fetching the set each time would cost far more.
  void probe_scores(View key) {
    for (const View end : {"0", "-1"}) {
      uploader_.add(database_, {"ZRANGE", key, end, end, "WITHSCORES"}, 1, true);
      uploader_.tie_next();
    }
  }

  bool has_expired(const Effect::Key& key) const {
    return keys_.deadline_of(key.database, key.name) < uploader_.cluster_time();
  }

  // Sees to it that the command meets what it met on the source, or else that this is noticed.
  void prepare(const Effect& effect) {
    for (const auto& [database, key, written] : effect.keys) {
      const SourceKeys::Traits traits = keys_.of(database, key);
      const auto precede = [&, database = database](resp::Args args, bool watched) {
        uploader_.add(database, args, 1 + args.size() / 2, watched);
        uploader_.tie_next();
      };
      if ((traits & SourceKeys::kHeld) == 0) {
        written ? precede(std::array{View("DEL"), key}, false) : hold_written(effect);
        continue;
      }
      // The probe would tell only when readers have seen what the command made of nothing.
      if (has_expired({database, key})) hold_written(effect);
      if (traits != SourceKeys::kHeld) precede(std::array{View("EXISTS"), key}, true);
      if ((traits & SourceKeys::kTimedFields) == 0 || effect.fields.empty()) continue;
      const IntegerText count(std::ssize(effect.fields));
      std::vector<View> probe{"HPTTL", key, "FIELDS", count.view()};
      probe.insert(probe.end(), effect.fields.begin(), effect.fields.end());
      precede(probe, true);
    }
  }

  void note(const Effect& effect) {
    SourceKeys::Traits gives = effect.gives;
    std::optional<UnixMs> deadline = effect.deadline;
    std::span keys(effect.keys);
    if (effect.carries) {
      deadline = keys_.deadline_of(keys[0].database, keys[0].name);
      gives |= keys_.of(keys[0].database, keys[0].name);
      if (keys[0].written) keys_.set(keys[0].database, keys[0].name, 0);
      keys = keys.subspan(1);
    }
    for (const auto& [database, key, written] : keys) {
      if (written)
        effect.blind ? keys_.set(database, key, gives, deadline.value_or(keyspace::kNever))
                     : keys_.add(database, key, gives, deadline);
    }
  }

  // Redis before 5 sends a script instead of its writes, and it may use keys that it does not name.
  void admit_script() {
    if (keys_.shared() || !std::ranges::all_of(left_out_, [](const auto& keys) { return keys.empty(); })) {
      fail(
          "the source sends whole scripts, which may use keys that were left out or are not its own; set "
          "lua-replicate-commands to yes there");
    }
    keys_.add_to_all(SourceKeys::kTimed);
  }

  void delete_held(const Effect& effect) {
    std::vector<View> args{"DEL"};
    for (const Effect::Key& key : effect.keys) {
      if (keys_.holds(database_, key.name)) args.push_back(key.name);
      keys_.set(database_, key.name, 0);
    }
    if (args.size() > 1) uploader_.add(database_, args, args.size());
  }

  void note_touching_all() {
    if (!keys_.shared()) claim_.before_touching_all();
    has_touched_all_ = !keys_.shared();
  }

  void flush(int first, int end, resp::Args args) {
    note_touching_all();
    if (!keys_.shared()) uploader_.add(first, args);
    for (int database = first; database < end; ++database) {
      if (keys_.shared()) uploader_.delete_keys(database, [&](View key) { return keys_.holds(database, key); });
      keys_.clear(database);
      left_out_[database].clear();
    }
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
    uploader_.add(0, args, 1, true);
    std::swap(left_out_[one], left_out_[other]);
    keys_.swap(one, other);
  }

  void swap_doubts(int one, int other) {
    std::set<Name> unsure(awaited_.begin(), awaited_.end());
    for (const auto& [name, since] : doubted_) unsure.insert(name);
    for (const auto& [database, key] : unsure) {
      if (database == one || database == other) doubted_.insert({{{one, key}, 0}, {{other, key}, 0}});
    }
  }

  // Replies come in the order of their commands, so a probe's doubt is known when its command is judged.
  void judge(int database, resp::Args args, const resp::Value& reply) {
    constexpr int64_t kNoSuchField = -2;
    const Command& command = *runnable(args);
    const bool failed = reply.type == resp::Type::kError;
    if (command.name == "exists" || command.name == "hpttl") {
      const bool gone = command.name == "exists"
                            ? reply.number == 0
                            : std::ranges::count(reply.items, kNoSuchField, &resp::Value::number) > 0;
      if (failed || gone) doubt({database, args[1]});
      return;
    }
    if (command.name == "type") return judge_emptied(Name(database, args[1]), reply.text == "none");
    if (command.name == "zrange") {
      const Bytes score(reply.items.empty() ? View() : reply.items.back().text);
      if (failed || (args[2] == "-1" && score != probed_score_)) doubt({database, args[1]});
      probed_score_ = score;
      return;
    }
    if (command.name == "swapdb" && !failed) return swap_doubts(to_database(args[1]), to_database(args[2]));
    const Effect effect(command, database, args);
    if (failed && effect.keys.empty()) return judge_keyless(command, args, reply.text);
    const auto suspect = [&](const Effect::Key& key) { return is_suspect(Name(key.database, key.name)); };
    const bool has_dropped_entry = command.name == "xclaim" && reply.items.empty();
    if (failed || has_dropped_entry || std::ranges::any_of(effect.keys, suspect)) doubt_written(effect);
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
    for (const Bytes& key : keys) hold({database_, key, false});
    if (keys.empty()) leave_out_command(args, "it cannot be run here");
  }

  void doubt_written(const Effect& effect) {
    for (const Effect::Key& key : effect.keys) {
      if (key.written) doubt(key);
    }
  }

  void doubt(const Effect::Key& key) {
    if (!exists(key.database)) return;
    doubted_.try_emplace(Name(key.database, key.name), 0);
    if (key.written) keys_.add(key.database, key.name, SourceKeys::kHeld);
  }

  void hold_written(const Effect& effect) {
    for (const Effect::Key& key : effect.keys) {
      if (key.written) hold(key);
    }
  }

  // Doubts a key of the present command.
  void hold(const Effect::Key& key) {
    doubt(key);
    if (!is_here(key.database)) return;
    doubted_[Name(key.database, key.name)] = offset_;
    if (held_.empty()) held_until_ = errand_.now() + kHoldMax;
    held_.emplace(key.database, key.name);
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
  decltype(Handover::left_out) left_out_;
  bool in_transaction_ = false;
  bool has_touched_all_ = false;  // by a flush or a swap that may not have been applied yet
  Bytes probed_score_;
  uint64_t writes_ = 0;
  uint64_t warnings_ = 0;

  // Offsets in the source's stream of writes.
  uint64_t offset_;                        // of the next command
  uint64_t judged_;                        // the replies to all before it have been seen
  std::optional<uint64_t> whole_;          // all before it is in the cluster, with no doubt left
  std::optional<uint64_t> round_settles_;  // what that will be when this round is over

  std::map<Name, Emptying> emptying_;
  std::map<Name, uint64_t> doubted_;  // with the offset of the last command that was held for it, or 0
  std::multiset<Name> awaited_;       // fetched, and not yet replaced in the cluster
  std::set<Name> held_;               // for which commands are held, until their replacements have been added
  Instant held_until_;
  Instant round_due_ = errand_.now() + kBetweenRoundsMax;
  std::deque<Source::Values> fetched_;
};

}  // namespace

void mirror(Errand& errand, ReplicaLink& link, Source& source, Uploader& uploader, Claim& claim,
            const ImportOptions& options, Handover handover) {
  Mirror(errand, link, source, uploader, claim, options, std::move(handover)).run();
}

}  // namespace lockstep::transfer
