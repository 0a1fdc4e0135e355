#include "node/member/purger.h"

#include "common/base/logging.h"
#include "common/base/size.h"
#include "node/machine/purge.h"

namespace lockstep::node {
namespace {

// A tail removes its files as it ends, but does not insist.
Status check_empty(io::Disk& disk, const Bytes& directory) {
  const Result<std::vector<Bytes>> names = disk.list(directory);
  if (!names.ok()) return absl::IsNotFound(names.status()) ? Status() : names.status();
  return names->empty() ? disk.sync_directory(directory) : failure("{} is not empty", directory);
}

}  // namespace

Purger::Purger(io::Disk& disk, wire::Endpoint& endpoint, const Options& options, HotKeys& hot_keys, FileJobs& file_jobs,
               Callback<Ground()> ground)
    : disk_(disk),
      options_(options),
      hot_keys_(hot_keys),
      file_jobs_(file_jobs),
      ground_(std::move(ground)),
      service_(endpoint, [this](const log::PurgeOrder& order) { return answer(order); }) {}

Bytes Purger::activity_of(machine::Machine& machine) {
  if (const keyspace::Purge& purge = machine.state().catalog.purge; purge.under_way())
    return fmt::format("cleaning the records, at step {}", purge.steps);
  const store::PurgeProgress files = machine.store().purge_progress();
  return files.tag == 0 || files.is_done ? "" : fmt::format("replacing its files, with {} to go", files.files_left);
}

log::PurgeReport Purger::answer(const log::PurgeOrder& order) {
  const auto [machine, outbox, disk_bytes] = ground_();
  log::PurgeReport report{.address = options_.self.peer_address, .activity = "waiting for the order"};
  if (machine != nullptr) {
    report.has_begun = machine->state().catalog.purge.position > order.after;
    report.needs_log_after = machine->checkpointed();
  }
  if (machine == nullptr || outbox == nullptr) {
    report.activity = fmt::format("catching up or out of service, with {} on disk", rough_size(disk_bytes));
  } else if (order.acts) {
    report.activity = take_step(*machine, *outbox, order.after);
  }
  return report;
}

Bytes Purger::take_step(machine::Machine& machine, machine::Outbox& outbox, Position after) {
  const keyspace::Purge& records = machine.state().catalog.purge;
  const store::PurgeProgress files = machine.store().purge_progress();
  if (files.tag > after && files.is_done) {
    if (own_files_purged_ > after) return {};
    if (work_.expired()) remove_own_files(files.tag);
    return "removing the names of hot keys, and what it kept of the log";
  }
  if (records.position <= after) {
    outbox.add_signal(machine::Kind::kPlace, machine::order_to_purge(after));
    return "logging the order";
  }
  if (records.under_way() || files.tag > after) return activity_of(machine);
  if (work_.expired()) purge_store(machine);
  return "making a checkpoint";
}

std::shared_ptr<bool> Purger::begin_work() {
  auto work = std::make_shared<bool>();
  work_ = work;
  return work;
}

void Purger::purge_store(machine::Machine& machine) {
  const Position purge = machine.state().catalog.purge.position;
  log_info("replacing the store's files for the purge that began at position {}", purge);
  machine.checkpoint(
      [&machine, purge, work = begin_work()](const auto& /*snapshot*/) { machine.store().purge(purge); });
}

void Purger::remove_own_files(Position purge) {
  hot_keys_.forget([this, purge, work = begin_work()](const Status& forgotten) {
    auto status = std::make_shared<Status>(forgotten);
    file_jobs_.run_at_once(
        [&disk = disk_, tail = options_.directory + "/tail", status] { status->Update(check_empty(disk, tail)); },
        [this, purge, work, status] {
          if (!status->ok()) return log_warning("the purge has to wait: {}", message_of(*status));
          own_files_purged_ = purge;
          log_info("no file holds what was deleted before position {}", purge);
        });
  });
}

}  // namespace lockstep::node
