#include "node/server/transactions/transaction.h"

#include "common/base/hash.h"
#include "node/resp/request_parser.h"
#include "node/script/program.h"

namespace lockstep::server {

size_t Transaction::weight_of(resp::Args args) {
  size_t weight = 0;
  for (const View arg : args) weight += arg.size() + resp::kArgumentOverheadBytes;
  return weight;
}

void Transaction::on_watch_sent(int database, resp::Args keys) {
  constexpr size_t kMissingMax = 16;
  last_watch_ = 0;
  for (const View key : keys) last_watch_ += hash64(key, database);
  if (!bound) first_watch_ = last_watch_;
  const bool is_missing = std::ranges::count(missing_watches_, last_watch_) > 0;
  repeats_further_watch_ = is_missing && last_watch_ != first_watch_;
  if (is_missing || missing_watches_.size() > kMissingMax) return;
  missing_watches_.push_back(missing_watches_.size() < kMissingMax ? last_watch_ : 0);  // 0 stays missing
}

void Transaction::queue(const commands::Command& command, resp::Args args) {
  if (shed_) return;
  const size_t weight = weight_of(args);
  if (queued_.empty()) {  // room for a typical transaction
    queued_.reserve(8);
    lengths_.reserve(32);
    text_.reserve(256);
  }
  if (text_.size() + weight > text_.capacity()) text_.reserve(text_.size() + weight + weight / 16);
  local_steps_ += command.has(commands::kLocal) ? 1 : 0;
  queued_.push_back({&command, args.size()});
  for (const View arg : args) {
    lengths_.push_back(arg.size());
    text_.append(arg);
  }
  weight_ += weight;
}

void Transaction::watch(const keyspace::Watch& watch) {
  if (!shed_ && watches_.try_emplace({watch.database, Bytes(watch.key)}, watch.version, watch.time).second) {
    weight_ += weight_of({&watch.key, 1});
  }
}

void Transaction::shed() {
  queued_ = std::vector<Queued>();
  lengths_ = std::vector<uint32_t>();
  Bytes().swap(text_);
  watches_.clear();
  weight_ = 0;
  shed_ = true;
  if (oversize_) *std::exchange(oversize_, nullptr) = false;
}

std::vector<machine::Step> Transaction::steps(std::vector<View>& args) const {
  args.reserve(lengths_.size());
  View text = text_;
  for (const uint32_t length : lengths_) {
    args.push_back(text.substr(0, length));
    text.remove_prefix(length);
  }
  std::vector<machine::Step> steps;
  steps.reserve(queued_.size());
  resp::Args rest = args;
  for (const Queued& queued : queued_) {
    steps.push_back({queued.command, rest.first(queued.arguments)});
    rest = rest.subspan(queued.arguments);
  }
  return steps;
}

// ioredis sends a script's text once on each connection, and then its digest. So either has to give the same hash.
uint64_t Transaction::hash_of_commands(int database) const {
  uint64_t hash = lengths_.size() * keyspace::kDatabasesMax + database;
  const auto is_script = [](const commands::Command* command) { return command->name.starts_with("eval"); };
  if (std::ranges::none_of(queued_, is_script, &Queued::command)) return hash64(text_, hash);
  std::vector<View> all_args;
  for (auto [command, args] : steps(all_args)) {
    if (is_script(command)) {
      const std::optional<script::Digest> given =
          command->name.starts_with("evalsha") ? script::Digest::parse(args[1]) : std::nullopt;
      hash = hash64((given ? *given : script::Digest::of(args[1])).view(), hash);
      args = args.subspan(2);
    }
    for (const View arg : args) hash = hash64(arg, hash);
  }
  return hash;
}

std::vector<keyspace::Watch> Transaction::watches() const {
  std::vector<keyspace::Watch> all;
  all.reserve(watches_.size());
  for (const auto& [key, point] : watches_) all.push_back({key.first, key.second, point.first, point.second});
  return all;
}

}  // namespace lockstep::server
