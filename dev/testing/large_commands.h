// Random commands on a few keys, which soon hold collections of every size and layout.
#pragma once

#include <vector>

#include "common/base/bytes.h"
#include "common/base/random.h"

namespace lockstep::testing {

class LargeCommands {
 public:
  using Words = std::vector<Bytes>;

  // `types` has a letter for each type to use: string, hash, set (e), list, zset, stream (x). Keys are such a letter
  // and a digit from 0 to 2.
  LargeCommands(uint64_t seed, Bytes types, UnixMs now);

  // They tend to stay with one key, so that what is copied or renamed is used at once.
  std::vector<Words> batch();
  static Words as_script(const std::vector<Words>& commands);

 private:
  void expand(View term, Words& out);
  Bytes word_for(View name);
  Bytes element();
  uint64_t many();
  Bytes key_like_focus();
  Bytes one_of(View choices, char separator);

  Rng rng_;
  Bytes types_;
  UnixMs now_;
  uint64_t names_;
  Bytes padding_;
  Bytes focus_;
  uint64_t stream_time_ = 1;
};

}  // namespace lockstep::testing
