#include "tools/follow/target.h"

#include "common/base/logging.h"
#include "common/base/numbers.h"
#include "tools/transfer/bookmark.h"
#include "tools/transfer/effect.h"
#include "tools/transfer/staged.h"

namespace lockstep::follow {
namespace {

using resp::encode_request;
using transfer::fail;
using transfer::parse;

constexpr Duration kPatience = 60s;
constexpr Duration kNodeSilenceMax = 3s;      // a node answers a write within 2
constexpr Duration kStalenessMax = 2s;        // of what a Lockstep node shows
constexpr size_t kUnsentBytesMax = 4 * kMiB;  // of a write that is too large to be in memory
constexpr char kAfterCount = '+';
constexpr size_t kOwn = SIZE_MAX;
constexpr size_t kOwnRename = SIZE_MAX - 1;

// Encodes what goes between MULTI and EXEC.
class Steps {
 public:
  Steps(View key, Bytes staging_key, const Staging& staging)
      : key_(key), staging_key_(std::move(staging_key)), staging_(staging) {
    rename_if_finished(0);
  }

  void add(const keyspace::Effects::Command& command, size_t place) {
    const std::vector<Bytes>& words = command.words;
    if (words[0] == "SWAPDB") add_own({"DEL", key_});  // or it would move too
    args_.assign(words.begin(), words.end());
    if (staging_.covers(place))
      commands::for_each_key(*commands::lookup(args_), args_, [&](size_t index) { args_[index] = staging_key_; });
    add(command.database, args_, place);
    rename_if_finished(place + 1);
  }
  // The bookmark also gets the count of the exports' writes, up to its own. A standby counts a transaction as one.
  void finish(View bookmark, int64_t& own_writes, bool is_for_standby) {
    own_writes += 1 + (is_for_standby ? 0 : writes_);
    add_own({"SET", key_, fmt::format("{}{}{}", own_writes, kAfterCount, bookmark)});
    add_own({"TIME"});
  }

  Bytes requests;
  std::vector<size_t> places;  // of each step among the commands, or kOwn

 private:
  // The staged value may have expired, or have been emptied. Then the old one goes all the same.
  void rename_if_finished(size_t end) {
    if (!staging_.finished || end != staging_.finished_end) return;
    const auto& [database, key] = *staging_.finished;
    add(database, std::to_array<View>({"DEL", key}), kOwn);
    add(database, std::to_array<View>({"RENAME", staging_key_, key}), kOwnRename);
  }
  void add_own(std::initializer_list<View> args) { add(0, args, kOwn); }
  void add(int database, resp::Args args, size_t place) {
    if (std::exchange(selected_, database) != database) {
      encode_request({"SELECT", IntegerText(database).view()}, requests);
      places.push_back(kOwn);
    }
    encode_request(args, requests);
    writes_ += Vitals::is_counted(commands::lookup(args)) ? 1 : 0;
    places.push_back(place);
  }

