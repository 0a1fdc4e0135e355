// A Redis replica never expires a key by itself, but the cluster does, and it runs behind the source. So a key can
// expire here before the write arrives that prolonged it there. Such a key is in *doubt*, as is one whose command
// failed or cannot be run here. A key in doubt is fetched whole, together with the source's offset at that moment, and
// replaced when the stream of writes has reached exactly that offset.
#include "transfer/mirror.h"

#include <set>

#include "base/logging.h"
#include "base/size.h"
#include "commands/arguments.h"
#include "machine/request.h"
#include "rdb/reader.h"
#include "transfer/inspector.h"
#include "transfer/pieces.h"
#include "transfer/source.h"

namespace lockstep::transfer {
namespace {

using commands::Command;
using commands::is_word;

constexpr size_t kKeysPerFetch = 128;
constexpr size_t kFetchedBytesMax = 64 * kMiB;  // past it, the other doubts wait for the next round
constexpr size_t kCommandBytesMax = machine::kRequestBytesMax - kMiB;

// Whether what it writes to one key comes from another.
bool moves_values(const Command& command) {
  constexpr std::array<View, 4> kUnconnected = {"del", "unlink", "mset", "msetnx"};
  const bool several_keys = command.keys.find != nullptr || command.keys.last != command.keys.first;
  return several_keys && std::ranges::count(kUnconnected, command.name) == 0;
}

class Mirror {
 public:
  Mirror(Errand& errand, ReplicaLink& link, Uploader& uploader, const ImportOptions& options)
      : errand_(errand),
        link_(link),
        uploader_(uploader),
        options_(options),
        source_(errand, options.source, options.source_login),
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
    // A key that expired here and was then written is made anew, without a deadline, until the source deletes it.
    if (!source_.expire_some()) return true;
    if (!expired_by_) expired_by_ = source_.offset();
    for (size_t bytes = 0; !doubted_.empty() && bytes < kFetchedBytesMax;) {
      const int database = doubted_.begin()->first;
      std::vector<Bytes> keys;
      while (!doubted_.empty() && doubted_.begin()->first == database && keys.size() < kKeysPerFetch) {
        keys.push_back(doubted_.begin()->second);
        awaited_.insert(doubted_.extract(doubted_.begin()));
      }
      for (const Source::Value& value : fetched_.emplace_back(source_.fetch(database, keys)).values) {
        bytes += value.key.size() + value.payload.size();
      }
    }
    round_settles_ = doubted_.empty() && offset_ >= *expired_by_ ? std::optional(offset_) : std::nullopt;
    replace_due();
    return fetched_.empty() && !doubted_.empty();
  }

  void replace_due() {
    for (; !fetched_.empty() && fetched_.front().offset <= offset_; fetched_.pop_front()) {
      uploader_.finish();            // so that the commands before are judged while these keys are still suspect
      uploader_.report_to(nullptr);  // if a replacement fails, another would too
      for (const Source::Value& value : fetched_.front().values) replace(fetched_.front().database, value);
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
    if (inspector.problems() > 0) leave_out(inspector.named().front());
    if (value.key.size() > keyspace::kKeyBytesMax) return;
    if (value.payload.empty() || inspector.problems() > 0) return uploader_.add(database, {"DEL", value.key});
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

  static int to_database(View text) { return static_cast<int>(parse_integer(text).value_or(0)); }

  void repeat(resp::Args args, size_t bytes) {
    ++writes_;
    if (!exists(database_)) return;
    const Command* command = commands::lookup(args);
    if (command == nullptr || command->run == nullptr || bytes > kCommandBytesMax) {
      return doubt_keys(database_, args, "it cannot be run here");
    }
    const View name = command->name;
    if (name == "persist" || name.find("expire") != View::npos) uploader_.add(database_, {"PTTL", args[1]}, 1, true);
    uploader_.add(database_, args, args.size() / 2, moves_values(*command));

    // Rare enough to be doubted outright.
    if (name == "move") doubt(to_database(args[2]), args[1]);
    if (name == "copy") {
      const auto option = std::ranges::find_if(args.subspan(3), [](View word) { return is_word(word, "db"); });
      if (option < args.end() - 1) doubt(to_database(option[1]), args[2]);
    }
    if (name == "swapdb") {
      uploader_.finish();
      for (const std::set<Name>& names : {doubted_, awaited_}) {
        for (const auto& [database, key] : names) doubt(to_database(args[1]), key), doubt(to_database(args[2]), key);
      }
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
    // A key without a deadline may be new, or it may have expired here.
    const bool sound = args[0] == "PTTL" ? reply.number >= 0
                                         : reply.type != resp::Type::kNull &&
                                               (reply.type != resp::Type::kInteger || reply.number != 0) &&
                                               std::ranges::none_of(args.subspan(1), suspect);
    if (!sound) doubt_keys(database, args, {});
  }

  void doubt_keys(int database, resp::Args args, View cause) {
    size_t keys = 0;
    const auto visit = [&](size_t index) { doubt(database, args[index]), ++keys; };
    if (const Command* command = commands::lookup(args)) {
      commands::for_each_key(*command, args, visit);
    } else {  // which arguments are keys is not known, and fetching one that is none does no harm
      for (size_t index = 1; index < args.size(); ++index) {
        if (args[index].size() <= keyspace::kKeyBytesMax) visit(index);
      }
    }
    if (keys == 0) leave_out(fmt::format("the command {}: {}", quoted(args[0]), quoted(cause)));
  }

  void doubt(int database, View key) {
    if (exists(database)) doubted_.emplace(database, key);
  }

  bool exists(int database) {
    if (database >= 0 && database < keyspace::kDatabases) return true;
    leave_out(fmt::format("a write in database {}: the databases here are 0 to 15", database));
    return false;
  }

  void leave_out(View what) {
    if (!options_.skip_unsupported) fail("a cluster cannot take {}. --skip-unsupported leaves such things out", what);
    if (++left_out_ <= Inspector::kNamedMax) log_warning("leaving out {}", what);
  }

  Errand& errand_;
  ReplicaLink& link_;
  Uploader& uploader_;
  const ImportOptions& options_;
  Source source_;
  resp::ReplyParser parser_;
  int database_ = 0;
  bool in_transaction_ = false;
  uint64_t writes_ = 0;
  uint64_t left_out_ = 0;

  // Offsets in the source's stream of writes.
  uint64_t offset_;                        // of the next command
  std::optional<uint64_t> whole_;          // all before it is in the cluster, with no doubt left
  std::optional<uint64_t> round_settles_;  // what that will be when this round is over
  std::optional<uint64_t> expired_by_;     // the source has deleted what expired while the snapshot was loading

  std::set<Name> doubted_;
  std::set<Name> awaited_;  // fetched, and not yet replaced
  std::deque<Source::Values> fetched_;
};

}  // namespace

void mirror(Errand& errand, ReplicaLink& link, Uploader& uploader, const ImportOptions& options) {
  Mirror(errand, link, uploader, options).run();
}

}  // namespace lockstep::transfer
