// A command is declared and written once, and serves local reads, apply, MULTI and scripts alike.
#pragma once

#include <optional>

#include "node/commands/failures.h"
#include "node/commands/receivers.h"
#include "node/commands/script_trace.h"
#include "node/data/keyspace/database.h"
#include "node/resp/reply.h"

namespace lockstep::script {
class Engine;
}

namespace lockstep::commands {

using resp::Args;

enum Flag : uint32_t {
  kRead = 1 << 0,
  kWrite = 1 << 1,  // goes through the log
  kGrows = 1 << 2,  // refused while the cluster is full
  kFast = 1 << 3,
  kBlocking = 1 << 4,
  kAdmin = 1 << 5,
  kNoScript = 1 << 6,
  kLocal = 1 << 7,        // belongs to the connection or the node: the server runs it, and it has no `run`
  kHidden = 1 << 8,       // may touch keys that its arguments do not name
  kUnsupported = 1 << 9,  // a kLocal one that is always refused, for the reason in its summary
  kSince2 = 1 << 10,      // a node of behaviour 1 does not know it, so it must not reach the log until that is over
  kSince4 = 1 << 11,      // likewise, until behaviour 4
  kSince6 = 1 << 12,      // likewise, until behaviour 6
  kRemoves = 1 << 20,     // adds nothing, so the room that it may need for a while is never refused
};

enum class Privilege : uint8_t { kReadOnly, kReadWrite, kAdmin };

// Set by a blocking command that found nothing, beside the reply that it gives on a timeout.
struct Blocked {
  std::vector<Bytes> keys;
  Duration timeout{0};       // 0: for ever
  std::vector<Bytes> retry;  // the command to try when a key changes, if not the same one (XREAD's `$` is resolved)
};

// What the commands of one operation share.
struct Scope {
  keyspace::Context& context;
  script::Engine& scripts;
  Privilege privilege = Privilege::kAdmin;
  View rules;        // the text of the Rules, if any, for what a command reaches beyond its arguments
  int database = 0;  // SELECT inside a transaction or script changes it
  std::optional<Blocked> blocked;
  ScriptTrace* trace = nullptr;  // null unless somebody here asked
  bool is_compound = false;      // a transaction or script
  bool has_waited = false;       // a blocking command's later try, for which a key of another type is as good as none
  Receivers receivers;
  std::unique_ptr<Failures> failures;  // only in an atomic transaction

  void note_failed(uint64_t step) const {
    if (failures) failures->note_step(step);
  }
  void refuse_if_any_failed() const;  // after the last step
};

// One running command. It refuses by throwing CommandError.
struct Call {
  Args args;
  Scope& scope;
  keyspace::Database db;
  resp::Reply& reply;

  keyspace::Context& context() const { return scope.context; }
  cache::Txn& txn() const { return scope.context.txn; }
};

// Positions in the arguments, as COMMAND reports them; `find` is for commands whose keys move.
struct KeySpec {
  int first = 0;
  int last = 0;  // negative: from the end
  int step = 0;
  void (*find)(Args args, Visitor<void(size_t index)> visit) = nullptr;  // safe on any arguments of the right arity
};
constexpr KeySpec kNoKeys{};
constexpr KeySpec kOneKey{1, 1, 1};
constexpr KeySpec kTwoKeys{1, 2, 1};
constexpr KeySpec kAllKeys{1, -1, 1};
constexpr KeySpec kKeyAfterSubcommand{2, 2, 1};

struct Command {
  View name;  // in lower case; "object|encoding" for a subcommand
  void (*run)(Call&);
  int arity;  // the name counts; negative: at least
  uint32_t flags;
  KeySpec keys;
  View syntax;   // of the arguments: "key increment member"
  View summary;  // one sentence

  bool has(Flag flag) const { return (flags & flag) != 0; }
  bool is_known_in(uint32_t behaviour) const {
    return behaviour >= (has(kSince6) ? 6 : has(kSince4) ? 4 : has(kSince2) ? 2 : 0);
  }
};

struct Family {
  View group;  // as COMMAND DOCS names it
  std::span<const Command> commands;
};

std::span<const Family> families();

// The command or subcommand that these arguments name, in any case, if their number suits it. Else null, and
// `unknown` gives Redis's error text.
const Command* lookup(Args args);
Bytes unknown(Args args);
Bytes unknown_name(Args args);  // the same, as if no command had that name

const Command* find_command(View name);  // by its name in the table, in any case; null for a mere container
std::span<const Command* const> subcommands(View container);

void for_each_key(const Command& command, Args args, Visitor<void(size_t index)> visit);

// An allowance of 2 to this power of units is too small for a write that gives a key a large value.
constexpr uint8_t kModestScale = 9;

constexpr View kFullError =
    "OOM the cluster is out of disk, or of memory to index it: delete data, or raise --disk or --memory on every node";

// The NOPERM error, unless the privilege suffices for the command.
std::optional<Bytes> forbidden(const Command& command, Privilege privilege);

// Checks the privilege and `Context::full`, and runs the command. On a CommandError it undoes the command's writes,
// events and partial reply, replies with the error and returns false. OverWorkLimit and TooHeavy pass through.
bool run(const Command& command, Args args, Scope& scope, resp::Reply& reply);

}  // namespace lockstep::commands
