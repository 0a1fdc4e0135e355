#include "log/feed/origin.h"

#include "common/io/files.h"

namespace lockstep::feed {
namespace {

constexpr View kFileName = "origin";
constexpr View kLabelFileName = "label";
constexpr View kFarewellFileName = "farewell";

}  // namespace

Origin::Origin(io::Disk& disk, Bytes directory, uint64_t birth, uint64_t random, Callback<void(Task)> run)
    : disk_(&disk),
      directory_(std::move(directory)),
      run_(std::move(run)),
      address_(read(kFileName)),
      label_(deserialize<uint32_t>(read(kLabelFileName)).value_or(0)),
      birth_(static_cast<uint32_t>(birth >> 34) << 1),
      ended_(deserialize<uint64_t>(io::read_sealed(disk, directory_, kFarewellFileName).value_or("")).value_or(0)),
      is_label_saved_(label_ != 0) {
  if (label_ == 0) label_ = static_cast<uint32_t>(random >> 33) | 1;
}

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

void Origin::save_label() {
  if (!std::exchange(is_label_saved_, true)) save(kLabelFileName, serialize(label_));
}

void Origin::set(View address) {
  if (address != address_) save(kFileName, address_ = address);
}

void Origin::save_farewell(uint64_t nonce) { save(kFarewellFileName, serialize(ended_ = nonce)); }

void Origin::repeat_failed_writes() {
  if (!write_failed_->exchange(false)) return;
  if (is_label_saved_) save(kLabelFileName, serialize(label_));
  if (!address_.empty()) save(kFileName, address_);
}

}  // namespace lockstep::feed
