#include "sim/cluster/workload.h"

#include <charconv>

#include "sim/cluster/audience.h"
#include "sim/cluster/noise.h"

namespace lockstep::sim {
namespace {

using resp::Type;

constexpr int kPlayers = 8;
constexpr int kAccounts = 6;
constexpr Duration kPesterEvery = 100ms;
constexpr Duration kPatience = 5500ms;

int64_t number_in(View text) {
  int64_t number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

Bytes account(uint64_t index) { return fmt::format("account:{}", index); }

}  // namespace

Workload::Workload(Cluster& cluster, Verdict& verdict)
    : cluster_(cluster),
      verdict_(verdict),
      rng_(cluster.world().rng()()),
      pause_max_(20ms + rng_.below(150) * 1ms),
      element_bytes_(20 + rng_.below(1500)),
      readers_(cluster.nodes().size()),
      pester_(cluster.clients().loop.alarm([this] { pester(); })) {
  for (uint64_t lists = 1 + rng_.below(30); lists > 0; --lists)
    ledgers_.emplace_back(fmt::format("list:{}", lists), verdict);
  for (int index = 0; index < kPlayers; ++index) {
    Player& player = players_.emplace_back();
    player.impatient = index % 2 == 0;
    player.id = fmt::format("player{}", index);
    player.alarm = cluster.clients().loop.alarm([this, &player] { act(player); });
  }
}

// Players soon leave a node that has stopped. These readers stay, and send on without waiting for replies.
void Workload::pester() {
  if (!running_) return;
  for (size_t node = 0; node < readers_.size(); ++node) {
    if (!readers_[node] || !readers_[node]->sound()) readers_[node].emplace(cluster_, verdict_, node);
    read_length(*readers_[node], false);
  }
  pester_->after(kPesterEvery);
}

void Workload::set_running(bool running) {
  running_ = running;
  pester_->this_turn();
  for (Player& player : players_) player.alarm->this_turn();
}

bool Workload::at_rest() const {
  return std::ranges::all_of(players_,
                             [](const Player& player) { return !player.connection || player.connection->idle(); });
}

void Workload::act(Player& player) {
  std::optional<Connection>& connection = player.connection;
  if (connection && connection->waited() > kPatience) {
    verdict_.require(connection->was_disturbed(), "node {} gave no answer", connection->node());
    connection->close();
  }
  // Half of the players give up early, so that a node which has stopped does not soon hold them all.
  if (connection && player.impatient && connection->waited() > 300ms) connection->close();
  if (running_ || (connection && !connection->idle()))
    player.alarm->after(1us + Duration(rng_.below(pause_max_.count())));
  if (!running_ || (connection && !connection->idle())) return;

  if (!connection || connection->closed() || rng_.chance(connection->was_refused() ? 0.3 : 0.02)) {
    connection.emplace(cluster_, verdict_, rng_.below(cluster_.nodes().size()));
  }
  if (player.retry || rng_.chance(0.1)) return push_once(player);
  if (rng_.chance(0.05)) return claim_number(*connection);
  if (rng_.chance(0.05)) return carry_position(*connection);
  if (rng_.chance(0.1)) connection->send(Audience::publication());
  using Move = void (Workload::*)(Connection&);
  constexpr std::array<Move, 12> kMoves{&Workload::push,
                                        &Workload::push,
                                        &Workload::push,
                                        &Workload::read_any_length,
                                        &Workload::read_any_length,
                                        &Workload::read_tokens,
                                        &Workload::trade,
                                        &Workload::count_money,
                                        &Workload::set_lifetime,
                                        &Workload::check_lifetime,
                                        &Workload::make_noise,
                                        &Workload::make_noise};
  for (uint64_t left = rng_.chance(0.5) ? 1 : 1 + rng_.below(8); left > 0; --left) {
    (this->*kMoves.at(rng_.below(kMoves.size())))(*connection);
  }
}

Bytes Workload::element_for(uint64_t token) const {
  Bytes element = fmt::format("{} ", token);
  for (Rng filler(token); element.size() < element_bytes_;) element += std::to_string(filler());
  return element;
}

void Workload::push(Connection& connection) {
  Ledger& ledger = ledgers_[rng_.below(ledgers_.size())];
  const uint64_t token = ++tokens_;
  connection.send({"RPUSH", ledger.key(), element_for(token)},
                  [this, &connection, &ledger, token](const Answer& answer) {
                    if (answer.kind == Answer::Kind::kRefused) ledger.refused(token);
                    if (answer.kind != Answer::Kind::kReply) return;
                    const int64_t length = answer.value.number;
                    int64_t& seen = connection.lengths_seen[ledger.key()];
                    verdict_.require(length > std::max(seen, ledger.acknowledged_before(answer.sent)),
                                     "a push to {} on node {} came at {}, before an earlier write {}", ledger.key(),
                                     connection.node(), length, answer.value.text);
                    seen = length;
                    ledger.acknowledged(length, token, now(), connection.node());
                    ++acknowledged_;
                  });
}

void Workload::push_once(Player& player) {
  if (!player.retry) {
    player.retry = {&ledgers_[rng_.below(ledgers_.size())], ++tokens_};
    ++player.sequence;
  }
  const Words words{"ONCE",
                    player.id,
                    std::to_string(player.sequence),
                    "RPUSH",
                    player.retry->ledger->key(),
                    element_for(player.retry->token)};
  player.connection->send(words, [this, &player, sent = cluster_.clients().loop.now()](const Answer& answer) {
    if (answer.kind == Answer::Kind::kRefused) return;
    Player::Retry& retry = *player.retry;
    const bool may_be_purged = retry.first_sent && *retry.first_sent < cluster_.purged_until;
    retry.first_sent = retry.first_sent.value_or(sent);
    if (answer.kind != Answer::Kind::kReply) return;
    if (may_be_purged && answer.value.text.starts_with("STALESEQ")) return player.retry.reset();
    verdict_.require(answer.is(Type::kInteger) && retry.reply.value_or(answer.value.number) == answer.value.number,
                     "ONCE replied {} to a repeat of what it had answered with {}", answer.value.text,
                     retry.reply.value_or(-1));
    retry.reply = answer.value.number;
    retry.ledger->acknowledged(answer.value.number, retry.token, now(), player.connection->node());
    if (rng_.chance(0.7)) player.retry.reset();
  });
}

void Workload::read_any_length(Connection& connection) { read_length(connection, rng_.chance(0.3)); }

void Workload::read_length(Connection& connection, bool strict) {
  Ledger& ledger = ledgers_[rng_.below(ledgers_.size())];
  const Member& node = cluster_.node(connection.node());
  const Duration fresh_as_of = strict ? now() : std::max(now() - 2s - node.unaware_of(now()), node.started);
  const int64_t least = std::max(ledger.acknowledged_before(fresh_as_of), ledger.acknowledged_by(connection.node()));
  connection.send(strict ? Words{"STRICT", "LLEN", ledger.key()} : Words{"LLEN", ledger.key()},
                  [this, &connection, &ledger, least, strict](const Answer& answer) {
                    if (answer.kind != Answer::Kind::kReply) return;
                    int64_t& seen = connection.lengths_seen[ledger.key()];
                    verdict_.require(answer.value.number >= std::max(least, seen),
                                     "a {} read of {} on node {} gave {}, after {} was acknowledged and {} was seen",
                                     strict ? "strict" : "plain", ledger.key(), connection.node(), answer.value.text,
                                     least, seen);
                    seen = answer.value.number;
                  });
}

// A position from this node stands for all that it has acknowledged, and the next player to come by takes it to its own
// node.
void Workload::carry_position(Connection& connection) {
  if (const std::optional<Proof> proof = std::exchange(proof_, std::nullopt)) {
    return connection.send({"LOCKSTEP", "AWAIT", proof->position}, [this, &connection, proof](const Answer& awaited) {
      if (!awaited.is(Type::kStatus)) return;
      connection.send({"LLEN", proof->ledger->key()}, [this, proof](const Answer& answer) {
        verdict_.require(!answer.is(Type::kInteger) || answer.value.number >= proof->length,
                         "{} was shorter than {} after awaiting {}", proof->ledger->key(), proof->length,
                         proof->position);
      });
    });
  }
  Ledger& ledger = ledgers_[rng_.below(ledgers_.size())];
  connection.send({"LOCKSTEP", "POSITION"},
                  [this, &ledger, length = ledger.acknowledged_by(connection.node())](const Answer& answer) {
                    if (answer.is(Type::kInteger)) proof_ = {&ledger, length, Bytes(answer.value.text)};
                  });
}

void Workload::saw_tokens(Ledger& ledger, int64_t from, const resp::Value& items) {
  for (const resp::Value& item : items.items) {
    const auto token = static_cast<uint64_t>(number_in(item.text));
    verdict_.require(item.text == element_for(token), "{} holds something that nobody pushed", ledger.key());
    ledger.saw(++from, token);
  }
}

void Workload::read_tokens(Connection& connection) {
  Ledger& ledger = ledgers_[rng_.below(ledgers_.size())];
  const int64_t from =
      rng_.chance(0.5) ? ledger.longest_seen() : static_cast<int64_t>(rng_.below(ledger.longest_seen() + 1));
  connection.send({"LRANGE", ledger.key(), std::to_string(from), std::to_string(from + 3)},
                  [this, &ledger, from](const Answer& answer) { saw_tokens(ledger, from, answer.value); });
}

void Workload::read_everything(Connection& connection, Callback<void(bool)> done) {
  for (Ledger& ledger : ledgers_) {
    connection.send({"STRICT", "LRANGE", ledger.key(), "0", "-1"},
                    [this, &ledger, least = ledger.longest_seen()](const Answer& answer) {
                      if (answer.kind != Answer::Kind::kReply) return;
                      verdict_.require(std::cmp_greater_equal(answer.value.items.size(), least),
                                       "{} has lost elements: it had {}", ledger.key(), least);
                      saw_tokens(ledger, 0, answer.value);
                    });
  }
  count_money(connection);
  connection.send({"PING"}, [&connection, done = std::move(done)](const Answer& answer) mutable {
    done(answer.kind == Answer::Kind::kReply && !connection.was_refused());
  });
}

void Workload::trade(Connection& connection) {
  const Bytes from = account(rng_.below(kAccounts));
  const Bytes to = account(rng_.below(kAccounts));
  if (rng_.chance(0.5)) {
    return connection.send(
        {"EVAL", "local n = math.random(100) redis.call('DECRBY', ARGV[1], n) redis.call('INCRBY', ARGV[2], n)", "0",
         from, to});
  }
  for (const Words& words : {Words{"MULTI"}, Words{"DECRBY", from, "7"}, Words{"INCRBY", to, "7"}, Words{"EXEC"}}) {
    connection.send(words);
  }
}

void Workload::count_money(Connection& connection) {
  Words words{"MGET"};
  for (int index = 0; index < kAccounts; ++index) words.push_back(account(index));
  connection.send(words, [this](const Answer& answer) {
    int64_t total = 0;
    for (const resp::Value& balance : answer.value.items) total += number_in(balance.text);
    verdict_.require(total == 0, "the accounts add up to {}", total);
  });
}

void Workload::claim_number(Connection& connection) {
  auto watching = std::make_shared<bool>(false);
  connection.send({"WATCH", "number"}, [watching](const Answer& answer) { *watching = answer.is(Type::kStatus); });
  connection.send({"GET", "number"}, [this, &connection, watching](const Answer& answer) {
    if (answer.kind != Answer::Kind::kReply || !*watching) return connection.send({"UNWATCH"});
    const int64_t number = number_in(answer.value.text) + 1;
    connection.send({"MULTI"});
    connection.send({"SET", "number", std::to_string(number)});
    connection.send({"EXEC"}, [this, number](const Answer& outcome) {
      verdict_.require(!outcome.is(Type::kArray) || claimed_.insert(number).second, "WATCH let two claim {}", number);
    });
  });
}

void Workload::set_lifetime(Connection& connection) {
  const auto length = static_cast<int64_t>(100 + rng_.below(4000)) * 1ms;
  const Bytes key = fmt::format("session:{}", ++tokens_);
  connection.send({"SET", key, "x", "PX", std::to_string(length / 1ms)}, [this, key, length](const Answer& answer) {
    if (answer.is(Type::kStatus)) lifetimes_.push_back({key, answer.sent + length - 250ms, now() + length + 2s});
  });
}

void Workload::check_lifetime(Connection& connection) {
  if (lifetimes_.empty()) return;
  Lifetime& lifetime = lifetimes_[lifetimes_.size() - 1 - rng_.below(std::min<size_t>(lifetimes_.size(), 60))];
  look_at(connection, lifetime, false);
  look_at(connection, lifetime, true);
}

void Workload::look_at(Connection& connection, Lifetime& lifetime, bool strict) {
  const Words words = strict ? Words{"STRICT", "EXISTS", lifetime.key} : Words{"EXISTS", lifetime.key};
  connection.send(words, [this, &lifetime, strict, &node = cluster_.node(connection.node())](const Answer& answer) {
    if (!answer.is(Type::kInteger)) return;
    if (!strict && answer.value.number == 0) return;  // the node may not have it yet
    if (answer.value.number == 0) {
      verdict_.require(now() >= lifetime.earliest_end, "{} expired {} ms too early", lifetime.key,
                       (lifetime.earliest_end - now()) / 1ms);
      lifetime.seen_gone = lifetime.seen_gone.value_or(now());
      return;
    }
    const Duration sent = answer.sent - (strict ? 0us : node.unaware_of(answer.sent));
    verdict_.require(sent <= lifetime.latest_end, "{} was there {} ms too late", lifetime.key,
                     (sent - lifetime.latest_end) / 1ms);
    verdict_.require(sent <= lifetime.seen_gone.value_or(sent), "{} came back", lifetime.key);
  });
}

void Workload::make_noise(Connection& connection) {
  for (const Words& words : noise(rng_)) connection.send(words);
}

}  // namespace lockstep::sim
