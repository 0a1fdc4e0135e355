#include "node/member/size_check_mark.h"

#include "node/member/identity.h"

namespace lockstep::node {

void SizeCheckMark::read() {
  is_on_disk_ = !absl::IsNotFound(io::read_sealed(disk_, options_.directory, Identity::kUncheckedFileName).status());
}

void SizeCheckMark::update(bool owed) {
  if (is_on_disk_.value_or(owed) == owed) return;
  is_on_disk_.reset();
  auto updated = std::make_shared<Status>();
  file_jobs_.run_at_once(
      [&disk = disk_, directory = options_.directory, owed, updated] {
        if (owed) {
          *updated = io::write_sealed(disk, directory, Identity::kUncheckedFileName, {});
        } else {  // if it stays, that only costs a check
          disk.remove(fmt::format("{}/{}", directory, Identity::kUncheckedFileName)).IgnoreError();
        }
      },
      [this, owed, updated] {
        if (updated->ok()) is_on_disk_ = owed;
        on_updated_(*updated);
      });
}

}  // namespace lockstep::node
