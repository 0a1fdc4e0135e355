#include "node/server/named_clients.h"

#include "node/server/clients.h"

namespace lockstep::server {
namespace {

// The nodes share these equally.
constexpr size_t kListBytesMax = 4 * kMiB;
constexpr Duration kFullListPeriod = 4s;  // so at most 1 MB a second goes through the log
constexpr Duration kKept = 2 * kFullListPeriod;

size_t bytes_of(const NamedClient& client) {
  return sizeof client + client.address.size() + client.local_address.size() + client.name.size() + client.user.size();
}

Bytes flags_of(const Connection& connection) {
  const Session& session = connection.session();
  Bytes flags;
  if (session.monitoring) flags += 'O';
  if (session.subscribed) flags += 'P';
  if (session.in_multi()) flags += 'x';
  if (connection.blocked()) flags += 'b';
  if (session.tracking) flags += 't';
  if (session.is_import_source) flags += 'I';
  return flags.empty() ? "N" : flags;
}

}  // namespace

NamedClient summary_of(const Connection& connection, Instant now) {
  const Session& session = connection.session();
  return {.id = session.id,
          .address = Bytes(connection.socket().peer_address()),
          .local_address = Bytes(connection.socket().local_address()),
          .name = session.name,
          .user = session.user,
          .flags = flags_of(connection),
          .database = session.database,
          .age_s = (now - session.created) / 1s,
          .idle_s = (now - session.last_active) / 1s};
}

NamedClients::NamedClients(Clients& clients)
    : roll_call(clients.loop, clients.backend, [this](Position wanted) { answer(wanted); }),
      clients_(clients),
      forget_(clients.loop.alarm([this] { by_node_.clear(); })) {}

std::span<const NamedClient> NamedClients::of(feed::Incarnation node) const {
  const auto found = by_node_.find(node);
  return found == by_node_.end() ? std::span<const NamedClient>() : found->second;
}

void NamedClients::on_names(feed::Incarnation origin, const Names& names) {
  roll_call.on_answer(origin, names.wanted);
  forget_->after(kKept);
  if (!names.clients || origin == clients_.backend.incarnation()) return;
  by_node_[origin] = *names.clients;
  forget_former_members(by_node_, clients_.backend);
}

void NamedClients::answer(Position wanted) {
  Names names{wanted};
  if (const Instant now = clients_.loop.now(); now >= next_list_) {
    const size_t share = kListBytesMax / std::max<size_t>(clients_.backend.member_count(), 1);
    size_t bytes = 0;
    names.clients = own(share, bytes);
    next_list_ = now + Duration(kFullListPeriod.count() * bytes / share);
  }
  clients_.announcer.post(names);
}

// If not all fit, the first of each name goes before the second of any: a large pool must not hide a worker.
std::vector<NamedClient> NamedClients::own(size_t bytes_max, size_t& bytes) const {
  const ClientThreads::Hold hold(clients_.threads);
  std::map<View, size_t> seen;
  std::multimap<size_t, const Connection*> by_rank;
  for (const auto& [id, connection] : clients_.connections()) {
    if (const View name = connection.session().name; !name.empty()) by_rank.emplace(seen[name]++, &connection);
  }
  std::vector<NamedClient> chosen;
  for (const auto& [rank, connection] : by_rank) {
    NamedClient client = summary_of(*connection, clients_.coarse_now());
    if (bytes + bytes_of(client) > bytes_max) break;
    bytes += bytes_of(client);
    chosen.push_back(std::move(client));
  }
  return chosen;
}

}  // namespace lockstep::server
