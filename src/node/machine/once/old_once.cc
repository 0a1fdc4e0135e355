#include "node/machine/once/old_once.h"

#include "common/base/codec.h"

namespace lockstep::machine {
namespace {

using keyspace::kOnceSpace;

constexpr size_t kWord = sizeof(uint64_t);
constexpr uint64_t kSlack = 64;  // numbers past the window that are kept, so that the record is seldom shifted
constexpr size_t kChunkBytes = 2 * kKiB;
constexpr uint64_t kChunksReadTogether = 8;  // the oldest are cold, and apply would wait for each in turn
constexpr int kOffsetBits = 16;
constexpr uint64_t kNotRun = 0;
constexpr uint64_t kForgotten = 1;  // a place in chunk 0, which never exists
constexpr size_t kClientBytesMax = 256;

struct Chunks {
  uint64_t first = 1;
  uint64_t last = 1;
  uint64_t bytes = 0;
};

Bytes chunk_name(uint64_t number) { return Bytes("r").append(bytes_of(number)); }

}  // namespace

Bytes OldOnceLedger::record_name(View client) {
  if (client.size() <= kClientBytesMax) return Bytes("c").append(client);
  return Bytes("d").append(bytes_of(once_name(client)));
}

std::optional<OnceName> OldOnceLedger::id_of(View record_name) {
  if (record_name.starts_with('c')) return once_name(record_name.substr(1));
  if (record_name.starts_with('d')) return load<OnceName>(record_name.data() + 1);
  return std::nullopt;
}

cache::Record OldOnceLedger::chunk(uint64_t number) { return txn_.find(kOnceSpace, chunk_name(number)); }

std::optional<View> OldOnceLedger::find(uint64_t sequence) {
  if (!client_.exists()) return std::nullopt;
  const View places = client_.value().substr(kWord);
  const auto lowest = load<uint64_t>(client_.value().data());
  if (sequence >= lowest && sequence - lowest >= places.size() / kWord) return std::nullopt;
  const uint64_t place = sequence < lowest ? kForgotten : load<uint64_t>(places.data() + (sequence - lowest) * kWord);
  if (place == kNotRun) return std::nullopt;

  const cache::Record replies = chunk(place >> kOffsetBits);
  // A rehearsal may have written over a chunk that it took for absent.
  if (!replies.exists() || txn_.cold()) return View();
  const View onward = replies.value().substr(place & ((1 << kOffsetBits) - 1));
  Decoder in(onward);
  in.fixed<uint64_t>();  // the fingerprint, and then the reply in both protocols
  in.string();
  in.string();
  return onward.substr(0, onward.size() - in.rest().size());
}

std::vector<uint64_t> OldOnceLedger::numbers_run() const {
  std::vector<uint64_t> numbers;
  Decoder in(client_.value());
  for (auto number = in.fixed<uint64_t>(); !in.empty(); ++number) {
    if (in.fixed<uint64_t>() != kNotRun) numbers.push_back(number);
  }
  return numbers;
}

uint64_t OldOnceLedger::append_reply(View reply, uint64_t kept_bytes_max) {
  if (reply.empty()) return kForgotten;
  cache::Record head = txn_.find(kOnceSpace, "h");
  auto chunks = head.exists() ? load<Chunks>(head.value().data()) : Chunks{};
  cache::Record last = chunk(chunks.last);
  if (last.value().size() >= kChunkBytes) {
    ++chunks.last;
    // A cold run may have the wrong number, so it must not declare the chunk absent.
    last = txn_.cold() ? chunk(chunks.last) : txn_.fresh(kOnceSpace, chunk_name(chunks.last));
  }
  const size_t offset = last.value().size();
  if (offset == 0) {
    last.assign(reply);
  } else {
    last.splice(offset, 0, reply);
  }
  chunks.bytes += reply.size();
  for (uint64_t freed = 0; chunks.bytes > kept_bytes_max && freed < 2 * reply.size() && chunks.first < chunks.last;) {
    if (chunks.first % kChunksReadTogether == 0) {
      for (uint64_t ahead = 1; ahead < kChunksReadTogether; ++ahead) chunk(std::min(chunks.first + ahead, chunks.last));
    }
    cache::Record oldest = chunk(chunks.first++);
    freed += std::max(oldest.value().size(), kChunkBytes);
    chunks.bytes -= oldest.value().size();
    oldest.erase();
  }
  head.assign(bytes_of(chunks));
  return chunks.last << kOffsetBits | offset;
}

void OldOnceLedger::remember(uint64_t sequence, View reply, uint64_t kept_bytes_max) {
  const uint64_t place = append_reply(reply, kept_bytes_max);
  if (!client_.exists()) client_.assign(bytes_of(uint64_t{1}));
  auto lowest = load<uint64_t>(client_.value().data());
  if (sequence - lowest > kOnceWindow + kSlack) {
    const uint64_t passed = std::min(sequence - kOnceWindow - lowest, client_.value().size() / kWord - 1);
    lowest = sequence - kOnceWindow;
    client_.splice(0, (1 + passed) * kWord, bytes_of(lowest));
  }
  const size_t offset = (1 + sequence - lowest) * kWord;
  const size_t size = client_.value().size();
  if (offset >= size) client_.splice(size, 0, Bytes(offset + kWord - size, '\0'));
  client_.splice(offset, kWord, bytes_of(place));
}

}  // namespace lockstep::machine
