// A Redis replica never expires a key by itself, but the cluster does, and it runs behind the source. So a key can
// expire here before a write to it arrives. Such a key is in *doubt*, as are the keys of a command that failed, cannot
// be run here or names a key that was left out. A key in doubt is fetched whole, together with the source's offset at
// that moment, and replaced when the stream of writes has reached exactly that offset.
#include "tools/transfer/mirror.h"

#include <map>

#include "common/base/logging.h"
#include "common/base/size.h"
#include "node/commands/arguments.h"
#include "node/machine/request.h"
#include "node/rdb/reader.h"
#include "tools/transfer/inspector.h"
#include "tools/transfer/pieces.h"
#include "tools/transfer/source.h"

namespace lockstep::transfer {
namespace {

using commands::Command;
using commands::is_word;

constexpr size_t kKeysPerFetch = 128;
constexpr size_t kFetchedBytesMax = 64 * kMiB;  // past it, the other doubts wait for the next round
constexpr size_t kWrittenMax = 10'000;
constexpr int64_t kClockSlackMs = 1000;  // by which the cluster may expire a key before the source does
constexpr size_t kCommandBytesMax = machine::kRequestBytesMax - kMiB;

// Whether what it writes to one key comes from another.
bool moves_values(const Command& command) {
  constexpr std::array<View, 4> kUnconnected = {"del", "unlink", "mset", "msetnx"};
  const bool several_keys = command.keys.find != nullptr || command.keys.last != command.keys.first;
  return several_keys && std::ranges::count(kUnconnected, command.name) == 0;
}

// Whether it fills its first key from any number of others, of which one may be absent with no sign in the reply.
bool combines_values(View name) { return name.ends_with("store") || name == "bitop" || name == "pfmerge"; }

bool ignores_old_value(View name, resp::Args args) {
  return name == "del" || name == "unlink" || name == "mset" || (name == "set" && args.size() == 3);
}

// Of an option behind the key, or the number of arguments.
size_t position_of(resp::Args args, View word) {
  return std::ranges::find_if(args.subspan(2), [&](View each) { return is_word(each, word); }) - args.begin();
}

bool is_here(int database) { return database >= 0 && database < keyspace::kDatabases; }

int to_database(View text) { return static_cast<int>(parse_integer(text).value_or(0)); }

class Mirror {
 public:
  Mirror(Errand& errand, ReplicaLink& link, Uploader& uploader, const ImportOptions& options, Handover handover)
      : errand_(errand),
        link_(link),
        uploader_(uploader),
        options_(options),
        source_(errand, options.source, options.source_login),
        database_(handover.database),
        left_out_(std::move(handover.left_out)),
        offset_(link.snapshot_offset()) {
    judge_replies();
  }

  void run() {
    log_info("following {}; to cut over, stop its writers and then press Ctrl-C", options_.source);
    errand_.stop_gently();
    while (!errand_.asked_to_stop() || !whole_) step();
    for (const uint64_t end = source_.offset(); *whole_ < end;) step();
    fmt::print("the cluster has every write of the source's: {} since the snapshot, up to offset {}\n", writes_,
               *whole_);
    for (int database = 0; database < keyspace::kDatabases; ++database) {
      for (const Bytes& key : left_out_[database])
        fmt::print("left out of database {}: {}\n", database, quoted(View(key)));
    }
  }

 private:
  using Name = std::pair<int, Bytes>;  // a database and a key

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
    if (!in_transaction_) uploader_.finish();
    if (link_.backlog_bytes() == 0 && !link_.status().ok()) {
      fail("{}. The cluster has {}; to go on following, start again with --flush", message_of(link_.status()),
           whole_ ? fmt::format("its writes up to offset {}", *whole_) : "not caught up");
    }
    bool waited = !in_transaction_ && fetched_.empty() && begin_round();
    errand_.wait([&] { return link_.backlog_bytes() > 0 || std::exchange(waited, true); });
  }

  // Fetches the keys that are in doubt now. Returns whether there is more to do at once.
  bool begin_round() {
    doubt_lapsed();
    for (size_t bytes = 0; !doubted_.empty() && bytes < kFetchedBytesMax;) {
      const int database = doubted_.begin()->first;
      std::vector<Bytes> keys;
      while (!doubted_.empty() && doubted_.begin()->first == database && keys.size() < kKeysPerFetch) {
        keys.push_back(doubted_.begin()->second);
        awaited_.insert(doubted_.extract(doubted_.begin()));
      }
      for (Source::Values& some : source_.fetch(database, keys)) {
        for (const Source::Value& value : some.values) bytes += value.key.size() + value.payload.size();
        fetched_.push_back(std::move(some));
      }
    }
    round_settles_ = doubted_.empty() ? std::optional(offset_) : std::nullopt;
    replace_due();
    return fetched_.empty() && !doubted_.empty();
  }

