#include "node/server/pubsub/tracker.h"

#include "node/server/routes.h"

namespace lockstep::server {
namespace {

constexpr Duration kExpiryLagMax = 1s;
constexpr size_t kEntryBytes = 128;
constexpr size_t kIdBytes = 48;
constexpr size_t kPrefixBytesMax = 256 * kKiB;  // every write is compared with every prefix

size_t cost_of_prefix(View prefix) { return kEntryBytes + 2 * prefix.size(); }

bool changes_a_key(const keyspace::Event& event) {
  return (event.kind & (keyspace::kMessage | keyspace::kShardMessage | keyspace::kDatabase)) == 0;
}

}  // namespace

Tracker::Tracker(io::Loop& loop, size_t bytes_max, Find find)
    : find_(std::move(find)),
      gathered_(loop, bytes_max / 4, [this](View prefix, auto changes) { broadcast(prefix, changes); }),
      bytes_max_(bytes_max) {}

Tracker::Client* Tracker::find(uint64_t id) {
  const auto found = clients_.find(id);
  return found == clients_.end() ? nullptr : &found->second;
}

Tracker::Client* Tracker::reader(uint64_t id) {
  Client* client = find(id);
  return client != nullptr && client->mode != Mode::kBroadcast ? client : nullptr;
}

Tracker::Client& Tracker::start(Connection& connection) {
  connection.session().tracking = true;
  serving_ = true;  // so that the next look decides
  return clients_.try_emplace(connection.session().id, Client{&connection}).first->second;
}

void Tracker::stop(Connection& connection) {
  if (!std::exchange(connection.session().tracking, false)) return;
  const auto client = clients_.extract(connection.session().id);
  for (const Bytes& prefix : client.mapped().prefixes) {
    prefix_bytes_ -= cost_of_prefix(prefix);
    listeners_[prefix].erase(client.key());
    if (listeners_[prefix].empty()) listeners_.erase(prefix);
  }
  if (clients_.empty()) invalidate_all();
}

bool Tracker::has_room_for_prefixes(resp::Args prefixes) const {
  size_t bytes = prefix_bytes_;
  for (const View prefix : prefixes) bytes += cost_of_prefix(prefix);
  return bytes <= kPrefixBytesMax;
}

void Tracker::add_prefix(uint64_t id, View prefix) {
  if (!clients_.at(id).prefixes.emplace(prefix).second) return;
  listeners_[Bytes(prefix)].insert(id);
  prefix_bytes_ += cost_of_prefix(prefix);
}

bool Tracker::caches(uint64_t id) const {
  const Client& client = clients_.at(id);
  return client.mode == Mode::kAll || client.mode == Mode::kBroadcast ||
         client.exception == (client.mode == Mode::kOptIn);
}

std::vector<Bytes> Tracker::keys_of(const machine::Request& request) {
  std::vector<Bytes> keys;
  for (const auto& [command, args] : request.steps) {
    if (command->has(commands::kWrite) || runs_script(*command)) continue;  // a script's trace will tell
    commands::for_each_key(*command, args, [&keys, all = args](size_t index) { keys.emplace_back(all[index]); });
  }
  return keys;
}

void Tracker::remember(uint64_t id, const std::vector<Bytes>& keys) {
  if (reader(id) == nullptr) return;
  for (const Bytes& key : keys) {
    const auto [entry, added] = readers_.try_emplace(key);
    key_bytes_ += added ? kEntryBytes + key.size() : 0;
    items_ += entry->second.insert(id).second ? 1 : 0;
    make_room();
  }
}

// The script's own changes were announced before its reads are known, so those are made up for here.
void Tracker::remember(uint64_t id, const commands::ScriptTrace& trace, std::span<const Bytes> read_by_steps) {
  Client* client = reader(id);
  if (client == nullptr) return;
  if (!trace.complete()) return tell(*client, {});
  std::set<View> read(read_by_steps.begin(), read_by_steps.end());
  for (const commands::ScriptTrace::Entry& entry : trace.entries()) {
    const std::vector<View> args(entry.args.begin(), entry.args.end());
    commands::for_each_key(*entry.command, args, [&](size_t index) {
      if (!entry.command->has(commands::kWrite)) {
        read.insert(args[index]);
      } else if (read.erase(args[index]) > 0 && !client->ignores_own_writes) {
        tell(*client, {&args[index], 1});
      }
    });
  }
  remember(id, std::vector<Bytes>(read.begin(), read.end()));
}

// The table cannot tell of a transaction's own changes: an earlier write may take the key out of it meanwhile.
TrackedKeys Tracker::on_submit(uint64_t id, const machine::Request& request) {
  TrackedKeys keys{keys_of(request)};
  std::set<View> read;
  bool follows_script = false;
  for (const machine::Step& step : request.steps) {
    const bool is_script = runs_script(*step.command);
    follows_script = follows_script || is_script;
    if (is_script || request.steps.size() == 1) continue;
    commands::for_each_key(*step.command, step.args, [&](size_t index) {
      if (!step.command->has(commands::kWrite)) {
        read.insert(step.args[index]);
      } else if (follows_script || read.contains(step.args[index])) {
        keys.rewritten.emplace(step.args[index]);
      }
    });
  }
  std::vector<Bytes> others = keys.read;
  std::erase_if(others, [&](const Bytes& key) { return keys.rewritten.contains(key); });
  remember(id, others);
  return keys;
}

void Tracker::on_reply(uint64_t id, const TrackedKeys& keys) {
  remember(id, keys.read);
  Client* client = find(id);
  if (client == nullptr || client->ignores_own_writes) return;
  for (const View key : keys.rewritten) {
    if (const auto entry = readers_.find(key); entry != readers_.end() && entry->second.contains(id)) {
      tell(*client, {&key, 1});
    }
  }
}

void Tracker::set_keys_max(int64_t keys) {
  keys_max_ = keys;
  make_room();
}

void Tracker::make_room() {
  while (key_bytes_ + items_ * kIdBytes > bytes_max_ || (keys_max_ > 0 && std::ssize(readers_) > keys_max_)) {
    const auto next = readers_.upper_bound(last_evicted_);
    const auto victim = next == readers_.end() ? readers_.begin() : next;
    last_evicted_ = victim->first;
    invalidate(victim, 0);
  }
}

void Tracker::on_events(std::span<const keyspace::Event> events) {
  if (std::ranges::count(events, keyspace::kDatabase, &keyspace::Event::kind) > 0) invalidate_all();
  for (const keyspace::Event& event : events) {
    if (!changes_a_key(event)) continue;
    if (const auto key = readers_.find(event.subject); key != readers_.end()) invalidate(key, author_);
  }
  gather(events);
  if (events.empty() || !events.back().more_parts) author_ = 0;
}

void Tracker::set_serving(bool serving) {
  if (std::exchange(serving_, serving) && !serving) invalidate_all();
}

void Tracker::on_expiry_lag(Duration lag, Instant now) {
  lag_ = std::min(lag, lag_ + (now - std::exchange(lag_seen_at_, now)));  // a deadline may be past when it is set
  if (lag_ < kExpiryLagMax || now < cleared_for_lag_at_ + kExpiryLagMax) return;
  cleared_for_lag_at_ = now;
  invalidate_all();
}

void Tracker::invalidate(Table::iterator key, uint64_t author) {
  const auto entry = readers_.extract(key);
  key_bytes_ -= kEntryBytes + entry.key().size();
  items_ -= entry.mapped().size();
  const View name = entry.key();
  for (const uint64_t id : entry.mapped()) {
    Client* client = reader(id);
    if (client != nullptr && id != author) tell(*client, {&name, 1});
  }
}

void Tracker::invalidate_all() {
  readers_.clear();
  key_bytes_ = items_ = 0;
  for (auto& [id, client] : clients_) tell(client, {});
}

void Tracker::gather(std::span<const keyspace::Event> events) {
  for (const auto& [prefix, ids] : listeners_) {
    for (const keyspace::Event& event : events) {
      if (changes_a_key(event) && event.subject.starts_with(prefix))
        gathered_.add(prefix, ids.size(), event.subject, author_);
    }
  }
}

void Tracker::broadcast(View prefix, std::span<const GatheredKeys::Change> changes) {
  const auto listeners = listeners_.find(prefix);
  if (listeners == listeners_.end()) return;
  std::vector<View> keys;
  for (const uint64_t id : listeners->second) {
    keys.clear();
    for (const auto& [key, author] : changes) {
      if (author != id) keys.emplace_back(key);
    }
    if (changes.empty()) tell(clients_.at(id), {});
    if (!keys.empty()) tell_what_it_may_read(clients_.at(id), keys);
  }
}

void Tracker::tell_what_it_may_read(Client& client, std::span<const View> keys) {
  const commands::Rules* rules = client.connection->session().rules;
  if (rules == nullptr || rules->allows_every_key()) return tell(client, keys);
  std::vector<View> readable;
  std::ranges::copy_if(keys, std::back_inserter(readable), [&](View key) { return rules->allows_key(key, false); });
  if (!readable.empty()) tell(client, readable);
}

void Tracker::tell(Client& client, std::span<const View> keys) {
  Connection* told = find_(client.redirect != 0 ? client.redirect : client.connection->session().id);
  Bytes message;
  if (told == nullptr) {
    client.redirect_broken = true;
    resp::Reply writer(message, resp::Protocol::kResp3);
    writer.push(2);
    writer.bulk("tracking-redir-broken");
    writer.integer(static_cast<int64_t>(client.redirect));
    if (client.connection->session().protocol == resp::Protocol::kResp3) client.connection->push(message);
    return;
  }
  const Session& session = told->session();
  const bool pushes = session.protocol == resp::Protocol::kResp3;
  resp::Reply writer(message, session.protocol);
  if (!pushes && (client.redirect == 0 || !session.subscribed)) return;
  writer.push(pushes ? 2 : 3);
  if (!pushes) writer.bulk("message");
  writer.bulk(pushes ? "invalidate" : "__redis__:invalidate");
  keys.empty() ? writer.null() : writer.array(keys.size());
  for (const View key : keys) writer.bulk(key);
  told->push_invalidation(message);
}

}  // namespace lockstep::server
