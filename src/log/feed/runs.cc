#include "log/feed/runs.h"

#include <lz4.h>

namespace lockstep::feed {
namespace {

// A packed run poses as one proposal from this origin, whose sequence number is the plain run's size.
constexpr Incarnation kPacked = 0;
constexpr size_t kPackedHeaderBytesMax = 16;
constexpr size_t kPackedFromBytes = 128;
constexpr size_t kPackedUpToBytes = 1 * kMiB;  // a longer one would hold up the loop, and double in memory
// The log bounds an entry by its packed size, so this bounds what a node makes of it.
constexpr size_t kExpansionMax = 8;
constexpr int kAcceleration = 2;  // a few percent more bytes, in about two thirds of the time
constexpr int kShareOfBusyLoop = 32;
constexpr Duration kCreditMax = 2ms;

// False if `runs` is malformed, perhaps after some visits.
template <typename Visit>
bool visit_proposals(View runs, Visit visit) {
  Decoder in(runs);
  while (!in.empty()) {
    Proposal proposal{.origin = in.varint(), .sequence = in.varint()};
    for (size_t left = in.count(); left > 0; --left, ++proposal.sequence) {
      proposal.payload = in.string();
      if (!in.ok()) return false;
      visit(proposal);
    }
  }
  return in.ok();
}

struct Packed {
  explicit Packed(const Proposal& proposal) : plain_bytes(proposal.sequence) {
    Decoder in(proposal.payload);
    count = in.varint();
    block = in.rest();
    if (plain_bytes > std::min(kPackedUpToBytes, kExpansionMax * block.size()) || count > plain_bytes)
      plain_bytes = count = 0;
  }

  size_t plain_bytes;
  size_t count;
  View block;
};

size_t count_in(const Proposal& proposal) { return proposal.origin == kPacked ? Packed(proposal).count : 1; }

// What an entry's proposals point into once some were packed.
struct Unpacked {
  SharedBytes packed;
  std::unique_ptr<char[]> runs;  // NOLINT(*-avoid-c-arrays): a string would be zeroed first
};

}  // namespace

struct Packer::Stream {
  Stream() { LZ4_initStream(&lz4, sizeof lz4); }

  LZ4_stream_t lz4;
};

Packer::Packer(io::Loop& loop) : loop_(loop), paid_at_(loop.now()), paid_idle_(loop.idle_time()) {}

Packer::~Packer() = default;

std::optional<Bytes> Packer::pack(View header, View payloads, size_t count) {
  const size_t plain_bytes = header.size() + payloads.size();
  if (plain_bytes < kPackedFromBytes || plain_bytes > kPackedUpToBytes) return std::nullopt;
  const Instant start = loop_.now();
  const Duration idle = loop_.idle_time();
  credit_ += (idle - std::exchange(paid_idle_, idle)) + ((start - std::exchange(paid_at_, start)) / kShareOfBusyLoop);
  credit_ = std::min(credit_, kCreditMax);
  if (credit_ < 0us) return std::nullopt;
  std::optional<Bytes> run = compress(header, payloads, count);
  credit_ -= loop_.now() - start;
  return run;
}

std::optional<Bytes> Packer::compress(View header, View payloads, size_t count) {
  const size_t plain_bytes = plain_.assign(header).append(payloads).size();
  const size_t room = plain_bytes - (plain_bytes / 8);
  if (packed_.size() < room) packed_.resize(room);
  if (!stream_) stream_ = std::make_unique<Stream>();
  LZ4_resetStream_fast(&stream_->lz4);  // so no run refers to an earlier one
  const size_t size = LZ4_compress_fast_continue(&stream_->lz4, plain_.data(), packed_.data(),
                                                 static_cast<int>(plain_bytes), static_cast<int>(room), kAcceleration);
  if (size == 0) LZ4_initStream(&stream_->lz4, sizeof stream_->lz4);  // LZ4 leaves it undefined after a failure
  if (size * kExpansionMax < plain_bytes) return std::nullopt;
  Bytes counted;
  Encoder(counted).varint(count);
  Bytes run;
  run.reserve(kPackedHeaderBytesMax + size);
  Encoder out(run);
  put_run_header(out, kPacked, plain_bytes, 1);
  out.varint(counted.size() + size).raw(counted).raw({packed_.data(), size});
  return run;
}

std::optional<size_t> count_proposals(View runs) {
  size_t count = 0;
  const auto add = [&](const Proposal& proposal) { count += count_in(proposal); };
  return visit_proposals(runs, add) ? std::optional(count) : std::nullopt;
}

void unpack(Entry& entry) {
  size_t count = 0;
  size_t plain_bytes = 0;
  for (const Proposal& proposal : entry.proposals) {
    count += count_in(proposal);
    plain_bytes += proposal.origin == kPacked ? Packed(proposal).plain_bytes : 0;
  }
  if (plain_bytes == 0) return;
  const auto unpacked = std::make_shared<Unpacked>(
      std::move(entry.storage), std::make_unique_for_overwrite<char[]>(plain_bytes));  // NOLINT(*-avoid-c-arrays)
  entry.storage = SharedBytes(unpacked, unpacked->packed.get());
  entry.bytes += plain_bytes;
  const std::vector<Proposal> given = std::exchange(entry.proposals, {});
  entry.proposals.reserve(count);
  const auto keep = [&](const Proposal& proposal) { entry.proposals.push_back(proposal); };
  char* next = unpacked->runs.get();
  for (const Proposal& proposal : given) {
    if (proposal.origin != kPacked) {
      keep(proposal);
      continue;
    }
    const Packed packed(proposal);
    const int size = static_cast<int>(packed.plain_bytes);
    // One that is malformed is skipped by every node alike.
    if (LZ4_decompress_safe(packed.block.data(), next, static_cast<int>(packed.block.size()), size) != size) continue;
    visit_proposals(View(next, size), keep);
    next += size;
  }
}

Entry to_entry(const raft::LogRecord& record) {
  Entry entry{.position = record.position(),
              .term = record.stamp.term,
              .time = record.time,
              .seed = record.seed,
              .control = record.control,
              .storage = record.whole.owner,
              .bytes = record.size(),
              .logged_bytes = record.size()};
  size_t count = 0;
  visit_proposals(record.body, [&](const Proposal&) { ++count; });
  entry.proposals.reserve(count);
  visit_proposals(record.body, [&](const Proposal& proposal) { entry.proposals.push_back(proposal); });
  unpack(entry);
  return entry;
}

}  // namespace lockstep::feed
