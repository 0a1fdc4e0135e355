#include "node/member/disk_room.h"

#include "common/base/logging.h"
#include "common/base/size.h"

namespace lockstep::node {
namespace {

constexpr Duration kBetweenLooks = 5s;
constexpr uint64_t kBytesMin = 16 * kMiB;  // as of --disk

}  // namespace

DiskRoom::DiskRoom(io::Loop& loop, const Options& options)
    : loop_(loop), options_(options), next_look_(loop.alarm([this] { look_again(); })) {}

Result<uint64_t> DiskRoom::look() const {
  Result<uint64_t> room = options_.room_for(store_directory_);
  if (!room.ok()) room = options_.room_for(options_.directory);  // there may be no store yet
  RETURN_IF_ERROR(room.status());
  // The node's other files need some too.
  return *room >= options_.self.disk_bytes ? options_.self.disk_bytes : std::max(*room / 16 * 15, kBytesMin);
}

void DiskRoom::measure(const Bytes& store_directory) {
  if (!options_.room_for) return;
  store_directory_ = store_directory;
  bytes_ = std::min(bytes_, look().value_or(bytes_));
  if (!is_short()) return;
  log_info("the disk has room for only {} MB of --disk {}, so this node keeps within that while its data fits",
           bytes_ / kMiB, format_size(options_.self.disk_bytes));
  worker_ = loop_.worker("disk-room", io::Urgency::kBackground);
  next_look_->after(kBetweenLooks);
}

void DiskRoom::look_again() {
  auto found = std::make_shared<uint64_t>();
  worker_->run([this, found] { *found = look().value_or(0); },
               [this, found] {
                 bytes_ = std::max(bytes_, *found);
                 if (is_short()) next_look_->after(kBetweenLooks);
               });
}

}  // namespace lockstep::node
