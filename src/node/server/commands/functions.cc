#include "node/server/commands/functions.h"

#include "common/base/hash.h"
#include "node/rdb/reader.h"
#include "node/resp/reply_parser.h"
#include "node/script/program.h"
#include "node/server/clients.h"

namespace lockstep::server {
namespace {

constexpr Duration kCopiesExpectedFor = 10s;  // some libraries go through the nodes one by one
constexpr size_t kRecentMax = 1024;

// The sources in what FUNCTION DUMP gives.
std::optional<std::set<Bytes>> libraries_in(View payload, size_t bytes_max) {
  const std::optional<View> contents = rdb::payload_contents(payload);
  if (!contents) return std::nullopt;
  std::set<Bytes> sources;
  try {
    for (rdb::Input in(*contents, bytes_max); in.left() > 0;) {
      if (in.fixed<rdb::Code>() != rdb::Code::kLibrary) return std::nullopt;
      Bytes source;
      sources.emplace(in.string(source));
    }
  } catch (const rdb::Malformed&) {
    return std::nullopt;
  }
  return sources;
}

bool loads(const Call& call) { return call.command->name == "function|load"; }

// Whether the libraries that this LOAD or RESTORE brings are stored just so.
bool is_stored(const Call& call, View dump_reply) {
  resp::Token dump;
  resp::next_token(dump_reply, dump);
  const size_t bytes_max = call.clients.options.request_limits.bytes;
  const auto stored = libraries_in(dump.text, bytes_max);
  const auto wanted = loads(call) ? std::set{Bytes(call.args.back())} : libraries_in(call.args[2], bytes_max);
  return stored && wanted && std::ranges::includes(*stored, *wanted);
}

struct ChangeJob final : Job {
  std::optional<Answer> failure;  // of a copy, which may yet prove to have found its work done
};

// Another change may have come between the first copy and this one.
Flow confirm_copy(Call& call, const Answer& failure) {
  static constexpr std::array<View, 2> kDump{"function", "dump"};
  const machine::Step step{commands::lookup(kDump), kDump};
  const std::optional<Answer> dump = call.connection.ask(call.request({&step, 1}), {});
  if (!dump) return Flow::kLater;
  if (dump->failed() || !is_stored(call, dump->reply)) return call.forward(failure);
  if (loads(call)) {
    call.reply().bulk(script::Header::parse(script::Kind::kLibrary, call.args.back()).library);
  } else {
    call.reply().ok();
  }
  return Flow::kDone;
}

Flow change_functions(Call& call) {
  Clients& clients = call.clients;
  const bool cluster_mode_in_use = !clients.slot_map.deal().hands.empty();
  if (!call.connection.has_job() && (call.once || !cluster_mode_in_use)) return call.pass_on();
  std::optional<Answer>& failure = call.connection.job<ChangeJob>().failure;
  if (failure) return confirm_copy(call, *failure);

  FunctionChange change{hash64(call.command->name)};
  for (const View argument : call.args.subspan(2)) change.request = hash64(argument, change.request);
  const Bytes note = serialize(Note(change));
  const machine::Step step{call.command, call.args};
  machine::Request request = call.request({&step, 1});
  request.note = note;
  std::optional<Answer> answer = call.connection.ask(request, call.intent(true));
  if (!answer) return Flow::kLater;
  const bool found_done = answer->reply.starts_with("-ERR Library ");  // "not found", or "already exists"
  if (!found_done || !clients.function_changes.take_copy_of(change, clients.loop.now())) return call.forward(*answer);
  if (call.command->name != "function|delete") return confirm_copy(call, failure.emplace(*std::move(answer)));
  call.reply().ok();  // the library is not there, as was asked
  return Flow::kDone;
}

}  // namespace

void FunctionChanges::on_succeeded_elsewhere(const FunctionChange& change, Instant now) {
  recent_.emplace_back(change.request, now);
  if (recent_.size() > kRecentMax) recent_.pop_front();
}

bool FunctionChanges::take_copy_of(const FunctionChange& change, Instant now) {
  return std::erase_if(recent_, [&](const auto& recent) {
           return recent.first == change.request && now - recent.second < kCopiesExpectedFor;
         }) > 0;
}

std::vector<Handler> function_handlers() {
  return {{"function|load", change_functions, kEager | kTakesOnce},
          {"function|delete", change_functions, kEager | kTakesOnce},
          {"function|restore", change_functions, kEager | kTakesOnce}};
}

}  // namespace lockstep::server
