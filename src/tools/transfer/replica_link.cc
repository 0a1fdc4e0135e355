#include "tools/transfer/replica_link.h"

#include "common/base/logging.h"
#include "common/base/numbers.h"
#include "common/base/size.h"

namespace lockstep::transfer {
namespace {

constexpr size_t kLineBytesMax = 4 * kKiB;
constexpr size_t kTakeBytes = 256 * kKiB;
constexpr Duration kBeat = 250ms;

std::unique_ptr<io::File> nameless_file(io::Env& env, View directory) {
  const Bytes path = fmt::format("{}/lockstep-import-{:016x}", directory, env.loop.entropy());
  std::unique_ptr<io::File> file = must(env.disk.create(path, io::Access::kBuffered));
  must(env.disk.remove(path));
  return file;
}

}  // namespace

ReplicaLink::ReplicaLink(Errand& errand, const Bytes& address, const Login& login, View directory)
    : snapshot_(nameless_file(errand.env(), directory)),
      spool_(nameless_file(errand.env(), directory)),
      heart_(errand.env().loop.alarm([this] { beat(); })) {
  client_.emplace(errand, address, login);
  client_->ask({"REPLCONF", "capa", "eof", "capa", "psync2"});
  // Valkey hangs up on a replica that it thinks too old for its data. Others refuse this, which does no harm.
  client_->send({"REPLCONF", "version", "9.0.0"});
  must(client_->receive());
  client_->divert([this](View bytes) { on_bytes(bytes); });
  client_->send({"PSYNC", "?", "-1"});
  while (phase_ != Phase::kWrites) {
    must(status());
    errand.sleep(10ms);
    errand.progress([&] { return fmt::format("receiving a snapshot from {}: {}", address, rough_size(received_)); });
  }
  must(status_);
}

void ReplicaLink::hang_up() {
  heart_->cancel();
  client_.reset();
}

Status ReplicaLink::status() { return status_.ok() ? client_->status() : status_; }

void ReplicaLink::on_bytes(View bytes) {
  for (; phase_ == Phase::kGreeting && status_.ok() && !bytes.empty(); bytes.remove_prefix(1)) {
    if (bytes.front() == '\n' || line_.size() > kLineBytesMax) {
      on_line(std::exchange(line_, {}));
    } else if (bytes.front() != '\r') {
      line_ += bytes.front();
    }
  }
  if (phase_ == Phase::kSnapshot && status_.ok()) on_snapshot(bytes);
  if (phase_ == Phase::kWrites && status_.ok() && !bytes.empty()) {
    status_ = spool_->write(spooled_, bytes);
    if (status_.ok()) spooled_ += bytes.size();
  }
}

// Empty lines keep the link alive while the source prepares.
void ReplicaLink::on_line(View line) {
  if (line.starts_with("+FULLRESYNC ")) {
    const View words = line.substr(line.find(' ') + 1);
    stream_id_ = words.substr(0, words.find(' '));
    snapshot_offset_ = parse_integer(line.substr(line.rfind(' ') + 1)).value_or(0);
  } else if (line.starts_with("$EOF:")) {
    end_mark_ = line.substr(5);
    phase_ = Phase::kSnapshot;
  } else if (line.starts_with('$') && parse_integer(line.substr(1))) {
    size_ = *parse_integer(line.substr(1));
    phase_ = Phase::kSnapshot;
  } else if (!line.empty()) {
    status_ = failure("{} refused PSYNC: {}; import an RDB file from it instead", client_->address(), quoted(line));
  }
}

// After a mark the source sends nothing until it hears from us, so the mark can only be at the end of what has come.
void ReplicaLink::on_snapshot(View& bytes) {
  const View part = bytes.substr(0, size_ - received_);
  bytes.remove_prefix(part.size());
  status_ = snapshot_->write(received_, part);
  received_ += part.size();
  last_bytes_ += part.substr(part.size() - std::min(part.size(), end_mark_.size()));
  last_bytes_.erase(0, last_bytes_.size() - std::min(last_bytes_.size(), end_mark_.size()));
  if (end_mark_.empty() ? received_ < size_ : last_bytes_ != end_mark_) return;
  status_.Update(snapshot_->resize(received_ - end_mark_.size()));
  phase_ = Phase::kWrites;
  heart_->this_turn();
}

void ReplicaLink::beat() { acknowledge(acknowledged_); }

void ReplicaLink::acknowledge(uint64_t offset) {
  acknowledged_ = offset;
  client_->send({"REPLCONF", "ACK", IntegerText(static_cast<int64_t>(offset)).view()});
  heart_->after(kBeat);
}

Bytes ReplicaLink::take() {
  Bytes bytes(std::min<uint64_t>(backlog_bytes(), kTakeBytes), '\0');
  if (bytes.empty()) return bytes;
  taken_ += must(spool_->read(taken_, bytes));
  if (taken_ == spooled_) {
    if (spooled_ > kMiB) must(spool_->resize(0));
    taken_ = spooled_ = 0;
  }
  return bytes;
}

}  // namespace lockstep::transfer
