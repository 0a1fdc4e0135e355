#include "node/rdb/foreign.h"

#include <fmt/format.h>

namespace lockstep::rdb {
namespace {

void skip_array(Input& in, Bytes& scratch) {
  enum Tag : uint8_t { kString, kInteger, kFloat, kShortString };
  uint64_t left = in.length();
  if (in.length() != 0) in.length();  // where it inserts next
  for (; left > 0; --left) {
    in.length();  // the index
    const uint64_t tag = in.length();
    if (tag > kShortString) throw Malformed{"an array is damaged"};
    tag == kInteger || tag == kFloat ? in.raw(8) : in.string(scratch);
  }
}

void skip_path_hash(Input& in, Bytes& scratch) {
  for (uint64_t paths = in.length(); paths > 0; --paths) {
    in.string(scratch);
    for (uint64_t fields = in.length(); fields > 0; --fields) in.string(scratch), in.string(scratch);
  }
}

void skip_timed_set(Input& in, Code code, Bytes& scratch) {
  in.fixed<uint64_t>();  // the earliest deadline
  if (code == Code::kTimedSetListpack) return void(in.string(scratch));
  for (uint64_t left = in.length(); left > 0; --left) in.length(), in.string(scratch);
}

}  // namespace

Bytes skip_foreign_value(Input& in, Code code) {
  Bytes scratch;
  switch (code) {
    case Code::kModule:
      return "a value of " + skip_module_data(in);
    case Code::kValkeyPathHash:
      skip_path_hash(in, scratch);
      return "a path hash";
    case Code::kArray:
      skip_array(in, scratch);
      return "an array";
    case Code::kRoaringBitmap:
      in.length(), in.string(scratch);
      return "a roaring bitmap";
    case Code::kTimedSetListpack:
    case Code::kTimedSet:
      skip_timed_set(in, code, scratch);
      return "a set whose members expire";
    default:
      unknown_type(code);
  }
}

Bytes skip_module_data(Input& in) {
  enum Item : uint8_t { kLast, kSigned, kUnsigned, kFloat, kDouble, kString };
  constexpr View kLetters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
  const uint64_t id = in.length();
  Bytes name = "the module type ";
  for (int shift = 58; shift >= 10; shift -= 6) name += kLetters[id >> shift & 63];
  Bytes scratch;
  for (uint64_t item = in.length(); item != kLast; item = in.length()) {
    switch (item) {
      case kSigned:
      case kUnsigned:
        in.length();
        break;
      case kFloat:
        in.raw(4);
        break;
      case kDouble:
        in.raw(8);
        break;
      case kString:
        in.string(scratch);
        break;
      default:
        throw Malformed{"a module's data is damaged"};
    }
  }
  return name;
}

void unknown_type(Code code) {
  throw Malformed{fmt::format("it has a type of value, number {}, that is not known here", static_cast<int>(code))};
}

}  // namespace lockstep::rdb
