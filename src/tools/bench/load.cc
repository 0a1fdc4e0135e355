#include "tools/bench/load.h"

#include <atomic>

#include "common/base/logging.h"

namespace lockstep::bench {
namespace {

constexpr View kManifestKey = "bench:dataset";
constexpr View kUnfinished = "unfinished ";
constexpr uint32_t kSessionLifetimeS = 365 * 86'400;  // so that a loaded directory keeps
constexpr uint32_t kConnections = 4;                  // for each thread, at least
constexpr uint32_t kDepth = 16;

// The kinds of operation stand for what is loaded: a player's own keys, a guild's scores, or the counters.
class Loader {
 public:
  Loader(const Dataset& data, Share share) : data_(data), share_(share), counters_due_(share.index == 0) {}

  bool next(Op& op) {
    if (std::exchange(counters_due_, false)) {
      op.kind = Kind::kAddCounter;
      return true;
    }
    const uint64_t first = share_.at(guild_) * kGuildSize;
    if (first >= data_.board_size()) return false;
    if (loaded_ < kGuildSize && first + loaded_ < data_.players) {
      op = {.player = static_cast<Player>(first + loaded_++), .kind = Kind::kSetSession};
    } else {
      op = {.player = static_cast<Player>(first), .kind = Kind::kAddScore};
      ++guild_;
      loaded_ = 0;
    }
    return true;
  }

  void write(const Op& op, Request& request) const {
    if (op.kind == Kind::kSetSession) return write_player(op.player, request);
    if (op.kind == Kind::kAddScore) {
      write_scores(Aspect::kBoard, op.player, std::min(kGuildSize, data_.board_size() - op.player), request);
      if (op.player < data_.players) write_scores(Aspect::kGuild, op.player, data_.guild_size(op.player), request);
      return;
    }
    for (uint32_t counter = 0; counter < kCounters; ++counter) {
      request.command("SET", key_of(Aspect::kCounter, counter), "0");
    }
  }

 private:
  static void begin(Request& request, View command, const Name& key, size_t more) {
    request.begin(2 + more);
    request.add(command);
    request.add(key);
  }

  void write_player(Player player, Request& request) const {
    const auto key = [player](Aspect aspect) { return key_of(aspect, player); };
    const auto value = [&](Aspect aspect, uint32_t slot) { return data_.value(aspect, player, slot, kLoadStamp); };
    request.command("SET", key(Aspect::kSession), value(Aspect::kSession, 0), "EX", kSessionLifetimeS);
    request.command("SET", key(Aspect::kSave), value(Aspect::kSave, 0));
    request.command("SET", key(Aspect::kWallet), data_.starting_number(Aspect::kWallet, player));

    const size_t fields = data_.profile_fields(player);
    begin(request, "HSET", key(Aspect::kProfile), 2 * fields);
    request.add(kProfileFields[0]);
    request.add(data_.starting_number(Aspect::kProfile, player));
    for (uint32_t field = 1; field < fields; ++field) {
      request.add(kProfileFields[field]);
      request.add(data_.profile_text(player, field));
    }

    const size_t items = data_.items(player);
    begin(request, "HSET", key(Aspect::kInventory), 2 * (items + 1));
    request.add(kGemsField);
    request.add(kStartingGems);
    for (uint32_t slot = 0; slot < items; ++slot) {
      request.add(Name{kItemPrefix, slot});
      request.add(value(Aspect::kInventory, slot));
    }

    if (const uint32_t messages = data_.messages(player); messages > 0) {
      begin(request, "LPUSH", key(Aspect::kInbox), messages);
      for (uint32_t i = 0; i < messages; ++i) request.add(data_.value(Aspect::kInbox, player, 0, kLoadStamp + i));
      request.command("LTRIM", key(Aspect::kInbox), 0, messages - 1);  // undoes an earlier try
    }
    if (const uint32_t friends = data_.friends(player); friends > 0) {
      begin(request, "SADD", key(Aspect::kFriends), friends);
      for (uint32_t slot = 0; slot < friends; ++slot) request.add(data_.candidate(player, slot));
    }
  }

