// Preloaded into a member, it gives its machine the faults that the environment names. faulty_machine.py lists them.
#include <dlfcn.h>
#include <netdb.h>
#include <netinet/in.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <string>
#include <thread>

namespace {

namespace fs = std::filesystem;

int64_t setting(const char* name) {
  const char* text = secure_getenv(name);
  return text != nullptr ? std::atoll(text) : 0;
}

bool is_triggered() {
  const char* trigger = secure_getenv("TRIGGER");
  return trigger != nullptr && access(trigger, F_OK) == 0;
}

void wait_us(int64_t time) { std::this_thread::sleep_for(std::chrono::microseconds(time)); }

int64_t now_us() { return std::chrono::steady_clock::now().time_since_epoch() / std::chrono::microseconds(1); }

ssize_t fail(int error) {
  errno = error;
  return -1;
}

fs::path path_of(int file) { return fs::read_symlink("/proc/self/fd/" + std::to_string(file)); }

int64_t bytes_used_in(const fs::path& directory) {
  constexpr int64_t kBlock = 4096;
  int64_t used = 0;
  for (const fs::path& path : fs::directory_iterator(directory)) {
    if (struct stat facts{}; stat(path.c_str(), &facts) == 0) used += (facts.st_size + kBlock - 1) / kBlock * kBlock;
  }
  return used;
}

}  // namespace

extern "C" ssize_t pread(int file, void* into, size_t size, off_t offset) {
  static std::atomic<int64_t> failing_since;
  wait_us(setting("ACCESS_US"));
  if (setting("READS_FAIL_US") > 0 && is_triggered()) {
    const int64_t now = now_us();
    if (failing_since == 0) failing_since = now;
    if (now - failing_since < setting("READS_FAIL_US")) return fail(EIO);
  }
  if (setting("ONE_READ_FAILS") > 0 && size <= 32768 && is_triggered()) {
    const fs::path trigger = secure_getenv("TRIGGER");
    const bool is_stored = path_of(file).string().rfind(trigger.parent_path().string(), 0) == 0;
    if (is_stored && unlink(trigger.c_str()) == 0) return fail(static_cast<int>(setting("ONE_READ_FAILS")));
  }
  return syscall(SYS_pread64, file, into, size, offset);
}

extern "C" ssize_t pwrite(int file, const void* bytes, size_t size, off_t offset) {
  static std::atomic<bool> has_hung;
  wait_us(setting("ACCESS_US"));
  if (setting("APPEND_HANGS") > 0 && size < 65536 && path_of(file).filename().string().rfind("segment-", 0) == 0) {
    wait_us(2000);
    if (is_triggered() && !has_hung.exchange(true)) {
      for (;;) pause();
    }
  }
  struct stat facts{};
  if (setting("DISK_BYTES") > 0 && fstat(file, &facts) == 0 && offset + static_cast<off_t>(size) > facts.st_size) {
    const int64_t fits = facts.st_size - offset + setting("DISK_BYTES") - bytes_used_in(path_of(file).parent_path());
    if (fits <= 0) return fail(ENOSPC);
    size = std::min<size_t>(size, fits);
  }
  return syscall(SYS_pwrite64, file, bytes, size, offset);
}

extern "C" int fsync(int file) {
  wait_us(setting("FSYNC_US"));
  return static_cast<int>(syscall(SYS_fsync, file));
}

extern "C" ssize_t send(int socket, const void* bytes, size_t size, int flags) {
  static std::atomic<int64_t> free_at;
  if (const int64_t bytes_per_us = setting("SEND_MB_PER_S"); bytes_per_us > 0 && size > 4096) {
    if (now_us() < free_at) return fail(EAGAIN);
    size = std::min<size_t>(size, 32768);
    free_at = now_us() + (size / bytes_per_us);
  }
  return syscall(SYS_sendto, socket, bytes, size, flags, nullptr, 0);
}

extern "C" int connect(int socket, const sockaddr* to, socklen_t size) {
  sockaddr_in diverted{};
  if (to->sa_family == AF_INET) {
    diverted = *reinterpret_cast<const sockaddr_in*>(to);
    diverted.sin_port = htons(setting(("DIVERT_" + std::to_string(ntohs(diverted.sin_port))).c_str()));
    if (diverted.sin_port != 0) to = reinterpret_cast<const sockaddr*>(&diverted);
  }
  return static_cast<int>(syscall(SYS_connect, socket, to, size));
}

extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints, addrinfo** found) {
  const auto real = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (name == nullptr || fs::path(name).extension() != ".test") return real(name, service, hints, found);
  if (hints != nullptr && (hints->ai_flags & AI_NUMERICHOST) != 0) return EAI_NONAME;
  const char* lost = secure_getenv("LOST_NAME");
  if (lost == nullptr || std::string(lost) != name || !is_triggered()) return real("127.0.0.1", service, hints, found);
  std::this_thread::sleep_for(std::chrono::seconds(30));
  return EAI_AGAIN;
}
