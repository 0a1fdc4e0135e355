#include "log/replica/move_check.h"

#include "common/base/logging.h"
#include "common/io/files.h"

namespace lockstep::log {
namespace {

constexpr View kFileName = "home";

}  // namespace

MoveCheck::MoveCheck(io::Env& env, const Options& options, ClusterId cluster, Instant started) {
  if (options.directory_id == 0) return;
  const Bytes here = serialize(options.directory_id);
  const Result<Bytes> last = io::read_sealed(env.disk, options.directory, kFileName);
  if (last.ok() && *last == here) return;
  // After a failure, as on a full disk, the next start tries again.
  const auto move_in = [&disk = env.disk, directory = options.directory, here] {
    io::write_sealed(disk, directory, kFileName, here).IgnoreError();
  };
  const bool ran_here = options.memento != nullptr && options.memento->is_live(cluster, env.loop.wall_ms());
  if (absl::IsNotFound(last.status()) || ran_here) {
    move_in();
    return;
  }
  log_info("{} was copied, or its machine has restarted, so this replica leads no recovery for {} s", options.directory,
           kMementosExpireWithin / 1s);
  settled_at_ = started + kMementosExpireWithin;  // the time that it took to read the log counts
  settle_ = env.loop.alarm([this, &loop = env.loop, move_in] {
    writer_ = loop.worker("log-home", io::Urgency::kPrompt);
    writer_->run(move_in, [] {});
  });
  settle_->after(std::max(settled_at_ - env.loop.now(), 0us));
}

}  // namespace lockstep::log
