#include "node/server/routing/sentinel_events.h"

#include "common/base/glob.h"
#include "node/server/clients.h"

namespace lockstep::server {
namespace {

constexpr Duration kTick = 100ms;
constexpr Duration kNameKept = 10s;  // between a request for a name and the subscription that follows it
// Subscribers of a node that does not serve would hear nothing. A close has them ask another sentinel.
constexpr Duration kSilenceMax = 500ms;
constexpr Duration kNewsDelay = 150ms;  // for the old node to answer the writes that it has begun
constexpr Duration kWritesHeld = kNewsDelay + kTick + 250ms;

Bytes words_of(const io::Address& address) { return fmt::format("{} {}", address.host, address.port); }

}  // namespace

SentinelEvents::SentinelEvents(Clients& clients) : clients_(clients), alarm_(clients.loop.alarm([this] { tick(); })) {}

void SentinelEvents::check_room(resp::Args topics) const {
  size_t bytes = subscriptions.bytes();
  for (const View topic : topics) bytes += PubSub::cost_of(topic);
  if (bytes > clients_.options.buffer_bytes / 4) refuse("ERR this sentinel holds too many subscriptions");
}

void SentinelEvents::on_subscribed(const Connection& connection) {
  const Bytes host = host_of(connection.socket());
  if (!alarm_->pending()) served_at_ = clients_.loop.now();
  Audience& audience = audiences_[host];
  audience.subscribers.insert(connection.session().id);
  if (Naming& plain = audience.namings[MasterName{}]; !plain.location) {
    const Locator::Locations known = clients_.locator.locate(MasterName{}.query(host));
    if (!known.empty()) plain.location = known.front();
  }
  if (audience.subscribers.size() == 1) {
    for (auto& [name, naming] : audience.namings) inquire(naming);
  }
  if (!alarm_->pending()) alarm_->after(kTick);
}

void SentinelEvents::on_named(View host, const MasterName& name, const Locator::Location& location) {
  Audience& audience = audiences_[Bytes(host)];
  Naming& naming = audience.namings[name];
  naming.asked_at = clients_.loop.now();
  if (!naming.location || audience.subscribers.empty()) naming.location = location;
  if (alarm_->pending()) return;
  served_at_ = naming.asked_at;
  alarm_->after(kTick);
}

void SentinelEvents::inquire(Naming& naming) {
  if (!naming.inquiry) naming.inquiry.emplace(clients_.locator);
  is_inquiring_ = true;
}

void SentinelEvents::on_progress() {
  const bool has_changed = std::exchange(changes_seen_, clients_.liveness.changes()) != clients_.liveness.changes();
  if (!std::exchange(is_inquiring_, false) && !has_changed) return;
  for (auto& [host, audience] : audiences_) {
    if (audience.subscribers.empty()) continue;
    for (auto& [name, naming] : audience.namings) {
      if (has_changed && !naming.inquiry) {
        const Locator::Locations known = clients_.locator.locate(name.query(host));
        if (known.empty() || !naming.location || known.front().node != naming.location->node) inquire(naming);
      }
      if (naming.inquiry) settle(host, name, naming);
    }
  }
}

void SentinelEvents::settle(View host, const MasterName& name, Naming& naming) {
  const std::optional<Locator::Locations> found = naming.inquiry->locate(name.query(host));
  is_inquiring_ = is_inquiring_ || !found;
  if (!found) return;
  naming.inquiry.reset();
  if (found->empty()) return;
  const std::optional<Locator::Location> old = std::exchange(naming.location, found->front());
  if (!old || old->address.text() == naming.location->address.text()) return;
  std::erase_if(naming.formers, [&](const Locator::Location& former) { return former.node == naming.location->node; });
  if (clients_.liveness.is_up(old->node)) {
    clients_.announcer.post(Handover{old->node, Bytes(host)});
    naming.formers.push_back(*old);
  }
  Switch change{Bytes(host), name, *old, *naming.location, clients_.loop.now() + kNewsDelay};
  // News that has been overtaken, as by a quick restart, would send clients to a node that is no longer named.
  const auto overtaken =
      std::ranges::find_if(switches_, [&](const Switch& each) { return each.host == host && each.name == name; });
  if (overtaken != switches_.end()) {
    change.from = overtaken->from;
    switches_.erase(overtaken);
  }
  if (change.from.address.text() != change.to.address.text()) switches_.push_back(std::move(change));
}

void SentinelEvents::on_handover(const Handover& handover) {
  if (handover.node == clients_.backend.incarnation()) clients_.pause.begin_for(handover.host, kWritesHeld);
}

// A Sentinel would also publish +slave. At that node-redis leaves a live node, too slowly for its writes to be held.
void SentinelEvents::announce(const Switch& change) {
  const auto found = audiences_.find(change.host);
  if (found == audiences_.end()) return;
  const Audience& audience = found->second;
  const Bytes name = change.name.text();
  const Bytes from = words_of(change.from.address);
  const Bytes to = words_of(change.to.address);
  if (!clients_.liveness.is_up(change.from.node)) publish(audience, "+sdown", fmt::format("master {} {}", name, from));
  publish(audience, "+switch-master", fmt::format("{} {} {}", name, from, to));
}

void SentinelEvents::check_nodes(const Audience& audience, const MasterName& name, Naming& naming) {
  if (!naming.location) return;
  clients_.liveness.check(naming.location->node);
  std::erase_if(naming.formers, [&](const Locator::Location& former) {
    clients_.liveness.check(former.node);
    if (clients_.liveness.is_up(former.node)) return false;
    publish(audience, "+sdown",
            fmt::format("slave {} {} @ {} {}", former.address.text(), words_of(former.address), name.text(),
                        words_of(naming.location->address)));
    return true;
  });
}

void SentinelEvents::publish(const Audience& audience, View channel, View message) {
  for (const uint64_t id : audience.subscribers) {
    Connection* connection = clients_.find(id);
    if (connection == nullptr) continue;
    const auto push = [&](std::initializer_list<View> words) {
      Bytes bytes;
      resp::Reply reply(bytes, connection->session().protocol);
      reply.push(words.size());
      for (const View word : words) reply.bulk(word);
      connection->push(bytes);
    };
    if (subscriptions.topics_of(id, TopicKind::kChannel).contains(channel)) push({"message", channel, message});
    for (const View pattern : subscriptions.topics_of(id, TopicKind::kPattern)) {
      if (glob_match(pattern, channel)) push({"pmessage", pattern, channel, message});
    }
  }
}

void SentinelEvents::tick() {
  const Instant now = clients_.loop.now();
  if (!clients_.read_refusal()) served_at_ = now;
  for (; !switches_.empty() && switches_.front().due <= now; switches_.pop_front()) announce(switches_.front());
  for (auto next = audiences_.begin(); next != audiences_.end();) {
    Audience& audience = next->second;
    std::erase_if(audience.subscribers, [&](uint64_t id) {
      Connection* connection = clients_.find(id);
      if (connection != nullptr && connection->session().subscribed && now - served_at_ >= kSilenceMax)
        connection->leave();
      return connection == nullptr || !connection->session().subscribed;
    });
    if (audience.subscribers.empty()) {
      std::erase_if(audience.namings, [&](const auto& entry) { return now - entry.second.asked_at >= kNameKept; });
    } else {
      for (auto& [name, naming] : audience.namings) check_nodes(audience, name, naming);
    }
    next = audience.namings.empty() ? audiences_.erase(next) : std::next(next);
  }
  if (now - served_at_ >= kSilenceMax) served_at_ = now;  // so one that connects again at once does not spin
  if (!audiences_.empty() || !switches_.empty()) alarm_->after(kTick);
}

}  // namespace lockstep::server
