#include "node/storage/store/offloaded_reads.h"

#include <atomic>

#include "common/base/planted.h"
#include "common/base/prefetch.h"
#include "common/io/interleave.h"

namespace lockstep::store {
namespace {

constexpr size_t kCoresMin = 4;  // with fewer, the thread would only take turns with those that serve
constexpr size_t kCoresMinWithoutClients = 2;
constexpr size_t kKeysWorthWaking = 4;
constexpr size_t kReadBytesMax = 64 * kKiB;
constexpr size_t kAnswersShare = 64;  // of the memory, for values on their way to the loop
constexpr size_t kPrefetchedBytes = 4 * kKiB;
constexpr size_t kWaitingKept = 1024;

}  // namespace

struct OffloadedReads::Answers {
  enum class Outcome : uint8_t { kFound, kAbsent, kLeftToLoop };
  struct One {
    Key key;
    size_t value_bytes;
    Outcome outcome;
  };

  std::vector<One> list;
  Bytes values;  // one after the other
  uint64_t disk_reads = 0;
};

// The thread's side. It is made and ended while the thread is held.
class OffloadedReads::Reader final : public std::enable_shared_from_this<Reader>, PointReads::Owner {
 public:
  Reader(OffloadedReads& whole, io::Loop& loop)
      : whole_(whole),
        keeps_old_runs_(whole.env_.chaos.planted("offloaded-reads-keep-old-runs")),
        send_(loop.alarm([this] { send(); })),
        reads_(loop, whole.env_.disk, *this, whole.memory_bytes_, whole.delay_) {}

  // A read may see later writes than it must, so the latest runs serve all.
  void read(std::span<const Key> keys, std::shared_ptr<const Runs> runs) {
    if (!runs_ || !strikes(keeps_old_runs_)) runs_ = std::move(runs);
    under_way_ += keys.size();
    for (const Key& key : keys) reads_.read(key);
    reads_.submit();
  }
  void on_taken(size_t bytes) { untaken_bytes_.fetch_sub(bytes, std::memory_order_relaxed); }  // on the loop

 private:
  using Outcome = Answers::Outcome;

  std::shared_ptr<const Runs> runs_with(Space /*space*/) override { return runs_; }
  bool admits(const Key& /*key*/, size_t buffer_bytes) override {
    return buffer_bytes <= kReadBytesMax && !whole_.env_.chaos.sometimes("an offloaded read goes back to the loop");
  }
  void on_read(const Key& key, std::optional<View> value) override {
    if (!value) return answer(key, {}, Outcome::kAbsent);
    const size_t bytes = untaken_bytes_.load(std::memory_order_relaxed) + answers_.values.size() + value->size();
    const bool has_room = bytes <= whole_.memory_bytes_ / kAnswersShare;
    has_room ? answer(key, *value, Outcome::kFound) : answer(key, {}, Outcome::kLeftToLoop);
  }
  void on_failure(const Key& key, const Status& /*cause*/) override { answer(key, {}, Outcome::kLeftToLoop); }

  void answer(const Key& key, View value, Outcome outcome) {
    answers_.list.push_back({key, value.size(), outcome});
    answers_.values.append(value);
    send_->this_turn();
  }
  void send() {
    under_way_ -= answers_.list.size();
    under_way_ == 0 && !strikes(keeps_old_runs_) ? runs_.reset() : reads_.hurry();  // the runs hold disk space
    answers_.disk_reads = reads_.disk_reads();
    untaken_bytes_.fetch_add(answers_.values.size(), std::memory_order_relaxed);
    io::interleave();
    whole_.env_.loop.post([&whole = whole_, alive = weak_from_this(), answers = std::exchange(answers_, {})]() mutable {
      if (alive.expired()) return;
      whole.arrived_.push_back(std::move(answers));
      whole.taker_->this_turn();
    });
  }

  OffloadedReads& whole_;
  const bool keeps_old_runs_;  // a planted bug
  std::shared_ptr<const Runs> runs_;
  size_t under_way_ = 0;
  Answers answers_;
  std::unique_ptr<io::Alarm> send_;
  PointReads reads_;
  alignas(64) std::atomic<size_t> untaken_bytes_ = 0;
};

OffloadedReads::OffloadedReads(io::Env& env, PointReads::Owner& owner, size_t memory_bytes, Duration delay)
    : env_(env),
      owner_(owner),
      memory_bytes_(memory_bytes),
      delay_(delay),
      has_spare_core_(env.loop.cores() >= kCoresMin),
      own_(env.loop, env.disk, owner, memory_bytes, delay),
      dispatch_(env.loop.alarm([this] { dispatch(); })),
      taker_(env.loop.alarm([this] { take_arrived(); })) {}

OffloadedReads::~OffloadedReads() {
  if (thread_) thread_->hold();
}

void OffloadedReads::set_has_clients(bool has_clients) {
  has_spare_core_ = env_.loop.cores() >= (has_clients ? kCoresMin : kCoresMinWithoutClients);
}

void OffloadedReads::read(const Key& key) {
  if (!has_spare_core_) return own_.read(key);
  waiting_.push_back(key);
  dispatch_->this_turn();
}

void OffloadedReads::submit() {
  dispatch();
  own_.submit();
}

void OffloadedReads::dispatch() {
  if (waiting_.empty()) return;
  const bool offloads =
      offloaded_ > 0 || waiting_.size() >= kKeysWorthWaking || env_.chaos.sometimes("a lone read is offloaded");
  std::vector<Key> keys;
  std::shared_ptr<const Runs> runs;
  std::optional<Space> space_with_runs;
  if (offloads) keys.reserve(waiting_.size());
  for (const Key& key : waiting_) {
    if (offloads && key.space != space_with_runs) {
      // A space that has been dropped has none, and all others have the same.
      if (std::shared_ptr<const Runs> of_space = owner_.runs_with(key.space); !of_space->empty()) {
        runs = std::move(of_space);
        space_with_runs = key.space;
      }
    }
    key.space == space_with_runs ? keys.push_back(key) : own_.read(key);
  }
  waiting_.clear();
  if (waiting_.capacity() > kWaitingKept) waiting_.shrink_to_fit();
  if (!keys.empty()) offload(std::move(keys), std::move(runs));
}

void OffloadedReads::offload(std::vector<Key> keys, std::shared_ptr<const Runs> runs) {
  if (!thread_) {
    thread_ = env_.loop.start_thread("store-read");
    thread_->hold();
    reader_ = std::make_shared<Reader>(*this, thread_->loop());
    thread_->release();
  }
  offloaded_ += keys.size();
  thread_->loop().post([reader = reader_.get(), keys = std::move(keys), runs = std::move(runs)]() mutable {
    reader->read(keys, std::move(runs));
  });
}

void OffloadedReads::take_arrived() {
  for (const Answers& answers : arrived_) take(answers);
  arrived_.clear();
}

void OffloadedReads::take(const Answers& answers) {
  prefetch_bytes(answers.values.data(), std::min(answers.values.size(), kPrefetchedBytes));
  offloaded_ -= answers.list.size();
  offloaded_disk_reads_ = answers.disk_reads;
  View values = answers.values;
  for (const auto& [key, value_bytes, outcome] : answers.list) {
    if (outcome == Answers::Outcome::kLeftToLoop) {
      own_.read(key);
    } else {
      owner_.on_read(key,
                     outcome == Answers::Outcome::kFound ? std::optional(values.substr(0, value_bytes)) : std::nullopt);
    }
    values.remove_prefix(value_bytes);
  }
  reader_->on_taken(answers.values.size());
}

}  // namespace lockstep::store
