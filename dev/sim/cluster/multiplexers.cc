#include "sim/cluster/multiplexers.h"

#include "common/base/numbers.h"

namespace lockstep::sim {
namespace {

constexpr Duration kPatience = 2500ms;
constexpr View kCounter = "stream:count";

int64_t number_in(const Answer& answer) { return parse_integer(answer.value.text).value_or(0); }

}  // namespace

Multiplexers::Multiplexers(Cluster& cluster, Verdict& verdict)
    : cluster_(cluster),
      verdict_(verdict),
      rng_(cluster.world().rng()()),
      streams_(2 * cluster.nodes().size()),
      counts_acknowledged_(cluster.nodes().size()),
      alarm_(cluster.clients().loop.alarm([this] { act(); })) {}

// They send in bursts, each of which lasts for a few rounds of the log.
void Multiplexers::act() {
  alarm_->after(Duration(1 + rng_.below(rng_.chance(0.1) ? 1'000'000 : 2000)));
  const size_t place = rng_.below(streams_.size());
  std::optional<Stream>& stream = streams_[place];
  if (!stream || !stream->connection.sound() || stream->connection.waited() > kPatience)
    stream.emplace(cluster_, verdict_, place / 2, ++streams_begun_);
  constexpr std::array kMoves{&Multiplexers::write_own, &Multiplexers::read_own,   &Multiplexers::read_own,
                              &Multiplexers::count,     &Multiplexers::read_count, &Multiplexers::watch_lifetime};
  for (uint64_t left = 1 + rng_.below(10); left > 0; --left) (this->*kMoves.at(rng_.below(kMoves.size())))(*stream);
}

// Some values are long enough to be kept in pieces, which a deletion erases without reading them.
void Multiplexers::write_own(Stream& stream) {
  const Bytes key = own_key(stream);
  Bytes& value = stream.values[key];
  if (const Bytes target = own_key(stream); !value.empty() && rng_.chance(0.2)) {
    stream.values[target] = std::exchange(value, {});
    return stream.connection.send({"RENAME", key, target});
  }
  if (rng_.chance(0.2)) {
    value.clear();
    return stream.connection.send({"DEL", key});
  }
  value = std::to_string(rng_()) + Bytes(rng_.below(rng_.chance(0.01) ? 80 * kKiB : 200), '.');
  stream.connection.send({"SET", key, value});
}

void Multiplexers::read_own(Stream& stream) {
  const Bytes key = own_key(stream);
  const Words words =
      rng_.chance(0.1) ? Words{"EVAL_RO", "return redis.call('GET', ARGV[1])", "0", key} : Words{"GET", key};
  stream.connection.send(words, [this, &stream, key, expected = stream.values[key]](const Answer& answer) {
    verdict_.require(
        answer.kind != Answer::Kind::kReply || stream.connection.was_refused() || answer.value.text == expected,
        "a read of {} gave {:.40} and not {:.40}", key, answer.value.text, expected);
  });
}

void Multiplexers::count(Stream& stream) {
  if (rng_.chance(0.1)) chat(stream);
  if (rng_.chance(0.2)) return count_in_transaction(stream);
  if (rng_.chance(0.1)) return count_in_script(stream);
  stream.connection.send({"INCR", Bytes(kCounter)}, [this, &stream](const Answer& answer) {
    if (answer.is(resp::Type::kInteger)) on_count(stream, answer.value.number);
  });
}

void Multiplexers::count_in_transaction(Stream& stream) {
  stream.connection.send({"MULTI"});
  for (uint64_t left = rng_.below(12); left > 0; --left) stream.connection.send({"SET", stream.prefix + "note", "1"});
  stream.connection.send({"INCR", Bytes(kCounter)});
  stream.connection.send({"EXEC"}, [this, &stream](const Answer& answer) {
    if (answer.is(resp::Type::kArray) && answer.value.items.back().type == resp::Type::kInteger)
      on_count(stream, answer.value.items.back().number);
  });
}

// Now and then it costs far more than its node expects. It then bounces, and the writes behind it are sent again.
void Multiplexers::count_in_script(Stream& stream) {
  const Words words{"EVAL", "for i = 1, ARGV[1] do end return redis.call('INCR', KEYS[1])", "1", Bytes(kCounter),
                    rng_.chance(0.2) ? "100000" : "1"};
  stream.connection.send(words, [this, &stream](const Answer& answer) {
    if (answer.is(resp::Type::kInteger)) on_count(stream, answer.value.number);
  });
}

void Multiplexers::on_count(Stream& stream, int64_t count) {
  verdict_.require(count > stream.count_seen, "a write gave {} behind a request that saw {}", count, stream.count_seen);
  stream.count_seen = count;
  int64_t& acknowledged = counts_acknowledged_[stream.connection.node()];
  acknowledged = std::max(acknowledged, count);
}

// Commands that the connection answers by itself.
void Multiplexers::chat(Stream& stream) {
  const std::array<Words, 3> commands{Words{"PING"}, Words{"ECHO", "hello"}, Words{"SELECT", "0"}};
  for (uint64_t left = rng_.below(12); left > 0; --left) stream.connection.send(commands.at(rng_.below(3)));
}

void Multiplexers::read_count(Stream& stream) {
  const bool strict = rng_.chance(0.5);
  const Words words = strict ? Words{"STRICT", "GET", Bytes(kCounter)} : Words{"GET", Bytes(kCounter)};
  const int64_t least =
      strict ? std::ranges::max(counts_acknowledged_) : counts_acknowledged_[stream.connection.node()];
  stream.connection.send(words, [this, &stream, least](const Answer& answer) {
    if (answer.kind != Answer::Kind::kReply) return;
    verdict_.require(number_in(answer) >= std::max(least, stream.count_seen),
                     "a read gave {} after {} was acknowledged and {} was seen", number_in(answer), least,
                     stream.count_seen);
    stream.count_seen = number_in(answer);
  });
}

// A key expires within a round or two of the log, while reads and writes look at it by turns.
void Multiplexers::watch_lifetime(Stream& stream) {
  const bool begins = stream.lifetimes_seen_over == stream.lifetimes;
  const Bytes key = fmt::format("{}lifetime:{}", stream.prefix, stream.lifetimes += begins ? 1 : 0);
  if (begins) stream.connection.send({"SET", key, "1", "PX", std::to_string(1 + rng_.below(15))});
  for (const char* command : {"GET", "GETEX", "GET"}) {
    stream.connection.send({command, key}, [this, &stream, key, number = stream.lifetimes](const Answer& answer) {
      if (answer.kind != Answer::Kind::kReply || stream.connection.was_refused()) return;
      verdict_.require(answer.value.text.empty() || stream.lifetimes_seen_over < number, "{} came back", key);
      if (answer.value.text.empty()) stream.lifetimes_seen_over = std::max(stream.lifetimes_seen_over, number);
    });
  }
}

}  // namespace lockstep::sim
