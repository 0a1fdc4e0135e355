// LATENCY: the delays above a threshold, and how long each command takes.
#include "node/commands/arguments.h"
#include "node/server/clients.h"
#include "node/server/commands/info.h"

namespace lockstep::server {
namespace {

void latency_latest(Call& call) {
  const auto& spikes = call.clients.diagnostics.spikes;
  resp::Reply reply = call.reply();
  reply.array(spikes.size());
  for (const auto& [event, record] : spikes) {
    reply.array(4);
    reply.bulk(event);
    for (const int64_t number : {record.samples.back().first, record.samples.back().second, record.worst_ms})
      reply.integer(number);
  }
}

void latency_history(Call& call) {
  const auto& spikes = call.clients.diagnostics.spikes;
  const auto found = spikes.find(call.args[2]);
  resp::Reply reply = call.reply();
  if (found == spikes.end()) return reply.array(0);
  reply.array(found->second.samples.size());
  for (const auto& [second, worst_ms] : found->second.samples) {
    reply.array(2);
    reply.integer(second);
    reply.integer(worst_ms);
  }
}

void latency_reset(Call& call) {
  const auto named = [&](const auto& entry) {
    return call.args.size() == 2 || std::ranges::count(call.args.subspan(2), entry.first) > 0;
  };
  call.reply().integer(static_cast<int64_t>(std::erase_if(call.clients.diagnostics.spikes, named)));
}

void write_histogram(resp::Reply& reply, const Tally& tally) {
  Fields(reply, 2).integer("calls", tally.timed).named("histogram_usec");
  reply.map(Tally::kBuckets - std::ranges::count(tally.buckets, 0));
  uint64_t so_far = 0;
  for (size_t bucket = 0; bucket < Tally::kBuckets; ++bucket) {
    if (tally.buckets[bucket] == 0) continue;
    so_far += tally.buckets[bucket];
    reply.integer(static_cast<int64_t>(Tally::bound_us(bucket)));
    reply.integer(static_cast<int64_t>(so_far));
  }
}

void latency_histogram(Call& call) {
  std::map<View, const Tally*> found;
  const auto add = [&](const commands::Command& command, const Tally& tally) {
    if (tally.timed > 0) found.emplace(command.name, &tally);
  };
  Routes& routes = call.clients.routes;
  if (call.args.size() == 2) routes.each_tally(add);
  for (const View name : call.args.subspan(2)) {
    if (const commands::Command* command = commands::find_command(name)) add(*command, routes.of(*command).tally);
    for (const commands::Command* part : commands::subcommands(name)) add(*part, routes.of(*part).tally);
  }
  resp::Reply reply = call.reply();
  reply.map(found.size());
  for (const auto& [name, tally] : found) {
    reply.bulk(name);
    write_histogram(reply, *tally);
  }
}

void latency_doctor(Call& call) {
  const Diagnostics& diagnostics = call.clients.diagnostics;
  const int64_t threshold_ms = diagnostics.settings.latency_threshold_ms;
  Bytes text = threshold_ms == 0 ? "Delays are not being recorded: CONFIG SET latency-monitor-threshold <ms>.\n"
                                 : fmt::format("Delays of {} ms or more are being recorded.\n", threshold_ms);
  for (const auto& [event, record] : diagnostics.spikes) {
    text += fmt::format("{}: in {} different seconds, the latest {} ms, the worst {} ms. {}\n", event,
                        record.samples.size(), record.samples.back().second, record.worst_ms,
                        event == Diagnostics::kLoggedEvent
                            ? "These waited for the log: see `lockstep status`, and apply_wait_us in INFO."
                            : "These kept this node busy: SLOWLOG GET names them.");
  }
  call.reply().verbatim(text);
}

}  // namespace

std::vector<Handler> latency_handlers() {
  return {{"latency|latest", latency_latest},
          {"latency|history", latency_history},
          {"latency|reset", latency_reset},
          {"latency|histogram", latency_histogram},
          {"latency|doctor", latency_doctor}};
}

}  // namespace lockstep::server
