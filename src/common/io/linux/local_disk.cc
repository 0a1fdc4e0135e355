#include "common/io/linux/local_disk.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <filesystem>
#include <fstream>
#include <map>

#include "common/base/check.h"
#include "common/base/logging.h"
#include "common/base/size.h"
#include "common/io/linux/async_reader.h"
#include "common/io/linux/descriptor_limit.h"
#include "common/io/linux/read_batch.h"

namespace lockstep::io {
namespace {

namespace fs = std::filesystem;

constexpr mode_t kFileMode = 0640;
constexpr mode_t kDirectoryMode = 0750;
constexpr size_t kPipeBytesMax = kMiB;
constexpr Duration kSlowCall = 1ms;
constexpr Duration kSlownessTolerated = 2ms;  // in all, beyond that for each call
constexpr int kRoundsBetweenAttempts = 16;
constexpr size_t kOverlapMax = 24;
constexpr size_t kOverlapStackBytes = kMiB;  // so that the C library keeps them all for the next time

Status outcome(int returned, View action, View path) {
  return returned == 0 ? absl::OkStatus() : system_error(action, path);
}

// Returns the alignment that the file then needs.
Result<size_t> bypass_page_cache(int descriptor, View path) {
  if (fcntl(descriptor, F_SETFL, O_DIRECT) != 0) return system_error("use direct I/O for", path);
  fcntl(descriptor, F_SETFL, O_DIRECT | O_NOATIME);  // allowed only to the file's owner
  struct statx facts{};
  statx(descriptor, "", AT_EMPTY_PATH, STATX_DIOALIGN, &facts);
  if ((facts.stx_mask & STATX_DIOALIGN) == 0) return kBlockBytes;
  if (facts.stx_dio_offset_align == 0) {
    fcntl(descriptor, F_SETFL, 0);
    return failure("cannot use direct I/O for {}: its file system does not support that", path);
  }
  // Some report the size of their records, such as 128 KB, which is what they prefer and not what they need.
  return std::min<size_t>(std::max(facts.stx_dio_offset_align, facts.stx_dio_mem_align), kBlockBytes);
}

// Linux marks a page that it could not write as clean, and keeps it in the cache.
Status drop_cached_pages(int descriptor, View path) {
  // A dirty page would stay. Unlike a sync, this costs nothing if there is none.
  constexpr unsigned kWriteAndWait = SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
  const Status synced = outcome(sync_file_range(descriptor, 0, 0, kWriteAndWait), "sync", path);
  const int error = posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
  return error == 0 ? synced : system_error("drop the cached pages of", path, error);
}

Result<Descriptor> drain(View pipe) {
  std::ifstream in(Bytes(pipe), std::ios::binary);
  if (!in) return system_error("open", pipe);
  Bytes bytes(kPipeBytesMax + 1, '\0');
  const std::streamsize length = in.read(bytes.data(), std::ssize(bytes)).gcount();
  if (in.bad()) return system_error("read", pipe);
  if (length == std::ssize(bytes)) return failure("{} is a pipe with over 1 MB in it; save that to a file first", pipe);
  Descriptor copy(memfd_create("pipe", MFD_CLOEXEC));
  if (!copy || ::write(*copy, bytes.data(), length) != length) return system_error("keep a copy of", pipe);
  return copy;
}

class LocalFile final : public SystemFile {
 public:
  LocalFile(Descriptor descriptor, View path, size_t alignment)
      : SystemFile(std::move(descriptor), path), alignment_(alignment) {}

  Result<size_t> read(uint64_t offset, std::span<char> into) override {
    const ssize_t length = read_fully(number(), offset, into);
    if (length < 0) return system_error("read", path(), static_cast<int>(-length));
    return length;
  }
  Status write(uint64_t offset, View bytes) override {
    while (!bytes.empty()) {
      const ssize_t length =
          TEMP_FAILURE_RETRY(pwrite(number(), bytes.data(), bytes.size(), static_cast<off_t>(offset)));
      if (length < 0) return system_error("write", path());
      bytes.remove_prefix(length);
      offset += length;
    }
    return absl::OkStatus();
  }
  // Linux tells only one sync of a descriptor that a cached page could not be written, whoever wrote that page.
  Status sync() override {
    const std::lock_guard turn(sync_mutex_);
    if (sync_error_ == 0 && fdatasync(number()) != 0) sync_error_ = errno;
    return sync_error_ == 0 ? Status() : system_error("sync", path(), sync_error_);
  }
  Status resize(uint64_t size) override {
    return outcome(ftruncate(number(), static_cast<off_t>(size)), "resize", path());
  }
  uint64_t size() override {
    struct stat facts{};
    CHECK(fstat(number(), &facts) == 0);
    return facts.st_size;
  }
  size_t alignment() const override { return alignment_; }

