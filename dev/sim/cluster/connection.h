// One client connection to one node. It holds the node to its deadlines for replies.
#pragma once

#include <deque>

#include "node/resp/reply_parser.h"
#include "sim/cluster/cluster.h"
#include "sim/cluster/verdict.h"

namespace lockstep::sim {

using Words = std::vector<Bytes>;

struct Answer {
  enum class Kind : uint8_t { kReply, kRefused, kUnknown };  // kReply includes ordinary errors
  Kind kind = Kind::kUnknown;
  resp::Value value;
  Duration sent{0};
  std::shared_ptr<const Bytes> bytes;  // into which `value` points, so that an answer can be kept

  bool is(resp::Type type) const { return kind == Kind::kReply && value.type == type; }
};

class Connection final : private io::Socket::Handler {
 public:
  using Then = Callback<void(const Answer&)>;

  // It comes from the machine of `Cluster::clients`, unless another is given.
  Connection(Cluster& cluster, Verdict& verdict, size_t node, server::Port port = server::Port::kPlain,
             io::Env* from = nullptr);

  void send(const Words& words, Then then = nullptr);
  void close() { end(Answer::Kind::kUnknown); }  // what is unanswered becomes unknown

  size_t node() const { return node_; }
  bool closed() const { return socket_ == nullptr; }
  bool idle() const { return waiting_.empty(); }
  Duration waited() const { return idle() ? 0us : cluster_.world().now() - waiting_.front().start; }
  bool was_disturbed() const { return was_disturbed(waiting_.front()); }  // during what `waited` counts
  bool was_refused() const { return was_refused_; }
  Duration opened() const { return opened_; }
  // Nothing was refused, and its node is the process that it was opened to, if that runs at all.
  bool sound() const { return !closed() && !was_refused_ && cluster_.node(node_).started < opened_; }

  std::map<Bytes, int64_t> lengths_seen;       // by key
  Callback<void(const resp::Value&)> on_push;  // for what comes unasked
  Callback<bool()> may_be_closed;              // by a node that runs undisturbed

 private:
  struct Waiting {
    Bytes name;
    Duration sent;
    Duration start;  // of its time: when it was sent, or the last headway since
    Duration deadline;
    bool blocks;
    bool writes;
    uint64_t times_out_of_service;  // of its node, when it was sent
    Then then;
  };

  void on_data(View bytes) override;
  void on_closed(const Status& cause) override;
  void on_reply(View reply);
  bool was_disturbed(const Waiting& waiting) const;
  bool has_written() const;     // so it is refused only with NOTRUN, and is not closed for a refusal
  void end(Answer::Kind fate);  // of what is unanswered

  Cluster& cluster_;
  Verdict& verdict_;
  size_t node_;
  server::Port port_;
  Duration opened_;
  std::unique_ptr<io::Socket> socket_;
  resp::ReplyParser parser_;
  std::deque<Waiting> waiting_;
  std::optional<Duration> wrote_at_;  // when its last write that ran, or may have, was sent
  bool was_refused_ = false;
  bool told_to_resend_ = false;
};

}  // namespace lockstep::sim
