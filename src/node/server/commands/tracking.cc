#include "node/commands/arguments.h"
#include "node/server/clients.h"
#include "node/server/commands/info.h"

namespace lockstep::server {
namespace {

using commands::is_word;
using Mode = Tracker::Mode;

struct Wish {
  Mode mode = Mode::kAll;
  uint64_t redirect = 0;
  bool ignores_own_writes = false;
  std::vector<View> prefixes;

  void choose(Mode chosen) {
    if (mode != Mode::kAll && mode != chosen) {
      refuse(mode == Mode::kBroadcast || chosen == Mode::kBroadcast
                 ? "ERR OPTIN and OPTOUT are not compatible with BCAST"
                 : "ERR You can't use both OPTIN and OPTOUT");
    }
    mode = chosen;
  }
};

Wish parse_wish(Call& call) {
  Wish wish;
  for (commands::Options options(call.args, 3); options.more();) {
    if (options.take("redirect", 1)) {
      if (wish.redirect != 0) refuse("ERR A client can only redirect to a single other client");
      wish.redirect = commands::to_integer(options.next());
      if (call.clients.find(wish.redirect) == nullptr) refuse("ERR The client ID you want redirect to does not exist");
    } else if (options.take("prefix", 1)) {
      wish.prefixes.push_back(options.next());
    } else if (options.take("noloop")) {
      wish.ignores_own_writes = true;
    } else if (options.take("bcast")) {
      wish.choose(Mode::kBroadcast);
    } else if (options.take("optin")) {
      wish.choose(Mode::kOptIn);
    } else if (options.take("optout")) {
      wish.choose(Mode::kOptOut);
    } else {
      refuse(commands::kSyntaxError);
    }
  }
  return wish;
}

void check_prefixes(const std::vector<View>& added, const Tracker::Client* client) {
  std::vector<View> others;
  if (client != nullptr) others.assign(client->prefixes.begin(), client->prefixes.end());
  others.insert(others.end(), added.rbegin(), added.rend());
  for (const View prefix : added) {
    others.pop_back();
    for (const View other : others) {
      if (!prefix.starts_with(other) && !other.starts_with(prefix)) continue;
      refuse(fmt::format(
          "ERR Prefix '{:.128}' overlaps with another prefix '{:.128}'. Prefixes for a single client must not overlap.",
          prefix, other));
    }
  }
}

void tracking(Call& call) {
  Tracker& tracker = call.clients.tracker;
  Wish wish = parse_wish(call);
  if (is_word(call.args[2], "off")) {
    tracker.stop(call.connection);
    return call.reply().ok();
  }
  if (!is_word(call.args[2], "on")) refuse(commands::kSyntaxError);
  if (wish.mode != Mode::kBroadcast && !wish.prefixes.empty())
    refuse("ERR PREFIX option requires BCAST mode to be enabled");
  if (!tracker.has_room_for_prefixes(wish.prefixes)) refuse("ERR this node tracks too many prefixes; use another node");
  const Tracker::Client* before = tracker.find(call.session.id);
  if (before != nullptr && before->mode != wish.mode &&
      (before->mode == Mode::kBroadcast || wish.mode == Mode::kBroadcast ||
       (before->mode != Mode::kAll && wish.mode != Mode::kAll))) {
    refuse(
        "ERR You can't switch BCAST, OPTIN or OPTOUT mode before disabling tracking for this client, and then "
        "re-enabling it with a different mode.");
  }
  check_prefixes(wish.prefixes, before);

  Tracker::Client& client = tracker.start(call.connection);
  client.mode = wish.mode;
  client.redirect = wish.redirect;
  client.redirect_broken = false;
  client.ignores_own_writes = wish.ignores_own_writes;
  if (wish.mode == Mode::kBroadcast && wish.prefixes.empty()) wish.prefixes.emplace_back();
  for (const View prefix : wish.prefixes) tracker.add_prefix(call.session.id, prefix);
  call.reply().ok();
}

void caching(Call& call) {
  Tracker::Client* client = call.clients.tracker.find(call.session.id);
  if (client == nullptr)
    refuse(
        "ERR CLIENT CACHING can be called only when the client is in tracking mode with OPTIN or OPTOUT mode enabled");
  const bool yes = is_word(call.args[2], "yes");
  if (!yes && !is_word(call.args[2], "no")) refuse(commands::kSyntaxError);
  if (client->mode != (yes ? Mode::kOptIn : Mode::kOptOut)) {
    refuse(fmt::format("ERR CLIENT CACHING {} is only valid when tracking is enabled in {} mode.", yes ? "YES" : "NO",
                       yes ? "OPTIN" : "OPTOUT"));
  }
  client->exception = true;
  call.reply().ok();
}

int64_t redirect_of(const Tracker::Client* client) {
  return client == nullptr ? -1 : static_cast<int64_t>(client->redirect);
}

void get_redirect(Call& call) { call.reply().integer(redirect_of(call.clients.tracker.find(call.session.id))); }

std::vector<View> flags_of(const Tracker::Client* client) {
  if (client == nullptr) return {"off"};
  std::vector<View> flags{"on"};
  if (client->mode != Mode::kAll)
    flags.emplace_back(client->mode == Mode::kBroadcast ? "bcast" : client->mode == Mode::kOptIn ? "optin" : "optout");
  if (client->exception) flags.emplace_back(client->mode == Mode::kOptIn ? "caching-yes" : "caching-no");
  if (client->ignores_own_writes) flags.emplace_back("noloop");
  if (client->redirect_broken) flags.emplace_back("broken_redirect");
  return flags;
}

void tracking_info(Call& call) {
  const Tracker::Client* client = call.clients.tracker.find(call.session.id);
  const std::vector<View> flags = flags_of(client);
  resp::Reply reply = call.reply();
  Fields fields(reply, 3);
  fields.named("flags").set(flags.size());
  for (const View flag : flags) reply.bulk(flag);
  fields.integer("redirect", redirect_of(client))
      .named("prefixes")
      .array(client == nullptr ? 0 : client->prefixes.size());
  if (client == nullptr) return;
  for (const Bytes& prefix : client->prefixes) reply.bulk(prefix);
}

}  // namespace

std::vector<Handler> tracking_handlers() {
  return {{"client|tracking", tracking},
          {"client|caching", caching, kEager},
          {"client|getredir", get_redirect},
          {"client|trackinginfo", tracking_info}};
}

}  // namespace lockstep::server
