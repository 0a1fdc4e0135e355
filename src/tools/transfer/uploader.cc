#include "tools/transfer/uploader.h"

#include <ranges>

#include "common/base/logging.h"
#include "common/base/numbers.h"
#include "common/io/address.h"
#include "node/commands/arguments.h"
#include "node/data/keyspace/catalog.h"
#include "node/machine/once/once.h"
#include "tools/transfer/effect.h"

namespace lockstep::transfer {
namespace {

constexpr int64_t kKeysPerScan = 1000;
constexpr Duration kPatience = 60s;
constexpr Duration kSilenceMax = 10s;  // a node answers a write within 2
constexpr Duration kRetryAfter = 200ms;
constexpr uint64_t kNumbersPerMs = 1024 * machine::kOnceWindow;

}  // namespace

std::vector<View> arguments_of(View encoded) {
  std::vector<View> args;
  for (resp::Token token; resp::next_token(encoded, token) == resp::Parse::kDone;) {
    if (token.type == resp::Type::kBulk) args.push_back(token.text);
  }
  return args;
}

size_t Destination::node_after(size_t current, View reply) {
  if (!reply.starts_with("-MOVED ")) return (current + 1) % nodes.size();
  const View text = parse(reply).text;
  const View address = text.substr(text.rfind(' ') + 1);
  const size_t colon = address.rfind(':');
  const auto port = static_cast<uint16_t>(parse_integer(address.substr(colon + 1)).value_or(0));
  const Bytes named = io::Address{Bytes(address.substr(0, colon)), port}.text();
  const size_t index = std::ranges::find(nodes, named) - nodes.begin();
  if (index == nodes.size()) nodes.push_back(named);
  return index;
}

Uploader::Uploader(Errand& errand, Destination destination)
    : errand_(errand),
      destination_(std::move(destination)),
      id_(fmt::format("import-{:016x}{:016x}", errand.env().loop.entropy(), errand.env().loop.entropy())) {
  // An address that is wrong from the start is told at once, not retried. Only a node that serves knows the limits.
  bool has_found_node = !cluster_id().empty();
  for (const Instant since = errand.now();; client_.reset()) {
    client().send({"INFO", "server", "lockstep"});
    const Result<Bytes> info = client().receive();
    if (info.ok() && info->starts_with('-')) fail("{} answered {}", client().address(), quoted(parse(*info).text));
    if (info.ok() && info_field(*info, "state").empty()) fail("{} is not a Lockstep node", client().address());
    if (info.ok() && info_field(*info, "state") == "serving") {
      limits_ = Limits::in(*info);
      destination_.cluster_id = info_field(*info, "cluster_id");
      purges_ = info_field(*info, "purges");
      started_ = errand.now();
      start_time_ = parse_integer(info_field(*info, "server_time_usec")).value_or(0) / 1000;
      read_clock();
      return;
    }
    has_found_node = has_found_node || info.ok();
    if (has_found_node) {
      retry_or_fail(info.ok() ? failure("{} does not serve", client().address()) : info.status(), since);
    } else if (++node_ == destination_.nodes.size()) {
      must(info.status());
    }
  }
}

bool Uploader::is_used(View reply) {
  return reply.starts_with("-STALESEQ") || reply.substr(1).starts_with(machine::OnceLedger::kReusedError);
}

// INFO has only the clock of the node's machine, which has to do for a user that may not ask for the TIME.
void Uploader::read_clock() {
  const Bytes bytes = ask({"TIME"});
  const std::vector<resp::Value> time = parse(bytes).items;
  if (time.size() != 2) return;
  started_ = errand_.now();
  start_time_ = milliseconds_in(time);
}

Client& Uploader::client() {
  if (!client_) {
    check_cluster(client_.emplace(errand_, destination_.nodes[node_], destination_.login, kSilenceMax));
    if (is_import_source_) mark_as_import_source(*client_);
    has_reconnected_ = true;
  }
  return *client_;
}

void Uploader::check_cluster(Client& fresh) {
  if (cluster_id().empty()) return;
  fresh.send({"INFO", "lockstep"});
  const Result<Bytes> info = fresh.receive();
  if (!info.ok() || info_field(*info, "cluster_id") == cluster_id()) return;
  const Status cause =
      failure("{} is not a node of cluster {}, with which this import began", fresh.address(), cluster_id());
  if (!std::exchange(has_met_stranger_, true)) log_warning("{}", message_of(cause));
  fresh.close(cause);
}

void Uploader::become_import_source() {
  finish();
  is_import_source_ = true;
  client_.reset();
}

// A node that is behind may not know of the mode yet, so a refusal only fails this connection.
void Uploader::mark_as_import_source(Client& fresh) {
  fresh.send({"CLIENT", "IMPORT-SOURCE", "ON"});
  const Result<Bytes> reply = fresh.receive();
  if (reply.ok() && reply->starts_with('-')) fresh.close(failure("{}", parse(*reply).text));
}

// Uploaders of one name share an id, and ONCE refuses any number that is far below the highest. The cluster's clock
// gives a first guess at a number that is high enough. A search from there can double the lead that the numbers have
// over the clock, so a first guess that was right must leave no lead for the next uploader to double.
void Uploader::take_over(View name, Purpose purpose) {
  constexpr uint64_t kJumpMin = kNumbersPerMs / 2;
  id_ = fmt::format("import-{:016x}", hash64(name));
  confirmed_ = 0;
  last_number_ = static_cast<uint64_t>(cluster_time()) * kNumbersPerMs;
  Bytes reply = run_nothing(last_number_);
  for (uint64_t step = kNumbersPerMs; is_used(reply) && last_number_ + step < INT64_MAX / 2; step *= 2)
    reply = run_nothing(last_number_ += step);
  // That number may be only just above the last uploader's, or the same as that of one which starts at this moment.
  if (!reply.starts_with('-')) {
    reply = run_nothing(last_number_ += kJumpMin + errand_.env().loop.entropy() % kNumbersPerMs);
    if (is_used(reply) && purpose == Purpose::kToEnd) return;
  }
  if (is_used(reply)) fail("nothing was imported: {}", kOvertaken);
  if (reply.starts_with("-NOPERM")) {
    fail(
        "nothing was imported, since writes of an earlier import of the same name might still arrive: {}. If another "
        "user ran that, run this as that user or as one without rules. If it is known to have finished, give a new "
        "--name",
        parse(reply).text);
  }
  if (reply.starts_with('-')) fail("nothing was imported: {} answered {}", client().address(), parse(reply).text);
}

void Uploader::expect_not_overtaken() {
  finish_closed();
  if (!withdraw(++last_number_)) fail("{}", kOvertaken);
}

Bytes Uploader::ask(std::initializer_list<View> args) {
  for (const Instant since = errand_.now();;) {
    client().send(args);
    Result<Bytes> reply = client().receive();
    if (reply.ok() && !is_passing(*reply)) return *std::move(reply);
    retry_or_fail(reply, since);
  }
}

bool Uploader::may_scan() { return !ask({"SCAN", "0", "COUNT", "1"}).starts_with("-NOPERM"); }

uint64_t Uploader::count_keys() {
  uint64_t keys = 0;
  std::vector<int> uncounted;  // DBSIZE is too much work while very many keys await their sweep
  Report earlier = std::exchange(report_, [&](int database, resp::Args, const resp::Value& reply) {
    reply.type == resp::Type::kError ? uncounted.push_back(database) : void(keys += reply.number);
  });
  for (int database = 0; database < limits_.databases; ++database) add(database, {"DBSIZE"}, 1, true);
  finish();
  report_ = std::move(earlier);
  for (const int database : uncounted) scan(database, [&](View /*key*/) { ++keys; });
  return keys;
}

std::set<Bytes, std::less<>> Uploader::scan(int database, Visitor<void(View key)> visit) {
  finish_closed();
  std::set<Bytes, std::less<>> written;
  int origin = database;  // where those keys are until the open whole is applied
  for (const Command& open : gathered_ | std::views::reverse) {
    const std::vector<View> args = arguments_of(open.encoded);
    const commands::Command* command = commands::lookup(args);
    if (command == nullptr || open.is_dropped) continue;
    if (command->name == "swapdb") {
      const int one = to_database(args[1]);
      const int other = to_database(args[2]);
      if (origin == one || origin == other) origin = one + other - origin;
    }
    for (const Effect::Key& key : Effect(*command, open.database, args).keys) {
      if (key.written && key.database == origin) written.emplace(key.name);
    }
  }
  std::vector<Bytes> put_off;  // since what `visit` adds may part the whole, and its swap would then upset the scan
  const auto visit_unwritten = [&](View key) {
    if (written.contains(key)) return;
    origin == database ? visit(key) : void(put_off.emplace_back(key));
  };
  // A cursor is not taken to another node.
  for (Instant progressed = errand_.now();;) {
    const std::optional<Result<Bytes>> fault = scan_once(origin, visit_unwritten, progressed);
    if (!fault) break;
    finish_closed();
    retry_or_fail(*fault, progressed);
  }
  for (const Bytes& key : put_off) visit(key);
  return written;
}

std::optional<Result<Bytes>> Uploader::scan_once(int database, Visitor<void(View key)> visit, Instant& progressed) {
  Client scanner(errand_, client().address(), destination_.login, kSilenceMax);
  check_cluster(scanner);
  scanner.send({"SELECT", IntegerText(database).view()});
  Result<Bytes> selected = scanner.receive();
  if (!selected.ok() || selected->starts_with('-')) return selected;
  Bytes cursor = "0";
  for (int64_t count = kKeysPerScan;;) {
    scanner.send({"STRICT", "SCAN", cursor, "COUNT", IntegerText(count).view()});
    Result<Bytes> bytes = scanner.receive();
    if (!bytes.ok() || is_passing(*bytes)) return bytes;
    const resp::Value reply = parse(*bytes);
    if (reply.items.size() != 2) {
      count /= 10;
      if (count == 0) fail("the cluster refused SCAN: {}", reply.text);
      continue;  // its keys may be too long for so many
    }
    for (const resp::Value& key : reply.items[1].items) visit(key.text);
    progressed = errand_.now();
    errand_.progress([&] { return fmt::format("going through the cluster's keys in database {}", database); });
    cursor = reply.items[0].text;
    if (cursor == "0") return std::nullopt;
  }
}

void Uploader::delete_keys(int database, Visitor<bool(View key)> chosen) {
  const auto visit = [&](View key) {
    if (chosen(key)) add(database, {"DEL", key});
  };
  for (const Bytes& key : scan(database, visit)) visit(key);
}

Uploader::Attempt Uploader::send(Commands commands, uint64_t number) {
  Bytes out;
  resp::encode_request({"MULTI"}, out);
  const Attempt attempt{number, encode(commands, out) + 2};
  resp::encode_request({"ONCE", id_, IntegerText(static_cast<int64_t>(number)).view(), "EXEC"}, out);
  client().send(out);
  return attempt;
}

void Uploader::retry_or_fail(const Result<Bytes>& reply, Instant since) {
  const Status cause = reply.ok() ? failure("{}", parse(*reply).text) : reply.status();
  if (errand_.now() - since > kPatience) fail("giving up after a minute of trying: {}", message_of(cause));
  errand_.progress([&] { return fmt::format("waiting for the cluster: {}", message_of(cause)); });
  client_.reset();
  node_ = destination_.node_after(node_, reply.value_or(""));
  errand_.sleep(kRetryAfter);
}

Bytes Uploader::outcome(Commands commands, Attempt attempt) {
  Bytes reply = await_outcome(commands, attempt);
  if (std::exchange(has_reconnected_, false) && confirmed_ != 0) expect_history();
  if (reply.starts_with('*')) confirmed_ = attempt.number;
  return reply;
}

// A rebuild or a recovery of the log may have given up writes that were confirmed. Their numbers are then free again.
void Uploader::expect_history() {
  Command other{.bond = Bond::kNone, .database = 0, .watched = false};
  resp::encode_request({"SELECT", "0"}, other.encoded);
  const Commands probe(&other, 1);
  if (await_outcome(probe, send(probe, confirmed_)).starts_with('*'))
    fail(
        "the cluster has lost writes of this import, as a rebuild of its log may. Run it again with --flush or "
        "--replace");
}

// EXEC's reply; or, if that only says that a command was not queued, the reason why not.
Bytes Uploader::await_outcome(Commands commands, Attempt attempt) {
  bool in_doubt = false;
  for (const Instant since = errand_.now();; attempt = send(commands, attempt.number)) {
    Result<Bytes> reply = Bytes();
    Bytes first_error;
    for (size_t left = attempt.replies; left > 0 && reply.ok(); --left) {
      reply = client().receive();
      if (reply.ok() && reply->starts_with('-') && first_error.empty()) first_error = *reply;
    }
    if (reply.ok() && reply->starts_with("-EXECABORT")) reply = first_error;
    if (reply.ok() && reply->substr(1).starts_with(keyspace::kNotInImportMode))
      fail(
          "import mode was turned off, by an operator or by another client's flush, so keys may be missing. Start "
          "again with --flush or --replace");
    if (reply.ok() && in_doubt && reply->starts_with("-OOM") && !commands.empty() && !withdraw(attempt.number)) {
      in_doubt = false;
      continue;
    }
    if (reply.ok() && !is_passing(*reply)) return *reply;
    in_doubt = true;
    retry_or_fail(reply, since);
  }
}

// OOM leaves a number free for an earlier attempt that is still on its way. This uses it up, unless it has been.
bool Uploader::withdraw(uint64_t number) {
  const Bytes reply = run_nothing(number);
  if (reply.starts_with('-') && !is_used(reply)) fail("the cluster refused: {}", parse(reply).text);
  return !is_used(reply);
}

// Gives the reply to one command, or why it has not run.
Bytes Uploader::run_alone(std::initializer_list<View> args) {
  Command command{.bond = Bond::kNone, .database = 0, .watched = false};
  resp::encode_request(args, command.encoded);
  const Bytes reply = checked_outcome({&command, 1}, send({&command, 1}, ++last_number_));
  return reply.starts_with('*') ? reply.substr(reply.find('\n') + 1) : reply;
}

Bytes Uploader::checked_outcome(Commands commands, Attempt attempt) {
  Bytes reply = outcome(commands, attempt);
  if (reply.starts_with("-NOPERM")) fail("the cluster refused: {}", parse(reply).text);
  if (is_used(reply)) expect_reply_was_too_large();
  return reply;
}

// Only then is it known that the transaction has run, since a refusal is short. But a later uploader's numbers also put
// an end to a kept reply, and so does a purge.
void Uploader::expect_reply_was_too_large() {
  Bytes info;
  do {
    if (is_used(run_nothing(++last_number_))) fail("{}", kOvertaken);
    info = ask({"INFO", "lockstep"});
  } while (has_reconnected_);  // another node may not have applied as much
  if (info_field(info, "purges") == purges_) return;
  fail(
      "a reply was lost with its connection, and a purge has erased it, so keys may be missing. Start again with "
      "--flush or --replace");
}

}  // namespace lockstep::transfer