 private:
  const size_t alignment_;
  std::mutex sync_mutex_;
  int sync_error_ = 0;
};

class LocalDisk final : public Disk {
 public:
  explicit LocalDisk(bool io_uring) : io_uring_(io_uring) {}

  Result<std::unique_ptr<File>> open(View path, Access access) override {
    struct stat facts{};
    if (stat(Bytes(path).c_str(), &facts) == 0 && (S_ISFIFO(facts.st_mode) || S_ISCHR(facts.st_mode))) {
      return open_pipe(path);
    }
    auto file = open_with(O_RDWR, path, access);
    return absl::IsPermissionDenied(file.status()) ? open_with(O_RDONLY, path, access) : std::move(file);
  }
  Result<std::unique_ptr<File>> create(View path, Access access) override {
    return open_with(O_RDWR | O_CREAT | O_TRUNC, path, access);
  }
  Status rename(View from, View to) override {
    return outcome(::rename(Bytes(from).c_str(), Bytes(to).c_str()), "rename", from);
  }
  Status remove(View path) override { return outcome(::remove(Bytes(path).c_str()), "remove", path); }

  Result<std::vector<Bytes>> list(View directory) override {
    std::vector<Bytes> names;
    std::error_code error;
    for (fs::directory_iterator at(directory, error); !error && at != fs::directory_iterator(); at.increment(error)) {
      names.push_back(at->path().filename());
    }
    if (error) return system_error("list", directory, error.value());
    std::sort(names.begin(), names.end());
    return names;
  }

  Status make_directory(View path) override {
    fs::path made = fs::path(path).is_absolute() ? "/" : ".";
    for (const fs::path& name : fs::path(path).relative_path()) {
      const fs::path parent = std::exchange(made, made / name);
      std::error_code unknown;
      if (fs::is_directory(made, unknown)) continue;
      if (mkdir(made.c_str(), kDirectoryMode) != 0) {
        const int error = errno;
        if (!fs::is_directory(made, unknown)) return system_error("make the directory", path, error);
      }
      RETURN_IF_ERROR(sync_directory(parent.native()));
    }
    return absl::OkStatus();
  }

  Status sync_directory(View path) override {
    const Descriptor directory = open_directory(path);
    return outcome(directory ? fsync(*directory) : -1, "sync", path);
  }

  Status lock_directory(View path) override {
    Descriptor directory = open_directory(path);
    if (!directory) return system_error("open", path);
    const std::lock_guard lock(mutex_);
    std::erase_if(locks_, [](const auto& held) {  // of a directory that has been removed
      struct stat about{};
      return fstat(*held.second, &about) == 0 && about.st_nlink == 0;
    });
    std::error_code unknown;
    const auto same = [&](const auto& held) { return fs::equivalent(held.first, path, unknown); };
    if (std::any_of(locks_.begin(), locks_.end(), same)) return absl::OkStatus();
    if (flock(*directory, LOCK_EX | LOCK_NB) != 0) {
      return errno == EWOULDBLOCK ? failure("{} is in use by another process", path) : system_error("lock", path);
    }
    locks_.emplace_back(path, std::move(directory));
    return absl::OkStatus();
  }

  // A thread costs far less than a wait for a slow disk, but more than one for a quick disk. Only calls that are made
  // one at a time show which this is: those made together also wait for each other.
  void overlap(size_t count, Visitor<void(size_t)> call) override {
    std::atomic<size_t> next = 0;
    if (rounds_until_attempt_ > 0) {
      --rounds_until_attempt_;
    } else {
      auto due = std::chrono::steady_clock::now() + kSlownessTolerated;
      for (; next < count && std::chrono::steady_clock::now() < due; due += kSlowCall) call(next++);
      if (next == count) return;
      rounds_until_attempt_ = kRoundsBetweenAttempts;
    }
    auto work = [&] {
      for (size_t index = next++; index < count; index = next++) call(index);
    };
    const auto start = [](void* argument) -> void* {
      (*static_cast<decltype(work)*>(argument))();
      return nullptr;
    };
    pthread_attr_t small;
    pthread_attr_init(&small);
    pthread_attr_setstacksize(&small, kOverlapStackBytes);
    std::vector<pthread_t> threads;
    for (pthread_t thread{}; threads.size() + 1 < std::min(count, kOverlapMax) && next + 1 < count &&
                             pthread_create(&thread, &small, start, &work) == 0;) {
      threads.push_back(thread);
    }
    pthread_attr_destroy(&small);
    work();
    for (const pthread_t thread : threads) pthread_join(thread, nullptr);
  }