  // A key that expired here and was then written has been made anew, without a deadline. On the source it has expired
  // since, or is about to, or else a change of its deadline is on its way and will be noticed.
  void doubt_lapsed() {
    uploader_.finish();
    for (auto next = written_.begin(); next != written_.end();) {
      const int database = next->first.first;
      std::vector<View> keys;
      for (auto at = next; at != written_.end() && at->first.first == database; ++at) keys.push_back(at->first.second);
      for (const int64_t left_ms : source_.times_to_live(database, keys)) {
        const auto& [name, fed] = *next++;
        if (left_ms == -1) continue;
        if (left_ms < kClockSlackMs) doubted_.insert(name);
        for (const Bytes& key : fed) doubt(database, key);
      }
    }
    written_.clear();
  }

  void replace_due() {
    const auto is_due = [&] { return !fetched_.empty() && fetched_.front().offset <= offset_; };
    if (is_due()) {
      uploader_.finish();            // so that the commands before are judged while these keys are still suspect
      uploader_.report_to(nullptr);  // if a replacement fails, another would too
      for (; is_due(); fetched_.pop_front()) {
        for (const Source::Value& value : fetched_.front().values) replace(fetched_.front().database, value);
      }
      uploader_.finish();
      judge_replies();
    }
    if (!fetched_.empty() || !round_settles_) return;
    uploader_.finish();
    if (std::exchange(whole_, round_settles_) != round_settles_) link_.acknowledge(*whole_);
    round_settles_.reset();
  }

  void replace(int database, const Source::Value& value) {
    awaited_.erase({database, value.key});
    const rdb::Key key{static_cast<uint64_t>(database), value.key, value.deadline};
    Inspector inspector([] {});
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
    if (value.payload.empty() || inspector.rejects(0)) return uploader_.add(database, {"DEL", value.key});
    Pieces pieces(uploader_, [] {});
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
    } else if (!is_word(name, "ping") && !is_word(name, "replconf")) {
      repeat(args, encoded.size() + 8 * args.size());
    }
    offset_ += encoded.size();
    if (!fetched_.empty()) replace_due();
  }

  void repeat(resp::Args args, size_t bytes) {
    ++writes_;
    // The shard that a key leaves deletes it, and the import of that shard may do so after this one has restored it.
    if (is_word(args[0], "restore-asking")) {
      fail("the source is moving slots, which could lose keys here; when it has finished, import every shard again");
    }
    const Command* command = runnable(args);
    const View name = command == nullptr ? View() : command->name;
    // These reach beyond the selected database, which may be one that is not here.
    if (name == "swapdb") return swap_databases(args);
    if (name == "flushall" || name.starts_with("function")) {
      if (name == "flushall") left_out_ = {};
      return uploader_.add(0, args);
    }
    // Rare enough to be doubted outright.
    if (name == "move") doubt(to_database(args[2]), args[1]);
    if (name == "copy") {
      const auto option = std::ranges::find_if(args.subspan(3), [](View word) { return is_word(word, "db"); });
      if (option < args.end() - 1) doubt(to_database(option[1]), args[2]);
    }

    if (!exists(database_)) return;
    if (command == nullptr || bytes > kCommandBytesMax) return doubt_keys(database_, args, "it cannot be run here");
    if (name == "flushdb") left_out_[database_].clear();
    if (name.starts_with("eval") && !std::ranges::all_of(left_out_, [](const auto& keys) { return keys.empty(); })) {
      fail("the source sends whole scripts, which may use the keys left out; set lua-replicate-commands to yes there");
    }
    std::vector<View> keys;
    commands::for_each_key(*command, args, [&](size_t index) { keys.push_back(args[index]); });
    if (std::ranges::any_of(keys, [&](View key) { return left_out_[database_].contains(key); })) {
      return doubt_keys(database_, args, {});
    }

    const bool moves_deadline = name.ends_with("persist") || name.find("expire") != View::npos;
    if (moves_deadline) check_deadlines(name, args);
    if (name == "hsetex" && position_of(args, "keepttl") < position_of(args, "fields")) doubt(database_, args[1]);
    uploader_.add(database_, args, args.size() / 2, moves_values(*command) || name == "hsetex");
    if (!ignores_old_value(name, args)) note_written(name, keys);
  }

  void check_deadlines(View name, resp::Args args) {
    if (!name.starts_with('h')) return uploader_.add(database_, {"PTTL", args[1]}, 1, true);
    std::vector<View> question{"HPTTL", args[1]};
    std::ranges::copy(args.subspan(position_of(args, "fields")), std::back_inserter(question));
    uploader_.add(database_, question, question.size(), true);
  }

