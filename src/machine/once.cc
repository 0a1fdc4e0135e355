#include "machine/once.h"

#include "base/codec.h"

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

Bytes client_record_name(View client) {
  if (client.size() <= kClientBytesMax) return Bytes("c").append(client);
  const XXH128_hash_t hash = XXH3_128bits(client.data(), client.size());
  return Bytes("d").append(bytes_of(hash));
}

Bytes chunk_name(uint64_t number) { return Bytes("r").append(bytes_of(number)); }

uint64_t fingerprint_of(const Request& request) {
  uint64_t sum = request.database * 2 + (request.transaction ? 1 : 0);
  for (const Step& step : request.steps) {
    sum = hash64(step.command->name, sum + step.args.size());
    for (const View arg : step.args.subspan(1)) sum = hash64(arg, sum);
  }
  return sum;
}

}  // namespace

OnceLedger::OnceLedger(cache::Txn& txn, const Request& request, const Once& once)
    : txn_(txn),
      sequence_(once.sequence),
      fingerprint_(fingerprint_of(request)),
      client_(txn.find(kOnceSpace, client_record_name(once.client))) {}

cache::Record OnceLedger::chunk(uint64_t number) { return txn_.find(kOnceSpace, chunk_name(number)); }

bool OnceLedger::replay(resp::Reply& reply) {
  if (!client_.exists()) return false;
  const View places = client_.value().substr(kWord);
  const auto lowest = load<uint64_t>(client_.value().data());
  if (sequence_ >= lowest && sequence_ - lowest >= places.size() / kWord) return false;
  const uint64_t place = sequence_ < lowest ? kForgotten : load<uint64_t>(places.data() + (sequence_ - lowest) * kWord);
  if (place == kNotRun) return false;

  const cache::Record replies = chunk(place >> kOffsetBits);
  if (!replies.exists() || txn_.cold()) {  // a rehearsal may have written over a chunk that it took for absent
    reply.error("STALESEQ this number is too old, or its reply too large, for the reply to be known; it was not run");
    return true;
  }
  Decoder in(replies.value().substr(place & ((1 << kOffsetBits) - 1)));
  if (in.fixed<uint64_t>() != fingerprint_) {
    reply.error(kReusedError);
    return true;
  }
  const View resp2 = in.string();
  const View resp3 = in.string();
  reply.raw(resp2, resp3.empty() ? resp2 : resp3);
  return true;
}

uint64_t OnceLedger::append_reply(View resp2, View resp3, uint64_t kept_bytes_max) {
  if (resp2.size() > kReplyBytesMax) return kForgotten;
  Bytes stored;
  Encoder(stored).fixed(fingerprint_).string(resp2).string(resp3 == resp2 ? View() : resp3);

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
    last.assign(stored);
  } else {
    last.splice(offset, 0, stored);
  }
  chunks.bytes += stored.size();
  for (uint64_t freed = 0; chunks.bytes > kept_bytes_max && freed < 2 * stored.size() && chunks.first < chunks.last;) {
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

void OnceLedger::remember(View resp2, View resp3, uint64_t kept_bytes_max) {
  const uint64_t place = append_reply(resp2, resp3, kept_bytes_max);
  if (!client_.exists()) client_.assign(bytes_of(uint64_t{1}));
  auto lowest = load<uint64_t>(client_.value().data());
  if (sequence_ - lowest > kWindow + kSlack) {
    const uint64_t passed = std::min(sequence_ - kWindow - lowest, client_.value().size() / kWord - 1);
    lowest = sequence_ - kWindow;
    client_.splice(0, (1 + passed) * kWord, bytes_of(lowest));
  }
  const size_t offset = (1 + sequence_ - lowest) * kWord;
  const size_t size = client_.value().size();
  if (offset >= size) client_.splice(size, 0, Bytes(offset + kWord - size, '\0'));
  client_.splice(offset, kWord, bytes_of(place));
}

}  // namespace lockstep::machine
