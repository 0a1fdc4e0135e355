#include "tools/transfer/staged.h"

#include "common/base/logging.h"

namespace lockstep::transfer {

void take_pieces(Bytes& encoded, bool is_last, Visitor<void(View piece)> push) {
  const size_t end = is_last ? encoded.size() : encoded.size() / kStagedPieceBytes * kStagedPieceBytes;
  for (size_t at = 0; at < end; at += kStagedPieceBytes) push(View(encoded).substr(at, kStagedPieceBytes));
  encoded.erase(0, end);
}

bool is_error_of_size(View reply) {
  constexpr auto kErrors = std::to_array<View>(
      {"-ERR request too large", "-ERR too much work", "-ERR transaction too large", "-OOM one command"});
  return std::ranges::any_of(kErrors, [&](View start) { return reply.starts_with(start); });
}

void fail_for_large_write(View address, View error) {
  View cure = "Raise its work-limit-units and work-limit-bytes if they are set, or else --memory on its nodes";
  if (error.find("OOM ") != View::npos)
    cure = "Raise --disk on its nodes, since the write needs room twice until it is whole";
  if (error.find("NOPERM ") != View::npos) cure = "Let this user run RPUSH and DEL on the keys lockstep:*";
  if (error.find("ERR unknown ") != View::npos) cure = "Upgrade all its members to release 0.7.0";
  fail("{} cannot take a large write at once, so it has none of it. {}, and run this again. The cause: {}", address,
       cure, error);
}

}  // namespace lockstep::transfer
