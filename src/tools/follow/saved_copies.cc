#include "tools/follow/saved_copies.h"

#include <filesystem>

#include "common/base/numbers.h"
#include "common/io/files.h"

namespace lockstep::follow {
namespace {

namespace fs = std::filesystem;
using transfer::fail;
using transfer::must;

constexpr View kCopyPrefix = "copy-";
constexpr View kWorkPrefix = "work-";
constexpr View kAboutFile = "about";

Status link_files(const Bytes& from, const Bytes& to) {
  std::error_code error;
  fs::copy(from, to, fs::copy_options::recursive | fs::copy_options::create_hard_links, error);
  return error ? failure("cannot link the files of {} into {}: {}", from, to, error.message()) : Status();
}

void remove_tree(const Bytes& path) {
  std::error_code ignored;
  fs::remove_all(path, ignored);
}

}  // namespace

SavedCopies::SavedCopies(transfer::Errand& errand, View directory, ClusterId cluster)
    : disk_(errand.env().disk),
      directory_(fmt::format("{}/{:016x}", directory, cluster)),
      work_(fmt::format("{}/{}{:016x}", directory_, kWorkPrefix, errand.env().loop.entropy())) {
  must(disk_.make_directory(directory_));
  // What a killed follower left is not locked. One that has no store yet may be about to be.
  for (const Bytes& name : must(disk_.list(directory_))) {
    const Bytes path = fmt::format("{}/{}", directory_, name);
    if (name.starts_with(kWorkPrefix) && disk_.list(path + "/store").ok() && disk_.lock_directory(path).ok())
      remove_tree(path);
  }
  must(disk_.make_directory(work_));
  must(disk_.lock_directory(work_));
  must(disk_.make_directory(store_directory()));
}

SavedCopies::~SavedCopies() { remove_tree(work_); }

Bytes SavedCopies::path_of(Position position) const {
  return fmt::format("{}/{}{}", directory_, kCopyPrefix, position);
}

// Release 0.5.0 writes nothing about a copy, and passes on what it found about an earlier one.
std::vector<SavedCopy> SavedCopies::list() const {
  std::vector<SavedCopy> found;
  for (const View name : must(disk_.list(directory_))) {
    if (!name.starts_with(kCopyPrefix)) continue;
    const std::optional<Position> position = parse_integer(name.substr(kCopyPrefix.size()));
    if (!position) continue;
    const auto about = deserialize<SavedCopy>(io::read_sealed(disk_, path_of(*position), kAboutFile).value_or(""));
    found.push_back(about && about->position == position ? *about : SavedCopy{*position, *position});
  }
  std::ranges::sort(found, {}, &SavedCopy::position);
  return found;
}

bool SavedCopies::load(Position position) const {
  const Status linked = link_files(path_of(position), store_directory());
  if (absl::IsNotFound(disk_.list(path_of(position)).status())) {
    remove_tree(store_directory());
    must(disk_.make_directory(store_directory()));
    return false;
  }
  must(linked);
  remove_tree(fmt::format("{}/{}", store_directory(), kAboutFile));
  return true;
}

// Copies appear and go by renames, so no other follower sees part of one. A rename fails if that one was first.
void SavedCopies::save(const SavedCopy& copy, Position log_first) const {
  const Position position = copy.position;
  const Bytes passing = work_ + "/passing";
  must(link_files(store_directory(), passing));
  must(io::write_sealed(disk_, passing, kAboutFile, serialize(copy)));
  must(disk_.sync_directory(passing));
  std::error_code error;
  fs::rename(passing, path_of(position), error);
  if (error && !disk_.list(path_of(position)).ok()) fail("cannot make {}: {}", path_of(position), error.message());
  if (error && copy.bytes_past_lasting == 0)  // that one has to last now
    fs::rename(fs::path(passing) / kAboutFile, fs::path(path_of(position)) / kAboutFile, error);
  must(disk_.sync_directory(directory_));
  remove_tree(passing);
  for (const Position needless : needless_copies(list(), log_first)) {
    fs::rename(path_of(needless), passing, error);
    remove_tree(passing);
  }
}

std::vector<Position> needless_copies(std::span<const SavedCopy> saved, Position log_first) {
  std::vector<Position> needless;
  for (const SavedCopy& copy : saved) {
    if (&copy != &saved.back() && (copy.position < log_first || copy.bytes_past_lasting > 0))
      needless.push_back(copy.position);
  }
  return needless;
}

}  // namespace lockstep::follow
