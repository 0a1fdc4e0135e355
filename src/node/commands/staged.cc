// LOCKSTEP COMMIT runs a transaction that is too large for one request. Its commands were *staged* beforehand: encoded
// as a client would send them, and pushed onto a list in pieces, which may be cut anywhere.
#include <deque>

#include "node/commands/arguments.h"
#include "node/commands/families.h"
#include "node/commands/rules.h"
#include "node/data/types/list.h"
#include "node/resp/request_parser.h"

namespace lockstep::commands {
namespace {

constexpr size_t kCommandBytesMax = 512 * kMiB;
constexpr size_t kBytesPerArgument = 48;
constexpr size_t kCopies = 2;  // of what is in the buffer, which doubles as it grows
constexpr View kWrongCount = "ERR the list does not hold exactly that many commands";

// Takes the commands off the list. Only the piece that is being read is in memory, unless the list is about to go.
class StagedCommands {
 public:
  StagedCommands(const keyspace::Database& db, View key) : db_(db), key_(key) {
    limits_.bytes = std::min(kCommandBytesMax, keyspace::work_bytes_in(db.context().catalog.capacity.memory_bytes) / 2);
    limits_.arguments = limits_.bytes / kBytesPerArgument;
  }

  // The arguments last until the next call of this or of `is_at_end`.
  std::optional<Args> next() {
    using Found = resp::RequestParser::Found;
    while (true) {
      const auto [found, consumed] = parser_.parse(View(bytes_).substr(parsed_), limits_, arguments_);
      parsed_ += consumed;
      if (found == Found::kRequest) return arguments_.views;
      if (found == Found::kOversized) refuse("ERR request too large");
      if (found == Found::kMalformed) refuse("ERR the list holds something other than commands");
      if (!take_piece()) return std::nullopt;
    }
  }

  void take_all_pieces() {
    while (pop()) continue;
    is_list_gone_ = true;
  }

  bool is_at_end() { return parsed_ == bytes_.size() && !take_piece(); }

 private:
  bool take_piece() {
    cache::Txn& txn = db_.context().txn;
    txn.refund_lasting_bytes(kCopies * parsed_);
    bytes_.erase(0, std::exchange(parsed_, 0));
    if (popped_.empty() && !pop()) return false;
    txn.count_bytes((kCopies - 1) * popped_.front().size());
    bytes_ += popped_.front();
    popped_.pop_front();
    return true;
  }

  bool pop() {
    cache::Txn& txn = db_.context().txn;
    Bytes piece;
    if (!is_list_gone_) txn.run_part([&] { pop_into(piece, txn); });
    if (piece.empty()) return false;  // as a cold one is
    popped_.push_back(std::move(piece));
    return true;
  }

  void pop_into(Bytes& into, cache::Txn& txn) {
    types::List list(db_, key_);
    if (!list) return;
    const View piece = list.at(0);
    txn.count_bytes(piece.size());
    into = piece;
    txn.charge_pass(piece.size());
    txn.charge(1);
    list.erase({0, 1});
    list.record_trim(1, 0);
    list.changed("lpop");
  }

  keyspace::Database db_;
  View key_;
  resp::RequestLimits limits_;
  resp::RequestParser parser_;
  resp::Arguments arguments_;
  std::deque<Bytes> popped_;  // each counts once, and only until its commands have run
  Bytes bytes_;
  size_t parsed_ = 0;
  bool is_list_gone_ = false;  // so whatever has its name now is something else
};

// What MULTI would refuse to queue undoes all. Nor may a script run here, which has a lower work limit.
const Command& admit(Args args, const Scope& scope, const Rules& rules) {
  const Command* command = lookup(args);
  if (command == nullptr) refuse(unknown(args));
  if (command->run == nullptr || (command->has(kHidden) && command->has(kNoScript)))
    refuse(fmt::format("ERR the '{}' command cannot be staged", command->name));
  if (const auto error = forbidden(*command, scope.privilege)) refuse(*error);
  if (scope.rules.empty()) return *command;
  scope.context.txn.charge_pass(args.size() * scope.rules.size());
  if (const auto error = rules.forbidden(*command, args, scope.context.catalog.behaviour)) refuse(*error);
  return *command;
}

bool may_remove_list(const Command& command) { return command.name.starts_with("flush") || command.name == "swapdb"; }

void commit(Call& call) {
  const int64_t count = to_integer_in(call.args[3], 1, INT32_MAX, kWrongCount);
  const Rules rules = Rules::of(call.scope);
  Scope scope{.context = call.context(),
              .scripts = call.scope.scripts,
              .privilege = call.scope.privilege,
              .rules = call.scope.rules,
              .database = call.scope.database,
              .is_compound = true};
  StagedCommands staged(call.db, call.args[2]);
  call.reply.array(count);
  for (int64_t done = 0; done < count; ++done) {
    std::optional<Args> args = staged.next();
    if (!args) refuse(kWrongCount);
    const Command& command = admit(*args, scope, rules);
    if (may_remove_list(command)) staged.take_all_pieces();
    if (!run(command, *args, scope, call.reply)) scope.note_failed(done);
    if (scope.context.met_full) refuse(kFullError);  // the whole operation will be undone
  }
  if (!staged.is_at_end()) refuse(kWrongCount);
  scope.refuse_if_any_failed();
}

constexpr auto kCommands = std::to_array<Command>({
    {"lockstep|commit", commit, 4, kWrite | kHidden | kNoScript | kSince4 | kSince6, kKeyAfterSubcommand, "key count",
     "Takes so many encoded commands off a list, and runs them as one transaction."},
});

}  // namespace

Family staged_family() { return {"transactions", kCommands}; }

}  // namespace lockstep::commands
