#include "node/server/buffers/spool.h"

#include "common/base/hash.h"
#include "common/base/logging.h"
#include "node/server/buffers/buffer_pool.h"
#include "node/storage/store/aligned_buffer.h"

namespace lockstep::server {
namespace {

constexpr size_t kSlotBytes = Budget::kSmallBytes;  // a promised run is no shorter, so at most half is waste
constexpr size_t kTransferBytesMax = 256 * kKiB;
constexpr Duration kRestAfterFailure = 10s;
// The spool may have the only copy of what a write popped, and a disk's fault may pass.
constexpr Duration kRereadGap = 100ms;
constexpr unsigned kRereadsMax = 50;

size_t slots_for(size_t bytes) { return (bytes + kSlotBytes - 1) / kSlotBytes; }
size_t in_whole_blocks(size_t bytes) { return store::align_up(bytes, io::kBlockBytes); }
uint32_t checksum_at(View bytes, size_t at) { return static_cast<uint32_t>(hash64(bytes.substr(at, io::kBlockBytes))); }

// Of the slots that lie one after another in the file, from the first on.
size_t adjacent_bytes(std::span<const uint32_t> slots) {
  size_t count = 1;
  while (count < std::min(slots.size(), kTransferBytesMax / kSlotBytes) && slots[count] == slots[0] + count) ++count;
  return count * kSlotBytes;
}

}  // namespace

Spool::Spool(io::Env& env, BufferPool& memory, Bytes path, uint64_t bytes_max)
    : env_(env), memory_(memory), path_(std::move(path)), slots_max_(bytes_max / kSlotBytes) {}

Spool::~Spool() {
  writer_.reset();
  reader_.reset();
}

size_t Spool::spare_slots() const {
  return failed_at_ < env_.loop.now() - kRestAfterFailure ? slots_max_ - used_slots() : 0;
}

bool Spool::has_room(size_t bytes) const { return slots_for(bytes) <= spare_slots(); }

size_t Spool::sure_room() const { return spare_slots() * kSlotBytes / 2; }

uint64_t Spool::used_bytes() const { return used_slots() * kSlotBytes; }

std::shared_ptr<Spool::Run> Spool::put(Bytes bytes, size_t from, Task wake) {
  if (!writer_) {
    writer_ = env_.loop.worker("spool", io::Urgency::kPrompt);
    reader_ = env_.loop.worker("spool-reader", io::Urgency::kPrompt);
  }
  auto run = std::make_shared<Run>(*this, std::move(bytes), from, std::move(wake));
  while (run->slots_.size() < slots_for(run->size_)) {
    if (free_slots_.empty()) free_slots_.push_back(slots_++);
    run->slots_.push_back(free_slots_.back());
    free_slots_.pop_back();
  }
  unwritten_bytes_ += run->size_;
  writer_->run([this, run] { run->status_ = write(*run); }, [run] { run->on_written(); });
  return run;
}

Status Spool::write(Run& run) {
  if (!file_) {
    Result<std::unique_ptr<io::File>> made = env_.disk.create(path_, io::Access::kDirect);
    RETURN_IF_ERROR(made.status());
    RETURN_IF_ERROR(env_.disk.remove(path_));
    file_ = *std::move(made);
  }
  const store::AlignedBuffer buffer(kTransferBytesMax);
  View rest = View(run.bytes_).substr(run.bytes_.size() - run.size_);
  while (!rest.empty()) {
    const auto slots = std::span(run.slots_).subspan((run.size_ - rest.size()) / kSlotBytes);
    const View part = rest.substr(0, adjacent_bytes(slots));
    rest.remove_prefix(part.size());
    for (size_t at = 0; at < part.size(); at += io::kBlockBytes) run.checksums_.push_back(checksum_at(part, at));
    const size_t padded = in_whole_blocks(part.size());
    std::fill(std::ranges::copy(part, buffer.data()).out, buffer.data() + padded, '\0');
    RETURN_IF_ERROR(file_->write(uint64_t{slots[0]} * kSlotBytes, {buffer.data(), padded}));
  }
  return {};
}

// Within adjacent slots, from the start of a block.
Status Spool::read(Run& run, size_t bytes) {
  const store::AlignedBuffer buffer(in_whole_blocks(bytes));
  const uint64_t offset = (uint64_t{run.slots_[run.taken_ / kSlotBytes]} * kSlotBytes) + (run.taken_ % kSlotBytes);
  RETURN_IF_ERROR(file_->read(offset, buffer.first(buffer.size())).status());
  run.bytes_.assign(buffer.data(), bytes);
  for (size_t at = 0; at < bytes; at += io::kBlockBytes) {
    if (checksum_at(run.bytes_, at) != run.checksums_[(run.taken_ + at) / io::kBlockBytes])
      return absl::DataLossError("a block has a wrong checksum");
  }
  return {};
}

// Sockets take little at a time while memory is short. If the disk were read likewise, a crowd's replies would crawl.
size_t Spool::room_to_read_ahead() const {
  const Budget& budget = memory_.budget();
  const bool has_room = held_bytes_ < unwritten_bytes_ + budget.total() / 4 && !budget.exhausted();
  return has_room ? (budget.total() - std::min(budget.total(), budget.used())) / 8 : 0;
}

void Spool::release(const Run& run) {
  free_slots_.insert(free_slots_.end(), run.slots_.rbegin(), run.slots_.rend());
  if (used_slots() > 0) return;
  slots_ = 0;
  free_slots_.clear();
  writer_->run([this] { file_.reset(); }, [] {});  // freeing its blocks can take long
}

Spool::Run::Run(Spool& spool, Bytes bytes, size_t from, Task wake)
    : spool_(spool), wake_(std::move(wake)), size_(bytes.size() - from), bytes_(std::move(bytes)) {
  charge(bytes_.size());
}

Spool::Run::~Run() {
  if (!spool_.writer_) return;  // the spool is ending
  charge(0);
  spool_.release(*this);
}

void Spool::Run::charge(size_t bytes) {
  spool_.held_bytes_ += bytes - charged_bytes_;
  spool_.memory_.charge(std::exchange(charged_bytes_, bytes), bytes);
}

void Spool::Run::drop_read_ahead() {
  if (busy_ || !on_disk_) return;
  Bytes().swap(bytes_);
  charge(0);
}

void Spool::Run::on_written() {
  busy_ = false;
  spool_.unwritten_bytes_ -= size_;
  on_disk_ = status_.ok();
  if (on_disk_) {
    Bytes().swap(bytes_);
    charge(0);
  } else {
    log_warning("replies stay in memory, since they cannot be written to disk: {}", message_of(status_));
    spool_.failed_at_ = spool_.env_.loop.now();
  }
  wake_();
}

void Spool::Run::on_read() {
  busy_ = false;
  failed_reads_ = status_.ok() ? 0 : failed_reads_ + 1;
  if (!status_.ok()) {
    drop_read_ahead();
    reread_at_ = spool_.env_.loop.now() + kRereadGap;
    if (damaged()) log_warning("cannot read a reply back: {}", message_of(status_));
  }
  wake_();
}

bool Spool::Run::damaged() const { return failed_reads_ > kRereadsMax; }

bool Spool::Run::busy() const {
  return (busy_ && on_disk_) || (failed_reads_ > 0 && spool_.env_.loop.now() < reread_at_);
}

void Spool::Run::take(size_t bytes, io::Socket& socket) {
  if (busy() || damaged()) return;
  if (!bytes_.empty()) {
    const View part =
        View(bytes_).substr(on_disk_ ? taken_ - read_from_ : bytes_.size() - left(), in_whole_blocks(bytes));
    socket.output().append(part);
    taken_ += part.size();
    if (taken_ == read_from_ + bytes_.size()) drop_read_ahead();
    return;
  }
  if (socket.unsent() > 0) return;  // so a client that does not read holds one piece at most
  const size_t adjacent = adjacent_bytes(std::span(slots_).subspan(taken_ / kSlotBytes)) - (taken_ % kSlotBytes);
  bytes = std::min({in_whole_blocks(std::max(bytes, spool_.room_to_read_ahead())), adjacent, left()});
  read_from_ = taken_;
  charge(bytes);
  busy_ = true;
  spool_.reader_->run([run = shared_from_this(), bytes] { run->status_ = run->spool_.read(*run, bytes); },
                      [run = shared_from_this()] { run->on_read(); });
}

}  // namespace lockstep::server
