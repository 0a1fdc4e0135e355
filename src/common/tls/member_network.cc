#include <absl/strings/escaping.h>
#include <openssl/hmac.h>

#include <array>

#include "common/base/check.h"
#include "common/base/lines.h"
#include "common/io/file_watch.h"
#include "common/tls/secure_listener.h"
#include "common/tls/tls.h"

namespace lockstep::tls {
namespace {

constexpr size_t kSecretBytesLeast = 16;  // an eavesdropper can try guesses against a handshake at leisure
constexpr View kSessionContext = "lockstep";
// Two alerts, "protocol version" and "close", by which a member without a secret knows what it has met.
constexpr View kPlainRefusal("\x15\x03\x03\x00\x02\x02\x46\x15\x03\x03\x00\x02\x01\x00", 14);

const unsigned char* unsigned_data(View bytes) { return reinterpret_cast<const unsigned char*>(bytes.data()); }

Bytes derive(View secret, View purpose) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  CHECK(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()), unsigned_data(purpose), purpose.size(),
             digest.data(), nullptr) != nullptr);
  return {digest.begin(), digest.end()};
}

struct Secret {
  Bytes name;  // sent in the clear
  Bytes key;

  SSL_SESSION* session(SSL* ssl) const {
    constexpr std::array<unsigned char, 2> kAes128GcmSha256{0x13, 0x01};
    SSL_SESSION* made = SSL_SESSION_new();
    CHECK(made != nullptr && SSL_SESSION_set1_master_key(made, unsigned_data(key), key.size()) == 1 &&
          SSL_SESSION_set_cipher(made, SSL_CIPHER_find(ssl, kAes128GcmSha256.data())) == 1 &&
          SSL_SESSION_set1_id_context(made, unsigned_data(kSessionContext), kSessionContext.size()) == 1 &&
          SSL_SESSION_set_protocol_version(made, TLS1_3_VERSION) == 1);
    SecureSocket::of(ssl).secret_name = name;
    return made;
  }
};

Result<std::vector<Secret>> parse_secrets(View text, View path) {
  constexpr View kAdvice = "make one with `openssl rand -hex 32`";
  constexpr View kLiteral = "literal ";
  const Result<std::vector<Line>> lines = lines_of(text);
  if (!lines.ok()) return failure("{}, {}", path, message_of(lines.status()));
  std::vector<Secret> secrets;
  for (auto [line_number, secret] : *lines) {
    if (secret.starts_with(kLiteral)) {
      secret = trimmed(secret.substr(kLiteral.size()));
    } else if (secret.size() >= kSecretBytesLeast && may_be_stray(secret, lines->size() == 1)) {
      return failure("{}, line {} could be a note. Put `# ` before a comment, and `{}` before a secret", path,
                     line_number, kLiteral);
    }
    if (secret.size() < kSecretBytesLeast) {
      return failure("{}, line {}: a secret needs {} characters or more; {}", path, line_number, kSecretBytesLeast,
                     kAdvice);
    }
    secrets.push_back({absl::BytesToHexString(derive(secret, "lockstep 1 name")), derive(secret, "lockstep 1 key")});
  }
  if (secrets.empty()) return failure("{} holds no secret; {}", path, kAdvice);
  return secrets;
}

class MemberNetwork final : public io::Network {
 public:
  MemberNetwork(io::Env& env, View secret_file)
      : inner_(env.network),
        shared_{env.loop, make_context(), "do both have the same --secret-file?", Bytes(kPlainRefusal)},
        file_(env, {Bytes(secret_file)},
              [this, path = Bytes(secret_file)](const std::vector<Bytes>& texts) { return take(texts[0], path); }) {
    // With no certificate to show and none to trust, a handshake can succeed by a secret alone.
    SSL_CTX* context = shared_.context.get();
    SSL_CTX_set_app_data(context, this);
    SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
    SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
    SSL_CTX_set_session_id_context(context, unsigned_data(kSessionContext), kSessionContext.size());
    SSL_CTX_set_options(context, SSL_OP_NO_TICKET);
    SSL_CTX_set_num_tickets(context, 0);
    SSL_CTX_set_psk_use_session_callback(context, offer_secret);
    SSL_CTX_set_psk_find_session_callback(context, find_secret);
  }
  Status start() { return file_.start(); }

  Result<std::unique_ptr<io::Listener>> listen(View address, io::Traffic traffic, Accept accept) override {
    return listen_securely(shared_, inner_, address, traffic, std::move(accept));
  }
  std::unique_ptr<io::Socket> connect(View address) override {
    return std::make_unique<SecureSocket>(shared_, inner_.connect(address), nullptr);
  }

 private:
  static MemberNetwork& of(SSL* ssl) {
    return *static_cast<MemberNetwork*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl)));
  }

  static int offer_secret(SSL* ssl, const EVP_MD* /*digest*/, const unsigned char** name, size_t* name_size,
                          SSL_SESSION** session) {
    const Secret& secret = of(ssl).secrets_.front();
    *name = unsigned_data(secret.name);
    *name_size = secret.name.size();
    *session = secret.session(ssl);
    return 1;
  }

  static int find_secret(SSL* ssl, const unsigned char* name, size_t name_size, SSL_SESSION** session) {
    const Secret* secret = of(ssl).named({reinterpret_cast<const char*>(name), name_size});
    *session = secret == nullptr ? nullptr : secret->session(ssl);
    return 1;
  }

  const Secret* named(View name) const {
    const auto found = std::ranges::find(secrets_, name, &Secret::name);
    return found == secrets_.end() ? nullptr : &*found;
  }

  Status take(View text, View path) {
    Result<std::vector<Secret>> secrets = parse_secrets(text, path);
    RETURN_IF_ERROR(secrets.status());
    secrets_ = std::move(*secrets);
    for (SecureSocket& socket : shared_.sockets) {
      if (socket.secret_name.empty() || named(socket.secret_name) != nullptr) continue;
      socket.end(absl::UnavailableError(fmt::format("{}: the connection's secret was removed", socket.peer_address())));
    }
    return absl::OkStatus();
  }

  io::Network& inner_;
  SecureSocket::Shared shared_;
  std::vector<Secret> secrets_;
  io::FileWatch file_;
};

}  // namespace

Result<std::unique_ptr<io::Network>> make_member_network(io::Env& env, View secret_file) {
  auto network = std::make_unique<MemberNetwork>(env, secret_file);
  RETURN_IF_ERROR(network->start());
  return network;
}

}  // namespace lockstep::tls
