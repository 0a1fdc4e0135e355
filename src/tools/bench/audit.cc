#include "tools/bench/audit.h"

#include <atomic>
#include <future>
#include <thread>

#include "common/base/logging.h"
#include "tools/bench/game.h"
#include "tools/bench/reads.h"

namespace lockstep::bench {
namespace {

constexpr uint32_t kConnections = 4;  // for each thread, at least
constexpr uint32_t kDepth = 64;
constexpr uint32_t kRankChecks = 10;
constexpr Duration kDigestTimeout = 30min;
constexpr uint64_t kDigestLead = 100;  // log entries, so that every node is asked before it gets there

// One thread's players, on every node.
class Auditor {
 public:
  Auditor(const Target& target, const Dataset& data, Ledger& ledger, const AuditOptions& options)
      : target_(target), data_(data), ledger_(ledger), options_(options), cursors_(target.endpoints.size()) {
    found.gems.resize(cursors_.size());
  }

  Status run(std::atomic<uint64_t>& reads) {
    const auto read = [&](uint32_t node, const Op& op, const Replies& replies) {
      ++found.reads;
      reads.fetch_add(1, std::memory_order_relaxed);
      check(node, op, replies.tokens);
      return Status();
    };
    const auto write = [&](Op& op, Request& request) {
      op.stamp = wall_stamp();
      write_read(data_, op, request);
    };
    return run_bulk_job(target_, {.connections = std::max<uint32_t>(kConnections / cursors_.size(), 1),
                                  .depth = kDepth,
                                  .next = [&](uint32_t node, Op& op) { return next(cursors_[node], op); },
                                  .write = write,
                                  .read = read});
  }

  Audit found;

 private:
  bool wanted(Aspect aspect, Player player) const {
    if (aspect == Aspect::kCounter) return player < kCounters;
    if (player >= (aspect == Aspect::kBoard ? data_.board_size() : data_.players)) return false;
    if (options_.sample > 1 && scramble(ledger_.began(), player) % options_.sample != 0) return false;
    return options_.scope == Scope::kEverything || ledger_.touched(aspect, player);
  }

  bool next(uint64_t& cursor, Op& op) const {
    for (;; ++cursor) {
      const uint64_t player = ledger_.share().at(cursor / kWholeReads.size());
      if (player >= std::max(data_.board_size(), kCounters)) return false;
      if (!wanted(static_cast<Aspect>(cursor % kWholeReads.size()), player)) continue;
      op = {.player = static_cast<Player>(player), .kind = kWholeReads[cursor++ % kWholeReads.size()]};
      return true;
    }
  }

  void check(uint32_t node, const Op& op, Tokens reply) {
    const Aspect aspect = info_of(op.kind).aspect;
    const std::optional<Seen> seen = check_read(data_, op, reply);
    // Whether a key may be absent depends on when the reply came; whether it may be present, on when it was asked for.
    const Bytes objection =
        seen ? ledger_.objection(aspect, op.player, *seen, seen->stamp == 0 ? wall_stamp() : op.stamp)
             : "is damaged: " + describe(reply);
    if (!objection.empty()) {
      found.wrong.add(fmt::format("{}: {} {}", target_.endpoints[node], describe(aspect, op.player), objection));
    }
    if (seen && aspect == Aspect::kInventory) found.gems[node] += seen->number;
  }

  const Target& target_;
  const Dataset& data_;
  Ledger& ledger_;
  const AuditOptions& options_;
  std::vector<uint64_t> cursors_;
};

struct Counters {
  std::vector<Tally> tallies;

