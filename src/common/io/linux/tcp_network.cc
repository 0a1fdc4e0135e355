#include "common/io/linux/tcp_network.h"

#include "common/base/throttled_warning.h"
#include "common/io/linux/descriptor_limit.h"
#include "common/io/linux/polled_socket.h"
#include "common/io/linux/resolver.h"
#include "common/io/linux/thread_pool.h"

namespace lockstep::io {
namespace {

constexpr size_t kDiallerThreadsMax = 256;  // a dead host with several addresses keeps one for 2 s at each dial
constexpr int kAcceptsPerTurn = 64;
constexpr Duration kAcceptPause = 50ms;

class TcpListener final : public Listener {
 public:
  using Accepted = Callback<void(Descriptor, const SocketAddress& peer)>;

  // Connections that get a descriptor of `ceiling`, less those reserved for files, or more are turned away. The kernel
  // gives out the lowest free number, so those above are kept for files and for more important connections.
  TcpListener(EventLoop& loop, Descriptor descriptor, int ceiling, Accepted accepted)
      : loop_(loop),
        descriptor_(std::move(descriptor)),
        ceiling_(ceiling),
        accepted_(std::make_shared<Accepted>(std::move(accepted))),
        watch_(loop, *descriptor_, [this](uint32_t) { accept_some(); }),
        resume_(loop.alarm([this] { watch_.set(EPOLLIN); })) {
    watch_.set(EPOLLIN);
  }

  Bytes address() const override { return SocketAddress::local_of(*descriptor_).text(); }

 private:
  void accept_some() {
    const std::shared_ptr<Accepted> accepted = accepted_;  // it may destroy the listener
    for (int count = 0; count < kAcceptsPerTurn && accepted.use_count() > 1; ++count) {
      SocketAddress peer;
      Descriptor connection(accept4(*descriptor_, peer.get(), &peer.length, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!connection) {
        if (errno != EMFILE && errno != ENFILE && errno != ENOBUFS && errno != ENOMEM) return;
        watch_.set(0);
        resume_->after(kAcceptPause);
        return complain();
      }
      if (*connection >= ceiling_ - descriptors_kept_for_files) {
        complain();
      } else {
        (*accepted)(std::move(connection), peer);
      }
    }
  }

  void complain() {
    refusals_.warn(loop_.now(), "{} is turning connections away: too many open files; raise the limit (ulimit -n)",
                   address());
  }

  EventLoop& loop_;
  Descriptor descriptor_;
  const int ceiling_;
  std::shared_ptr<Accepted> accepted_;
  EventLoop::Watch watch_;
  std::unique_ptr<Alarm> resume_;
  ThrottledWarning refusals_;
};

class TcpNetwork final : public Network {
 public:
  explicit TcpNetwork(EventLoop& loop)
      : loop_(loop),
        diallers_(loop, "dialler", Urgency::kPrompt, kDiallerThreadsMax),
        resolver_(loop, [](const Address& address) { return resolve(address, Lookup::kMayBlock); }) {}

  Result<std::unique_ptr<Listener>> listen(View address, Traffic traffic, Accept accept) override {
    const Result<Address> parsed = Address::parse(address);
    RETURN_IF_ERROR(parsed.status());
    const auto resolved = resolve(*parsed, Lookup::kMayBlock);
    RETURN_IF_ERROR(resolved.status());
    Result<Descriptor> descriptor = listen_on(resolved->front());
    RETURN_IF_ERROR(descriptor.status());

    const int reserve = std::min(descriptors_ / 8, 1024) * (traffic == Traffic::kClients ? 2 : 1);
    auto accepted = [this, traffic, accept = std::move(accept)](Descriptor connection,
                                                                const SocketAddress& peer) mutable {
      auto socket = std::make_unique<PolledSocket>(loop_, traffic, peer.text());
      socket->attach(std::move(connection));
      accept(std::move(socket));
    };
    return std::make_unique<TcpListener>(loop_, std::move(*descriptor), descriptors_ - reserve, std::move(accepted));
  }

  std::unique_ptr<Socket> connect(View address) override {
    auto socket = std::make_unique<PolledSocket>(loop_, Traffic::kMembers, Bytes(address));
    const Result<Address> parsed = Address::parse(address);
    if (!parsed.ok()) {
      socket->attach(parsed.status());
    } else if (const auto number = resolve(*parsed, Lookup::kNumbersOnly); number.ok()) {
      socket->attach(begin_connecting(number->front()));
    } else {
      resolver_.find(*parsed, [this, socket = socket->weak()](const Resolver::Answer& found) {
        if (socket.expired()) return;
        found.ok() ? dial(*found, socket) : (*socket.lock())->attach(found.status());
      });
    }
    return socket;
  }

 private:
  void dial(const std::vector<SocketAddress>& addresses, const std::weak_ptr<PolledSocket*>& socket) {
    auto found = std::make_shared<Result<Descriptor>>();
    diallers_.run(
        [addresses, socket, found] {
          if (socket.expired()) return;
          *found = connect_to_any(addresses, [&] { return !socket.expired(); });
        },
        [socket, found] {
          if (socket.expired()) return;
          (*socket.lock())->attach(std::move(*found));
        });
  }

  const int descriptors_ = claim_descriptors();
  EventLoop& loop_;
  ThreadPool diallers_;
  Resolver resolver_;
};

}  // namespace

std::unique_ptr<Network> make_tcp_network(EventLoop& loop) { return std::make_unique<TcpNetwork>(loop); }

}  // namespace lockstep::io
