// A compiled script or library, and what its source declares.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "common/base/serial.h"

namespace lockstep::script {

// A SHA-1 in lower-case hexadecimal.
struct Digest {
  static Digest of(View source);
  static std::optional<Digest> parse(View text);  // in any case

  View view() const { return {hex.data(), hex.size()}; }
  bool operator==(const Digest&) const = default;

  std::array<char, 40> hex;
};

// Bit i stands for kFlagNames[i]. Only the first has an effect here.
using Flags = uint8_t;
constexpr Flags kNoWrites = 1;
constexpr std::array<View, 5> kFlagNames = {"no-writes", "allow-oom", "allow-stale", "no-cluster",
                                            "allow-cross-slot-keys"};
std::optional<Flags> flag_named(View name);

struct Function {
  Bytes name;
  std::optional<Bytes> description;
  Flags flags = 0;
  FIELDS(name, description, flags)
};

enum class Kind : uint8_t { kScript, kLibrary };

// What the first line of a source says.
struct Header {
  static Header parse(Kind kind, View source);  // throws CommandError

  size_t bytes = 0;            // its line break is left to the code, so that lines keep their numbers
  std::optional<Flags> flags;  // of a script that has such a line
  Bytes library;
};

constexpr View kBadName =
    "ERR Library names can only contain letters, numbers, or underscores(_) and must be at least one character long";
bool valid_name(View name);

// A Lua heap, to be copied back.
struct Image {
  Bytes bytes;
  size_t blocks = 0;
};

struct Program {
  Header header;
  std::vector<Function> functions;  // of a library, in the order in which it registered them
  uint64_t compile_units = 0;
  uint64_t compile_bytes = 0;
  Image image;  // from which every run starts
};

}  // namespace lockstep::script
