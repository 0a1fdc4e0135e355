#include "common/tls/secure_socket.h"

#include <openssl/err.h>

#include <array>

#include "common/base/check.h"

namespace lockstep::tls {
namespace {

constexpr size_t kHandshakeBytesMax = 16 * kKiB;
constexpr size_t kWaitingBytesMax = 2 * kKiB;
constexpr char kAlertRecord = SSL3_RT_ALERT;
constexpr char kHandshakeRecord = SSL3_RT_HANDSHAKE;

}  // namespace

Context make_context() {
  OPENSSL_init_ssl(OPENSSL_INIT_NO_LOAD_CONFIG, nullptr);  // the machine's file is for its own build of OpenSSL
  Context context(SSL_CTX_new(TLS_method()));
  CHECK(context);
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_options(context.get(), SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  return context;
}

Bytes last_error() {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return reason == nullptr ? "unknown error" : reason;
}

// OpenSSL reads straight from the bytes being delivered, and writes straight to the inner socket's output.
const BIO_METHOD* SecureSocket::transport() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "socket");
    BIO_meth_set_read_ex(method, [](BIO* bio, char* into, size_t size, size_t* length) {
      View& arriving = static_cast<SecureSocket*>(BIO_get_data(bio))->arriving_;
      *length = arriving.copy(into, size);
      arriving.remove_prefix(*length);
      BIO_clear_retry_flags(bio);
      if (*length == 0) BIO_set_retry_read(bio);
      return *length == 0 ? 0 : 1;
    });
    BIO_meth_set_write_ex(method, [](BIO* bio, const char* bytes, size_t size, size_t* length) {
      static_cast<SecureSocket*>(BIO_get_data(bio))->inner_->output().append(bytes, size);
      *length = size;
      return 1;
    });
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }();
  return kMethod;
}

SecureSocket::SecureSocket(Shared& shared, std::unique_ptr<io::Socket> inner, Doorkeeper* doorkeeper, const Bytes& host)
    : shared_(shared), inner_(std::move(inner)), doorkeeper_(doorkeeper) {
  make_alarms(shared.loop);
  shared_.sockets.push_back(*this);
  inner_->start(*this);
  if (doorkeeper_ != nullptr) return;
  open_session();
  if (!host.empty() && X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(ssl_.get()), host.c_str()) != 1) {
    CHECK(SSL_set1_host(ssl_.get(), host.c_str()) == 1);
    SSL_set_tlsext_host_name(ssl_.get(), host.c_str());
  }
  if (Status begun = shake_hands(); !begun.ok()) end(std::move(begun));
}

SecureSocket::~SecureSocket() { end_session(); }

void SecureSocket::finish_sending() {
  end_session();
  inner_->finish_sending();
}

void SecureSocket::end_session() {
  if (!established_ || failed_ || (SSL_get_shutdown(ssl_.get()) & SSL_SENT_SHUTDOWN) != 0) return;
  encrypt();
  SSL_shutdown(ssl_.get());
  ERR_clear_error();
}

