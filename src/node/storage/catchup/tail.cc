#include "node/storage/catchup/tail.h"

#include "common/io/files.h"
#include "node/storage/catchup/entries.h"

namespace lockstep::catchup {
namespace {

constexpr size_t kFileBytes = kMiB;
constexpr int kWritesMax = 8;

}  // namespace

Tail::Tail(io::Env& env, Bytes directory, uint64_t disk_bytes_max, Task on_change)
    : disk_(env.disk),
      directory_(std::move(directory)),
      disk_bytes_max_(disk_bytes_max),
      on_change_(std::move(on_change)),
      status_(disk_.make_directory(directory_)),
      worker_(env.loop.worker("tail", io::Urgency::kPrompt)) {
  clear(disk_, directory_);
}

void Tail::clear(io::Disk& disk, View directory) {
  for (const Bytes& name : disk.list(directory).value_or(std::vector<Bytes>())) {
    disk.remove(fmt::format("{}/{}", directory, name)).IgnoreError();  // it will be overwritten, or cleared next time
  }
}

bool Tail::full() const { return writes_ >= kWritesMax || (room_bytes() == 0 && newest_bytes_ >= kFileBytes); }

void Tail::set_limit(uint64_t disk_bytes_max) {
  disk_bytes_max_ = disk_bytes_max;
  write_if_due();
}

void Tail::discard() {
  worker_.reset();
  clear(disk_, directory_);
}

void Tail::append(feed::Entry entry) {
  newest_bytes_ += entry.bytes + sizeof entry;
  newest_.push_back(std::move(entry));
  write_if_due();
}

void Tail::write_if_due() {
  if (newest_bytes_ < kFileBytes || room_bytes() == 0) return;
  const File file = files_.emplace_back(File{files_made_++, std::exchange(newest_bytes_, 0)});
  file_bytes_ += file.bytes;
  ++writes_;
  auto status = std::make_shared<Status>();
  worker_->run(
      [this, file, status, entries = std::exchange(newest_, {})] {
        Bytes bytes;
        for (const feed::Entry& entry : entries) encode_entry(entry, bytes);
        *status = io::write_sealed(disk_, directory_, std::to_string(file.number), bytes);
      },
      [this, status] {
        --writes_;
        status_.Update(*status);
        on_change_();
      });
}

std::vector<feed::Entry> Tail::take() {
  if (files_.empty()) {
    newest_bytes_ = 0;
    return std::exchange(newest_, {});
  }
  std::vector<feed::Entry> taken = std::exchange(oldest_, {});
  if (!taken.empty()) {
    file_bytes_ -= files_.front().bytes;
    files_.pop_front();
    write_if_due();
  }
  if (!reading_ && !files_.empty()) read_file();
  return taken;
}

void Tail::read_file() {
  reading_ = true;
  auto contents = std::make_shared<Result<Bytes>>();
  worker_->run(
      [this, contents, name = std::to_string(files_.front().number)] {
        *contents = io::read_sealed(disk_, directory_, name);
        disk_.remove(fmt::format("{}/{}", directory_, name)).IgnoreError();
      },
      [this, contents] {
        reading_ = false;
        status_.Update(contents->status());
        if (status_.ok()) oldest_ = decode_entries(std::make_shared<const Bytes>(std::move(**contents)));
        on_change_();
      });
}

}  // namespace lockstep::catchup
