#include "common/io/files.h"

#include "common/base/codec.h"
#include "common/base/hash.h"
#include "common/base/size.h"

namespace lockstep::io {
namespace {

constexpr int kReadTriesMax = 3;

}  // namespace

Result<Bytes> read_file(Disk& disk, View path, size_t bytes_max) {
  auto file = disk.open(path, Access::kBuffered);
  RETURN_IF_ERROR(file.status());
  const uint64_t size = (*file)->size();
  if (size > bytes_max) return failure("{} is too large: the limit is {}", path, format_size(bytes_max));
  Bytes contents(size, '\0');
  const Result<size_t> length = (*file)->read(0, contents);
  RETURN_IF_ERROR(length.status());
  contents.resize(*length);
  return contents;
}

Status remove_files(Disk& disk, View directory, std::span<const Bytes> names) {
  std::vector<Status> outcomes(names.size());
  disk.overlap(names.size(),
               [&](size_t index) { outcomes[index] = disk.remove(fmt::format("{}/{}", directory, names[index])); });
  for (const Status& outcome : outcomes) RETURN_IF_ERROR(outcome);
  return {};
}

Status write_sealed(Disk& disk, View directory, View name, View contents) {
  const Bytes path = fmt::format("{}/{}", directory, name);
  const Bytes draft = path + ".new";
  Bytes sealed;
  Encoder(sealed).raw(contents).fixed(hash64(contents));

  auto file = disk.create(draft, Access::kBuffered);
  RETURN_IF_ERROR(file.status());
  RETURN_IF_ERROR((*file)->write(0, sealed));
  RETURN_IF_ERROR((*file)->sync());
  RETURN_IF_ERROR(disk.rename(draft, path));
  return disk.sync_directory(directory);
}

Status remove_sealed(Disk& disk, View directory, View name) {
  for (const View ending : {"", ".new"}) {
    const Status removed = disk.remove(fmt::format("{}/{}{}", directory, name, ending));
    if (!absl::IsNotFound(removed)) RETURN_IF_ERROR(removed);
  }
  return disk.sync_directory(directory);
}

Result<Bytes> read_sealed(Disk& disk, View directory, View name) {
  const Bytes path = fmt::format("{}/{}", directory, name);
  Result<Bytes> sealed = read_file(disk, path);
  // Callers give up a file that cannot be read, and an error may pass.
  for (int tries = 1; tries < kReadTriesMax && !sealed.ok() && !absl::IsNotFound(sealed.status()); ++tries)
    sealed = read_file(disk, path);
  RETURN_IF_ERROR(sealed.status());
  if (sealed->size() >= sizeof(uint64_t)) {
    const size_t length = sealed->size() - sizeof(uint64_t);
    const auto checksum = load<uint64_t>(sealed->data() + length);
    sealed->resize(length);
    if (checksum == hash64(*sealed)) return sealed;
  }
  return absl::DataLossError(fmt::format("{} is damaged: its checksum does not match", path));
}

}  // namespace lockstep::io
