#include "testing/memory_disk.h"

namespace lockstep::testing {
namespace {

class MemoryFile final : public io::File {
 public:
  explicit MemoryFile(std::shared_ptr<Bytes> bytes) : bytes_(std::move(bytes)) {}

  Result<size_t> read(uint64_t offset, std::span<char> into) override {
    return bytes_->copy(into.data(), into.size(), std::min(offset, size()));
  }
  Status write(uint64_t offset, View bytes) override {
    bytes_->resize(std::max(size(), offset + bytes.size()));
    bytes.copy(bytes_->data() + offset, bytes.size());
    return {};
  }
  Status sync() override { return {}; }
  Status resize(uint64_t size) override {
    bytes_->resize(size);
    return {};
  }
  uint64_t size() override { return bytes_->size(); }
  size_t alignment() const override { return 512; }

 private:
  std::shared_ptr<Bytes> bytes_;
};

Status missing(View path) { return absl::NotFoundError(Bytes(path) + " does not exist"); }

}  // namespace

Result<std::unique_ptr<io::File>> MemoryDisk::open(View path, io::Access /*access*/) {
  const auto found = files_.find(path);
  if (found == files_.end()) return missing(path);
  return std::make_unique<MemoryFile>(found->second);
}

Result<std::unique_ptr<io::File>> MemoryDisk::create(View path, io::Access access) {
  files_[Bytes(path)] = std::make_shared<Bytes>();
  return open(path, access);
}

Status MemoryDisk::rename(View from, View to) {
  auto file = files_.extract(Bytes(from));
  if (!file) return missing(from);
  files_[Bytes(to)] = std::move(file.mapped());
  return {};
}

Status MemoryDisk::remove(View path) { return files_.erase(Bytes(path)) > 0 ? Status() : missing(path); }

Result<std::vector<Bytes>> MemoryDisk::list(View directory) {
  const Bytes prefix = Bytes(directory) + "/";
  std::vector<Bytes> names;
  for (const auto& [path, bytes] : files_) {
    if (!path.starts_with(prefix)) continue;
    const Bytes name = path.substr(prefix.size(), path.find('/', prefix.size()) - prefix.size());
    if (names.empty() || names.back() != name) names.push_back(name);
  }
  return names;
}

void MemoryDisk::overlap(size_t count, Visitor<void(size_t)> call) {
  for (size_t index = 0; index < count; ++index) call(index);
}

}  // namespace lockstep::testing