  static const Command* runnable(resp::Args args) {
    const Command* command = commands::lookup(args);
    return command != nullptr && command->run != nullptr ? command : nullptr;
  }

  void note_written(View name, const std::vector<View>& keys) {
    if (keys.empty()) return;
    if (combines_values(name)) return doubt(database_, keys.front());
    if (name == "sort" || name.starts_with("georadius")) return doubt(database_, keys.back());
    for (const View key : keys) written_[{database_, Bytes(key)}];
    if (name == "lmove" || name == "rpoplpush" || name == "copy")
      written_[{database_, Bytes(keys[0])}].emplace(keys[1]);
    if (written_.size() >= kWrittenMax) doubt_lapsed();
  }

  void swap_databases(resp::Args args) {
    const int one = to_database(args[1]);
    const int other = to_database(args[2]);
    if (is_here(one) != is_here(other)) {
      fail("the source swapped databases {} and {}, and those here are 0 to 15; start again with --flush", one, other);
    }
    if (!exists(one)) return;
    uploader_.add(0, args);
    uploader_.finish();
    std::swap(left_out_[one], left_out_[other]);
    std::set<Name> unsure = doubted_;
    unsure.insert(awaited_.begin(), awaited_.end());
    for (const auto& [name, fed] : written_) unsure.insert(name);
    for (const auto& [database, key] : unsure) {
      if (database == one || database == other) doubt(one, key), doubt(other, key);
    }
  }

  void judge_replies() {
    uploader_.report_to(
        [this](int database, resp::Args args, const resp::Value& reply) { judge(database, args, reply); });
  }

  // The source sends only commands that had an effect there.
  void judge(int database, resp::Args args, const resp::Value& reply) {
    if (reply.type == resp::Type::kError) return doubt_keys(database, args, reply.text);
    const auto suspect = [&](View key) {
      const Name name{database, key};
      return doubted_.contains(name) || awaited_.contains(name);
    };
    // A key or field without a deadline may be new, or it may have expired here.
    if (args[0] == "HPTTL") {
      if (std::ranges::any_of(reply.items, [](const auto& left) { return left.number < 0; })) doubt(database, args[1]);
      return;
    }
    const bool sound = args[0] == "PTTL" ? reply.number >= 0
                                         : reply.type != resp::Type::kNull &&
                                               (reply.type != resp::Type::kInteger || reply.number != 0) &&
                                               std::ranges::none_of(args.subspan(1), suspect);
    if (!sound) doubt_keys(database, args, {});
  }

  void doubt_keys(int database, resp::Args args, View cause) {
    std::vector<Bytes> keys;
    if (const Command* command = runnable(args)) {
      commands::for_each_key(*command, args, [&](size_t index) { keys.emplace_back(args[index]); });
    } else {
      keys = source_.keys_of(args);
    }
    for (const Bytes& key : keys) doubt(database, key);
    if (keys.empty()) leave_out(fmt::format("the command {}: {}", quoted(args[0]), quoted(cause)));
  }

  void doubt(int database, View key) {
    if (exists(database)) doubted_.emplace(database, key);
  }

  bool exists(int database) {
    if (is_here(database)) return true;
    leave_out(fmt::format("a write in database {}: the databases here are 0 to 15", database));
    return false;
  }

  void leave_out(View what) {
    if (!options_.skip_unsupported) fail("a cluster cannot take {}. --skip-unsupported leaves such things out", what);
    if (++warnings_ <= Inspector::kNamedMax) log_warning("leaving out {}", what);
  }

  Errand& errand_;
  ReplicaLink& link_;
  Uploader& uploader_;
  const ImportOptions& options_;
  Source source_;
  resp::ReplyParser parser_;
  int database_;
  decltype(Handover::left_out) left_out_;
  bool in_transaction_ = false;
  uint64_t writes_ = 0;
  uint64_t warnings_ = 0;

  // Offsets in the source's stream of writes.
  uint64_t offset_;                        // of the next command
  std::optional<uint64_t> whole_;          // all before it is in the cluster, with no doubt left
  std::optional<uint64_t> round_settles_;  // what that will be when this round is over

  std::map<Name, std::set<Bytes>> written_;  // since `doubt_lapsed`; each with the keys that took something from it
  std::set<Name> doubted_;
  std::set<Name> awaited_;  // fetched, and not yet replaced
  std::deque<Source::Values> fetched_;
};

}  // namespace

void mirror(Errand& errand, ReplicaLink& link, Uploader& uploader, const ImportOptions& options, Handover handover) {
  Mirror(errand, link, uploader, options, std::move(handover)).run();
}

}  // namespace lockstep::transfer
