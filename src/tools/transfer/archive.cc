#include "tools/transfer/archive.h"

#include "common/base/logging.h"
#include "common/io/files.h"
#include "node/storage/catchup/entries.h"
#include "node/storage/store/inspect.h"

namespace lockstep::transfer {
namespace {

constexpr size_t kBlockBytes = kMiB;
constexpr uint64_t kFileBytes = kGiB;

struct BlockHeader {
  uint64_t bytes;
  uint64_t hash;
};

}  // namespace

Archive::Archive(io::Disk& disk, Bytes directory) : disk_(disk), directory_(std::move(directory)) {
  const Result<Bytes> bytes = io::read_sealed(disk, directory_, Contents::kFileName);
  if (absl::IsNotFound(bytes.status())) return;
  const std::optional<Contents> contents = deserialize<Contents>(must(bytes));
  if (!contents || contents->format != Contents::kFormat) {
    fail("{} was written by a newer release than this program: upgrade it", directory_);
  }
  contents_ = *contents;
  idle_ = deserialize<Idle>(io::read_sealed(disk, directory_, Idle::kFileName).value_or("")).value_or(Idle());
}

Archive Archive::open_whole(io::Disk& disk, const Bytes& directory) {
  Archive archive(disk, directory);
  if (!archive.exists()) fail("{} is not a backup. If it holds rotated ones, name one of its subfolders", directory);
  if (!archive.whole()) fail("the backup in {} was interrupted before it had its snapshot", directory);
  return archive;
}

void Archive::check_snapshot(View directory) const {
  const Result<store::Inspection> found = store::inspect(disk_, directory);
  Status damage = found.status();
  if (found.ok()) {
    if (found->checkpoint != contents_.checkpoint) damage = failure("it is not the one that was made");
    for (const auto& run : found->runs) {
      for (const store::Inspection::TableFacts& table : run) damage.Update(table.damage);
    }
  }
  if (!damage.ok()) fail("the snapshot in {} is damaged: {}", snapshot_directory(), message_of(damage));
}

void Archive::check_presence(std::span<const Bytes> snapshot_files) const {
  const auto check = [&](const Bytes& path) {
    if (!absl::IsNotFound(disk_.open(path, io::Access::kBuffered).status())) return;
    fail("{} has been removed, so the backup cannot be restored. Start a new one in another directory", path);
  };
  for (const Bytes& name : snapshot_files) check(fmt::format("{}/{}", snapshot_directory(), name));
  for (const Contents::LogFile& listed : contents_.log) {
    check(path_of(listed));
    const std::unique_ptr<io::File> file = must(disk_.open(path_of(listed), io::Access::kBuffered));
    std::array<char, sizeof(BlockHeader)> start{};  // zeros, if it was emptied and then appended to
    must(file->read(0, start));
    if (file->size() < listed.bytes || (listed.bytes > 0 && load<BlockHeader>(start.data()).bytes == 0))
      fail("{} has been cut short, so the backup cannot be restored. Start a new one in another directory",
           path_of(listed));
  }
}

bool Archive::whole() const { return !contents_.checkpoint.empty(); }

Archive::End Archive::end() const {
  const machine::Checkpoint first = snapshot();
  End end =
      contents_.last > first.position ? End{contents_.last, contents_.last_time} : End{first.position, first.time};
  if (idle_.after <= end.position) end.time = std::max(end.time, idle_.until);
  return end;
}

void Archive::note_idle(Idle idle) {
  if (idle.until <= end().time) return;
  must(io::write_sealed(disk_, directory_, Idle::kFileName, serialize(idle)));
  idle_ = idle;
}

raft::Stamp Archive::last_stamp() const {
  raft::Stamp last = snapshot().roster.bookmark().stamp;
  if (contents_.last <= last.position) return last;
  replay(std::span(contents_.log).last(1), contents_.log.back().first, [&](const feed::Entry& entry) {
    last = {entry.term, entry.position};
    return true;
  });
  return last;
}

Bytes Archive::describe() const {
  const machine::Checkpoint first = snapshot();
  return fmt::format("positions {} ({}) to {} ({})", first.position, format_time(first.time), end().position,
                     format_time(end().time));
}

Bytes Archive::path_of(const Contents::LogFile& file) const {
  return fmt::format("{}/{:020}.log", directory_, file.first);
}

void Archive::begin(ClusterId cluster, Position after) {
  const Contents old = std::exchange(contents_, {.cluster = cluster, .last = after});
  commit();
  for (const Contents::LogFile& file : old.log) must(disk_.remove(path_of(file)));
}

void Archive::append(const feed::Entry& entry) {
  if (block_.empty()) block_first_ = entry.position;
  catchup::encode_entry(entry, block_);
  contents_.last = entry.position;
  contents_.last_time = entry.time;
  if (block_.size() >= kBlockBytes) write_block();
}

void Archive::write_block() {
  if (!file_ || contents_.log.back().bytes >= kFileBytes) {
    if (file_) must(file_->sync());
    file_ = must(disk_.create(path_of({block_first_}), io::Access::kBuffered));
    contents_.log.emplace_back(block_first_);
    must(disk_.sync_directory(directory_));
  }
  const BlockHeader header{block_.size(), hash64(block_)};
  uint64_t& end = contents_.log.back().bytes;
  must(file_->write(end, bytes_of(header)));
  must(file_->write(end + sizeof header, block_));
  end += sizeof header + block_.size();
  block_.clear();
}

void Archive::commit() {
  if (!block_.empty()) write_block();
  if (file_) must(file_->sync());
  must(io::write_sealed(disk_, directory_, Contents::kFileName, serialize(contents_)));
}

void Archive::replay(Visitor<bool(feed::Entry entry)> visit) const {
  replay(contents_.log, snapshot().position + 1, visit);
}

void Archive::replay(std::span<const Contents::LogFile> files, Position next,
                     Visitor<bool(feed::Entry entry)> visit) const {
  for (const Contents::LogFile& listed : files) {
    const Result<std::unique_ptr<io::File>> opened = disk_.open(path_of(listed), io::Access::kBuffered);
    if (!opened.ok()) fail("{}; nothing past position {} can be restored", message_of(opened.status()), next - 1);
    const std::unique_ptr<io::File>& file = *opened;
    for (uint64_t offset = 0; offset < listed.bytes;) {
      const auto expect = [&](bool condition) {
        if (condition) return;
        fail("{} is damaged at byte {}; nothing past position {} can be restored", path_of(listed), offset, next - 1);
      };
      std::array<char, sizeof(BlockHeader)> start{};
      expect(must(file->read(offset, start)) == start.size());
      const auto header = load<BlockHeader>(start.data());
      expect(header.bytes <= listed.bytes - offset);
      const auto block = std::make_shared<Bytes>(header.bytes, '\0');
      expect(must(file->read(offset + sizeof header, *block)) == header.bytes && hash64(*block) == header.hash);
      for (feed::Entry& entry : catchup::decode_entries(block)) {
        if (entry.position < next) continue;
        expect(entry.position == next);
        ++next;
        if (!visit(std::move(entry))) return;
      }
      offset += sizeof header + header.bytes;
    }
  }
  if (next <= contents_.last) fail("{} lacks entries; nothing past position {} can be restored", directory_, next - 1);
}

}  // namespace lockstep::transfer
