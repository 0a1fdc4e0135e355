#include "sim/cluster/connection.h"

#include "common/base/logging.h"

namespace lockstep::sim {
namespace {

uint64_t times_out_of_service(const Member& member) {
  return member.node() != nullptr ? member.node()->times_out_of_service() : 0;
}

}  // namespace

Connection::Connection(Cluster& cluster, Verdict& verdict, size_t node, server::Port port, io::Env* from)
    : cluster_(cluster),
      verdict_(verdict),
      node_(node),
      port_(port),
      opened_(cluster.world().now()),
      socket_((from != nullptr ? *from : cluster.clients()).network.connect(cluster.client_address(node, port))) {
  socket_->start(*this);
}

void Connection::send(const Words& words, Then then) {
  const std::vector<View> args(words.begin(), words.end());
  const bool once = words[0] == "ONCE";
  const commands::Command* command = commands::lookup(std::span(args).subspan(once ? 3 : 0));
  const auto has = [&](commands::Flag flag) { return command != nullptr && command->has(flag); };
  const bool write = once || words[0] == "EXEC" || has(commands::kWrite);
  const bool untimed = has(commands::kBlocking) || words == Words{"LOCKSTEP", "DIGEST"};  // no time is promised
  const Duration deadline = untimed ? Duration::max() : Duration(write ? 2s : 5s);
  const Duration now = cluster_.world().now();
  const bool awaits = command != nullptr && command->name == "lockstep|await";
  waiting_.push_back({awaits ? "AWAIT" : words[0], now, now, deadline, has(commands::kBlocking), write,
                      times_out_of_service(cluster_.node(node_)), std::move(then)});
  if (closed()) return close();
  resp::encode_request(args, socket_->output());
}

void Connection::end(Answer::Kind fate) {
  socket_.reset();
  for (Waiting& waiting : std::exchange(waiting_, {})) {
    if (waiting.then) waiting.then({.kind = fate, .sent = waiting.sent});
  }
}

void Connection::on_closed(const Status& /*cause*/) {
  const bool disturbed = cluster_.node(node_).disturbed_since(opened_);
  const bool ends_wait = !disturbed && !idle() && waiting_.front().blocks &&
                         times_out_of_service(cluster_.node(node_)) > waiting_.front().times_out_of_service;
  verdict_.require(disturbed || told_to_resend_ || ends_wait || (may_be_closed && may_be_closed()),
                   "node {} closed a connection", node_);
  verdict_.require(disturbed || ends_wait || !has_written() || (may_be_closed && may_be_closed()),
                   "node {} closed a connection that had written", node_);
  if (told_to_resend_ || ends_wait) return end(Answer::Kind::kRefused);  // none of its writes may run any more
  close();
}

void Connection::on_data(View bytes) {
  verdict_.require(parser_.feed(bytes, [this](View reply) { on_reply(reply); }), "node {} broke the protocol", node_);
}

// Headway can arrive after a restart, as the last words of the process that died.
bool Connection::was_disturbed(const Waiting& waiting) const {
  const Member& member = cluster_.node(node_);
  return member.disturbed_since(waiting.start) || member.started >= waiting.sent;
}

bool Connection::has_written() const {
  return wrote_at_ && (!server::is_routed(port_) || cluster_.world().now() - *wrote_at_ < 10s);
}

void Connection::on_reply(View reply) {
  if (resp::Value push; idle() && on_push && resp::parse_value(reply, push) == resp::Parse::kDone) return on_push(push);
  verdict_.require(!idle(), "node {} sent {} unasked", node_, quoted(reply));
  if (idle()) return;
  Waiting waiting = std::move(waiting_.front());
  waiting_.pop_front();
  const Duration took = cluster_.world().now() - waiting.start;
  verdict_.require(took < waiting.deadline || was_disturbed(waiting), "node {} took {} ms to answer {} with {}", node_,
                   took / 1ms, waiting.name, quoted(reply));

  Answer answer{.kind = Answer::Kind::kReply, .sent = waiting.sent, .bytes = std::make_shared<Bytes>(reply)};
  for (const View prefix : {"-LOADING", "-CLUSTERDOWN", "-TRYAGAIN", "-NOTRUN"}) {
    if (reply.starts_with(prefix)) answer.kind = Answer::Kind::kRefused;
  }
  const bool invites_resend = answer.kind == Answer::Kind::kRefused && !reply.starts_with("-NOTRUN");
  if (invites_resend && waiting.name == "AWAIT") wrote_at_.reset();  // it keeps its TRYAGAIN
  verdict_.require(!invites_resend || !has_written(), "node {} answered {} with {} after a write", node_, waiting.name,
                   quoted(reply));
  told_to_resend_ = told_to_resend_ || invites_resend;
  if (reply.starts_with("-INDOUBT")) answer.kind = Answer::Kind::kUnknown;
  was_refused_ = was_refused_ || answer.kind != Answer::Kind::kReply;
  const bool is_headway = answer.kind == Answer::Kind::kReply && !reply.starts_with("-OOM") &&
                          !reply.starts_with("-STALESEQ") && waiting.name != "MULTI" && reply != "+QUEUED\r\n";
  for (Waiting& behind : waiting_) {
    const Duration now = cluster_.world().now();
    const bool is_excused = waiting.deadline == Duration::max() || was_disturbed(behind);
    if (is_headway && (now - behind.start < behind.deadline || is_excused)) behind.start = now;
  }
  View kept = *answer.bytes;
  resp::parse_value(kept, answer.value);
  // A transaction or a pop that gives nil may not have gone to the log.
  const bool has_run = is_headway && !reply.starts_with('-') && answer.value.type != resp::Type::kNull;
  if (waiting.writes && (has_run || answer.kind == Answer::Kind::kUnknown)) wrote_at_ = waiting.sent;
  if (waiting.then) waiting.then(answer);
}

}  // namespace lockstep::sim
