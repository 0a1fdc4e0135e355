#include "tools/bench/load.h"

#include <atomic>

#include "common/base/logging.h"
#include "tools/bench/loader.h"

namespace lockstep::bench {
namespace {

constexpr View kManifestKey = "bench:dataset";
constexpr View kUnfinished = "unfinished ";
constexpr uint32_t kConnections = 4;  // for each thread, at least
constexpr uint32_t kDepth = 16;

Status load_share(const Target& target, const Dataset& data, Share share, std::atomic<uint64_t>& members) {
  Loader loader(data, share);
  const auto read = [&](uint32_t node, const Op& op, const Replies& replies) {
    if (replies.error != nullptr) return failure("{} said {}", target.endpoints[node], quoted(replies.error->text));
    if (op.kind == Kind::kAddScore) members += kGuildSize;
    return Status();
  };
  return run_bulk_job(target, {.connections = std::max<uint32_t>(kConnections / target.endpoints.size(), 1),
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

// The game's names are ones that an application may well use.
Status expect_no_game_keys(const Target& target) {
  Bytes cursor = "0";
  do {
    const Result<Answer> answer = ask_any(target, {"SCAN", cursor, "COUNT", "1000"});
    RETURN_IF_ERROR(answer.status());
    for (size_t index = 1; index < answer->values.size(); ++index) {
      if (const Bytes key = answer->text(index).value_or(""); is_game_key(key))
        return failure("the benchmark would overwrite the key {}; give it a database without your data", quoted(key));
    }
    cursor = answer->text().value_or("0");
  } while (cursor != "0");
  return {};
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
  if (found->empty()) RETURN_IF_ERROR(expect_no_game_keys(target));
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
