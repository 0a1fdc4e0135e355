#include "tools/transfer/origin.h"

#include "common/base/logging.h"
#include "common/base/size.h"
#include "log/feed/backfill.h"
#include "log/raft/reckoning.h"
#include "node/storage/catchup/range_fetch.h"

namespace lockstep::transfer {
namespace {

constexpr Duration kLeaderPatience = 5s;
constexpr Duration kDonorPatience = 30s;

std::unique_ptr<catchup::RangeFetch> fetch_ranges(io::Env& env, std::unique_ptr<wire::Link> donor,
                                                  const store::Options& store, Position at_least,
                                                  Callback<void(const Status&)> done) {
  std::vector<std::unique_ptr<wire::Link>> donors;
  donors.push_back(std::move(donor));
  const auto fill = [&env, store](catchup::RangeFetch& fetch) {
    fetch.fill(store, store::Intake::find(env.disk, store), {.is_wrong = true});
    return Status();
  };
  return std::make_unique<catchup::RangeFetch>(env, std::move(donors), catchup::Ask{at_least}, fill, std::move(done));
}

log::Survey await_survey(Errand& errand, log::Admin& admin) {
  std::optional<log::Survey> answers;
  admin.survey([&](log::Survey survey) {
    answers = std::move(survey);
    errand.wake();
  });
  errand.wait([&] { return answers.has_value(); });
  return *std::move(answers);
}

}  // namespace

store::Options store_in(View directory, uint64_t memory_bytes) {
  return {.directory = Bytes(directory), .memory_bytes = memory_bytes, .disk_bytes = kMiB * kGiB};
}

const log::Standing* Origin::learn_from(const log::Survey& survey) {
  const log::Standing* leader = log::leader_in(survey);
  if (leader == nullptr) return nullptr;
  for (const Bytes& replica : leader->replicas) {
    if (std::ranges::count(replicas, replica) == 0) replicas.push_back(replica);
  }
  return leader;
}

// The next leader starts above the log time that a majority knows, or above their clocks if they have restarted.
Origin::Head Origin::Head::of(const log::Standing& leader, const log::Survey& survey) {
  UnixMs known = 0;
  const log::Standing* longest = &leader;
  for (const auto& [address, standing] : survey) {
    if (!standing.ok()) continue;
    const bool follows = standing->cluster == leader.cluster && standing->term == leader.term && standing->trusted;
    if (follows && standing->first < longest->first && standing->last.position >= leader.first) longest = &*standing;
    const UnixMs time = std::min(standing->log_time, leader.log_time);
    log::Survey knowing = survey;
    std::erase_if(knowing, [&](const auto& answer) { return !answer.second.ok() || answer.second->log_time < time; });
    if (log::is_followed(leader, knowing)) known = std::max(known, time);
  }
  return {leader.cluster,  leader.last.position, leader.wall_time,
          longest->first,  longest->log_bytes,   leader.retain_bytes,
          leader.rebuilds, leader.last.term,     known - (raft::kTimeLeadMax / 1ms) - 1};
}

Origin::Head Origin::head() {
  for (const Instant deadline = errand.now() + kLeaderPatience;; errand.sleep(100ms)) {
    log::Admin admin(errand.env().loop, endpoint, replicas);
    if (cluster == 0) admin.beware_of_strangers();
    const log::Survey survey = await_survey(errand, admin);
    // A new leader may not know yet how much is committed, but all of that is in its log.
    if (const log::Standing* leader = learn_from(survey); leader != nullptr && log::is_followed(*leader, survey)) {
      endpoint.set_cluster(cluster = leader->cluster);
      return Head::of(*leader, survey);
    }
    for (const auto& [address, standing] : survey) {
      if (absl::IsPermissionDenied(standing.status())) must(standing.status());
    }
    if (errand.now() <= deadline) continue;
    if (std::ranges::any_of(survey, log::is_of_stranger, &log::Survey::value_type::second))
      must(log::lack_of_leader(survey));
    fail("the log has no leader that answers, and that most replicas confirm; see `lockstep status`");
  }
}

void Origin::tell_of_backup(UnixMs backed_up_to) const {
  log::Admin admin(errand.env().loop, endpoint, replicas);
  admin.tell_of_backup(backed_up_to);
  await_survey(errand, admin);
}

machine::Checkpoint Origin::fetch(View directory, Position at_least) const {
  io::Env& env = errand.env();
  feed::Identity self{.loop = env.loop, .endpoint = endpoint, .rng = Rng(env.loop.entropy()), .replicas = replicas};
  feed::DonorSearch search(self);
  Status last = failure("no data node is serving; see `lockstep status`");
  for (Instant deadline = errand.now() + kDonorPatience; errand.now() < deadline; errand.sleep(200ms)) {
    std::vector<Bytes> donors;
    search.find([&](std::vector<Bytes> found) { donors = std::move(found); });
    errand.wait([&] { return !donors.empty() || errand.now() >= deadline; });
    for (const Bytes& donor : donors) {
      std::optional<Status> outcome;
      std::unique_ptr<catchup::RangeFetch> fetch =
          fetch_ranges(env, endpoint.connect(donor, wire::Service::kSnapshot), store_in(directory), at_least,
                       [&](const Status& status) { outcome = status; });
      while (!outcome) {
        errand.sleep(20ms);
        errand.progress([&] { return fmt::format("copying from {}: {}", donor, rough_size(fetch->progress().bytes)); });
      }
      if (fetch->progress().bytes > 0) deadline = errand.now() + kDonorPatience;
      fetch.reset();
      if (outcome->ok()) {
        return must(machine::Checkpoint::decode(must(store::open(env, store_in(directory)))->snapshot()->checkpoint()));
      }
      if (absl::IsDataLoss(*outcome)) must(store::destroy(env, store_in(directory)));
      last = failure("copying from {} failed: {}", donor, message_of(*outcome));
    }
  }
  throw Failed{last};
}

}  // namespace lockstep::transfer
