#include "common/wire/framed_link.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "common/base/check.h"
#include "common/base/codec.h"
#include "common/base/hash.h"
#include "common/base/logging.h"

namespace lockstep::wire {
namespace {

constexpr View kMagic = "LOCKSTEP";
constexpr View kUpgradeAdvice = "upgrade every member to 0.6.0 first, or stop them all to upgrade";
constexpr size_t kControlBytesMax = 512;
constexpr size_t kNameBytesMax = 300;  // more than any host's name and a port
constexpr int kKindShift = 28;
constexpr uint32_t kLengthMask = (1U << kKindShift) - 1;
static_assert(kMessageBytesMax <= kLengthMask);

uint32_t checksum(uint32_t kind_and_length, View payload) {
  return static_cast<uint32_t>(hash64(payload)) ^ kind_and_length;
}

template <typename... Args>
Status denial(fmt::format_string<Args...> format, Args&&... args) {
  return absl::PermissionDeniedError(fmt::format(format, std::forward<Args>(args)...));
}

// In what follows the callee's name. It is only ever shown, so a peer is not refused for it.
View release_in(Decoder rest, uint8_t dialect) {
  if (dialect == kOldestDialect) return "0.6.0";  // which does not say
  rest.fixed<uint64_t>();
  const View release = rest.string();
  return rest.ok() && std::ranges::all_of(release, absl::ascii_isgraph) ? release : View();
}

}  // namespace

FramedLink::FramedLink(io::Loop& loop, std::unique_ptr<io::Socket> socket, const ClusterId& cluster)
    : socket_(std::move(socket)), cluster_(cluster), resume_(loop.alarm([this] { consume({}); })) {
  socket_->start(*this);
}

FramedLink::~FramedLink() {
  if (destroyed_ != nullptr) *destroyed_ = true;
}

void FramedLink::greet(Service service, View callee_name) {
  service_ = service;
  announce(callee_name.size() <= kNameBytesMax ? callee_name : View());
}

void FramedLink::announce(View callee_name) {
  announced_ = cluster_;
  Bytes added;
  // Without the last 8 bytes, release 0.5.0 would blame the port, and never read why it is refused.
  Encoder(added).fixed(kDialect).string(callee_name).fixed(uint64_t{0}).string(LOCKSTEP_VERSION);
  write_frame(Kind::kGreeting, {kMagic, bytes_of(kWireVersion), bytes_of(service_), bytes_of(announced_), added});
}

void FramedLink::await_greeting(Link::Handler& handler, Callback<void(Service)> greeted) {
  handler_ = &handler;
  greeted_ = std::move(greeted);
}

void FramedLink::refuse(const Status& cause) {
  const auto lasting = static_cast<uint8_t>(absl::IsPermissionDenied(cause));
  write_frame(Kind::kRefusal, {bytes_of(lasting), message_of(cause).substr(0, kControlBytesMax - 1)});
}

void FramedLink::start(Link::Handler& handler) {
  handler_ = &handler;
  pause_reading(paused_);
}

void FramedLink::pause_reading(bool paused) {
  paused_ = paused;
  socket_->pause_reading(!delivering());
  if (delivering() && (!held_.empty() || socket_closed_)) resume_->next_turn();
}

void FramedLink::send(std::initializer_list<View> parts) {
  if (closed_) return;
  if (announced_ != cluster_) announce({});
  write_frame(Kind::kMessage, parts);
}

void FramedLink::write_frame(Kind kind, std::initializer_list<View> parts) {
  size_t length = 0;
  for (const View part : parts) length += part.size();
  CHECK(length <= kMessageBytesMax);

  Bytes& out = socket_->output();
  const size_t start = out.size();
  out.reserve(start + kHeaderBytes + length);
  out.append(kHeaderBytes, '\0');
  for (const View part : parts) out.append(part);
  const uint32_t word = static_cast<uint32_t>(kind) << kKindShift | static_cast<uint32_t>(length);
  const std::array header{word, checksum(word, View(out).substr(start + kHeaderBytes))};
  std::memcpy(&out[start], header.data(), kHeaderBytes);
}

void FramedLink::on_data(View bytes) { consume(bytes); }

void FramedLink::on_drained() {
  if (handler_ != nullptr && !closed_) handler_->on_drained();
}

void FramedLink::on_closed(const Status& cause) {
  socket_closed_ = cause.ok() ? absl::UnavailableError(peer_address() + " closed the connection") : cause;
  consume({});
}

size_t FramedLink::frame_bytes(View header) const {
  const auto word = load<uint32_t>(header.data());
  const auto kind = static_cast<Kind>(word >> kKindShift);
  const size_t length = word & kLengthMask;
  const bool allowed = kind == Kind::kMessage ? heard_greeting_ && length <= kMessageBytesMax
                                              : kind <= Kind::kRefusal && length <= kControlBytesMax;
  return allowed ? kHeaderBytes + length : 0;
}

// Frames that arrived whole are handed on from the socket's own buffer; only the others are copied.
void FramedLink::consume(View fresh) {
  if (closed_) return;
  Bytes buffer = std::exchange(held_, {});  // on the stack, because a handler may destroy the link
  View rest = buffer;
  bool destroyed = false;
  destroyed_ = &destroyed;
  while (delivering()) {
    if (rest.empty()) rest = std::exchange(fresh, {});
    const size_t wanted = rest.size() < kHeaderBytes ? kHeaderBytes : frame_bytes(rest);
    if (wanted == 0) {
      reject_header(rest);
    } else if (wanted <= rest.size()) {
      handle(rest.substr(0, wanted));
      rest.remove_prefix(wanted);
    } else if (!fresh.empty()) {
      const View more = fresh.substr(0, wanted - rest.size());
      fresh.remove_prefix(more.size());
      buffer.erase(0, buffer.size() - rest.size()).reserve(wanted);
      rest = buffer.append(more);
    } else {
      break;
    }
    if (destroyed) return;
  }
  destroyed_ = nullptr;
  if (closed_) return;

  held_ = rest.data() == buffer.data() && rest.size() == buffer.size() ? std::move(buffer) : Bytes(rest);
  held_.append(fresh);
  if (!delivering()) return socket_->pause_reading(true);
  if (socket_closed_) close(*socket_closed_);
}

void FramedLink::handle(View frame) {
  const auto word = load<uint32_t>(frame.data());
  const View payload = frame.substr(kHeaderBytes);
  if (load<uint32_t>(frame.data() + sizeof word) != checksum(word, payload)) {
    return close(absl::DataLossError(fmt::format("a message from {} was damaged on the way", peer_address())));
  }
  switch (static_cast<Kind>(word >> kKindShift)) {
    case Kind::kMessage:
      if (check_cluster()) handler_->on_message(payload);
      return;
    case Kind::kGreeting:
      return handle_greeting(payload);
    case Kind::kRefusal: {
      Decoder fields(payload);
      const bool lasting = fields.fixed<uint8_t>() != 0;
      return close(Status(lasting ? absl::StatusCode::kPermissionDenied : absl::StatusCode::kUnavailable,
                          fmt::format("{} refused the connection: {}", peer_address(), quoted(fields.rest()))));
    }
  }
}

void FramedLink::handle_greeting(View payload) {
  Decoder fields(payload);
  if (fields.raw(kMagic.size()) != kMagic) return reject_header({});
  if (const auto version = fields.fixed<uint16_t>(); version != kWireVersion) {
    refuse(denial("it speaks wire version {}, not {}", kWireVersion, version));
    return close(denial("{} speaks wire version {}, and this program {}", peer_address(), version, kWireVersion));
  }
  const auto service = fields.fixed<Service>();
  peer_cluster_ = fields.fixed<ClusterId>();
  if (!fields.ok()) return reject_header({});
  if (!heard_greeting_) {
    peer_dialect_ = fields.empty() ? 0 : fields.fixed<uint8_t>();
    if (peer_dialect_ < kOldestDialect) {
      refuse(denial("it is too new to work beside a release before 0.6.0: {}", kUpgradeAdvice));
      return close(denial("{} runs a release before 0.6.0: {}", peer_address(), kUpgradeAdvice));
    }
    callee_name_heard_ = fields.string();
    peer_release_ = release_in(fields, peer_dialect_);
  }
  if (!fields.ok()) return reject_header({});
  heard_greeting_ = true;
  if (!check_cluster() || !greeted_) return;
  handler_ = nullptr;
  std::exchange(greeted_, nullptr)(service);
}

bool FramedLink::check_cluster() {
  if (cluster_ == peer_cluster_ || cluster_ == 0 || peer_cluster_ == 0) return true;
  refuse(denial("it belongs to cluster {:016x}, not {:016x}", cluster_, peer_cluster_));
  close(denial("{} belongs to cluster {:016x}, not {:016x}", peer_address(), peer_cluster_, cluster_));
  return false;
}

void FramedLink::reject_header(View header) {
  if (heard_greeting_) {
    return close(absl::DataLossError(fmt::format("a message from {} was damaged on the way", peer_address())));
  }
  constexpr View kTlsHandshake = "\x16\x03";
  constexpr View kTlsAlert = "\x15\x03";
  if (header.starts_with(kTlsHandshake) || header.starts_with(kTlsAlert)) {
    refuse(denial("it has no secret"));
    return close(denial("{} has a secret, and this process has no --secret-file", peer_address()));
  }
  close(denial("{} does not speak Lockstep's protocol between members; is this the right port?", peer_address()));
}

void FramedLink::close(const Status& cause) {
  closed_ = true;
  socket_->pause_reading(true);
  handler_->on_closed(Status(cause));
}

}  // namespace lockstep::wire
