#include "node/machine/once_id.h"

namespace lockstep::machine {
namespace {

constexpr char kOwnerMark = 0;  // no highest number begins so

}  // namespace

OnceName once_name(View client) {
  const XXH128_hash_t hash = XXH3_128bits(client.data(), client.size());
  return {hash.low64, hash.high64};
}

Bytes KeptReply::encode() const {
  Bytes bytes;
  Encoder(bytes).fixed(fingerprint).string(resp2).string(resp3 == resp2 ? View() : resp3);
  return bytes;
}

KeptReply KeptReply::decode(Decoder& in) {
  KeptReply reply{.fingerprint = in.fixed<uint64_t>(), .resp2 = in.string(), .resp3 = in.string()};
  if (reply.resp3.empty()) reply.resp3 = reply.resp2;
  return reply;
}

OnceId::OnceId(View record) {
  Decoder in(record);
  if (record.starts_with(kOwnerMark)) {
    in.fixed<char>();
    owner = in.fixed<uint64_t>();
  }
  highest_ = in.varint();
  std::array<char, kOnceWindow / 8> gaps{};
  in.string().copy(gaps.data(), gaps.size());
  gaps_ = std::bit_cast<decltype(gaps_)>(gaps);
  latest_reply = in.rest();
}

Bytes OnceId::encode() const {
  const View gaps = gaps_.any() ? bytes_of(gaps_) : View();
  Bytes bytes;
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
