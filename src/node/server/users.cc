#include "node/server/users.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <openssl/crypto.h>
#include <openssl/sha.h>

#include "common/base/lines.h"
#include "common/base/logging.h"
#include "node/commands/arguments.h"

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

View password_in(View rules) {
  while (!rules.empty()) {
    if (const View word = take_word(rules); word.starts_with('>')) return word.substr(1);
  }
  return {};
}

Status add_word(View word, Users::User& user, bool& enabled) {
  if (word == "on" || word == "off") {
    enabled = word == "on";
  } else if (word.starts_with('>')) {
    if (word.size() == 1 || word.size() > kPasswordBytesMax + 1)
      return failure("a password has 1 to {} bytes", kPasswordBytesMax);
    user.password_hashes.push_back(hash_of(word.substr(1)));
  } else if (word.starts_with('#')) {
    const View hex = word.substr(1);
    auto& hash = user.password_hashes.emplace_back();
    if (hex.size() != 2 * hash.size() || !std::ranges::all_of(hex, absl::ascii_isxdigit)) {
      return failure("a hash is 64 hexadecimal digits");
    }
    std::ranges::copy(absl::HexStringToBytes(to_absl(hex)), hash.begin());
  } else if (commands::is_word(word, Users::kLocalReads)) {
    user.has_local_reads = true;
  } else if (word == "nopass") {
    return failure("every user needs a password");
  } else if (word != "sanitize-payload" &&
             word != "skip-sanitize-payload") {  // Redis writes these; RESTORE always checks
    return user.rules->add(word);
  }
  return {};
}

// Nothing for a user that is switched off.
Result<std::optional<Users::User>> user_in(View acl, size_t line_number) {
  Users::User user{.privilege = Privilege::kAdmin, .rules = commands::Rules()};
  if (acl.empty()) return failure("line {} starts with `user`, and so needs a name and rules", line_number);
  if (acl.starts_with("off ") && (Bytes(acl) + ' ').find(" on ") == Bytes::npos) return std::nullopt;
  bool enabled = false;
  for (size_t number = 3; !acl.empty(); ++number) {
    const Status added = add_word(take_word(acl), user, enabled);
    if (!added.ok()) return failure("line {}, word {}: {}", line_number, number, message_of(added));
  }
  if (enabled && user.password_hashes.empty()) return failure("line {} needs a >password", line_number);
  return enabled ? std::optional(std::move(user)) : std::nullopt;
}

Credential credential_in(const Line& line) {
  View rest = line.text;
  const View name = take_word(rest);
  const View second = take_word(rest);
  if (commands::is_word(name, "user")) return {line.number, second, Privilege::kAdmin, password_in(rest), rest};
  const std::optional<Privilege> privilege = privilege_named(second);
  return privilege ? Credential{line.number, name, *privilege, rest}
                   : Credential{.line_number = line.number, .password = line.text};
}

// Whether it is more likely a user's line, misspelt or wrongly separated, than an administrator's pass phrase.
bool mentions_kind(View line) {
  const std::vector<absl::string_view> words = absl::StrSplit(to_absl(line), absl::ByAnyChar(" \t,;:"));
  const Bytes second = words.size() > 2 ? absl::AsciiStrToLower(words[1]) : "";
  if (second.starts_with("adm") || second.starts_with("read")) return true;
  if (words.size() > 1 && from_absl(words[0]) == Users::kDefault) return true;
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
  for (const auto& [line_number, name, privilege, password, acl] : *credentials) {
    if (acl) {
      if (std::ranges::count(*credentials, name, &Credential::user) > 1) {
        return failure("line {} is for a user that has another line", line_number);
      }
      Result<std::optional<User>> user = user_in(*acl, line_number);
      RETURN_IF_ERROR(user.status());
      if (*user) table.emplace(name.value_or(kDefault), **std::move(user));
      continue;
    }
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
    std::swap(table_, *table);
    changed_();
    return absl::OkStatus();
  });
}

const Users::User* Users::check(View user, View password) const {
  const auto hash = hash_of(password);
  const User* found = find(user);
  if (found == nullptr) return nullptr;
  bool known = !required();
  for (const auto& other : found->password_hashes) known |= CRYPTO_memcmp(hash.data(), other.data(), hash.size()) == 0;
  return known ? found : nullptr;
}

const Users::User* Users::find(View user) const {
  const auto found = table_.find(user);
  return found == table_.end() ? nullptr : &found->second;
}

void Users::User::give_rights_to(Session& session) const {
  session.privilege = privilege;
  session.rules = rules ? &*rules : nullptr;
  session.has_local_reads = has_local_reads;
  if (!session.chose_consistency) session.strict = is_routed(session.port);
}

}  // namespace lockstep::server
