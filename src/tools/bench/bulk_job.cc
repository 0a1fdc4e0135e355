#include "tools/bench/bulk_job.h"

#include <deque>
#include <future>

#include "common/base/logging.h"
#include "tools/bench/station.h"

namespace lockstep::bench {
namespace {

constexpr Duration kRetryPeriod = 100ms;
constexpr Duration kPatienceForOne = 1s;  // while another node could be asked

class BulkRunner final : Connection::Owner {
 public:
  BulkRunner(io::Env& env, const Target& target, BulkJob job)
      : loop_(env.loop),
        target_(target),
        job_(std::move(job)),
        nodes_(target.endpoints.size(), Node{.progressed = loop_.now()}),
        unfinished_(nodes_.size()),
        retry_(loop_.alarm([this] { retry(); })) {
    for (size_t i = 0; i < nodes_.size() * job_.connections; ++i) {
      connections_.emplace_back(env, target, i % nodes_.size(), job_.depth, static_cast<Owner&>(*this));
    }
    retry_->after(kRetryPeriod);
  }

  const Status& status() const { return status_; }

 private:
  struct Node {
    Instant progressed;
    Bytes trouble;
    std::vector<Op> failed;  // with `ready`, at most what was once in flight
    std::vector<Op> ready;
    uint64_t open = 0;
    bool exhausted = false;

    bool finished() const { return exhausted && open == 0; }
  };

  void stop(const Status& status) {
    status_.Update(status);
    loop_.stop(0);
  }

  void retry() {
    retry_->after(kRetryPeriod);
    const Instant now = loop_.now();
    for (size_t index = 0; index < nodes_.size(); ++index) {
      Node& node = nodes_[index];
      if (!node.finished() && !node.trouble.empty() && now - node.progressed > target_.patience) {
        return stop(failure("{} is not serving: {}", target_.endpoints[index], quoted(node.trouble)));
      }
      node.ready.insert(node.ready.end(), node.failed.begin(), node.failed.end());
      node.failed.clear();
    }
    for (Connection& connection : connections_) {
      connection.check_timeout(now);
      on_room(connection);
    }
  }

  void on_room(Connection& connection) override {
    Node& node = nodes_[connection.node()];
    const Instant now = loop_.now();
    while (connection.has_room() && node.failed.empty()) {
      Op op;
      if (!node.ready.empty()) {
        op = node.ready.back();
        node.ready.pop_back();
      } else if (!node.exhausted && job_.next(connection.node(), op)) {
        ++node.open;
      } else {
        if (!std::exchange(node.exhausted, true)) count_if_finished(node);
        return;
      }
      connection.send(op, now, [&](Request& request) { job_.write(op, request); });
    }
  }

  void count_if_finished(const Node& node) {
    if (node.finished() && --unfinished_ == 0) stop({});
  }

  void on_replies(Connection& connection, Op& op, const Replies& replies) override {
    Node& node = nodes_[connection.node()];
    if (replies.error != nullptr && says_transient(replies.error->text)) {
      node.trouble = replies.error->text;
      return on_lost(connection, op);
    }
    node.progressed = loop_.now();
    node.trouble.clear();
    if (const Status status = job_.read(connection.node(), op, replies); !status.ok()) return stop(status);
    --node.open;
    count_if_finished(node);
  }

  void on_down(Connection& connection, View cause, bool lasting) override {
    nodes_[connection.node()].trouble = cause;
    if (lasting) stop(failure("cannot use {}: {}", target_.endpoints[connection.node()], quoted(cause)));
  }

  void on_lost(Connection& connection, Op& op) override { nodes_[connection.node()].failed.push_back(op); }

  io::Loop& loop_;
  const Target& target_;
  BulkJob job_;
  std::vector<Node> nodes_;
  size_t unfinished_;
  Status status_;
  std::deque<Connection> connections_;
  std::unique_ptr<io::Alarm> retry_;
};

}  // namespace

Status run_bulk_job(const Target& target, BulkJob job) {
  Station station;
  RETURN_IF_ERROR(station.open(target));
  const BulkRunner runner(station.env(), target, std::move(job));
  station.run();
  return runner.status();
}

Result<std::vector<Answer>> ask_all(const Target& target, const std::vector<Bytes>& command) {
  std::vector<Answer> answers(target.endpoints.size());
  std::vector<int> asked(answers.size());
  const auto write = [&](Op&, Request& request) {
    request.begin(command.size());
    for (const Bytes& word : command) request.add(word);
  };
  const auto read = [&](uint32_t node, const Op&, const Replies& replies) {
    if (replies.error != nullptr) answers[node].error = replies.error->text;
    for (const resp::Token& token : replies.tokens) {
      if (token.type == resp::Type::kNull) {
        answers[node].values.emplace_back();
      } else if (token.type < resp::Type::kArray) {
        answers[node].values.emplace_back(token.text);
      }
    }
    return Status();
  };
  RETURN_IF_ERROR(run_bulk_job(
      target, {.next = [&](uint32_t node, Op&) { return asked[node]++ == 0; }, .write = write, .read = read}));
  return answers;
}

Result<Answer> ask_any(const Target& target, const std::vector<Bytes>& command) {
  Target one = target;
  one.patience = std::min(kPatienceForOne, target.patience);
  for (int64_t tries = 1;; ++tries) {
    one.endpoints = {target.endpoints[(tries - 1) % target.endpoints.size()]};
    Result<std::vector<Answer>> answers = ask_all(one, command);
    if (!answers.ok()) {
      if (tries * kPatienceForOne >= target.patience) return answers.status();
    } else if (Answer& answer = answers->front(); answer.error.empty()) {
      return std::move(answer);
    } else {
      return failure("{} answered {} with {}", one.endpoints.front(), command.front(), quoted(answer.error));
    }
  }
}

Status in_threads(uint32_t threads, Visitor<Status(uint32_t)> job, Visitor<void()> each_second) {
  std::vector<std::future<Status>> results;
  results.reserve(threads);
  for (uint32_t thread = 0; thread < threads; ++thread) results.push_back(std::async(std::launch::async, job, thread));
  Status status;
  auto report_at = std::chrono::steady_clock::now() + 1s;
  for (std::future<Status>& result : results) {
    for (; result.wait_until(report_at) == std::future_status::timeout; report_at += 1s) each_second();
    status.Update(result.get());
  }
  return status;
}

}  // namespace lockstep::bench