  View key_;
  Bytes staging_key_;
  const Staging& staging_;
  int selected_ = 0;
  int64_t writes_ = 0;
  std::vector<View> args_;
};

void encode_watch(View key, Bytes& out) {
  encode_request({"WATCH", key}, out);
  encode_request({"GET", key}, out);
}

bool is_error(const Bytes& reply) { return reply.starts_with('-'); }

bool is_mode_off(const Bytes& reply) { return reply.starts_with("-ERR Server is not in import mode"); }

// Of INFO server replication. A server takes a new replication id whenever it becomes a primary. It also does when it
// gets its first replica or has long had none, which costs a needless resumption.
uint64_t history_in(View info) {
  return hash64(
      fmt::format("{} {}", transfer::info_field(info, "run_id"), transfer::info_field(info, "master_replid")));
}

Bytes note_in(const Bytes& bookmark) { return bookmark.substr(bookmark.find(' ') + 1); }

int highest_database(Batch batch) {
  int highest = 0;
  batch.each([&](const keyspace::Effects::Command& command, size_t /*place*/) {
    const auto& [database, words, holds_until] = command;
    highest = std::max(highest, database);
    const View name = words[0];
    if (name == "SWAPDB") {
      highest = std::max({highest, transfer::to_database(words[1]), transfer::to_database(words[2])});
    } else if (name == "COPY" || name == "MOVE") {
      const std::vector<View> args(words.begin(), words.end());
      highest = std::max(highest, transfer::Effect(*commands::lookup(args), database, args).keys.back().database);
    }
    return true;
  });
  return highest;
}

}  // namespace

Target::Target(transfer::Errand& errand, transfer::Destination destination, ClusterId source)
    : errand_(errand),
      destination_(std::move(destination)),
      key_(transfer::bookmark_key_of(fmt::format("{:016x}", source))),
      run_id_(errand.env().loop.entropy()),
      node_silence_max_(kNodeSilenceMax) {}

Bytes Target::next_bookmark(View note) { return fmt::format("{:016x}.{} {}", run_id_, ++transactions_, note); }

void Target::note_time(const std::vector<resp::Value>& time) {
  time_ = transfer::milliseconds_in(time) + 1;
  expired_until_ = std::min(expired_until_, time_);
}

// A node of a standby may not have applied the last change of the mode, until it has answered a strict read.
Bytes Target::import_source_requests() const {
  Bytes requests;
  is_standby() ? encode_request({"STRICT", "EXISTS", key_}, requests) : encode_request({"PING"}, requests);
  encode_request({"CLIENT", "IMPORT-SOURCE", "ON"}, requests);
  return requests;
}

bool Target::enter_import_mode(Visitor<void()> before_turning_on) {
  std::optional<std::vector<Bytes>> replies;
  while (!replies) replies = exchange(import_source_requests(), 2);
  Bytes reply = replies->back();
  if (is_mode_off(reply)) {  // any other error would come in the mode too
    before_turning_on();
    reply = ask({"CONFIG", "SET", "import-mode", "yes"});
  }
  if (is_error(reply)) {
    log_warning("{} will expire keys by its own clock, since it refuses import mode: {}", address(),
                quoted(parse(reply).text));
    return false;
  }
  log_info("{} is in import mode. If this export is killed for good, send it CONFIG SET import-mode no", address());
  is_import_source_ = true;
  expired_until_ = keyspace::kNever;
  disconnect();
  if (const Bytes time = ask({"TIME"}); !is_error(time)) note_time(parse(time).items);
  return true;
}

void Target::leave_import_mode() {
  if (!std::exchange(is_import_source_, false)) return;
  disconnect();
  if (const Bytes reply = ask({"CONFIG", "SET", "import-mode", "no"}); is_error(reply))
    log_warning("{} stays in import mode until it gets CONFIG SET import-mode no: {}", address(),
                quoted(parse(reply).text));
}

void Target::disconnect() {
  client_.reset();
  watched_.reset();
}

Bytes Target::last_note() {
  while (true) {
    if (watch()) return note_in(*std::exchange(watched_, std::nullopt));
  }
}

void Target::expect_empty() {
  while (!watch() || !is_known_empty()) continue;
  watched_.reset();
}

Bytes Target::take_over(View first_note) {
  while (true) {
    const std::optional<Bytes> found = watch();
    if (!found || (found->empty() && !is_known_empty())) continue;
    Bytes note = found->empty() ? Bytes(first_note) : note_in(*found);
    was_empty_ = found->empty();
    bookmark_ = next_bookmark(note);
    if (const std::optional<Result<Outcome>> ran = transact({}, {}, bookmark_)) {
      transfer::must(ran->status());
      return note;
    }
  }
}

// A full server refuses the note, but not a deletion. Keys without a bookmark stop a later run too.
void Target::condemn(View note) {
  leave_import_mode();
  if (run({}, {}, note).ok()) return;
  Bytes request;
  encode_request({"DEL", key_}, request);
  while (!exchange(request, 1)) continue;
}

Bytes Target::reverse_key() const { return transfer::bookmark_key_of(standby_id_); }

void Target::expect_no_loop(Batch logged) const {
  if (!is_standby()) return;
  const Bytes key_of_reverse = reverse_key();
  logged.each([&](const keyspace::Effects::Command& command, size_t /*place*/) {
    if (command.words[0] == "SET" && command.words[1] == key_of_reverse)
      fail(
          "{} is itself exported to this cluster, so writes would go round for ever. Stop that export, and delete the "
          "key {} here",
          address(), key_of_reverse);
    return true;
  });
}

bool Target::is_known_empty() {
  Bytes request;
  encode_request({"INFO", "keyspace"}, request);
  const auto replies = exchange(request, 1);
  if (!replies) return false;
  if (is_error(replies->front())) fail("{} refused INFO: {}", address(), quoted(parse(replies->front()).text));
  if (replies->front().find("\ndb") != Bytes::npos)
    fail("{} has keys, and no export from this cluster has written them. Give an empty server", address());
  if (has_libraries()) fail("{} has function libraries. Give an empty server, or send it FUNCTION FLUSH", address());
  return watched_.has_value();  // a broken connection has lost its watch
}

Bytes Target::ask(std::initializer_list<View> args) {
  Bytes request;
  encode_request(args, request);
  while (true) {
    if (const auto replies = exchange(request, 1)) return replies->front();
  }
}

Vitals Target::vitals() {
  return is_standby() ? Vitals() : Vitals::in(ask({"INFO", "server", "memory", "stats", "commandstats"}));
}

bool Target::is_write(const Bytes& command) {
  if (const auto known = writing_commands_.find(command); known != writing_commands_.end()) return known->second;
  const Bytes bytes = ask({"COMMAND", "INFO", command});
  const std::vector<resp::Value> found = parse(bytes).items;
  const bool is_told = !found.empty() && found[0].items.size() > 2;
  return writing_commands_[command] =
             !is_told || std::ranges::count(found[0].items[2].items, "write", &resp::Value::text) > 0;
}

OtherWriters Target::other_writers() {
  const Bytes info = ask({"INFO", "server", is_standby() ? "lockstep" : "commandstats"});
  const Vitals counts = Vitals::in(info);
  int64_t writes =
      is_standby() ? parse_integer(transfer::info_field(info, "applied_writes")).value_or(0) : counts.writes;
  for (const auto& [command, calls] : counts.unknown_calls) writes += is_write(command) ? calls : 0;
  return {.run = writes == 0 ? 0 : counts.run, .writes = writes - own_writes_};
}

std::vector<Bytes> Target::answers_to(int database, std::span<const Question> questions) {
  if (questions.empty()) return {};
  Bytes requests;
  encode_request({"SELECT", IntegerText(database).view()}, requests);
  for (const Question& question : questions) {
    std::vector<View> args(question.begin(), question.end());
    if (is_standby()) args.insert(args.begin(), "STRICT");
    encode_request(args, requests);
  }
  encode_request({"SELECT", "0"}, requests);
  encode_request({"TIME"}, requests);
  std::optional<std::vector<Bytes>> replies;
  while (!replies) replies = exchange(requests, questions.size() + 3);
  failing_since_.reset();
  if (is_error(replies->front())) fail("{} refused to select database {}", address(), database);
  if (const std::vector<resp::Value> time = parse(replies->back()).items; time.size() == 2) note_time(time);
  return {std::make_move_iterator(replies->begin() + 1), std::make_move_iterator(replies->end() - 2)};
}

std::optional<std::set<Bytes>> Target::libraries() {
  const std::vector<Bytes> answers = answers_to(0, std::array{Question{"FUNCTION", "LIST", "WITHCODE"}});
  if (is_error(answers[0])) return std::nullopt;
  std::set<Bytes> sources;
  for (const resp::Value& library : parse(answers[0]).items) {
    if (!library.items.empty()) sources.emplace(library.items.back().text);
  }
  return sources;
}

bool Target::has_libraries() { return !parse(ask({"FUNCTION", "LIST"})).items.empty(); }

std::vector<Bytes> Target::types_of(std::span<const Staging::Key> keys) {
  std::vector<Bytes> types;
  for (auto next = keys.begin(); next != keys.end();) {
    const int database = next->first;
    std::vector<Question> questions;
    for (; next != keys.end() && next->first == database; ++next) questions.push_back({"TYPE", next->second});
    for (const Bytes& answer : answers_to(database, questions)) types.emplace_back(parse(answer).text);
  }
  return types;
}

void Target::stage(Batch batch, const Staging& staging, View note) {
  const auto push = [&](View piece) { run_for_staged({"RPUSH", staged_list(), Bytes(piece)}, note); };
  drop_staged(note);
  Steps steps(key_, staging_key(), staging);
  batch.each([&](const keyspace::Effects::Command& command, size_t place) {
    steps.add(command, place);
    transfer::take_pieces(steps.requests, place + 1 == batch.size(), push);
    return true;
  });
}

void Target::run_for_staged(std::vector<Bytes> words, View note) {
  const bool is_push = words[0] == "RPUSH";
  const keyspace::Effects::Write write{.commands = {{.words = std::move(words)}}};
  const Result<Outcome> outcome = run({&write, 0, 1}, {}, note);
  if (is_push && !outcome.ok()) give_up_staged(outcome.status(), note);
}

void Target::give_up_staged(const Status& cause, View note) {
  drop_staged(note);
  transfer::fail_for_large_write(address(), message_of(cause));
}

Result<Target::Outcome> Target::run(Batch batch, const Staging& staging, View note, Retry retry) {
  const Bytes next = next_bookmark(note);
  is_committing_ = batch.is_staged;
  bool was_sent = false;
  for (bool has_looked_twice = false;;) {
    const std::optional<Bytes> found = watch();
    if (!found) continue;
    if (*found != bookmark_ && *found != next) {
      if (std::exchange(has_looked_twice, true)) fail_for_other_bookmark();
      disconnect();
      errand_.sleep(kStalenessMax);
      continue;
    }
    if (*found == next || (was_sent && retry == Retry::kNo)) {
      // Writing what was found proves that it is current, and cancels an attempt that is still on its way.
      const std::optional<Result<Outcome>> settled = transact({}, {}, *found);
      if (!settled) continue;
      transfer::must(settled->status());
      if (*found != next) return absl::AbortedError("a transaction did not get through");
      bookmark_ = next;
      return Outcome{.is_known = false};
    }
    const std::optional<Status> checked = check_database(highest_database(batch));
    if (!checked) continue;
    RETURN_IF_ERROR(*checked);
    was_sent = true;
    std::optional<Result<Outcome>> ran = transact(batch, staging, next);
    if (!ran) continue;
    if (ran->ok()) bookmark_ = next;
    return *std::move(ran);
  }
}

void Target::fail_for_other_bookmark() const {
  fail("another export has taken over {}, or it has lost writes. In that case, run this again", address());
}

std::optional<Bytes> Target::watch() {
  if (watched_) return watched_;
  Bytes requests;
  encode_watch(key_, requests);
  const auto replies = exchange(requests, 2);
  if (!replies) return std::nullopt;
  if (const auto error = std::ranges::find_if(*replies, is_error); error != replies->end())
    fail("{} refused to watch and read {}: {}", address(), key_, quoted(parse(*error).text));
  note_watched(parse(replies->back()).text);
  return watched_;
}

void Target::note_watched(View value) {
  const size_t mark = value.substr(0, value.find(' ')).find(kAfterCount);
  own_writes_ = mark == View::npos ? 0 : parse_integer(value.substr(0, mark)).value_or(0);
  watched_ = value.substr(mark + 1);
}

// A transaction goes on after a SELECT that fails, and would write to another database.
std::optional<Status> Target::check_database(int database) {
  if (database <= checked_database_) return Status();
  Bytes requests;
  encode_request({"SELECT", IntegerText(database).view()}, requests);
  encode_request({"SELECT", "0"}, requests);
  const auto replies = exchange(requests, 2);
  if (!replies) return std::nullopt;
  if (is_error(replies->front())) {
    return failure("{} refused to select database {}: {}. Raise its `databases`, and run this again", address(),
                   database, quoted(parse(replies->front()).text));
  }
  checked_database_ = database;
  return Status();
}

// Only an administrator may use a standby's reserve, so that is not asked for until it is needed.
std::optional<Result<Target::Outcome>> Target::refusal_of(const Bytes& error) {
  Status refusal = failure("{} refused a write: {}", address(), quoted(parse(error).text));
  if (transfer::is_error_of_size(error)) return absl::OutOfRangeError(refusal.message());
  if (error.starts_with("-OOM ") && may_admit_ && !std::exchange(has_been_full_, true)) return std::nullopt;
  return refusal;
}

std::optional<Result<Target::Outcome>> Target::transact(Batch batch, const Staging& staging, const Bytes& bookmark) {
  const size_t own_steps = may_admit_ && has_been_full_ ? 1 : 0;  // before the batch's
  Bytes requests;
  encode_request({"MULTI"}, requests);
  if (own_steps > 0) encode_request({"LOCKSTEP", "SET", "admitted", "yes"}, requests);
  Steps steps(key_, staging_key(), staging);
  watched_.reset();
  std::optional<std::vector<Bytes>> replies;
  size_t answered = 0;
  const auto send_up_to = [&](size_t count) {  // and returns whether all went well
    requests += std::exchange(steps.requests, {});
    replies = exchange(std::exchange(requests, {}), count - std::exchange(answered, count));
    return replies && std::ranges::none_of(*replies, is_error);
  };
  bool goes_well = true;
  batch.each([&](const keyspace::Effects::Command& command, size_t place) {
    steps.add(command, place);
    if (batch.is_staged) steps.requests.clear();
    return goes_well = batch.write->shelved.empty() || steps.requests.size() < kUnsentBytesMax ||
                       send_up_to(1 + own_steps + steps.places.size());
  });
  if (!goes_well) {
    client_.reset();  // which ends the transaction
    if (!replies) return std::nullopt;
    return refusal_of(*std::ranges::find_if(*replies, is_error));
  }
  int64_t own_writes = own_writes_;
  steps.finish(bookmark, own_writes, is_standby());
  const size_t count = steps.places.size();
  if (batch.is_staged) {  // the bookmark joins the list, so it is set only if that runs
    encode_request({"RPUSH", staged_list(), std::exchange(steps.requests, {})}, requests);
    encode_request({"LOCKSTEP", "COMMIT", staged_list(), fmt::to_string(count)}, requests);
  }
  encode_request({"EXEC"}, steps.requests);
  encode_watch(key_, steps.requests);  // for the next one
  // Valkey tells that the mode has ended, or that it has been a replica meanwhile, only if it is asked.
  const bool checks_history = is_import_source_ && !is_standby();
  const size_t checks = (is_import_source_ ? 1 : 0) + (checks_history ? 1 : 0);
  if (is_import_source_) encode_request({"CLIENT", "IMPORT-SOURCE", "ON"}, steps.requests);
  if (checks_history) encode_request({"INFO", "server", "replication"}, steps.requests);
  const bool has_no_error = send_up_to(own_steps + (batch.is_staged ? 2 : count) + 4 + checks);
  if (!replies) return std::nullopt;
  const bool has_failed_over = checks_history && history_in(replies->back()) != history_;
  replies->resize(replies->size() - checks);
  if (has_no_error) note_watched(parse(replies->back()).text);
  if (const auto error = std::ranges::find_if(*replies, is_error); error < replies->end() - 2)
    return refusal_of(*error);
  if (has_failed_over) return reconnect(failure("{} has a new replication id", address()));
  const resp::Value reply = parse(replies->end()[-3]);
  std::span<const resp::Value> results = std::span(reply.items).subspan(std::min(own_steps, reply.items.size()));
  if (batch.is_staged && !results.empty()) {
    if (results.back().type == resp::Type::kError) return failure("{}", results.back().text);
    results = results.back().items;
  }
  if (results.size() != count || results.back().items.size() != 2)
    return reconnect(failure("{} discards this export's transactions", address()));

  failing_since_.reset();
  own_writes_ = own_writes;
  if (batch.size() > 0) node_silence_max_ = kNodeSilenceMax;
  note_time(results.back().items);
  Outcome outcome;
  for (size_t step = 0; step < count; ++step) {
    const size_t place = steps.places[step];
    if (results[step].type == resp::Type::kError && (place != kOwnRename || results[step].text != "ERR no such key"))
      outcome.errors.emplace(place, results[step].text);
  }
  return outcome;
}

// Each connection asks anew, since an address can come to lead elsewhere.
bool Target::connect() {
  client_.emplace(errand_, address(), destination_.login,
                  destination_.nodes.size() > 1 || is_standby() ? node_silence_max_ : kPatience);
  checked_database_ = 0;
  Bytes request;
  encode_request({"INFO", "server", "replication", "cluster", "lockstep"}, request);
  const auto replies = exchange(request, 1);
  if (!replies) return false;
  const Bytes& info = replies->front();
  if (is_error(info)) fail("{} refused INFO: {}", address(), quoted(parse(info).text));
  const View server = transfer::info_field(info, "server_name");
  if (server == "lockstep" && transfer::info_field(info, "state") != "serving") {  // it may not know its cluster yet
    reconnect(failure("{} does not serve", address()));
    return false;
  }
  standby_id_ = server == "lockstep" ? transfer::info_field(info, "cluster_id") : View();
  if (!is_standby() && transfer::info_field(info, "cluster_enabled") == "1")
    fail("{} is in cluster mode. Give --to a server that is not", address());
  const uint32_t behaviour =
      std::clamp<int64_t>(parse_integer(transfer::info_field(info, "behaviour_version")).value_or(0), 0, UINT32_MAX);
  may_admit_ = is_standby() && has_feature(behaviour, Feature::kAdmittedTransactions);
  if (reverse_key() == key_)
    fail("{} is a node of the cluster that is being exported. Give --to another server", address());
  const uint64_t history = is_standby() ? 0 : history_in(info);
  if (!is_import_source_) {
    history_ = history;
    return true;
  }
  if (history != history_ && !is_standby()) {
    const std::optional<Bytes> found = watch();  // which fails while the server loads its data
    if (!found) return false;
    if (!found->starts_with(fmt::format("{:016x}.", run_id_))) fail_for_other_bookmark();
    throw Restarted();
  }
  const auto marked = exchange(import_source_requests(), 2);
  if (!marked) return false;
  if (is_error(marked->back())) fail("{} refused import mode: {}", address(), quoted(parse(marked->back()).text));
  return true;
}

std::optional<std::vector<Bytes>> Target::exchange(View requests, size_t count) {
  if (!client_ && !connect()) return std::nullopt;
  const Instant start = errand_.now();
  client_->send(requests);
  std::vector<Bytes> replies;
  while (replies.size() < count) {
    Result<Bytes> reply = client_->receive();
    if (!reply.ok() && errand_.now() - start > node_silence_max_)  // a large command may take so long on a slow link
      node_silence_max_ = std::min(kPatience, 2 * node_silence_max_);
    if (!reply.ok()) return reconnect(reply.status());
    if (is_import_source_ && is_mode_off(*reply))
      fail(
          "the import mode of {} has been turned off, by an operator, by a flush, or since another export has taken "
          "over and ended. "
          "Unless the application has moved there, run this again",
          address());
    if (transfer::is_passing(*reply))
      return reconnect(failure("{} answers {}", address(), quoted(parse(*reply).text)), *reply);
    replies.push_back(*std::move(reply));
  }
  round_trip_ = std::min<Duration>(round_trip_, errand_.now() - start);
  return replies;
}

std::nullopt_t Target::reconnect(const Status& cause, View reply) {
  const bool has_been_reached = transactions_ > 0 || reply.starts_with("-MOVED ");
  if (!has_been_reached && current_ + 1 == destination_.nodes.size()) transfer::must(cause);
  if (!failing_since_) log_warning("{}; trying again", message_of(cause));
  failing_since_ = failing_since_.value_or(errand_.now());
  if (errand_.now() - *failing_since_ > kPatience) {
    // A write that reaches the work limit after its deadline gets only INDOUBT.
    fail("{}{}", message_of(cause),
         is_committing_ ? ". A large write may be past its work limit: raise work-limit-units or --memory there" : "");
  }
  disconnect();
  current_ = destination_.node_after(current_, reply);
  errand_.sleep(100ms);
  return std::nullopt;
}

}  // namespace lockstep::follow
