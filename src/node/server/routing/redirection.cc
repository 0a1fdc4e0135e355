#include "node/server/routing/redirection.h"

#include "common/base/hash.h"
#include "node/server/clients.h"
#include "node/server/dispatch.h"
#include "node/server/routing/slots.h"

namespace lockstep::server {
namespace {

// Enough for a dead node to be declared down. A write that then runs here still has time to reach the log.
constexpr Duration kHoldMax = kWriteWaitMax - 2 * kDeadlineTick;
static_assert(kHoldMax > Liveness::kDownAfter);
// What a client has sent before it reads a MOVED must not pass the command that it will send again.
constexpr Duration kInTransitMax = 1s;
// A client that still comes here never fetches the map, or is sent back by a node that sees another address of it.
constexpr int kRedirectsMax = 20;
constexpr Duration kRedirectingMax = 3s;
constexpr size_t kHostsMax = 16384;
constexpr int kUnwarnedMax = 64;  // of one address

std::optional<uint16_t> slot_of_first_key(const Call& call) {
  std::optional<uint16_t> slot;
  if (call.command->name == "ssubscribe" || call.command->name == "sunsubscribe") return slot;  // as on a replica
  commands::for_each_key(*call.command, call.args, [&](size_t index) {
    if (!slot) slot = slot_of(call.args[index]);
  });
  return slot;
}

}  // namespace

std::optional<Flow> Redirection::route(Call& call) {
  const commands::Command& command = *call.command;
  if (!inquiry_ && !target_ && may_stay(call)) return std::nullopt;
  if (take_warning(call))
    return call.connection.refuse(machine::Refusal::kClusterDown, "this node is not the master; fetch the map again");
  const std::optional<uint16_t> slot = slot_of_first_key(call);
  if (!slot && command.name != "multi") return std::nullopt;
  const bool only_reads = command.has(commands::kRead) && !command.has(commands::kWrite);
  if (call.session.is_watching() || (reads_anywhere && only_reads && !command.has(commands::kLocal)))
    return std::nullopt;

  if (!inquiry_ && !call.session.in_multi()) begin(call);
  if (inquiry_ && !settle(call)) return call.connection.wait(Wait::kProgress);
  if (!slot || !target_) return std::nullopt;
  return reject(call.connection, fmt::format("MOVED {} {}:{}", *slot, target_->host, target_->port));
}

bool Redirection::lets_stay(const Call& call) {
  const bool is_settled =
      !inquiry_ && !target_ && may_stay_ && was_at_master_ && !was_sent_away_ && warning_ == Warning::kOwed;
  if (!is_settled || judged_at_ != call.clients.liveness.changes()) return false;
  pipeline_end_ = call.connection.received_bytes();
  return true;
}

bool Redirection::may_stay(Call& call) {
  Clients& clients = call.clients;
  if (std::exchange(judged_at_, clients.liveness.changes()) != clients.liveness.changes()) {
    may_stay_ = clients.locator.is_named_here(host_, Port::kCluster);
    if (may_stay_) unwarned(0);
    redirects_ = 0;
  }
  if (!may_stay_) return false;
  was_at_master_ = true;
  was_sent_away_ = false;
  warning_ = Warning::kOwed;  // for when it is the master no more
  pipeline_end_ = call.connection.received_bytes();
  return true;
}

// A library that moves only the slot of a MOVED is left with two masters, and would count every key twice. One refusal
// has it fetch the whole map. It may come back on another connection, also after this node has restarted.
bool Redirection::take_warning(const Call& call) {
  const View name = call.command->name;
  const bool covers_all_keys = name == "keys" || name == "dbsize" || (name == "scan" && call.args[1] == "0");
  if (!covers_all_keys || warning_ == Warning::kGiven || call.session.transaction) return false;
  int& count = unwarned(call.clients.backend.has_restarted() ? 1 : 0);
  if (count == 0 && warning_ != Warning::kOwed) return false;
  // Its refusal would be NOTRUN, at which no library fetches the map. So the warning stays owed, and it is refused only
  // if its client may have two masters.
  if (call.connection.is_writer()) return count > 0;
  if (was_sent_away_ || warning_ == Warning::kNone) count = std::max(count - 1, 0);  // or it would be another's
  warning_ = Warning::kGiven;
  return true;
}

// Those that never had this node for their master, such as each run of redis-cli, count as one together.
void Redirection::note_sent_away() {
  if (std::exchange(was_sent_away_, true)) return;
  warning_ = Warning::kOwed;
  int& count = unwarned(0);
  count = std::clamp(count + (was_at_master_ ? 1 : 0), 1, kUnwarnedMax);
}

int& Redirection::unwarned(int if_unknown) {
  if (redirected_.size() > kHostsMax) redirected_.clear();
  return redirected_.try_emplace(hash64(host_), if_unknown).first->second;
}

void Redirection::begin(Call& call) {
  const uint64_t received = call.connection.received_bytes();
  const bool follows = received - call.connection.input_bytes() < std::exchange(pipeline_end_, received);
  if (!follows) target_.reset();
  if (target_ || may_stay(call)) return;
  const Instant now = call.clients.loop.now();
  const bool is_retried = call.command->name == "watch" || call.command->name == "multi" ||
                          (!follows && call.connection.in_flight() == 0 && !call.more_has_arrived());
  if (!is_retried && (follows || now >= redirects_all_until_)) return;
  if (redirects_++ == 0) first_redirect_at_ = now;
  may_stay_ = redirects_ > kRedirectsMax && now - first_redirect_at_ >= kRedirectingMax;
  if (may_stay_) return;
  if (is_retried) redirects_all_until_ = now + kHoldMax + kInTransitMax;
  inquiry_.emplace(call.clients.locator);
  held_ = call.command;
}

bool Redirection::settle(Call& call) {
  const bool gives_up = call.connection.read_refusal() || call.connection.waited() >= kHoldMax;
  const auto found = gives_up ? Locator::Locations() : inquiry_->locate({.host = host_, .port = Port::kCluster});
  if (!found) return false;
  inquiry_.reset();
  if (!found->empty()) {
    may_stay_ = found->front().node == call.clients.backend.incarnation();
    if (!may_stay_) {
      target_ = found->front().address;
      note_sent_away();
    }
    was_at_master_ = may_stay_;
  }
  redirects_all_until_ = std::min(redirects_all_until_, call.clients.loop.now() + (target_ ? kInTransitMax : 0s));
  return true;
}

}  // namespace lockstep::server
