#include <map>

#include "common/base/throttled_warning.h"
#include "common/wire/framed_link.h"

namespace lockstep::wire {
namespace {

constexpr Duration kGreetingLimit = 10s;

class SocketEndpoint final : public Endpoint {
 public:
  SocketEndpoint(io::Loop& loop, io::Network& network) : loop_(loop), network_(network) {}

  void set_cluster(ClusterId cluster) override { cluster_ = cluster; }
  void set_name(View name) override { name_ = name; }
  void serve(Service service, Accept accept) override { services_[service] = std::move(accept); }

  Status listen(View address) override {
    auto listener = network_.listen(address, io::Traffic::kMembers, [this](std::unique_ptr<io::Socket> socket) {
      const uint64_t number = arrivals_seen_++;
      arrivals_.try_emplace(number, *this, number, std::move(socket));
    });
    RETURN_IF_ERROR(listener.status());
    listeners_.push_back(std::move(*listener));
    return absl::OkStatus();
  }

  std::unique_ptr<Link> connect(View address, Service service) override {
    auto link = std::make_unique<FramedLink>(loop_, network_.connect(address), cluster_);
    link->greet(service, address);
    return link;
  }

 private:
  // An accepted connection, until it has said what it is for.
  class Arrival final : Link::Handler {
   public:
    Arrival(SocketEndpoint& endpoint, uint64_t number, std::unique_ptr<io::Socket> socket)
        : endpoint_(endpoint),
          number_(number),
          link_(std::make_unique<FramedLink>(endpoint.loop_, std::move(socket), endpoint.cluster_)),
          limit_(endpoint.loop_.alarm([this] { leave(); })) {
      limit_->after(kGreetingLimit);
      link_->await_greeting(*this, [this](Service service) { dispatch(service); });
    }

   private:
    void dispatch(Service service) {
      const auto served = endpoint_.services_.find(service);
      if (served == endpoint_.services_.end() || !served->second) {
        link_->refuse(absl::UnavailableError("it does not offer that service; is this the right address?"));
        return leave();
      }
      std::unique_ptr<FramedLink> link = std::move(link_);
      link->greet(service, endpoint_.name_);
      leave();
      served->second(std::move(link));
    }

    void on_message(View /*message*/) override {}
    void on_closed(const Status& cause) override {
      if (absl::IsPermissionDenied(cause)) endpoint_.complain(cause);
      leave();
    }
    void leave() { endpoint_.arrivals_.erase(uint64_t{number_}); }

    SocketEndpoint& endpoint_;
    const uint64_t number_;
    std::unique_ptr<FramedLink> link_;
    std::unique_ptr<io::Alarm> limit_;
  };

  void complain(const Status& cause) { refusals_.warn(loop_.now(), "refused a connection: {}", message_of(cause)); }

  io::Loop& loop_;
  io::Network& network_;
  ClusterId cluster_ = 0;
  Bytes name_;
  std::map<Service, Accept> services_;
  std::map<uint64_t, Arrival> arrivals_;  // bounded by the listener's share of descriptors; each holds a few bytes
  uint64_t arrivals_seen_ = 0;
  ThrottledWarning refusals_;
  std::vector<std::unique_ptr<io::Listener>> listeners_;
};

}  // namespace

std::unique_ptr<Endpoint> make_endpoint(io::Loop& loop, io::Network& network) {
  return std::make_unique<SocketEndpoint>(loop, network);
}

}  // namespace lockstep::wire