  void read_all(std::span<Read> reads) override {
    if (reads.size() < 2 || !io_uring_ || !read_in_batch(reads)) Disk::read_all(reads);
  }

  std::unique_ptr<AsyncReader> reader(Loop& loop) override {
    auto& real = dynamic_cast<EventLoop&>(loop);
    std::unique_ptr<AsyncReader> ring = io_uring_ ? make_ring_reader(real, device_) : nullptr;
    if (ring) return ring;
    if (!lacks_io_uring_.exchange(true) && warns_) {
      log_warning("cold reads go through a pool of threads, which takes more processor time: {}",
                  message_of(try_io_uring()));
    }
    return make_thread_reader(real);
  }

  Lacks lacks() const override { return {lacks_io_uring_, lacks_direct_io_}; }
  void warn_of_lacks() override { warns_ = true; }

  int reserve_files(int wanted) override {
    return descriptors_kept_for_files = std::min(wanted, claim_descriptors() / 4);
  }

 private:
  static Descriptor open_directory(View path) {
    return Descriptor(::open(Bytes(path).c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  }

  Result<std::unique_ptr<File>> open_with(int flags, View path, Access access) {
    Descriptor descriptor(::open(Bytes(path).c_str(), flags | O_CLOEXEC | O_NOCTTY, kFileMode));
    if (!descriptor) return system_error("open", path);
    if (access == Access::kBuffered) return std::make_unique<LocalFile>(std::move(descriptor), path, 1);
    const size_t alignment = make_direct(*descriptor, path);
    // Some file systems take the flag, and go through the cache all the same. Not all of them say so.
    if ((flags & O_TRUNC) == 0) RETURN_IF_ERROR(drop_cached_pages(*descriptor, path));
    return std::make_unique<LocalFile>(std::move(descriptor), path, alignment);
  }

  // Returns the file's alignment. On a file system without direct access it is left buffered.
  size_t make_direct(int descriptor, View path) {
    std::call_once(device_found_, [&] { device_.fit_to(descriptor); });
    const Result<size_t> alignment = bypass_page_cache(descriptor, path);
    if (alignment.ok()) return *alignment;
    if (!lacks_direct_io_.exchange(true) && warns_) {
      log_warning("files go through the page cache, which takes memory and processor time: {}",
                  message_of(alignment.status()));
    }
    posix_fadvise(descriptor, 0, 0, POSIX_FADV_RANDOM);  // those who want to read ahead do it themselves
    return kBlockBytes;
  }

  // A pipe gives its bytes once, so they are kept in a file in memory for each later opening.
  Result<std::unique_ptr<File>> open_pipe(View path) {
    const std::lock_guard lock(mutex_);
    Descriptor& copy = pipes_[Bytes(path)];
    if (!copy) {
      Result<Descriptor> drained = drain(path);
      RETURN_IF_ERROR(drained.status());
      copy = *std::move(drained);
    }
    Descriptor again(fcntl(*copy, F_DUPFD_CLOEXEC, 0));
    if (!again) return system_error("open", path);
    return std::make_unique<LocalFile>(std::move(again), path, 1);
  }

  const bool io_uring_;
  std::atomic<bool> warns_ = false;
  std::atomic<bool> lacks_io_uring_ = false;
  std::atomic<bool> lacks_direct_io_ = false;
  DeviceQueue device_;
  std::once_flag device_found_;
  std::atomic<int> rounds_until_attempt_ = 0;  // of `overlap`, in which it uses threads without trying to do without
  std::mutex mutex_;
  std::map<Bytes, Descriptor> pipes_;
  std::vector<std::pair<Bytes, Descriptor>> locks_;
};

}  // namespace

std::unique_ptr<Disk> make_local_disk(bool io_uring) { return std::make_unique<LocalDisk>(io_uring); }

}  // namespace lockstep::io
