// Finds requests, as RESP arrays or inline, in the bytes that a client sent. Safe on any input, and linear in its
// length however it is cut up. A request that is an array is not copied.
#pragma once

#include <vector>

#include "common/base/bytes.h"

namespace lockstep::resp {

constexpr size_t kInlineBytesMax = 64 * kKiB;
constexpr size_t kArgumentOverheadBytes = 8;

struct RequestLimits {
  size_t arguments = 0;
  size_t bytes = 0;  // of all arguments, counting kArgumentOverheadBytes more for each
};

// Where a request is put. Many parsers can share one.
struct Arguments {
  std::vector<View> views;  // into the input, or into `unquoted`
  Bytes unquoted;
};

// The length of the request at the start of `input`, if that is a whole array of a few short arguments, as nearly all
// are. For all else it is 0, and `views` mean nothing.
size_t parse_short_request(View input, const RequestLimits& limits, std::vector<View>& views);

class RequestParser {
 public:
  enum class Found : uint8_t {
    kNothing,    // more input is needed
    kRequest,    // with no arguments for a blank line, or for the end of what was skipped
    kOversized,  // a request past the limits has begun, and later calls will skip it
    kMalformed,  // see `error`; nothing behind it can be understood
  };
  struct Result {
    Found found = Found::kNothing;
    size_t consumed = 0;
  };

  // `input` starts behind what was consumed before. A request that the caller leaves there is found again.
  Result parse(View input, const RequestLimits& limits, Arguments& out);

  // Makes later calls skip the incomplete request. False if it is inline, or too little of it has come.
  bool abandon();
  bool is_between_requests() const { return scanned_ == 0 && !skipping_ && fault_ == Fault::kNone; }
  bool skipping() const { return skipping_; }
  size_t bytes_to_skip() const { return unskipped_; }  // at least
  size_t awaited_bytes() const { return awaited_; }    // the incomplete request is at least this long
  Bytes error() const;                                 // as Redis words it

 private:
  enum class Fault : uint8_t { kNone, kCount, kLength, kNotBulk, kLineEnd, kLongInline, kQuotes };

  Result parse_array(View input, const RequestLimits& limits, std::vector<View>* views);
  Result parse_inline(View input, const RequestLimits& limits, Arguments& out);
  Result skip(View input);
  bool read_length(View input, size_t& at, size_t& length);
  Result fail(Fault fault);
  Result stopped(size_t consumed) const {
    return {fault_ == Fault::kNone ? Found::kNothing : Found::kMalformed, consumed};
  }
  Result finish(size_t consumed);

  uint32_t scanned_ = 0;  // bytes of the incomplete request that need no second look
  uint32_t missing_ = 0;  // arguments that it still lacks
  uint32_t weight_ = 0;   // what it has used of the limit on bytes
  uint32_t awaited_ = 0;
  uint32_t unskipped_ = 0;  // what is left of the argument that is being skipped
  bool skipping_ = false;
  Fault fault_ = Fault::kNone;
  char unexpected_ = 0;
};

}  // namespace lockstep::resp
