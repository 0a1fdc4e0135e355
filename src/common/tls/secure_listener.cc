#include "common/tls/secure_listener.h"

#include <map>
#include <set>

#include "common/base/throttled_warning.h"

namespace lockstep::tls {
namespace {

constexpr Duration kHandshakeLimit = 5s;
// A silent connection holds some hundred bytes, and one in mid-handshake about 60 KB. Past either bound the oldest
// goes, so strangers cannot keep out a peer that takes one round trip.
constexpr size_t kArrivalsMax = 2048;
constexpr size_t kHandshakesMax = 192;

class SecureListener final : public io::Listener {
 public:
  SecureListener(SecureSocket::Shared& shared, io::Network::Accept accept)
      : shared_(shared), accept_(std::make_shared<io::Network::Accept>(std::move(accept))) {}

  Status listen(io::Network& network, View address, io::Traffic traffic) {
    auto inner = network.listen(address, traffic, [this](std::unique_ptr<io::Socket> socket) {
      if (arrivals_.size() >= kArrivalsMax) drop(arrivals_.begin()->first);
      const uint64_t number = arrivals_seen_++;
      arrivals_.try_emplace(number, *this, number, std::move(socket));
    });
    if (inner.ok()) inner_ = std::move(*inner);
    return inner.status();
  }
  Bytes address() const override { return inner_->address(); }

 private:
  class Arrival final : SecureSocket::Doorkeeper {
   public:
    Arrival(SecureListener& listener, uint64_t number, std::unique_ptr<io::Socket> socket)
        : listener_(listener),
          number_(number),
          socket_(std::make_unique<SecureSocket>(listener.shared_, std::move(socket), static_cast<Doorkeeper*>(this))),
          limit_(listener.shared_.loop.alarm([this] { listener_.drop(number_); })) {
      limit_->after(kHandshakeLimit);
    }

   private:
    void on_handshake_begun() override {
      if (listener_.handshakes_.size() >= kHandshakesMax) listener_.drop(*listener_.handshakes_.begin());
      listener_.handshakes_.insert(number_);
    }

    void on_handshake_ended(const Status& outcome) override {
      if (absl::IsPermissionDenied(outcome)) {
        listener_.refusals_.warn(listener_.shared_.loop.now(), "refused a connection: {}", message_of(outcome));
      }
      const std::shared_ptr<io::Network::Accept> accept = listener_.accept_;  // it may destroy the listener
      std::unique_ptr<io::Socket> socket = std::move(socket_);
      listener_.drop(number_);
      if (outcome.ok()) (*accept)(std::move(socket));
    }

    SecureListener& listener_;
    const uint64_t number_;
    std::unique_ptr<SecureSocket> socket_;
    std::unique_ptr<io::Alarm> limit_;
  };

  void drop(uint64_t number) {
    handshakes_.erase(number);
    arrivals_.erase(number);
  }

  SecureSocket::Shared& shared_;
  std::shared_ptr<io::Network::Accept> accept_;
  std::map<uint64_t, Arrival> arrivals_;
  std::set<uint64_t> handshakes_;
  uint64_t arrivals_seen_ = 0;
  ThrottledWarning refusals_;
  std::unique_ptr<io::Listener> inner_;
};

}  // namespace

Result<std::unique_ptr<io::Listener>> listen_securely(SecureSocket::Shared& shared, io::Network& network, View address,
                                                      io::Traffic traffic, io::Network::Accept accept) {
  auto listener = std::make_unique<SecureListener>(shared, std::move(accept));
  RETURN_IF_ERROR(listener->listen(network, address, traffic));
  return listener;
}

}  // namespace lockstep::tls
