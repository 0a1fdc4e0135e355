#include "node/machine/once/once_id.h"

namespace lockstep::machine {
namespace {

// No highest number begins like the first three, and no operation count, which behaviour 3 puts behind a reply, like
// the last.
constexpr View kIdentityMark{"\x80\0", 2};
constexpr View kPurgesMark{"\x81\0", 2};
constexpr char kOwnerMark = 0;
constexpr char kStrongHashMark = 0;

}  // namespace

OnceName once_name(View client) {
  const XXH128_hash_t hash = XXH3_128bits(client.data(), client.size());
  return {hash.low64, hash.high64};
}

OnceName next_once_name(const OnceName& taken, const StrongHash& identity) {
  return StrongHasher().add(bytes_of(taken)).add(bytes_of(identity)).finish();
}

Bytes KeptReply::encode() const {
  const auto* hash = std::get_if<StrongHash>(&request);
  Bytes bytes;
  Encoder out(bytes);
  out.fixed(hash != nullptr ? hash->front() : std::get<uint64_t>(request))
      .string(resp2)
      .string(resp3 == resp2 ? View() : resp3);
  if (hash != nullptr) out.fixed(kStrongHashMark).fixed(hash->back());
  return bytes;
}

KeptReply KeptReply::decode(View bytes) {
  Decoder in(bytes);
  const auto first = in.fixed<uint64_t>();
  KeptReply reply{.request = first, .resp2 = in.string(), .resp3 = in.string()};
  if (in.rest().starts_with(kStrongHashMark)) {
    in.fixed<char>();
    reply.request = StrongHash{first, in.fixed<uint64_t>()};
  }
  if (reply.resp3.empty()) reply.resp3 = reply.resp2;
  return reply;
}

OnceId::OnceId(View record, uint32_t purges) : purges_(purges) {
  Decoder in(record);
  if (record.starts_with(kIdentityMark)) {
    in.raw(kIdentityMark.size());
    identity = in.fixed<StrongHash>();
  }
  uint64_t purges_before_reply = 0;
  if (in.rest().starts_with(kPurgesMark)) {
    in.raw(kPurgesMark.size());
    purges_before_reply = in.varint();
  }
  if (in.rest().starts_with(kOwnerMark)) {
    in.fixed<char>();
    owner = in.fixed<uint64_t>();
  }
  highest_ = in.varint();
  std::array<char, kOnceWindow / 8> gaps{};
  in.string().copy(gaps.data(), gaps.size());
  gaps_ = std::bit_cast<decltype(gaps_)>(gaps);
  if (purges_before_reply == purges) latest_reply = in.rest();
}

Bytes OnceId::encode() const {
  const View gaps = gaps_.any() ? bytes_of(gaps_) : View();
  Bytes bytes;
  if (identity) Encoder(bytes).raw(kIdentityMark).fixed(*identity);
  if (purges_ > 0 && !latest_reply.empty()) Encoder(bytes).raw(kPurgesMark).varint(purges_);
  if (owner) Encoder(bytes).fixed(kOwnerMark).fixed(*owner);
  Encoder(bytes).varint(highest_).string(gaps.substr(0, gaps.find_last_not_of('\0') + 1)).raw(latest_reply);
  return bytes;
}

bool OnceId::may_run(uint64_t number) const {
  return number > highest_ || (number < highest_ && in_window(number) && gaps_[highest_ - 1 - number]);
}

void OnceId::mark_run(uint64_t number) {
  if (number > highest_) {
    const uint64_t skipped = std::min(number - highest_ - 1, kOnceWindow);
    gaps_ = gaps_ << (skipped + 1) | ~decltype(gaps_)() >> (kOnceWindow - skipped);
    highest_ = number;
  } else if (may_run(number)) {
    gaps_.reset(highest_ - 1 - number);
  }
}

}  // namespace lockstep::machine
