#include "log/replica/peers.h"

#include "common/base/logging.h"

namespace lockstep::log {
namespace {

constexpr Duration kRedialAfter = 20ms;
constexpr Duration kStuckAfter = 1s;
constexpr Duration kDialAheadEvery = 1s;
constexpr Duration kComplaintGap = 30s;

}  // namespace

Peers::Peers(io::Loop& loop, wire::Endpoint& endpoint, raft::Core& core, Task wake)
    : loop_(loop), endpoint_(endpoint), core_(core), wake_(std::move(wake)) {
  endpoint_.serve(wire::Service::kRaft, [this](std::unique_ptr<wire::Link> link) {
    if (silent_ || is_misdialled(*link, core_.state().self)) return;
    lines_.emplace_back(*this, std::move(link), raft::Address(), false);
  });
}

Peers::~Peers() { endpoint_.serve(wire::Service::kRaft, nullptr); }

Peers::Line* Peers::find(View address, bool dialled) {
  const auto found = std::ranges::find_if(
      lines_, [&](const Line& line) { return line.dialled == dialled && line.address == address; });
  return found == lines_.end() ? nullptr : &*found;
}

Peers::Line& Peers::open_line(const raft::Address& address) {
  Line& line = lines_.emplace_back(*this, endpoint_.connect(address, wire::Service::kRaft), address, true);
  line.channel.send(Packet(Greeting{core_.state().self, core_.state().replicas()}));
  return line;
}

void Peers::dial_ahead() {
  if (silent_ || loop_.now() < dial_ahead_at_) return;
  dial_ahead_at_ = loop_.now() + kDialAheadEvery;
  for (const raft::Address& address : core_.state().replicas()) {
    if (address != core_.state().self && find(address, true) == nullptr) open_line(address);
  }
}

Peers::Line* Peers::dial(const raft::Address& address) {
  const Instant now = loop_.now();
  Line* line = find(address, true);
  if (line != nullptr && line->unanswered_since && now - *line->unanswered_since > kStuckAfter &&
      (line->heard || now - line->opened_at > feed::kDialPatienceMax)) {
    close(*std::exchange(line, nullptr), {});
  } else if (line == nullptr && now < redial_at_[address]) {
    core_.on_requests_lost(address);
    return nullptr;
  }
  if (line == nullptr) line = &open_line(address);
  if (!line->unanswered_since) line->unanswered_since = now;
  return line;
}

void Peers::set_silent(bool silent) {
  silent_ = silent;
  while (silent && !lines_.empty()) close(lines_.front(), {});
}

void Peers::send(raft::Envelope envelope) {
  if (silent_) return core_.on_requests_lost(envelope.to);
  Line* line = envelope.message.asker == 0 ? dial(envelope.to) : find(envelope.to, false);
  if (line == nullptr) return;
  for (const raft::LogRecord& record : envelope.records) bytes_sent_ += record.size();
  line->channel.send(Packet(std::move(envelope.message)), raft::slices_of(envelope.records));
}

raft::Address Peers::take_stranger(const raft::Address& address) {
  const auto found = strangers_.extract(address);
  return found ? found.mapped() : raft::Address();
}

void Peers::complain(View what) {
  if (loop_.now() < complain_at_) return;
  complain_at_ = loop_.now() + kComplaintGap;
  log_warning("{}", what);
}

void Peers::close(Line& line, const Status& cause) {
  if (absl::IsPermissionDenied(cause)) complain(message_of(cause));
  wake_();
  if (line.dialled) {
    strangers_.erase(line.address);
    if (const wire::Link& link = line.channel.link(); is_misdialled(link, line.address)) {
      strangers_[line.address] = link.callee_name();
      complain(fmt::format("{} leads to the replica that calls itself {}, so it counts as unreachable", line.address,
                           quoted(link.callee_name())));
    }
    redial_at_[line.address] = loop_.now() + kRedialAfter;
    core_.on_requests_lost(line.address);
  } else if (!line.address.empty()) {
    core_.on_hung_up(line.address);
  }
  lines_.remove_if([&](const Line& other) { return &other == &line; });
}

void Peers::Line::on_piece() {
  peers.wake_();
  peers.core_.on_heard(address);
  channel.send(Packet(Progress{}));
}

void Peers::Line::on_message(View head, raft::Slice bulk) {
  auto packet = deserialize<Packet>(head);
  auto records = raft::parse_records(bulk);
  if (!packet || !records || std::holds_alternative<Greeting>(*packet) != address.empty())
    return on_closed(feed::garbled());
  unanswered_since.reset();
  if (!std::exchange(heard, true) && dialled) peers.strangers_.erase(address);
  if (auto* greeting = std::get_if<Greeting>(&*packet)) {
    if (greeting->address.empty()) return on_closed(feed::garbled());
    peers.lines_.remove_if([&](const Line& other) { return !other.dialled && other.address == greeting->address; });
    address = std::move(greeting->address);
    peers.redial_at_.erase(address);
    return;
  }
  peers.wake_();
  if (auto* message = std::get_if<raft::Message>(&*packet)) {
    // A vote that is refused has no reply, and the candidate would take its call for stuck.
    if (std::holds_alternative<raft::VoteRequest>(message->body)) channel.send(Packet(Progress{}));
    peers.core_.receive(address, std::move(*message), std::move(*records));
  } else {
    peers.core_.on_heard(address);
  }
}

}  // namespace lockstep::log
