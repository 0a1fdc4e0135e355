// `lockstep log`: one log replica.
#include <fmt/ranges.h>

#include "common/base/logging.h"
#include "common/io/address.h"
#include "common/io/directory_id.h"
#include "common/io/room.h"
#include "log/replica/replica.h"
#include "node/monitor/pages.h"
#include "tools/cli/directory.h"
#include "tools/cli/memento_file.h"
#include "tools/cli/process.h"
#include "tools/cli/verb.h"

namespace lockstep::cli {
namespace {

class Log final : public Verb {
 public:
  void declare(Flags& flags) override {
    flags.path("--dir", options_.directory, "Where this replica keeps its log.").required().shown_as("DIR");
    flags.address("--listen", listen_, "For the other replicas, data nodes and admin commands.").required();
    retain_ = flags.size(
        "--retain", options_.retain_bytes,
        "How much of the log to keep for nodes that fall behind. If not given, it grows with the nodes' --disk.",
        log::kRetainBytesMin);
    // Gains a feed for this zone's nodes from within it, by an amount that was not measured. Off, as only the operator
    // knows the zones. Turn it on with the nodes' --zone (journal/relay-tree.md).
    flags.text("--zone", options_.zone, "Data nodes in the same zone are fed from here.").shown_as("NAME");
    // Gains a leader near the writers, and near a majority: see journal/leaders-place.md. Off, as only the operator
    // knows where that is. Turn it on, alike on every replica, when the zones are unequally far apart.
    flags.text("--leader-zone", options_.leader_zone, "A replica of this zone leads whenever one is fit to.")
        .shown_as("NAME");
    flags.integer("--drop-absent-after-s", drop_absent_after_s_,
                  "Drop a data node that has been silent this long, if that is safe. While a replica is absent too, it "
                  "takes 5 s.",
                  5);
    process_.declare(flags, Process::Role::kReplica);
  }

  Result<int> run() override {
    ignore_hangups();
    if (!options_.leader_zone.empty() && options_.zone.empty()) return misuse("--leader-zone needs --zone");
    RETURN_IF_ERROR(process_.open());
    const auto address = process_.member_address(listen_);
    if (!address.ok()) return address.status();
    if (std::ranges::count(process_.replicas(), *address) == 0) {
      return misuse("this replica's address, {}, is not in --log {}; spell it the same in both, or use --advertise",
                    *address, fmt::join(process_.replicas(), ","));
    }
    RETURN_IF_ERROR(check_use(process_.env().disk, options_.directory, Use::kReplica));
    log_info("log replica {} starts, release {}", *address, LOCKSTEP_VERSION);
    RETURN_IF_ERROR(process_.env().disk.make_directory(options_.directory));
    const bool can_move = !io::Address::parse(*address).value_or(io::Address{}).is_loopback();  // to another machine
    const Result<uint64_t> directory_id = io::directory_id(options_.directory, /*ends_with_boot=*/can_move);
    RETURN_IF_ERROR(directory_id.status());
    options_.directory_id = *directory_id;
    if (!retain_.given()) {
      const Result<uint64_t> room = io::room_for(options_.directory);
      RETURN_IF_ERROR(room.status());
      options_.retain_bytes_max = std::min(*room / 4, log::kDefaultRetainBytesMax);
    }
    options_.address = *address;
    options_.memento = map_memento(*address);
    options_.replicas = process_.replicas();
    options_.drop_absent_after = std::chrono::seconds(drop_absent_after_s_);
    const auto replica = log::open_replica(process_.env(), process_.endpoint(), options_);
    if (!replica.ok()) return replica.status();
    RETURN_IF_ERROR(process_.endpoint().listen(listen_));
    const auto http = process_.serve_http(monitor::replica_pages(**replica));
    RETURN_IF_ERROR(http.status());
    return process_.run([&] { (*replica)->stop(); });
  }

 private:
  Process process_;
  log::Options options_;
  Bytes listen_;
  Flag retain_;
  uint32_t drop_absent_after_s_ = options_.drop_absent_after / 1s;
};

const Registration<Log> kLog(
    {.name = "log",
     .summary = "Run one log replica. On an empty directory it waits for `init`, or catches up from its cluster.",
     .example = "lockstep log --dir log0 --listen 127.0.0.1:7000 --log 127.0.0.1:7000,127.0.0.1:7001,127.0.0.1:7002"});

}  // namespace
}  // namespace lockstep::cli
