// Commands of the user's own, such as `HGET big field{any:1000000} => {bytes:40}`.
//
// Words are split at spaces, or kept together by double quotes. A lone `;` starts another command in the same round
// trip, and the word after a lone `=>` is what the last reply must be. Placeholders:
//   {any:N}    a number below N, evenly       {skew:N}   a number below N, drawn as players are
//   {next}     0, 1, 2, ... across the run    {same}     the last number again
//   {bytes:N}  N bytes that follow from the last number
#pragma once

#include <vector>

#include "common/base/status.h"
#include "tools/bench/op.h"
#include "tools/bench/request.h"

namespace lockstep::bench {

class Template {
 public:
  static Result<Template> parse(View text);

  // The N of its `{skew:N}`, if it has one. The caller then draws `op.player`, and `{next}` is `op.ticket`.
  std::optional<uint32_t> skewed_range() const { return skewed_range_; }
  bool counts() const { return counts_; }

  void write(const Op& op, Request& request, Bytes& scratch) const;
  // Leaves in `scratch` what the last reply must be; false if anything will do.
  bool expectation(const Op& op, Bytes& scratch) const;

 private:
  enum class Source : uint8_t { kText, kAny, kSkew, kNext, kSame, kBytes };
  struct Piece {
    Source source;
    Bytes text;
    uint64_t size = 0;
  };
  using Word = std::vector<Piece>;
  struct Draws {
    Rng rng;
    uint64_t last = 0;
  };

  Result<Word> parse_word(View text);
  static void render(const Word& word, const Op& op, Draws& draws, Bytes& out);

  std::vector<std::vector<Word>> commands_;
  std::optional<Word> expected_;
  std::optional<uint32_t> skewed_range_;
  bool counts_ = false;
};

}  // namespace lockstep::bench
