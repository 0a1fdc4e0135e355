#include "node/storage/store/read_thread.h"

#include "common/base/prefetch.h"

namespace lockstep::store {
namespace {

constexpr size_t kCoresMin = 4;  // with fewer, it would only take a client thread's time
constexpr Duration kReviewPeriod = 50ms;
// Waking the thread costs more than it saves, unless there are many reads at a time.
constexpr double kLoadToBegin = 0.6;
constexpr double kLoadToEnd = 0.35;
constexpr size_t kMemoryBytesPerRead = 256 * kKiB;  // so their values take a 32nd of the memory at the very most
constexpr size_t kReadsMin = 64;
constexpr size_t kKeptBytesMax = kKiB;  // of a name's or a value's buffer

}  // namespace

ReadThread::Client::Client(ReadThread& thread, io::Loop& loop, PointReads::Owner& owner,
                           Callback<void(const Key&)> on_left)
    : thread_(thread), owner_(owner), on_left_(std::move(on_left)), deliverer_(loop.alarm([this] { deliver(); })) {}

ReadThread::Client::~Client() {
  for (Read* read : answered_) thread_.give_back(*read);
  for (Read& read : thread_.reads_) {
    if (read.client == this) read.client = nullptr;
  }
}

bool ReadThread::Client::read(const Key& key, std::shared_ptr<const Runs> runs) {
  Read* read = key.name.size() <= kKeptBytesMax && thread_.is_worthwhile() ? thread_.take_read() : nullptr;
  if (read == nullptr) return false;
  if (!thread_.thread_) thread_.start();
  read->client = this;
  read->key = key;
  read->point = Point::of(key);
  read->name = key.name;
  read->runs = std::move(runs);
  ++under_way_;
  thread_.to_thread_->add(read);
  return true;
}

void ReadThread::Client::hurry() {
  if (under_way_ > 0) thread_.to_thread_->add(nullptr);
}

void ReadThread::Client::deliver() {
  for (Read* read : std::exchange(answered_, {})) {
    --under_way_;
    disk_reads_ += read->disk_reads;
    const auto value = read->result == Read::Result::kFound ? std::optional<View>(read->value) : std::nullopt;
    read->result == Read::Result::kLeft ? on_left_(read->key) : owner_.on_read(read->key, value);
    thread_.give_back(*read);
  }
}

ReadThread::~ReadThread() {
  if (thread_) thread_->hold();
}

bool ReadThread::is_worthwhile() {
  if (env_.loop.cores() < kCoresMin) return false;
  if (const Instant now = env_.loop.now(); now - reviewed_at_ >= kReviewPeriod) {
    const Duration idle_before = std::exchange(idle_time_, env_.loop.idle_time());
    const auto period = std::chrono::duration<double>(now - std::exchange(reviewed_at_, now));
    loop_is_busy_ = 1 - ((idle_time_ - idle_before) / period) > (loop_is_busy_ ? kLoadToEnd : kLoadToBegin);
  }
  return loop_is_busy_ || env_.chaos.sometimes("a read goes to the read thread");
}

void ReadThread::start() {
  thread_ = env_.loop.start_thread("store-read");
  thread_->hold();
  to_thread_.emplace(env_.loop, thread_->loop(), [this](Read* read) { begin(read); });
  to_loop_.emplace(thread_->loop(), env_.loop, [this](Read* read) { on_answer(*read); });
  point_reads_.emplace(thread_->loop(), env_.disk, static_cast<Owner&>(*this), memory_bytes_, delay_);
  thread_->release();
}

ReadThread::Read* ReadThread::take_read() {
  if (free_.empty())
    return reads_.size() < std::max(memory_bytes_ / kMemoryBytesPerRead, kReadsMin) ? &reads_.emplace_back() : nullptr;
  Read* read = free_.back();
  free_.pop_back();
  return read;
}

void ReadThread::give_back(Read& read) {
  read.client = nullptr;
  read.disk_reads = 0;
  if (read.value.capacity() > kKeptBytesMax) Bytes().swap(read.value);
  free_.push_back(&read);
}

void ReadThread::on_answer(Read& read) {
  if (read.client == nullptr) return give_back(read);
  prefetch_bytes(read.value.data(), read.value.size());
  read.client->answered_.push_back(&read);
  read.client->deliverer_->this_turn();
}

void ReadThread::begin(Read* read) {
  if (read == nullptr) return point_reads_->hurry();
  runs_ = std::move(read->runs);
  begun_[read->name.data()] = read;
  point_reads_->read({read->point.space, read->point.hash, read->name});
}

bool ReadThread::admits(const Key& key, size_t buffer_bytes) {
  if (buffer_bytes > PointReads::kSmallBytes) return false;
  ++begun_.at(key.name.data())->disk_reads;
  return true;
}

void ReadThread::on_read(const Key& key, std::optional<View> value) {
  if (value && value->size() > PointReads::kSmallBytes) return end(key, Read::Result::kLeft, {});
  end(key, value ? Read::Result::kFound : Read::Result::kAbsent, value.value_or(View()));
}

void ReadThread::end(const Key& key, Read::Result result, View value) {
  Read& read = *begun_.extract(key.name.data()).mapped();
  read.result = result;
  read.value = value;
  to_loop_->add(&read);
  if (begun_.empty()) runs_.reset();
}

}  // namespace lockstep::store
