// How the uploader gathers commands into transactions, and what it does with one that the cluster refuses.
#include <absl/strings/str_split.h>

#include "common/base/logging.h"
#include "common/base/numbers.h"
#include "node/commands/arguments.h"
#include "tools/transfer/staged.h"
#include "tools/transfer/uploader.h"

namespace lockstep::transfer {
namespace {

// A transaction of this size holds up the cluster's other writes for a few milliseconds.
constexpr size_t kBatchBytes = 256 * kKiB;
constexpr size_t kBatchElements = 4000;
constexpr int64_t kStagedLifeMs = 3'600'000;  // for what a killed import leaves

bool is_undone(View reply) {
  return reply.starts_with('-') && reply.substr(1).starts_with(commands::Failures::kUndone);
}

bool is_too_much_work(View reply) { return reply.starts_with("-ERR too much work"); }

[[noreturn]] void fail_for_refusal(resp::Args args, View error) {
  fail("the cluster refused {} {}: {}", args[0],
       quoted(args[std::min<size_t>(args[0] == "LOCKSTEP" ? 2 : 1, args.size() - 1)]), error);
}

}  // namespace

void Uploader::add(int database, resp::Args args, size_t elements, bool watched) {
  Bytes encoded;
  resp::encode_request(args, encoded);
  const Bond bond = std::exchange(next_bond_, whole_ ? Bond::kWhole : Bond::kNone);
  const bool is_full = gathered_bytes_ + encoded.size() > kBatchBytes || gathered_elements_ + elements > kBatchElements;
  if (bond == Bond::kNone && is_full) send_gathered();
  gathered_bytes_ += encoded.size();
  gathered_elements_ += elements + 1;
  gathered_.push_back({.bond = bond,
                       .database = database,
                       .watched = watched,
                       .encoded = std::move(encoded),
                       .is_reported = is_reported_,
                       .is_atomic = is_atomic_});
}

// The place with that bond that is nearest to the middle, or 0 if there is none.
size_t Uploader::place_to_part(Commands commands, Bond bond) {
  const auto larger_part = [&](size_t at) { return std::max(at, commands.size() - at); };
  size_t best = 0;
  for (size_t at = 1; at < commands.size(); ++at) {
    if (commands[at].bond == bond && larger_part(at) < larger_part(best)) best = at;
  }
  return best;
}

void Uploader::finish() {
  send_gathered();
  send_gathered();
}

void Uploader::send_gathered() {
  if (!in_flight_.empty()) {
    const size_t done = settle(in_flight_, attempt_);
    in_flight_.erase(in_flight_.begin(), in_flight_.begin() + static_cast<ptrdiff_t>(done));
    is_held_up_ = !in_flight_.empty();
    if (is_held_up_) put_in_front(std::exchange(in_flight_, {}));
  }
  if (is_held_up_) return;
  in_flight_ = std::exchange(gathered_, {});
  gathered_bytes_ = gathered_elements_ = 0;
  if (!in_flight_.empty()) attempt_ = send(in_flight_, ++last_number_);
}

// The requests of their transaction. Those that the uploader adds come with no command. The connection stays in
// database 0 between transactions, since the database is part of what a number stands for.
void Uploader::each_step(Commands commands, Visitor<void(View encoded, Command* command)> visit) {
  const auto add_own = [&](std::initializer_list<View> args) {
    Bytes encoded;
    resp::encode_request(args, encoded);
    visit(encoded, nullptr);
  };
  int selected = 0;
  const auto select = [&](int database) {
    if (std::exchange(selected, database) != database) add_own({"SELECT", IntegerText(database).view()});
  };
  if (!commands.empty() && commands[0].is_atomic) add_own({"LOCKSTEP", "SET", "atomic", "yes"});
  for (Command& command : commands) {
    if (command.is_dropped) continue;
    select(command.database);
    visit(command.encoded, &command);
  }
  select(0);
}

size_t Uploader::encode(Commands commands, Bytes& out) {
  size_t steps = 0;
  each_step(commands, [&](View encoded, Command* /*command*/) {
    out += encoded;
    ++steps;
  });
  return steps;
}

std::vector<Uploader::Command> Uploader::take_open() {
  auto start = gathered_.end();
  for (Bond bond = next_bond_; bond != Bond::kNone && start != gathered_.begin();) bond = (--start)->bond;
  std::vector<Command> open(std::make_move_iterator(start), std::make_move_iterator(gathered_.end()));
  gathered_.erase(start, gathered_.end());
  return open;
}

void Uploader::put_in_front(std::vector<Command> commands) {
  std::ranges::move(gathered_, std::back_inserter(commands));
  gathered_ = std::move(commands);
  gathered_bytes_ = 0;
  for (const Command& command : gathered_) gathered_bytes_ += command.encoded.size();
  gathered_elements_ = 2 * gathered_.size();
}

void Uploader::finish_closed() {
  std::vector<Command> open = take_open();
  finish();
  put_in_front(std::exchange(gathered_, std::move(open)));
}

std::optional<Bytes> Uploader::stage_value(Visitor<void(const rdb::Key& staged)> build, int database) {
  finish_closed();
  const auto touches_all = [](const Command& open) {
    const commands::Command* command = commands::lookup(arguments_of(open.encoded));
    return command != nullptr && (command->name.starts_with("flush") || command->name == "swapdb");
  };
  if (is_held_up_ || std::ranges::any_of(gathered_, touches_all)) return std::nullopt;
  std::vector<Command> open = std::exchange(gathered_, {});
  gathered_bytes_ = gathered_elements_ = 0;
  const bool was_whole = std::exchange(whole_, false);
  const Bond bond = std::exchange(next_bond_, Bond::kNone);
  Bytes name = fmt::format("lockstep:staged:{}:{}", id_, ++staged_values_);
  build({static_cast<uint64_t>(database), name, cluster_time() + kStagedLifeMs});
  finish();
  whole_ = was_whole;
  next_bond_ = bond;
  put_in_front(std::move(open));
  return name;
}

void Uploader::sift(Visitor<bool(int database, resp::Args args, const Trouble& trouble)> drops, bool joins) {
  bool will_differ = false;
  for (Command& command : gathered_) {
    if (joins && command.bond == Bond::kNone && &command != &gathered_.front()) command.bond = Bond::kWhole;
    Trouble trouble = std::exchange(command.trouble, {});
    trouble.has_failed = trouble.has_failed || command.is_dropped;
    const std::vector<View> args = arguments_of(command.encoded);
    if (!command.is_reported && !trouble.error.empty()) fail_for_refusal(args, trouble.error);
    if (command.is_reported && drops(command.database, args, trouble) && !std::exchange(command.is_dropped, true))
      will_differ = true;
    will_differ = will_differ || trouble.is_suspect;
    if (!will_differ && !trouble.error.empty() && command.watched) fail_for_refusal(args, trouble.error);
  }
  if (joins) next_bond_ = Bond::kWhole;
  is_held_up_ = false;
}

// Gives what EXEC would.
Bytes Uploader::run_staged(Commands commands) {
  const Bytes list = "lockstep:staged:" + id_;
  const auto run = [&](std::initializer_list<View> args) {
    Bytes reply = run_alone(args);
    if (!reply.starts_with('-') || is_used(reply)) return reply;
    run_alone({"DEL", list});
    if (args.begin()[0] == "LOCKSTEP" && (is_undone(reply) || is_too_much_work(reply))) return reply;
    fail_for_large_write(client().address(), parse(reply).text);
  };
  Bytes encoded;
  const IntegerText steps(static_cast<int64_t>(encode(commands, encoded)));
  run({"DEL", list});
  take_pieces(encoded, true, [&](View piece) {
    run({"RPUSH", list, piece});
    run({"PEXPIRE", list, IntegerText(kStagedLifeMs).view()});
  });
  return run({"LOCKSTEP", "COMMIT", list, steps.view()});
}

// This and the next three return how many of the commands are done with. The others are held up.
size_t Uploader::settle(Commands commands, Attempt attempt) {
  Bytes bytes = checked_outcome(commands, attempt);
  // With STALESEQ it ran, but its replies were too large to be kept.
  const auto is_refused = [&] { return bytes.starts_with('-') && !bytes.starts_with("-STALESEQ"); };
  if (is_refused() && !is_undone(bytes)) {  // for one command, or for its size or work
    if (const size_t middle = place_to_part(commands, Bond::kNone); middle > 0) return settle_parts(commands, middle);
    if (place_to_part(commands, Bond::kWhole) > 0 && is_error_of_size(bytes)) bytes = run_staged(commands);
  }
  const resp::Value reply = parse(bytes);
  if (is_undone(bytes)) return settle_undone(commands, reply.text);
  if (is_refused()) return settle_refused(commands, bytes);
  size_t index = 0;
  each_step(commands, [&](View /*encoded*/, Command* command) {
    if (!is_lost(reply) && index == reply.items.size()) fail("{} gave too few replies", client().address());
    const resp::Value& own = is_lost(reply) ? reply : reply.items[index++];
    if (command != nullptr) report(*command, own);
  });
  return commands.size();
}

size_t Uploader::settle_parts(Commands commands, size_t middle) {
  const size_t done = settle(commands.first(middle), send(commands.first(middle), ++last_number_));
  if (done < middle) return done;
  return middle + settle(commands.subspan(middle), send(commands.subspan(middle), ++last_number_));
}

// What comes before the whole of the first failure need not wait.
size_t Uploader::settle_undone(Commands commands, View error) {
  const View rest = error.substr(commands::Failures::kUndone.size());
  const size_t end = std::min(rest.find(": "), rest.size());
  std::set<int64_t> failed;
  for (const absl::string_view number : absl::StrSplit(to_absl(rest.substr(0, end)), ' ', absl::SkipEmpty()))
    failed.insert(parse_integer(from_absl(number)).value_or(-1));
  Command* first = nullptr;
  int64_t step = 0;
  each_step(commands, [&](View /*encoded*/, Command* command) {
    const bool is_past_list = failed.size() == commands::Failures::kListedMax && step > *failed.rbegin();
    if (is_past_list && command != nullptr) command->trouble.is_unlisted = true;
    if (!failed.contains(step++)) return;
    if (command == nullptr) fail("the cluster refused a transaction: {}", error);
    command->trouble.has_failed = true;
    if (first == nullptr) first = command;
  });
  if (first == nullptr || end == rest.size()) fail("the cluster refused a transaction: {}", error);
  first->trouble.error = fmt::format("{}", rest.size() > end + 2 ? rest.substr(end + 2) : "it has failed");
  size_t start = first - commands.data();
  while (start > 0 && commands[start].bond != Bond::kNone) --start;
  return start == 0 ? 0 : settle(commands.first(start), send(commands.first(start), ++last_number_));
}

// They cannot be parted, and nothing tells which of them is to blame.
size_t Uploader::settle_refused(Commands commands, View reply) {
  const resp::Value error = parse(reply);
  if (place_to_part(commands, Bond::kWhole) > 0) {
    if (!is_error_of_size(reply)) fail("the cluster refused a transaction: {}", error.text);
    // The values that costly commands make can be fetched instead. That is tried once.
    if (!commands[0].is_atomic || !is_too_much_work(reply) || std::ranges::any_of(commands, &Command::was_suspect))
      fail_for_large_write(client().address(), error.text);
    for (Command& command : commands) command.trouble.is_suspect = command.was_suspect = true;
    return 0;
  }
  if (!commands[0].is_atomic) {
    for (const Command& command : commands) report(command, error);
    return commands.size();
  }
  if (std::ranges::all_of(commands, &Command::is_dropped)) fail("the cluster refused: {}", error.text);
  for (Command& command : commands) command.trouble = {.has_failed = true, .error = Bytes(error.text)};
  return 0;
}

void Uploader::report(const Command& command, const resp::Value& reply) {
  const bool is_excused = (command.may_miss_key && reply.text == commands::kNoSuchKey) ||
                          (command.is_atomic && !command.watched && is_lost(reply));
  if (!is_excused && (reply.type == resp::Type::kError || command.watched)) {
    const std::vector<View> args = arguments_of(command.encoded);
    if (!report_ || !command.is_reported) fail_for_refusal(args, reply.text);
    report_(command.database, args, reply);
  }
}

}  // namespace lockstep::transfer
