// The far end of a test's connection: keeps what arrives.
#pragma once

#include <vector>

#include "common/wire/link.h"

namespace lockstep::testing {

struct SocketRecorder final : io::Socket::Handler {
  explicit SocketRecorder(std::unique_ptr<io::Socket> made) : socket(std::move(made)) { socket->start(*this); }

  void on_data(View bytes) override { received += bytes; }
  void on_drained() override { ++drains; }
  void on_closed(const Status& cause) override { closings.push_back(cause); }

  std::unique_ptr<io::Socket> socket;
  Bytes received;
  int drains = 0;
  std::vector<Status> closings;
};

struct LinkRecorder final : wire::Link::Handler {
  explicit LinkRecorder(std::unique_ptr<wire::Link> made) : link(std::move(made)) { link->start(*this); }

  void on_message(View message) override {
    messages.emplace_back(message);
    if (after_message) after_message();
  }
  void on_closed(const Status& cause) override { closings.push_back(cause); }

  std::unique_ptr<wire::Link> link;
  Task after_message;
  std::vector<Bytes> messages;
  std::vector<Status> closings;
};

}  // namespace lockstep::testing