  void write_scores(Aspect aspect, Player first, size_t size, Request& request) const {
    request.begin(2 + (2 * size));
    request.add("ZADD");
    aspect == Aspect::kBoard ? request.add(kBoardKey) : request.add(key_of(aspect, first));
    for (Player player = first; player < first + size; ++player) {
      request.add(data_.starting_number(aspect, player));
      request.add(Name{kMemberPrefix, player});
    }
  }

  const Dataset& data_;
  Share share_;
  bool counters_due_;
  uint64_t guild_ = 0;
  uint32_t loaded_ = 0;
};

Status load_share(const Target& target, const Dataset& data, Share share, std::atomic<uint64_t>& members) {
  Loader loader(data, share);
  const auto read = [&](uint32_t node, const Op& op, const Replies& replies) {
    if (replies.error != nullptr) return failure("{} said {}", target.endpoints[node], quoted(replies.error->text));
    if (op.kind == Kind::kAddScore) members += kGuildSize;
    return Status();
  };
  return run_sweep(target, {.connections = std::max<uint32_t>(kConnections / target.endpoints.size(), 1),
                            .depth = kDepth,
                            .next = [&](uint32_t, Op& op) { return loader.next(op); },
                            .write = [&](Op& op, Request& request) { loader.write(op, request); },
                            .read = read});
}

Result<Bytes> read_manifest(const Target& target) {
  const Result<Answer> answer = ask_any(target, {"GET", Bytes(kManifestKey)});
  RETURN_IF_ERROR(answer.status());
  return answer->text().value_or("");
}

}  // namespace

Status load_dataset(const Target& target, const CrewOptions& crew_options, const Dataset& data) {
  const Bytes finished = data.manifest();
  const Bytes unfinished = Bytes(kUnfinished) + finished;
  const Result<Bytes> found = read_manifest(target);
  RETURN_IF_ERROR(found.status());
  if (*found == finished) {
    log_info("already loaded: {}", finished);
    return {};
  }
  if (!found->empty() && *found != unfinished) {
    return failure("the database holds other bench data ({}); empty it with FLUSHALL first", quoted(*found));
  }
  Crew crew(target, crew_options);
  RETURN_IF_ERROR(crew.assemble(unfinished));
  if (crew.leads()) RETURN_IF_ERROR(ask_any(target, {"SET", Bytes(kManifestKey), unfinished}).status());

  Target patient = target;
  patient.timeout = std::max(target.timeout, target.patience);
  const auto began = std::chrono::steady_clock::now();
  std::atomic<uint64_t> members = 0;
  RETURN_IF_ERROR(in_threads(
      crew.threads(), [&](uint32_t thread) { return load_share(patient, data, crew.share(thread), members); },
      [&] {
        log_info("loading: {}%", std::min<uint64_t>(members * crew_options.parts * 100 / data.board_size(), 99));
      }));
  RETURN_IF_ERROR(crew.gather(true).status());
  RETURN_IF_ERROR(ask_any(target, {"SET", Bytes(kManifestKey), finished}).status());
  const std::chrono::duration<double> took = std::chrono::steady_clock::now() - began;
  log_info("loaded {} players in {:.1f} s", data.players, took.count());
  return {};
}

Result<Dataset> loaded_dataset(const Target& target) {
  const Result<Bytes> found = read_manifest(target);
  RETURN_IF_ERROR(found.status());
  if (const std::optional<Dataset> data = Dataset::from_manifest(*found)) return *data;
  if (found->empty()) return failure("the database holds no game data; run `lockstep bench load` first");
  return failure("the game data is not whole ({}); run `lockstep bench load` again", quoted(*found));
}

}  // namespace lockstep::bench
