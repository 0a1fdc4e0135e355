#include "node/monitor/http_server.h"

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>

namespace lockstep::monitor {
namespace {

namespace http = boost::beast::http;

constexpr size_t kExchangesMax = 64;
constexpr size_t kRequestBytesMax = 8 * kKiB;
constexpr Duration kExchangeLimit = 10s;

View view_of(boost::beast::string_view text) { return {text.data(), text.size()}; }

}  // namespace

class HttpServer::Exchange final : io::Socket::Handler {
 public:
  Exchange(HttpServer& server, std::unique_ptr<io::Socket> socket)
      : server_(server), socket_(std::move(socket)), limit_(server.env_.loop.alarm([this] { leave(); })) {
    parser_.header_limit(kRequestBytesMax);
    limit_->after(kExchangeLimit);
    socket_->start(*this);
  }

 private:
  size_t appetite() const override { return kRequestBytesMax; }

  void on_data(View bytes) override {
    if (answered_) return;
    request_ += bytes;
    boost::beast::error_code error;
    request_.erase(0, parser_.put(boost::asio::buffer(request_), error));
    if (error == http::error::need_more) return;
    answer(error ? Page{400, "This port speaks HTTP.\n"} : find_page());
  }

  Page find_page() {
    const auto& request = parser_.get();
    if (request.method() != http::verb::get && request.method() != http::verb::head) return {405, "Use GET.\n"};
    const View target = view_of(request.target());
    const auto page = server_.pages_.find(target.substr(0, target.find('?')));
    if (page != server_.pages_.end()) return page->second();
    Page index{404, "The pages are:\n"};
    for (const auto& [path, make] : server_.pages_) index.text += path + "\n";
    return index;
  }

  void answer(const Page& page) {
    answered_ = true;
    socket_->output() += fmt::format(
        "HTTP/1.1 {} {}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\nContent-Length: {}\r\n"
        "X-Content-Type-Options: nosniff\r\nConnection: close\r\n\r\n{}",
        page.status, view_of(http::obsolete_reason(http::int_to_status(page.status))), page.text.size(),
        parser_.get().method() == http::verb::head ? View() : page.text);
    socket_->watch_drain();
  }

  void on_drained() override { leave(); }
  void on_closed(const Status& cause) override {
    if (!cause.ok() || !answered_) leave();
  }
  void leave() {
    server_.exchanges_.remove_if([this](const Exchange& other) { return &other == this; });
  }

  HttpServer& server_;
  std::unique_ptr<io::Socket> socket_;
  std::unique_ptr<io::Alarm> limit_;
  http::request_parser<http::empty_body> parser_;
  Bytes request_;
  bool answered_ = false;
};

HttpServer::HttpServer(io::Env& env, Pages pages) : env_(env), pages_(std::move(pages)) {}

HttpServer::~HttpServer() = default;

Status HttpServer::listen(View address) {
  auto listener = env_.network.listen(address, io::Traffic::kMembers, [this](std::unique_ptr<io::Socket> socket) {
    if (exchanges_.size() == kExchangesMax) exchanges_.pop_front();
    exchanges_.emplace_back(*this, std::move(socket));
  });
  if (listener.ok()) listener_ = std::move(*listener);
  return listener.status();
}

}  // namespace lockstep::monitor
