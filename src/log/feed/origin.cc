#include "log/feed/origin.h"

#include "common/base/logging.h"
#include "common/io/files.h"

namespace lockstep::feed {
namespace {

constexpr View kFileName = "origin";
constexpr View kFarewellFileName = "farewell";

}  // namespace

Origin::Origin(io::Disk& disk, Bytes directory, Callback<void(Task)> run)
    : disk_(&disk),
      directory_(std::move(directory)),
      run_(std::move(run)),
      address_(read(kFileName)),
      ended_(deserialize<uint64_t>(io::read_sealed(disk, directory_, kFarewellFileName).value_or("")).value_or(0)) {}

Bytes Origin::read(View name) {
  const Result<Bytes> contents = io::read_sealed(*disk_, directory_, name);
  if (!contents.ok() && !absl::IsNotFound(contents.status()) &&
      !io::is_to_blame(*disk_, fmt::format("{}/{}", directory_, name)))
    status_.Update(contents.status());
  return contents.value_or("");
}

void Origin::save(View name, Bytes contents) {
  if (!run_) return;
  run_([disk = disk_, directory = directory_, name, contents = std::move(contents), failed = write_failed_] {
    if (!io::write_sealed(*disk, directory, name, contents).ok()) *failed = true;
  });
}

void Origin::set(View address) {
  if (address == address_) return;
  if (!address_.empty()) {
    log_warning(
        "this directory last served at {0}, which is another member. Unless a node runs there, run `lockstep "
        "remove-node {0}`",
        address_);
  }
  save(kFileName, address_ = address);
}

void Origin::save_farewell(uint64_t nonce) { save(kFarewellFileName, serialize(ended_ = nonce)); }

void Origin::repeat_failed_writes() {
  if (write_failed_->exchange(false) && !address_.empty()) save(kFileName, address_);
}

}  // namespace lockstep::feed
