#include "tools/follow/saved_copies.h"

#include <filesystem>

#include "common/base/numbers.h"

namespace lockstep::follow {
namespace {

namespace fs = std::filesystem;
using transfer::fail;
using transfer::must;

constexpr View kCopyPrefix = "copy-";
constexpr View kWorkPrefix = "work-";

void link_files(const Bytes& from, const Bytes& to) {
  std::error_code error;
  fs::copy(from, to, fs::copy_options::recursive | fs::copy_options::create_hard_links, error);
  if (error) fail("cannot link the files of {} into {}: {}", from, to, error.message());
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

std::vector<Position> SavedCopies::positions() const {
  std::vector<Position> found;
  for (const View name : must(disk_.list(directory_))) {
    if (!name.starts_with(kCopyPrefix)) continue;
    if (const std::optional<int64_t> position = parse_integer(name.substr(kCopyPrefix.size())))
      found.push_back(*position);
  }
  std::ranges::sort(found);
  return found;
}

void SavedCopies::load(Position position) const { link_files(path_of(position), store_directory()); }

// Copies appear and go by renames, so no other follower sees part of one. A rename fails if that one was first.
void SavedCopies::save(Position position, Position log_first) const {
  const Bytes passing = work_ + "/passing";
  link_files(store_directory(), passing);
  must(disk_.sync_directory(passing));
  std::error_code error;
  fs::rename(passing, path_of(position), error);
  if (error && !disk_.list(path_of(position)).ok()) fail("cannot make {}: {}", path_of(position), error.message());
  must(disk_.sync_directory(directory_));
  remove_tree(passing);
  for (const Position needless : needless_copies(positions(), log_first)) {
    fs::rename(path_of(needless), passing, error);
    remove_tree(passing);
  }
}

std::vector<Position> needless_copies(std::span<const Position> saved, Position log_first) {
  std::vector<Position> needless;
  std::optional<Position> kept;
  for (size_t index = 0; index + 1 < saved.size(); ++index) {
    if (saved[index] < log_first || (kept && saved[index + 1] - *kept <= (saved.back() - log_first) / 3)) {
      needless.push_back(saved[index]);
    } else {
      kept = saved[index];
    }
  }
  return needless;
}

}  // namespace lockstep::follow