void SecureSocket::open_session() {
  ssl_.reset(SSL_new(shared_.context.get()));
  BIO* bio = BIO_new(transport());
  CHECK(ssl_ && bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  SSL_set_app_data(ssl_.get(), this);
  doorkeeper_ == nullptr ? SSL_set_connect_state(ssl_.get()) : SSL_set_accept_state(ssl_.get());
}

void SecureSocket::begin_handshake() {
  open_session();
  inner_->pause_reading(false);
  on_data(std::exchange(hello_, {}));
}

void SecureSocket::start(io::Socket::Handler& handler) {
  handler_ = &handler;
  pause_reading(paused_);
}

void SecureSocket::make_alarms(io::Loop& loop) {
  encrypt_ = loop.alarm([this] { encrypt(); });
  report_ = loop.alarm([this] { report(); });
}

void SecureSocket::leave_loop() {
  encrypt();
  encrypt_.reset();
  report_.reset();
  inner_->leave_loop();
}

void SecureSocket::join_loop(io::Loop& loop) {
  make_alarms(loop);
  inner_->join_loop(loop);
  pause_reading(paused_);
}

void SecureSocket::pause_reading(bool paused) {
  paused_ = paused;
  const bool held = paused_ || handler_ == nullptr;
  if (established_) inner_->pause_reading(held || failed_ || !early_.empty());
  if (ending_ || (!held && !early_.empty())) report_->next_turn();
}

Bytes& SecureSocket::output() {
  encrypt_->this_turn();
  return output_.tail();
}

void SecureSocket::watch_drain() { inner_->watch_drain(); }

void SecureSocket::on_drained() {
  if (failed_ || handler_ == nullptr) return;
  if (output_.unsent().empty()) return handler_->on_drained();
  drain_owed_ = true;
}

void SecureSocket::flush() {
  encrypt();
  inner_->flush();
}

void SecureSocket::encrypt() {
  if (!established_ && !failed_) return;
  const View plain = output_.unsent();
  size_t written = 0;
  if (!failed_ && !plain.empty() && SSL_write_ex(ssl_.get(), plain.data(), plain.size(), &written) != 1)
    end(absl::UnavailableError(fmt::format("{}: {}", peer_address(), last_error())));
  failed_ ? output_.drop() : output_.consume(plain.size());
  if (std::exchange(drain_owed_, false)) inner_->watch_drain();
}

size_t SecureSocket::appetite() const {
  if (!ssl_) return kWaitingBytesMax;
  return established_ && handler_ != nullptr ? handler_->appetite() : kHandshakeBytesMax;
}

void SecureSocket::on_data(View bytes) {
  if (failed_ || peer_finished_) return;
  arriving_ = bytes;
  if (established_) {
    Bytes plain = io::BufferPool::of_this_thread().take();
    decrypt(plain);
    if (!plain.empty()) handler_->on_data(plain);
    return io::BufferPool::of_this_thread().give(std::move(plain));
  }

  if (Status progress = shake_hands(); !progress.ok()) return end(std::move(progress));
  if (!established_) return;
  encrypt();
  decrypt(early_);
  pause_reading(paused_);
  if (doorkeeper_ != nullptr) std::exchange(doorkeeper_, nullptr)->on_handshake_ended(absl::OkStatus());
}

Status SecureSocket::shake_hands() {
  const auto denial = [this](View what) {
    return absl::PermissionDeniedError(fmt::format("{} {}; {}", peer_address(), what, shared_.hint));
  };
  if (handshake_bytes_ == 0 && !arriving_.empty() && arriving_[0] != kHandshakeRecord && arriving_[0] != kAlertRecord) {
    if (doorkeeper_ != nullptr) inner_->output() += shared_.plain_refusal;
    return denial("does not speak TLS");
  }
  if (handshake_bytes_ > kHandshakeBytesMax) return denial("sent too long a TLS handshake");
  if (!ssl_) {
    hello_ = arriving_;
    inner_->pause_reading(true);
    doorkeeper_->on_handshake_wanted();
    return absl::OkStatus();
  }
  handshake_bytes_ += arriving_.size();

  const int result = SSL_do_handshake(ssl_.get());
  established_ = result == 1;
  if (established_ || SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ) return absl::OkStatus();
  return denial(fmt::format("failed the TLS handshake ({})", last_error()));
}

void SecureSocket::decrypt(Bytes& into) {
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;
  while (!arriving_.empty()) {
    size_t length = 0;
    if (SSL_read_ex(ssl_.get(), record.data(), record.size(), &length) == 1) {
      into.append(record.data(), length);
      continue;
    }
    const int error = SSL_get_error(ssl_.get(), 0);
    if (error == SSL_ERROR_WANT_READ) break;
    if (error == SSL_ERROR_ZERO_RETURN) return end(absl::OkStatus());
    return end(absl::UnavailableError(fmt::format("{}: {}", peer_address(), last_error())));
  }
}

void SecureSocket::on_closed(const Status& cause) {
  const bool too_soon = cause.ok() && !established_;
  end(too_soon ? absl::UnavailableError(peer_address() + " closed the connection during the TLS handshake") : cause);
}

void SecureSocket::end(Status cause) {
  if (failed_ || (cause.ok() && std::exchange(peer_finished_, true))) return;
  failed_ = !cause.ok();
  if (failed_) inner_->pause_reading(true);
  ending_ = std::move(cause);
  report_->this_turn();
}

void SecureSocket::report() {
  if (doorkeeper_ != nullptr) return doorkeeper_->on_handshake_ended(*std::exchange(ending_, std::nullopt));
  if (handler_ == nullptr) return;
  if (!paused_ && !early_.empty()) {
    const Bytes bytes = std::exchange(early_, {});
    pause_reading(false);
    return handler_->on_data(bytes);
  }
  if (ending_ && (failed_ || !paused_)) handler_->on_closed(*std::exchange(ending_, std::nullopt));
}

}  // namespace lockstep::tls
