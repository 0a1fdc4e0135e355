#include "tools/transfer/source.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include "common/base/logging.h"
#include "common/base/numbers.h"

namespace lockstep::transfer {
namespace {

// A line of CLUSTER NODES has a node's id, address, flags, primary, four words more, and then its slots.
Source::Slots slots_in(View nodes) {
  constexpr size_t kFirstSlot = 8;
  std::map<absl::string_view, std::vector<absl::string_view>> lines;
  absl::string_view owner;
  for (const absl::string_view line : absl::StrSplit(to_absl(nodes), absl::ByAnyChar("\r\n"))) {
    std::vector<absl::string_view> words = absl::StrSplit(line, ' ', absl::SkipEmpty());
    if (words.size() < kFirstSlot) continue;
    if (absl::StrContains(words[2], "myself")) owner = words[3] == "-" ? words[0] : words[3];
    lines[words[0]].assign(words.begin() + kFirstSlot, words.end());
  }
  if (!lines.contains(owner)) fail("the source's CLUSTER NODES does not say which slots are its own");
  Source::Slots slots;
  for (const absl::string_view word : lines[owner]) {
    const View range = from_absl(word);
    if (range.starts_with('[')) Source::fail_for_moving_slots();
    const int64_t first = parse_integer(range.substr(0, range.find('-'))).value_or(-1);
    const int64_t last = parse_integer(range.substr(range.find('-') + 1)).value_or(-1);
    if (first < 0 || last < first || last >= int64_t{server::kSlots}) {
      fail("the source's CLUSTER NODES has {} for a range of slots", quoted(range));
    }
    for (int64_t slot = first; slot <= last; ++slot) slots.set(slot);
  }
  return slots;
}

}  // namespace

// The shard that a key leaves deletes it, and the import of that shard may do so after another has brought it.
void Source::fail_for_moving_slots() {
  fail("the source is moving slots, which could lose keys here; when it has finished, import every shard again");
}

bool Source::allows_questions() const {
  Client client(errand_, address_, login_);
  client.send({"INFO", "cluster"});
  return !must(client.receive()).starts_with('-');
}

const std::optional<Source::Slots>& Source::ask_slots() {
  Client& client = in_database(selected_);
  if (!is_shard_) return slots_;
  const Slots now = slots_in(parse(client.ask({"CLUSTER", "NODES"})).text);
  if (slots_.value_or(now) != now) fail_for_moving_slots();
  return slots_ = now;
}

uint64_t Source::offset_in(View info) const {
  const std::optional<int64_t> offset = parse_integer(info_field(info, "master_repl_offset"));
  if (!offset) fail("{} does not tell its offset in INFO replication", address_);
  if (const View id = info_field(info, "master_replid"); !id.empty() && id != stream_id_) {
    fail("{} has restarted or changed its primary since the snapshot; start the import again", address_);
  }
  return *offset;
}

Client& Source::in_database(int database) {
  if (!client_ || !client_->status().ok()) {
    client_.emplace(errand_, address_, login_);
    selected_ = 0;
    is_shard_ = info_field(client_->ask({"INFO", "cluster"}), "cluster_enabled") == "1";
    if (is_shard_) client_->ask({"READONLY"});  // it may be the shard's replica
    client_->send({"PEXPIRETIME", "k"});        // came with Redis 7
    const Bytes reply = must(client_->receive());
    has_expiretime_ = reply.starts_with(':') || reply.starts_with("-MOVED");
  }
  if (std::exchange(selected_, database) != database) client_->ask({"SELECT", IntegerText(database).view()});
  return *client_;
}

bool Source::keeps_deleted_entries_pending() {
  if (!client_) in_database(selected_);
  return !has_expiretime_;
}

bool Source::is_cut_off() {
  return info_field(in_database(selected_).ask({"INFO", "replication"}), "master_link_status") == "down";
}

uint64_t Source::offset() { return offset_in(in_database(selected_).ask({"INFO", "replication"})); }

std::vector<Source::Values> Source::fetch(int database, const std::vector<Bytes>& keys) {
  Client& client = in_database(database);
  const size_t together = is_shard_ ? 1 : keys.size();
  Bytes out;
  for (size_t first = 0; first < keys.size(); first += together) {
    resp::encode_request({"MULTI"}, out);
    resp::encode_request({"INFO", "replication"}, out);
    for (const Bytes& key : std::span(keys).subspan(first, together)) {
      resp::encode_request({"DUMP", key}, out);
      resp::encode_request({has_expiretime_ ? "PEXPIRETIME" : "PTTL", key}, out);
    }
    if (!has_expiretime_) resp::encode_request({"TIME"}, out);
    resp::encode_request({"EXEC"}, out);
  }
  client.send(out);
  std::vector<Values> fetched;
  for (size_t first = 0; first < keys.size(); first += together) {
    fetched.push_back(receive_values(client, database, std::span(keys).subspan(first, together)));
  }
  return fetched;
}

Source::Values Source::receive_values(Client& client, int database, std::span<const Bytes> keys) {
  const size_t answers = 1 + 2 * keys.size() + (has_expiretime_ ? 0 : 1);
  for (size_t left = 1 + answers; left > 0; --left) {
    const Bytes queued = must(client.receive());
    if (queued.starts_with('-')) fail("{} refused to give keys: {}", address_, parse(queued).text);
  }
  const Bytes bytes = must(client.receive());
  const resp::Value reply = parse(bytes);
  if (reply.items.size() != answers || (!has_expiretime_ && reply.items.back().items.size() != 2))
    fail("{} gave too few replies", address_);
  Values fetched{database, offset_in(reply.items[0].text)};
  for (size_t i = 0; i < keys.size(); ++i) {
    for (const resp::Value& answer : std::span(reply.items).subspan(1 + 2 * i, 2)) {
      if (answer.type == resp::Type::kError) fail("{} refused to give {}: {}", address_, quoted(keys[i]), answer.text);
    }
    Value& value = fetched.values.emplace_back(keys[i], Bytes(reply.items[1 + 2 * i].text));
    const int64_t time = reply.items[2 + 2 * i].number;
    if (time >= 0) value.deadline = time + (has_expiretime_ ? 0 : milliseconds_in(reply.items.back().items));
  }
  return fetched;
}

std::vector<Bytes> Source::keys_of(resp::Args args) {
  const auto [known, is_new] = key_places_.try_emplace(Bytes(args[0]));
  KeyPlaces& places = known->second;
  if (is_new) {
    const Bytes bytes = in_database(selected_).ask({"COMMAND", "INFO", args[0]});
    const resp::Value reply = parse(bytes);
    if (reply.items.empty() || reply.items[0].items.size() < 6) {
      fail("{} does not say which keys {} writes", address_, quoted(args[0]));
    }
    const std::vector<resp::Value>& facts = reply.items[0].items;
    places = {std::ranges::count(facts[2].items, "movablekeys", &resp::Value::text) > 0, facts[3].number,
              facts[4].number, facts[5].number};
  }
  std::vector<Bytes> keys;
  if (places.movable) {
    std::vector<View> question = {"COMMAND", "GETKEYS"};
    question.insert(question.end(), args.begin(), args.end());
    Bytes out;
    resp::encode_request(question, out);
    Client& client = in_database(selected_);
    client.send(out);
    const Bytes bytes = must(client.receive());
    for (const resp::Value& key : parse(bytes).items) keys.emplace_back(key.text);
  } else if (places.first > 0 && places.step > 0) {
    const int64_t last = places.last < 0 ? std::ssize(args) + places.last : std::min(places.last, std::ssize(args) - 1);
    for (int64_t at = places.first; at <= last; at += places.step) keys.emplace_back(args[at]);
  }
  return keys;
}

}  // namespace lockstep::transfer