  void merge(const Counters& other) {
    tallies.resize(kCounters);
    for (size_t i = 0; i < std::min(tallies.size(), other.tallies.size()); ++i) tallies[i].merge(other.tallies[i]);
  }
  FIELDS(tallies)
};

// Every thread of every part increments the counters, so each is judged by the sum of their tallies.
Status pool_counters(Crew& crew, std::span<Ledger> ledgers) {
  Counters mine;
  for (Ledger& ledger : ledgers) mine.merge({ledger.counters()});
  const Result<Counters> all = crew.merge(std::move(mine));
  RETURN_IF_ERROR(all.status());
  for (Ledger& ledger : ledgers) ledger.counters() = all->tallies;
  return {};
}

// The newest position that a node has applied, or nothing if the servers are not Lockstep's.
Result<std::optional<Position>> newest_position(const Target& target) {
  const Result<std::vector<Answer>> answers = ask_all(target, {"LOCKSTEP", "POSITION"});
  RETURN_IF_ERROR(answers.status());
  std::optional<Position> newest;
  for (const Answer& answer : *answers) newest = std::max(newest, number_in(answer.text().value_or(""), ""));
  return newest;
}

Status await_copies(const Target& target) {
  if (target.endpoints.size() == 1) return {};
  const Result<std::optional<Position>> position = newest_position(target);
  RETURN_IF_ERROR(position.status());
  if (*position) return ask_all(target, {"LOCKSTEP", "AWAIT", std::to_string(**position)}).status();
  std::this_thread::sleep_for(kStalenessMax);
  return {};
}

// A rank that is merely in range proves little, so some are compared with the page at that rank.
Status check_board(const Target& target, const Dataset& data, Findings& wrong) {
  for (const Bytes& endpoint : target.endpoints) {
    Target one = target;
    one.endpoints = {endpoint};
    const Result<Answer> size = ask_any(one, {"ZCARD", Bytes(kBoardKey)});
    RETURN_IF_ERROR(size.status());
    if (size->text() != std::to_string(data.board_size())) {
      wrong.add(fmt::format("{}: the board has {} members", endpoint, quoted(size->text().value_or(""))));
    }
    Rng rng(wall_stamp());
    for (size_t i = 0; i <= kRankChecks / target.endpoints.size(); ++i) {
      const Bytes rank = std::to_string(rng.below(data.board_size()));
      const Result<Answer> member = ask_any(one, {"ZREVRANGE", Bytes(kBoardKey), rank, rank});
      RETURN_IF_ERROR(member.status());
      const Result<Answer> back = ask_any(one, {"ZREVRANK", Bytes(kBoardKey), member->text().value_or("")});
      RETURN_IF_ERROR(back.status());
      if (back->text() != rank) wrong.add(fmt::format("{}: the member at rank {} has another rank", endpoint, rank));
    }
  }
  return {};
}

// Asks for digests at a position that is still to come, and writes until the log gets there.
Result<std::vector<Answer>> digests_ahead(const Target& target) {
  const Result<std::optional<Position>> position = newest_position(target);
  RETURN_IF_ERROR(position.status());
  const Position ahead = position->value_or(0) + kDigestLead;
  auto answers = std::async(std::launch::async,
                            [&] { return ask_all(target, {"LOCKSTEP", "DIGEST", "AT", std::to_string(ahead)}); });
  answers.wait_for(500ms);
  for (uint64_t i = 0; i < kDigestLead; ++i) RETURN_IF_ERROR(ask_any(target, {"SET", "bench:nudge", ""}).status());
  return answers.get();
}

Status compare_digests(Target target, Audit& found) {
  const Result<std::optional<Position>> position = newest_position(target);
  if (!position.ok() || !*position || target.endpoints.size() == 1) return position.status();
  log_info("comparing digests");
  target.timeout = kDigestTimeout;
  Result<std::vector<Answer>> answers = digests_ahead(target);
  RETURN_IF_ERROR(answers.status());
  const Answer& first = answers->front();
  for (size_t node = 0; node < answers->size(); ++node) {
    const Answer& answer = (*answers)[node];
    if (!answer.error.empty()) return failure("{} gave no digest: {}", target.endpoints[node], quoted(answer.error));
    if (answer.values == first.values) continue;
    found.wrong.add(fmt::format("the digests of {} and {} differ", target.endpoints.front(), target.endpoints[node]));
    return {};
  }
  found.digest = first.text(1).value_or("");
  return {};
}

Result<Audit> read_players(const Target& target, Crew& crew, const Dataset& data, std::span<Ledger> ledgers,
                           const AuditOptions& options) {
  std::vector<Audit> found(ledgers.size());
  std::atomic<uint64_t> reads = 0;
  const auto job = [&](uint32_t thread) {
    Auditor auditor(target, data, ledgers[thread], options);
    const Status status = auditor.run(reads);
    found[thread] = auditor.found;
    return status;
  };
  RETURN_IF_ERROR(in_threads(crew.threads(), job, [&] { log_info("verifying: {} reads", reads.load()); }));
  Audit mine;
  for (const Audit& each : found) mine.merge(each);
  if (crew.leads()) RETURN_IF_ERROR(check_board(target, data, mine.wrong));
  Result<Audit> all = crew.merge(std::move(mine));
  if (!all.ok() || options.scope != Scope::kEverything || options.sample > 1) return all;
  for (size_t node = 0; node < std::min(all->gems.size(), target.endpoints.size()); ++node) {
    const int64_t surplus = all->gems[node] - (kStartingGems * data.players);
    if (surplus != 0)
      all->wrong.add(fmt::format("{}: the total of gems is off by {}", target.endpoints[node], surplus));
  }
  return all;
}

}  // namespace

Stamp wall_stamp() { return std::chrono::system_clock::now().time_since_epoch() / 1us; }

void Audit::merge(const Audit& other) {
  reads += other.reads;
  wrong.merge(other.wrong);
  gems.resize(std::max(gems.size(), other.gems.size()));
  for (size_t node = 0; node < other.gems.size(); ++node) gems[node] += other.gems[node];
}

Result<Audit> audit(const Target& target, Crew& crew, const std::optional<Dataset>& data, std::span<Ledger> ledgers,
                    const AuditOptions& options) {
  Target patient = target;
  patient.timeout = std::max(target.timeout, target.patience);
  RETURN_IF_ERROR(pool_counters(crew, ledgers));
  RETURN_IF_ERROR(await_copies(patient));
  Result<Audit> found = data ? read_players(patient, crew, *data, ledgers, options) : Audit();
  RETURN_IF_ERROR(found.status());
  if (!options.digests) return found;
  if (crew.leads()) RETURN_IF_ERROR(compare_digests(patient, *found));
  Result<std::vector<Audit>> all = crew.gather(*std::move(found));
  RETURN_IF_ERROR(all.status());
  return std::move(all->front());
}

}  // namespace lockstep::bench
