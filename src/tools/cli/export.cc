// lockstep export
#include "tools/transfer/export.h"

#include <absl/strings/str_split.h>

#include "common/base/passwords.h"
#include "common/io/address.h"
#include "tools/cli/access.h"
#include "tools/cli/following.h"
#include "tools/cli/process.h"
#include "tools/cli/verb.h"
#include "tools/follow/live_export.h"

namespace lockstep::cli {
namespace {

// With or without a login before it, or options behind it.
bool names_server(View target) {
  if (target.starts_with('/') || target.starts_with('.')) return false;
  const size_t at = target.rfind('@');
  if (at != View::npos && (target.find(':') < at || !target.ends_with(".rdb"))) return true;
  if (has_password_option(target)) return true;
  target.remove_prefix(at + 1);
  const size_t colon = target.find(':', target.starts_with('[') ? target.find(']') : 0);
  if (colon == View::npos) return false;
  const size_t end = target.find_first_of(":,;/? ", colon + 1);
  const bool is_time_of_day = end == colon + 3;  // as in dump-09:30:00.rdb
  return !is_time_of_day && io::Address::parse(target.substr(0, end)).ok();
}

class Export final : public Verb {
 public:
  void declare(Flags& flags) override {
    flags
        .path("--to", to_,
              "The RDB file to write, beside which a copy of the data lies meanwhile. With --follow, the "
              "HOST:PORT of an empty Redis or Valkey, or a list of another cluster's nodes.")
        .shown_as("TARGET")
        .required();
    // Gains a way out without stopping writers, or a standby cluster. Off, as it never ends by itself. Turn it on when
    // the target is a server (journal/change-feed.md).
    flags.toggle("--follow", follow_,
                 "Copy into a server, and repeat each write there until Ctrl-C. Run it again to resume.");
    declare_following(flags, options_);
    access_.declare(flags, "to-", "the target");
    access_.declare_certificate(flags, "the target");
    process_.declare(flags, Process::Role::kAdmin);
  }

  Result<int> run() override {
    RETURN_IF_ERROR(process_.open());
    if (to_.find("://") != Bytes::npos)
      return misuse("--to takes a file or HOST:PORT, not a URL. Give a password with --to-password-file");
    if (!follow_ && names_server(to_))
      return misuse("--to takes a server only with --follow. If that is a file's name, put ./ before it");
    transfer::Destination server;
    if (follow_) {
      server.nodes = absl::StrSplit(to_, ',');
      if (!std::ranges::all_of(server.nodes, [](View node) { return io::Address::parse(node).ok(); }))
        return misuse("with --follow, --to takes a server's HOST:PORT");
      RETURN_IF_ERROR(assign(server.login, access_.open(process_.system().env())));
    }
    RETURN_IF_ERROR(transfer::Errand::run(process_.system(), [&](transfer::Errand& errand) {
      const transfer::Origin origin{errand, process_.endpoint(), process_.replicas()};
      follow_ ? follow::run_live_export(origin, options_, server) : transfer::run_export(origin, to_);
    }));
    return 0;
  }

 private:
  Process process_;
  Bytes to_;
  bool follow_ = false;
  follow::Options options_;
  Access access_;
};

const Registration<Export> kExport(
    {.name = "export",
     .summary = "Write the data to a file that Redis loads, or keep another server equal to it.",
     .example = "lockstep export --log 10.0.0.1:7000,10.0.0.2:7000,10.0.0.3:7000 --to dump.rdb\n"
                "lockstep export --log 10.0.0.1:7000,10.0.0.2:7000,10.0.0.3:7000 --to valkey.lan:6379 --follow"});

}  // namespace
}  // namespace lockstep::cli
