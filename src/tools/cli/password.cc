#include "tools/cli/password.h"

#include "common/base/logging.h"
#include "common/io/files.h"
#include "common/io/system.h"
#include "node/server/users.h"

namespace lockstep::cli {

Result<Bytes> read_password(View path, View user) { return read_password(io::make_system()->env().disk, path, user); }

Result<Bytes> read_password(io::Disk& disk, View path, View user) {
  if (path.empty()) return Bytes();
  const Result<Bytes> text = io::read_file(disk, path, kMiB);
  RETURN_IF_ERROR(text.status());
  const Result<std::vector<server::Credential>> credentials = server::parse_credentials(*text);
  if (!credentials.ok()) return failure("cannot use {}: {}", quoted(path), message_of(credentials.status()));
  for (const server::Credential& credential : *credentials) {
    if (credential.user.value_or(user) == user) return Bytes(credential.password);
  }
  return failure("{} has no password for the user {}", quoted(path), quoted(user));
}

}  // namespace lockstep::cli
