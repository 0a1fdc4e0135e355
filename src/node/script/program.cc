#include "node/script/program.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

// The replacement for these calls looks its algorithm up each time, which costs more than hashing a script.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/sha.h>

#include "node/commands/arguments.h"

namespace lockstep::script {
namespace {

constexpr size_t kHeaderBytesMax = 4 * kKiB;

std::vector<Bytes> words_of(View line) {
  std::vector<Bytes> words = absl::StrSplit(to_absl(line), absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
  for (Bytes& word : words) std::erase(word, '"');
  return words;
}

Flags script_flags(std::span<const Bytes> words) {
  if (words[0] != "#!lua") refuse("ERR Unexpected engine in script shebang: " + words[0]);
  Flags flags = 0;
  for (const Bytes& word : words.subspan(1)) {
    if (!word.starts_with("flags=")) refuse("ERR Unknown lua shebang option: " + word);
    const Bytes list = word.substr(6);
    if (list.empty()) continue;
    for (const absl::string_view name : absl::StrSplit(list, ',')) {
      const std::optional<Flags> flag = flag_named(from_absl(name));
      if (!flag) refuse("ERR Unexpected flag in script shebang: " + Bytes(name));
      flags |= *flag;
    }
  }
  return flags;
}

Bytes library_name(std::span<const Bytes> words) {
  std::optional<Bytes> name;
  for (const Bytes& word : words.subspan(1)) {
    if (!commands::is_word(View(word).substr(0, 5), "name=")) refuse("ERR Invalid metadata value given: " + word);
    if (name) refuse("ERR Invalid metadata value, name argument was given multiple times");
    name = word.substr(5);
  }
  if (!name) refuse("ERR Library name was not given");
  if (!valid_name(*name)) refuse(kBadName);
  if (!commands::is_word(words[0], "#!lua")) refuse(fmt::format("ERR Engine '{}' not found", words[0].substr(2)));
  return *name;
}

}  // namespace

Digest Digest::of(View source) {
  std::array<uint8_t, SHA_DIGEST_LENGTH> sum;
  SHA_CTX state;
  SHA1_Init(&state);
  SHA1_Update(&state, source.data(), source.size());
  SHA1_Final(sum.data(), &state);
  constexpr View kDigits = "0123456789abcdef";
  Digest digest;
  for (size_t i = 0; i < sum.size(); ++i) {
    digest.hex[2 * i] = kDigits[sum[i] >> 4];
    digest.hex[2 * i + 1] = kDigits[sum[i] & 15];
  }
  return digest;
}

std::optional<Digest> Digest::parse(View text) {
  Digest digest;
  if (text.size() != digest.hex.size()) return std::nullopt;
  std::ranges::transform(text, digest.hex.begin(), absl::ascii_tolower);
  return digest;
}

std::optional<Flags> flag_named(View name) {
  const auto* found = std::ranges::find(kFlagNames, name);
  if (found == kFlagNames.end()) return std::nullopt;
  return 1 << (found - kFlagNames.begin());
}

bool valid_name(View name) {
  return !name.empty() && std::ranges::all_of(name, [](char byte) { return absl::ascii_isalnum(byte) || byte == '_'; });
}

Header Header::parse(Kind kind, View source) {
  if (!source.starts_with("#!")) {
    if (kind == Kind::kLibrary) refuse("ERR Missing library metadata");
    return {};
  }
  const size_t end = source.substr(0, kHeaderBytesMax).find('\n');
  if (end == View::npos) refuse(kind == Kind::kLibrary ? "ERR Invalid library metadata" : "ERR Invalid script shebang");
  const std::vector<Bytes> words = words_of(source.substr(0, end));
  if (kind == Kind::kLibrary) return {.bytes = end, .library = library_name(words)};
  return {.bytes = end, .flags = script_flags(words)};
}

}  // namespace lockstep::script
