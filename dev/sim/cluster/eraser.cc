#include "sim/cluster/eraser.h"

#include "common/base/logging.h"

namespace lockstep::sim {
namespace {

constexpr Duration kPeriod = 100ms;
constexpr Duration kPatience = 3s;

Bytes contents_of(const FileContents& file) {
  Bytes bytes(file.size(), '\0');
  file.read(0, bytes);
  return bytes;
}

// See docs/formats/log.md. It does not search for the secret, since a late copy of its write may follow any purge.
bool has_frame_through(View segment, Position position) {
  constexpr size_t kFirstPositionOffset = 48 + 16;
  for (size_t offset = 0; offset + io::kBlockBytes <= segment.size(); offset += io::kBlockBytes) {
    const View block = segment.substr(offset);
    if (block.starts_with("LLOG") && load<Position>(block.data() + kFirstPositionOffset) <= position) return true;
  }
  return false;
}

}  // namespace

Eraser::Eraser(Cluster& cluster, Verdict& verdict, uint64_t seed)
    : cluster_(cluster), verdict_(verdict), rng_(~seed), alarm_(cluster.clients().loop.alarm([this] { step(); })) {}

void Eraser::set_running(bool running) {
  running_ = running && is_on_;
  if (running_) alarm_->this_turn();
}

void Eraser::step() {
  if (at_rest() && !running_) return;
  alarm_->after(kPeriod);
  switch (stage_) {
    case Stage::kResting:
      key_ = fmt::format("{:x}", rng_());
      secret_ = fmt::format("{:x}", rng_());
      stage_ = Stage::kStoring;
      break;
    case Stage::kStoring:
      return send({"SET", key_, secret_}, Stage::kDeleting);
    case Stage::kDeleting:
      if (rng_.chance(0.2)) send({"ONCE", secret_.substr(0, 8), "1", "GETDEL", key_}, Stage::kPurging);
      break;
    case Stage::kPurging:
      if (!purge_ || has_ended_ || (running_ && rng_.chance(0.01))) purge();
  }
}

// An attempt in doubt could take effect after the next stage, so the story then begins again.
void Eraser::send(const Words& words, Stage next) {
  if (connection_ && connection_->waited() > kPatience) connection_->close();
  if (connection_ && !connection_->idle()) return;
  if (at_rest()) return;
  connection_.emplace(cluster_, verdict_, rng_.below(cluster_.nodes().size()));
  connection_->send({"SELECT", "3"});  // since others store the names of the keys that they come across
  connection_->send(words, [this, next](const Answer& answer) {
    if (answer.kind == Answer::Kind::kUnknown) stage_ = Stage::kResting;
    if (answer.kind == Answer::Kind::kReply) stage_ = answer.is(resp::Type::kError) ? Stage::kResting : next;
  });
}

void Eraser::purge() {
  io::Env& env = cluster_.clients();
  cluster_.purged_until = Instant::max();
  has_ended_ = false;
  for (const Member* member : cluster_.members()) disks_lost_[member] = member->disks_lost;
  purge_.reset();
  endpoint_ = wire::make_endpoint(env.loop, env.network);
  purge_.emplace(
      env.loop, *endpoint_, cluster_.node(0).node_options.replicas, [](View line) { log_info("purge: {}", line); },
      [this](const Result<log::Purge::Success>& success) {
        has_ended_ = true;
        if (success.ok()) cluster_.purged_until = cluster_.clients().loop.now();
        if (!success.ok()) return log_info("purge: {}", message_of(success.status()));
        search(*success);
        stage_ = Stage::kResting;
      });
}

void Eraser::search(const log::Purge::Success& success) {
  for (const Member* member : cluster_.members()) {
    const Bytes& name = member->machine.name();
    const Bytes address = member->is_replica ? Cluster::peer_address(name) : member->node_options.self.peer_address;
    // Its disk may have been replaced since it answered, or a duplicate may have answered for it.
    if (std::ranges::count(success.members, address) == 0 || member->disks_lost != disks_lost_[member]) continue;
    if (member->is_replica && cluster_.has_duplicated(*member)) continue;
    const DiskImage disk = member->machine.disk().copy();
    for (const DiskImage::Names* names : {&disk.names, &disk.saved_names}) {
      for (const auto& [path, file] : *names) {
        if (path.find("/tail/") != Bytes::npos) continue;  // it is a later one, and a part of the log
        const Bytes bytes = contents_of(disk.files.at(file));
        const bool is_left = member->is_replica ? has_frame_through(bytes, success.after)
                                                : bytes.find(secret_) != Bytes::npos || bytes.find(key_) != Bytes::npos;
        verdict_.require(!is_left, "after a purge, {} of {} holds what was deleted", path, name);
      }
    }
  }
}

}  // namespace lockstep::sim
