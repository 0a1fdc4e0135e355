#include "server/users.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <openssl/crypto.h>
#include <openssl/sha.h>

#include "base/lines.h"
#include "base/logging.h"

namespace lockstep::server {
namespace {

using commands::Privilege;

constexpr size_t kPasswordBytesMax = 512;

std::array<unsigned char, SHA256_DIGEST_LENGTH> hash_of(View password) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
  SHA256(reinterpret_cast<const unsigned char*>(password.data()), password.size(), hash.data());
  return hash;
}

View take_word(View& text) {
  const View word = text.substr(0, text.find_first_of(" \t"));
  text = trimmed(text.substr(word.size()));
  return word;
}

std::optional<Privilege> privilege_named(View name) {
  for (const Privilege privilege : {Privilege::kReadOnly, Privilege::kReadWrite, Privilege::kAdmin}) {
    if (name == name_of(privilege)) return privilege;
  }
  return std::nullopt;
}

Credential credential_in(const Line& line) {
  View rest = line.text;
  const View name = take_word(rest);
  const std::optional<Privilege> privilege = privilege_named(take_word(rest));
  return privilege ? Credential{line.number, name, *privilege, rest}
                   : Credential{.line_number = line.number, .password = line.text};
}

// Whether it is more likely a user's line, misspelt or wrongly separated, than an administrator's pass phrase.
bool mentions_kind(View line) {
  const std::vector<absl::string_view> words = absl::StrSplit(to_absl(line), absl::ByAnyChar(" \t,;:"));
  return words.size() > 1 && std::ranges::any_of(words, [](absl::string_view word) {
           const Bytes plain = absl::StrReplaceAll(absl::AsciiStrToLower(word), {{"-", ""}, {"_", ""}});
           return plain == "readonly" || plain == "readwrite" || plain == "admin";
         });
}

}  // namespace

View name_of(Privilege privilege) {
  return privilege == Privilege::kAdmin ? "admin" : privilege == Privilege::kReadWrite ? "read-write" : "read-only";
}

Result<std::vector<Credential>> parse_credentials(View text) {
  Result<std::vector<Line>> read = lines_of(text);
  RETURN_IF_ERROR(read.status());
  std::vector<Line>& lines = *read;
  // A file of one word is a password, whatever it starts with.
  const View whole = trimmed(text);
  if (lines.empty() && whole.starts_with('#') && whole.find_first_of(" \t\n") == View::npos) {
    lines.push_back({1, whole});
  }
  if (lines.empty()) return failure("it holds no password");

  std::vector<Credential> credentials;
  std::ranges::transform(lines, std::back_inserter(credentials), credential_in);
  const bool names_users = std::ranges::any_of(credentials, [](const Credential& one) { return one.user.has_value(); });
  for (const Credential& one : credentials) {
    if (one.user || !(names_users || mentions_kind(one.password) || may_be_stray(one.password, lines.size() == 1))) {
      continue;
    }
    return failure(
        "line {} is not NAME KIND PASSWORD with a KIND of read-only, read-write or admin. Put `# ` before a comment, "
        "and `default admin ` before an administrator's password",
        one.line_number);
  }
  return credentials;
}

Result<Users::Table> Users::parse(View text) {
  const Result<std::vector<Credential>> credentials = parse_credentials(text);
  RETURN_IF_ERROR(credentials.status());
  Table table;
  for (const auto& [line_number, name, privilege, password] : *credentials) {
    if (password.empty() || password.size() > kPasswordBytesMax) {
      return failure("line {} needs a password of 1 to {} bytes", line_number, kPasswordBytesMax);
    }
    User& user = table.try_emplace(Bytes(name.value_or(kDefault)), User{privilege}).first->second;
    if (user.privilege != privilege) return failure("line {} gives a user a second kind", line_number);
    user.password_hashes.push_back(hash_of(password));
  }
  return table;
}

Users::Users(io::Env& env, const Bytes& path, Task changed) : changed_(std::move(changed)) {
  if (path.empty()) {
    table_[Bytes(kDefault)].privilege = Privilege::kAdmin;
    return;
  }
  watch_.emplace(env, std::vector{path}, [this, path](const std::vector<Bytes>& contents) -> Status {
    Result<Table> table = parse(contents.front());
    if (!table.ok()) return failure("cannot use the password file {}: {}", quoted(path), message_of(table.status()));
    table_ = *std::move(table);
    changed_();
    return absl::OkStatus();
  });
}

std::optional<Privilege> Users::check(View user, View password) const {
  const auto hash = hash_of(password);
  const auto found = table_.find(user);
  if (found == table_.end()) return std::nullopt;
  bool known = !required();
  for (const auto& other : found->second.password_hashes)
    known |= CRYPTO_memcmp(hash.data(), other.data(), hash.size()) == 0;
  return known ? std::optional(found->second.privilege) : std::nullopt;
}

std::optional<Privilege> Users::privilege_of(View user) const {
  const auto found = table_.find(user);
  return found == table_.end() ? std::nullopt : std::optional(found->second.privilege);
}

}  // namespace lockstep::server
