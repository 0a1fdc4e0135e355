#include "common/io/file_watch.h"

#include "common/base/logging.h"
#include "common/io/files.h"

namespace lockstep::io {
namespace {

constexpr Duration kLookGap = 500ms;

}  // namespace

FileWatch::FileWatch(Env& env, std::vector<Bytes> paths, Take take)
    : disk_(env.disk),
      paths_(std::move(paths)),
      take_(std::move(take)),
      look_(env.loop.alarm([this] { worker_->run([this] { latest_ = read(); }, [this] { compare(); }); })),
      worker_(env.loop.worker("file-watch", Urgency::kBackground)) {}

Status FileWatch::start() {
  previous_ = taken_ = read();
  RETURN_IF_ERROR(taken_.status());
  RETURN_IF_ERROR(take_(*taken_));
  look_->after(kLookGap);
  return absl::OkStatus();
}

FileWatch::Contents FileWatch::read() const {
  constexpr size_t kFileBytesMax = kMiB;
  std::vector<Bytes> contents;
  for (const Bytes& path : paths_) {
    Result<Bytes> bytes = read_file(disk_, path, kFileBytesMax);
    RETURN_IF_ERROR(bytes.status());
    contents.push_back(std::move(*bytes));
  }
  return contents;
}

void FileWatch::compare() {
  look_->after(kLookGap);
  // Only what two looks in a row agree on counts, so that a file is not taken half written.
  if (std::exchange(previous_, latest_) != latest_ || latest_ == taken_) return;
  taken_ = latest_;
  const Status status = taken_.ok() ? take_(*taken_) : taken_.status();
  if (status.ok()) return log_info("{} has changed, and is in force", paths_.front());
  log_warning("{}; what was read earlier stays in force", message_of(status));
}

}  // namespace lockstep::io
