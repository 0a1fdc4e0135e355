#include "node/server/routes.h"

#include "common/base/check.h"
#include "node/commands/arguments.h"
#include "node/machine/run/plain_runner.h"
#include "node/resp/reply_parser.h"
#include "node/server/clients.h"

namespace lockstep::server {
namespace {

void run_help(Call& call) {
  resp::Reply reply = call.reply();
  commands::reply_help(reply, call.command->name.substr(0, call.command->name.find('|')));
}

Handler usual_handler(const commands::Command& command) {
  if (command.has(commands::kUnsupported)) return {command.name, run_unsupported};
  if (command.has(commands::kLocal) && command.name.ends_with("|help")) return {command.name, run_help};
  if (command.has(commands::kBlocking) && !command.has(commands::kLocal))
    return {command.name, run_blocking, kEager | kTakesOnce};
  return {};
}

Reach reach_of(const commands::Command& command, const Handler& handler) {
  const auto is_among = [&](std::initializer_list<View> names) {
    const View container = command.name.substr(0, command.name.find('|'));
    return std::ranges::any_of(names, [&](View name) { return name == command.name || name == container; });
  };
  if (!handler.exists() ||
      is_among({"ping", "echo", "select", "strict", "once", "multi", "exec", "discard", "watch", "unwatch"}))
    return Reach::kData;
  const bool sees_all = is_among({"config", "slowlog", "latency", "client|list", "client|kill"});
  return sees_all ? Reach::kAllThreads : Reach::kLoop;
}

}  // namespace

View Call::rules_for(std::span<const machine::Step> steps) const {
  const auto needs_them = [](const machine::Step& step) { return reaches_beyond_arguments(*step.command); };
  if (session.rules == nullptr || std::ranges::none_of(steps, needs_them)) return {};
  return session.rules->text();
}

View Call::logged_user() const {
  constexpr size_t kNameBytesMax = 128;
  if (!clients.users.required() || !has_feature(connection.thread().behaviour(), Feature::kUsersLogged)) return {};
  return View(session.user).substr(0, kNameBytesMax);
}

void Call::run(void (*handler)(Call&), size_t held_bytes) {
  constexpr size_t kRoomLeast = 64 * kKiB;  // INFO is wanted most when memory is short
  const Budget& budget = clients.memory.budget();
  const size_t room =
      std::max(kRoomLeast, std::min(budget.total() / 2, budget.total() - std::min(budget.total(), budget.used())));
  reply_weight_max = room - std::min(room, held_bytes) + Budget::kLeastBytes + 2 * Transaction::weight_of(args);
  const std::optional<ClientThreads::Hold> hold = clients.threads.hold_for(*command);
  const size_t start = out().size();
  try {
    handler(*this);
    if (out().size() - start <= reply_weight_max) return;  // a copy of a writer weighs for itself
  } catch (const resp::Reply::TooHeavy&) {                 // NOLINT(bugprone-empty-catch)
  }
  out().resize(start);
  if (inside == nullptr) out().shrink_to_fit();
  refuse(fmt::format("ERR the reply is too large: {}", kNoMemory));
}

bool Call::more_has_arrived() const {
  Bytes request;
  resp::encode_request(args, request);
  return connection.input_bytes() > request.size();
}

void run_unsupported(Call& call) {
  refuse(fmt::format("ERR '{}' is not supported. {}", call.command->name, call.command->summary));
}

void Routes::each_tally(Visitor<void(const commands::Command&, Tally&)> visit) {
  for (const commands::Family& family : commands::families()) {
    for (const commands::Command& command : family.commands) visit(command, of(command).tally);
  }
}

Routes::Routes() {
  for (const commands::Family& family : commands::families()) tallies_.resize(tallies_.size() + family.commands.size());
  for (const commands::Family& family : commands::families()) {
    for (const commands::Command& command : family.commands)
      routes_.emplace(&command, Route{.tally = tallies_[routes_.size()], .handler = usual_handler(command)});
  }
  for (const auto list :
       {client_handlers, cluster_handlers, command_handlers, config_handlers, diagnostic_handlers, hot_key_handlers,
        info_handlers, latency_handlers, login_handlers, pause_handlers, position_handlers, prefix_handlers,
        pubsub_handlers, sentinel_handlers, sync_handlers, tracking_handlers, transaction_handlers, wait_handlers}) {
    for (const Handler& handler : list()) routes_.at(commands::find_command(handler.name)).handler = handler;
  }
  for (auto& [command, route] : routes_) {
    CHECK(!command->has(commands::kLocal) || route.handler.exists());
    route.reach = reach_of(*command, route.handler);
    route.is_plain_read =
        !route.handler.exists() && machine::is_plain_read(*command) && !command->has(commands::kSince6);
  }
}

}  // namespace lockstep::server
