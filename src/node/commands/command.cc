#include "node/commands/command.h"

#include <absl/strings/ascii.h>

#include <array>

#include "common/base/check.h"
#include "node/commands/arguments.h"
#include "node/commands/effect_detector.h"

namespace lockstep::commands {
namespace {

constexpr size_t kBytesPerError = 8 * kKiB;  // wording and throwing one takes as long as passing over that many
constexpr size_t kBytesPerArgument = 64;     // looking at one takes as long as passing over that many

// Finds a top-level name in about one probe, without copying it.
class NameIndex {
 public:
  struct Entry {
    View name;
    uint64_t ends = 0;  // of that
    const Command* command = nullptr;
    std::vector<const Command*> subcommands;

    const Command* subcommand(View word) const {
      for (const Command* candidate : subcommands) {
        if (is_word(word, candidate->name.substr(name.size() + 1))) return candidate;
      }
      return nullptr;
    }
  };

  NameIndex() {
    for (const Family& family : families()) {
      for (const Command& command : family.commands) add(command);
    }
  }

  const Entry* find(View name) const {
    if (name.empty()) return nullptr;
    const uint16_t number = slots_[slot_of(name)];
    return number == 0 ? nullptr : &entries_[number - 1];
  }

 private:
  static constexpr int kSlotBits = 11;

  // Its first and last four bytes in lower case, which is all of most names.
  static uint64_t ends_of(View name) {
    constexpr uint64_t kEach = 0x0101010101010101;
    const auto byte = [&](size_t index) -> uint64_t { return static_cast<uint8_t>(name[index]); };
    const uint64_t ends = name.size() >= 4
                              ? load<uint32_t>(name.data()) | uint64_t{load<uint32_t>(name.end() - 4)} << 32
                              : byte(0) | byte(name.size() / 2) << 8 | byte(name.size() - 1) << 16;
    const uint64_t low_bits = ends & (0x7f * kEach);
    const uint64_t from_a = low_bits + ((0x80 - 'A') * kEach);  // these two have their answers in the bytes' top bits
    const uint64_t past_z = low_bits + ((0x7f - 'Z') * kEach);
    return ends | (from_a & ~past_z & ~ends & (0x80 * kEach)) >> 2;
  }

  // The slot that holds the name, or the empty one where it belongs.
  size_t slot_of(View name) const {
    const uint64_t ends = ends_of(name);
    const auto has_it = [&](const Entry& entry) {
      return entry.ends == ends && entry.name.size() == name.size() &&
             (name.size() <= sizeof ends || is_word(name, entry.name));
    };
    size_t slot = (ends + name.size()) * 0x9e3779b97f4a7c15 >> (64 - kSlotBits);
    while (slots_[slot] != 0 && !has_it(entries_[slots_[slot] - 1])) slot = (slot + 1) % slots_.size();
    return slot;
  }

  void add(const Command& command) {
    const View name = command.name.substr(0, command.name.find('|'));
    uint16_t& number = slots_[slot_of(name)];
    if (number == 0) {
      entries_.push_back({.name = name, .ends = ends_of(name)});
      number = entries_.size();
    }
    Entry& entry = entries_[number - 1];
    if (name != command.name) {
      entry.subcommands.push_back(&command);
    } else {
      CHECK(entry.command == nullptr);
      entry.command = &command;
    }
  }

