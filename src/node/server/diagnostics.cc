#include "node/server/diagnostics.h"

#include <absl/strings/ascii.h>

#include "node/commands/arguments.h"
#include "node/server/clients.h"

namespace lockstep::server {
namespace {

constexpr size_t kSlowWordsMax = 32;
constexpr size_t kSlowWordBytes = 128;
constexpr size_t kMonitorLineBytes = 64 * kKiB;

Bytes abridged(View kept, size_t whole_bytes) {
  return kept.size() == whole_bytes ? Bytes(kept)
                                    : fmt::format("{}... ({} more bytes)", kept, whole_bytes - kept.size());
}

Bytes more_arguments(size_t count) { return fmt::format("... ({} more arguments)", count); }

std::vector<Bytes> words_of(resp::Args args) {
  const size_t shown = args.size() > kSlowWordsMax ? kSlowWordsMax - 1 : args.size();
  std::vector<Bytes> words;
  for (const View arg : args.first(shown)) words.push_back(abridged(arg.substr(0, kSlowWordBytes), arg.size()));
  if (shown < args.size()) words.push_back(more_arguments(args.size() - shown));
  return words;
}

void append_quoted(Bytes& line, View word) {
  line += " \"";
  for (const char character : word.substr(0, kMonitorLineBytes)) {
    if (const size_t known = View("\\\"\n\r\t\a\b").find(character); known != View::npos) {
      line.append(1, '\\').append(1, View("\\\"nrtab")[known]);
    } else if (absl::ascii_isprint(character)) {
      line += character;
    } else {
      line += fmt::format("\\x{:02x}", static_cast<uint8_t>(character));
    }
  }
  line += word.size() > kMonitorLineBytes ? "...\"" : "\"";
}

void slowlog_get(Call& call) {
  if (call.args.size() > 3) refuse(commands::wrong_arity(call.command->name));
  const int64_t wanted =
      call.args.size() == 2
          ? 10
          : commands::to_integer_in(call.args[2], -1, INT64_MAX, "ERR count should be greater than or equal to -1");
  const auto& log = call.clients.diagnostics.slow_log;
  const size_t count = std::min<size_t>(wanted, log.size());
  resp::Reply reply = call.reply();
  reply.array(count);
  for (size_t i = 0; i < count; ++i) {
    const Diagnostics::SlowEntry& entry = log[i];
    reply.array(6);
    for (const int64_t number : {entry.id, entry.unix_seconds, entry.duration.count()}) reply.integer(number);
    reply.array(entry.words.size());
    for (const Bytes& word : entry.words) reply.bulk(word);
    reply.bulk(entry.address);
    reply.bulk(entry.client_name);
  }
}

void slowlog_length(Call& call) { call.reply().integer(std::ssize(call.clients.diagnostics.slow_log)); }

void slowlog_reset(Call& call) {
  call.clients.diagnostics.slow_log.clear();
  call.reply().ok();
}

Flow monitor(Call& call) {
  call.clients.diagnostics.set_monitoring(call.connection, true);
  call.reply().ok();
  return Flow::kDone;
}

}  // namespace

Brief::Brief(const machine::Request& request, bool whole) {
  if (request.transaction || request.steps.empty()) {
    name_ = request.transaction ? "exec" : "";
    return;
  }
  const auto& [command, args] = request.steps.front();
  name_ = command->name.substr(0, command->name.find('|'));
  if (whole) whole_ = std::make_unique<std::vector<Bytes>>(words_of(args));
  arguments_ = args.size() - 1;
  if (arguments_ == 0) return;
  first_bytes_ = args[1].size();
  args[1].copy(first_.data(), first_.size());
}

std::vector<Bytes> Brief::words() const {
  if (whole_) return *whole_;
  if (name_.empty()) return {};
  std::vector<Bytes> words{Bytes(name_)};
  if (arguments_ > 0)
    words.push_back(abridged({first_.data(), std::min<size_t>(first_bytes_, first_.size())}, first_bytes_));
  if (arguments_ > 1) words.push_back(more_arguments(arguments_ - 1));
  return words;
}

Duration Diagnostics::note_applied(const Connection& connection, const InFlight& request,
                                   const machine::Outcome& outcome) {
  Batch& batch = connection.thread().applied_batch;
  if (!batch.time || *batch.time < stall_ended_at_.get()) batch.time = loop_.now();
  const Duration duration = std::max(*batch.time, request.arrival) - request.arrival;
  if (outcome.blocked) return duration;
  connection.thread().own(*request.tally).add_time(duration, 1);
  note_spike(kLoggedEvent, duration);
  if (!is_slow(duration)) return duration;
  std::unique_lock lock(mutex_);
  if (!slow_log.empty() && outcome.version != 0 && slow_log.front().stalled_at == outcome.version) {
    slow_log.front().address = connection.socket().peer_address();
    slow_log.front().client_name = connection.session().name;
  } else if (!batch.noted &&
             is_slow(*batch.time - std::min(*batch.time, std::max(request.arrival, stall_ended_at_.get())))) {
    lock.unlock();
    batch.noted = settings.slower_than_us > 0;
    add_slow(duration, request.brief.words(), connection.socket().peer_address(), connection.session().name);
  }
  return duration;
}

void Diagnostics::note_stall(View node, const machine::Request& request, const machine::Outcome& outcome,
                             Duration length) {
  stall_ended_at_ = loop_.now();
  if (!outcome.bounced) add_slow(length, Brief(request, true).words(), Bytes(node), {}, outcome.version);
}

void Diagnostics::note_read(const Connection& connection, const machine::Request& request, Duration duration) {
  note_local(connection, duration, [&] { return Brief(request, true).words(); });
}

void Diagnostics::Stopwatch::note_call(const Call& call, bool secret) {
  diagnostics_.note_local(call.connection, elapsed(),
                          [&] { return words_of(secret ? call.args.first(1) : call.args); });
}

Duration Diagnostics::Stopwatch::elapsed() {
  const Duration duration = diagnostics_.loop_.now() - started_;
  tally_.add_time(duration + waited_, weight_);
  return duration;
}

void Diagnostics::note_local(const Connection& connection, Duration duration, Visitor<std::vector<Bytes>()> words) {
  note_spike(kLocalEvent, duration);
  if (is_slow(duration)) add_slow(duration, words(), connection.socket().peer_address(), connection.session().name);
}

void Diagnostics::note_spike(View event, Duration duration) {
  if (settings.latency_threshold_ms > 0 && duration / 1ms >= settings.latency_threshold_ms) {
    const std::lock_guard lock(mutex_);
    Spikes& record = spikes[event];
    const int64_t second = loop_.wall_ms() / 1000;
    if (record.samples.empty() || record.samples.back().first != second) record.samples.emplace_back(second, 0);
    if (record.samples.size() > kSamplesMax) record.samples.pop_front();
    record.samples.back().second = std::max(record.samples.back().second, duration / 1ms);
    record.worst_ms = std::max(record.worst_ms, duration / 1ms);
  }
}

void Diagnostics::add_slow(Duration duration, std::vector<Bytes> words, Bytes address, Bytes client_name,
                           keyspace::Version stalled_at) {
  if (words.empty()) return;
  const std::lock_guard lock(mutex_);
  slow_log.push_front({slow_count_++, loop_.wall_ms() / 1000, duration, std::move(words), std::move(address),
                       std::move(client_name), stalled_at});
  while (std::ssize(slow_log) > settings.slow_entries) slow_log.pop_back();
}

void Diagnostics::set_monitoring(Connection& connection, bool on) {
  connection.session().monitoring = on;
  if (on) {
    connection.clients().threads.fetch_all();
    monitors_.emplace(connection.session().id, &connection);
  } else {
    monitors_.erase(connection.session().id);
  }
  monitored_ = !monitors_.empty();
}

void Diagnostics::show(const Call& call, bool secret) {
  // A prefix is not shown by itself: the command that it wraps is.
  if (call.command->has(commands::kAdmin) || call.command->has(commands::kUnsupported) ||
      call.command->name == "strict" || call.command->name == "once")
    return;
  show_line(call.connection, call.session.database, call.connection.socket().peer_address(), call.args, secret);
}

void Diagnostics::show(const Connection& connection, const commands::ScriptTrace& trace) {
  for (const commands::ScriptTrace::Entry& entry : trace.entries()) {
    show_line(connection, entry.database, "lua", std::vector<View>(entry.args.begin(), entry.args.end()), false);
  }
}

void Diagnostics::show_line(const Connection& sender, int database, View origin, resp::Args args, bool secret) {
  const UnixMs now = loop_.wall_ms();
  Bytes line = fmt::format("+{}.{:03}000 [{} {}]", now / 1000, now % 1000, database, origin);
  for (const View& arg : args) {
    if (line.size() < kMonitorLineBytes) append_quoted(line, secret && &arg != args.data() ? "(redacted)" : arg);
  }
  line += "\r\n";
  for (const auto& [id, monitor] : monitors_) {
    if (monitor != &sender) monitor->push(line);
  }
}

std::vector<Handler> diagnostic_handlers() {
  return {{"slowlog|get", slowlog_get},
          {"slowlog|len", slowlog_length},
          {"slowlog|reset", slowlog_reset},
          {"monitor", monitor}};
}

}  // namespace lockstep::server
