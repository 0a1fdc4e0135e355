#include "common/tls/secure_listener.h"

#include <map>
#include <set>

#include "common/base/throttled_warning.h"

namespace lockstep::tls {
namespace {

constexpr Duration kHandshakeLimit = 5s;
constexpr Duration kWaitLimit = 30s;
// A silent connection holds some hundred bytes, and one in mid-handshake about 60 KB. Past either bound the oldest
// goes, so that strangers who stand still keep nobody out.
constexpr size_t kArrivalsMax = 2048;
constexpr size_t kHandshakesMax = 192;
// But a client may open its whole pool at once, and does not try again as members do. So its handshake keeps its place
// for all its time, and others wait. The newest of those goes first, since any number of strangers may be ahead of it.
constexpr Duration kPatienceWithClients = kHandshakeLimit;
// Enough to keep the worker busy. With more, handshakes that have begun would use up their time in its queue.
constexpr size_t kComputingMax = 16;

class SecureListener final : public io::Listener {
 public:
  SecureListener(SecureSocket::Shared& shared, Duration patience, io::Network::Accept accept)
      : shared_(shared),
        patience_(patience),
        accept_(std::make_shared<io::Network::Accept>(std::move(accept))),
        admit_(shared.loop.alarm([this] { admit(); })) {}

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

    void begin() {
      limit_->after(kHandshakeLimit);
      socket_->begin_handshake();
    }

   private:
    void on_handshake_wanted() override {
      limit_->after(kWaitLimit);
      listener_.waiting_.insert(number_);
      listener_.admit_->this_turn();
    }

    void on_handshake_computing(bool computing) override {
      if (computing) return void(listener_.computing_.insert(number_));
      listener_.computing_.erase(number_);
      listener_.admit_->this_turn();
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

  void admit() {
    const Instant now = shared_.loop.now();
    while (!waiting_.empty() && computing_.size() < kComputingMax) {
      if (handshakes_.size() >= kHandshakesMax) {
        const auto [oldest, begun] = *std::ranges::min_element(handshakes_, {}, [](auto& each) { return each.second; });
        if (now < begun + patience_) return admit_->after(begun + patience_ - now);
        drop(oldest);
      }
      const uint64_t newest = waiting_.extract(std::prev(waiting_.end())).value();
      handshakes_[newest] = now;
      arrivals_.at(newest).begin();
    }
  }

  void drop(uint64_t number) {
    waiting_.erase(number);
    computing_.erase(number);
    if (handshakes_.erase(number) > 0 && !waiting_.empty()) admit_->this_turn();
    arrivals_.erase(number);
  }

  SecureSocket::Shared& shared_;
  const Duration patience_;
  std::shared_ptr<io::Network::Accept> accept_;
  std::unique_ptr<io::Alarm> admit_;
  std::map<uint64_t, Arrival> arrivals_;
  std::set<uint64_t> waiting_;
  std::map<uint64_t, Instant> handshakes_;  // and when each began
  std::set<uint64_t> computing_;            // among those
  uint64_t arrivals_seen_ = 0;
  ThrottledWarning refusals_;
  std::unique_ptr<io::Listener> inner_;
};

}  // namespace

Result<std::unique_ptr<io::Listener>> listen_securely(SecureSocket::Shared& shared, io::Network& network, View address,
                                                      io::Traffic traffic, io::Network::Accept accept) {
  const Duration patience = traffic == io::Traffic::kClients ? kPatienceWithClients : 0s;
  auto listener = std::make_unique<SecureListener>(shared, patience, std::move(accept));
  RETURN_IF_ERROR(listener->listen(network, address, traffic));
  return listener;
}

}  // namespace lockstep::tls
