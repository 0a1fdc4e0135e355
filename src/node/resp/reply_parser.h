// The client's side of the protocol: encoding a request, and reading RESP2 and RESP3 replies without copying them.
// Every function is safe on any input.
#pragma once

#include <initializer_list>
#include <vector>

#include "common/base/bytes.h"
#include "node/resp/reply.h"

namespace lockstep::resp {

void encode_request(Args args, Bytes& out);  // appends
inline void encode_request(std::initializer_list<View> args, Bytes& out) {
  encode_request(Args(args.begin(), args.size()), out);
}

enum class Type : uint8_t {
  kStatus,
  kError,
  kInteger,
  kBulk,
  kNull,  // "_", "$-1" or "*-1"
  kReal,
  kBoolean,
  kBigNumber,
  kVerbatim,  // the text starts with its format: "txt:"
  kArray,
  kSet,
  kPush,
  kMap,
};

// A scalar, or the head of an aggregate, whose contents are the tokens that follow.
struct Token {
  Type type = Type::kNull;
  View text;           // of a string, or the digits of a number; it points into the input
  int64_t number = 0;  // an integer, a boolean, or an aggregate's items (a map's pairs)

  // How many values follow as its contents.
  int64_t children() const { return type == Type::kMap ? 2 * number : type >= Type::kArray ? number : 0; }
};

enum class Parse : uint8_t { kDone, kIncomplete, kMalformed };

// Takes one token off the front of `input`, which is left alone unless that is kDone.
Parse next_token(View& input, Token& token);

// Cuts a stream into whole replies, in time linear in its length. Only a reply that straddles two calls is copied.
class ReplyParser {
 public:
  // Calls `visit` with the bytes of each reply that is now complete; it must not destroy or feed the parser.
  // False if the stream is malformed, after which the parser is of no use.
  bool feed(View bytes, Visitor<void(View reply)> visit);

 private:
  Bytes partial_;
  size_t scanned_ = 0;   // bytes of the first unfinished reply that are whole tokens
  int64_t missing_ = 1;  // values that it still lacks
};

// A whole reply as a tree, for when convenience matters more than speed. It points into the reply's bytes.
struct Value : Token {
  std::vector<Value> items;  // a map's keys and values alternate
};
// Takes one value off the front of `input`. Nesting beyond 128 levels counts as malformed.
Parse parse_value(View& input, Value& value);

// On one line, for tests and messages: OK, -ERR text, 12, "bulk", nil, [1, "a"], {"key": 1.5}.
Bytes describe(View reply);

}  // namespace lockstep::resp
