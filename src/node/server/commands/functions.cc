#include "node/server/commands/functions.h"

#include "common/base/hash.h"
#include "node/script/program.h"
#include "node/server/clients.h"

namespace lockstep::server {
namespace {

constexpr Duration kCopiesExpectedFor = 10s;  // some libraries go through the nodes one by one
constexpr size_t kRecentMax = 1024;

Flow change_functions(Call& call) {
  Clients& clients = call.clients;
  const bool cluster_mode_in_use = !clients.slot_map.deal().hands.empty();
  if (!call.connection.has_job() && (call.once || !cluster_mode_in_use)) return call.pass_on();
  call.connection.job<Job>();

  FunctionChange change{hash64(call.command->name)};
  for (const View argument : call.args.subspan(2)) change.request = hash64(argument, change.request);
  const Bytes note = serialize(Note(change));
  const machine::Step step{call.command, call.args};
  machine::Request request = call.request({&step, 1});
  request.note = note;
  const std::optional<Answer> answer = call.connection.ask(request, call.intent(true));
  if (!answer) return Flow::kLater;
  const bool found_done = answer->reply.starts_with("-ERR Library ");  // "not found", or "already exists"
  if (!found_done || !clients.function_changes.take_copy_of(change, clients.loop.now())) return call.forward(*answer);
  if (call.command->name == "function|load") {
    call.reply().bulk(script::Header::parse(script::Kind::kLibrary, call.args.back()).library);
  } else {
    call.reply().ok();
  }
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