  std::array<uint16_t, 1 << kSlotBits> slots_{};  // 1 + an index into entries_, or 0
  std::vector<Entry> entries_;
};

const NameIndex& table() {
  static const NameIndex instance;
  return instance;
}

const Command* named_by(const NameIndex::Entry& entry, Args args) {
  return entry.subcommands.empty() || args.size() == 1 ? entry.command : entry.subcommand(args[1]);
}

// A pop drops an element that fills a page unread, so if pops are not undone, one cold run of many finds all their
// pages. The same goes for a trim by rank. They leave each tree sound whatever is missing, as all commands on lists do;
// a sorted set's index may keep the member.
bool may_stay_in_a_cold_run(const Command& command) {
  if (command.name.find("pop") != View::npos || command.name == "zremrangebyrank") return true;
  const auto all = families();
  return std::ranges::count(std::ranges::find(all, "list", &Family::group)->commands, command.name, &Command::name) > 0;
}

// A command may copy an argument a few times: for a search, to parse it, or to quote it in an error. A node has
// headroom for that with any value that can be stored, but a script can make a string as large as its work limit.
void charge_for_huge(const Command& command, View argument, const keyspace::Context& context) {
  // These pay for what they store, or copy nothing. uncharged_memory_test.cc holds them to that.
  constexpr auto kPayTheirWay = std::to_array<View>(
      {"append", "echo", "lockstep|extend", "lpos", "lrem", "pfadd", "ping", "restore", "setrange"});
  const uint64_t usual_max = keyspace::record_bytes_max(context.catalog.capacity.memory_bytes);
  if (!context.catalog.has(Feature::kHugeArgumentsCharged) ||
      argument.size() <= std::min<uint64_t>(usual_max, cache::kValueBytesMax))
    return;
  if (std::ranges::count(kPayTheirWay, command.name) > 0) return;
  const size_t copies = command.name.ends_with("publish") ? 1 : 3;  // a message pays for one more itself
  context.txn.charge_bytes(copies * argument.size());
}

// Redis prints names with "%.128s".
View clipped(View text, size_t bytes = 128) { return text.substr(0, std::min(bytes, text.find('\0'))); }

}  // namespace

const Command* lookup(Args args) {
  const NameIndex::Entry* entry = args.empty() ? nullptr : table().find(args[0]);
  const Command* command = entry == nullptr ? nullptr : named_by(*entry, args);
  if (command == nullptr) return nullptr;
  const auto count = static_cast<int64_t>(args.size());
  return (command->arity < 0 ? count >= -command->arity : count == command->arity) ? command : nullptr;
}

Bytes unknown(Args args) {
  const View name = args.empty() ? View() : args[0];
  if (const NameIndex::Entry* entry = table().find(name)) {
    if (const Command* command = named_by(*entry, args)) return wrong_arity(command->name);
    if (args.size() == 1) return wrong_arity(entry->name);
    return fmt::format("ERR unknown subcommand '{}'. Try {} HELP.", clipped(args[1]),
                       absl::AsciiStrToUpper(to_absl(name)));
  }
  return unknown_name(args);
}

Bytes unknown_name(Args args) {
  const View name = args.empty() ? View() : args[0];
  Bytes shown;
  for (size_t i = 1; i < args.size() && shown.size() < 128; ++i) {
    shown += fmt::format("'{}' ", clipped(args[i], 128 - shown.size()));
  }
  return fmt::format("ERR unknown command '{}', with args beginning with: {}", clipped(name), shown);
}

const Command* find_command(View name) {
  const size_t bar = name.find('|');
  const NameIndex::Entry* entry = table().find(name.substr(0, bar));
  if (entry == nullptr) return nullptr;
  return bar == View::npos ? entry->command : entry->subcommand(name.substr(bar + 1));
}

std::span<const Command* const> subcommands(View container) {
  const NameIndex::Entry* entry = table().find(container);
  if (entry == nullptr) return {};
  return entry->subcommands;
}

void for_each_key(const Command& command, Args args, Visitor<void(size_t index)> visit) {
  const KeySpec& keys = command.keys;
  if (keys.find != nullptr) return keys.find(args, visit);
  if (keys.first == 0) return;
  const auto count = static_cast<int64_t>(args.size());
  const int64_t last = keys.last < 0 ? count + keys.last : std::min<int64_t>(keys.last, count - 1);
  for (int64_t index = keys.first; index <= last; index += keys.step) visit(index);
}

std::optional<Bytes> forbidden(const Command& command, Privilege privilege) {
  if (privilege == Privilege::kAdmin) return std::nullopt;
  if (!command.has(kAdmin) && (privilege == Privilege::kReadWrite || !command.has(kWrite))) return std::nullopt;
  return fmt::format("NOPERM this user has no permissions to run the '{}' command", command.name);
}

void Scope::refuse_if_any_failed() const {
  if (failures && !failures->empty() && !context.txn.cold()) refuse(failures->error());
}

bool run(const Command& command, Args args, Scope& scope, resp::Reply& reply) {
  keyspace::Context& context = scope.context;
  const cache::Txn::Savepoint savepoint = context.txn.mark();
  const resp::Reply::Mark reply_start = reply.mark();
  const size_t events_before = context.events == nullptr ? 0 : context.events->size();
  const size_t effects_before = context.effects == nullptr ? 0 : context.effects->mark();
  const uint64_t room = reply.room();
  try {
    if (const auto error = forbidden(command, scope.privilege)) refuse(*error);
    if (command.has(kSince4) && !command.is_known_in(context.catalog.behaviour)) refuse(unknown_name(args));
    if (context.full && command.has(kGrows)) {
      context.met_full = true;
      refuse(kFullError);
    }
    context.txn.charge(1);
    size_t bytes = 0;
    for (const View arg : args) bytes += kBytesPerArgument + arg.size();
    context.txn.charge_pass(bytes);
    if (bytes > kMiB) {
      for (const View arg : args) charge_for_huge(command, arg, context);
    }
    Call call{args, scope, keyspace::Database(context, scope.database), reply};
    const uint64_t holes = context.txn.holes();
    const cache::SpaceSize size_before = context.txn.total();
    command.run(call);
    if (context.detector != nullptr) context.detector->note(command, call, savepoint, reply_start);
    if (command.has(kRemoves)) context.note_removal(size_before);
    if (context.txn.cold() && context.txn.holes() != holes && !may_stay_in_a_cold_run(command))
      context.txn.rollback(savepoint);
    context.txn.charge_pass(room - std::min(room, reply.room()));
    context.txn.release(savepoint);
    return true;
  } catch (const resp::Reply::TooHeavy&) {
    if (context.catalog.has(Feature::kBuffersCharged)) context.txn.charge_bytes(room - std::min(room, reply.room()));
    throw;
  } catch (const CommandError& error) {
    context.txn.rollback(savepoint);
    context.txn.release(savepoint);
    if (context.events != nullptr) context.events->truncate(events_before);
    if (context.effects != nullptr) context.effects->undo_to(effects_before);
    reply.rewind(reply_start);
    reply.error(error.text);
    if (scope.failures) scope.failures->note_error(error.text);
    context.txn.charge_pass(kBytesPerError);
    return false;
  }
}

}  // namespace lockstep::commands
