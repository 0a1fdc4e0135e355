#include "log/feed/reader.h"

#include "log/feed/runs.h"

namespace lockstep::feed {
namespace {

constexpr Duration kPollInterval = 50ms;

}  // namespace

Reader::Reader(io::Loop& loop, wire::Endpoint& endpoint, std::vector<Bytes> replicas, Listener& listener)
    : listener_(listener),
      self_{.loop = loop, .endpoint = endpoint, .rng = Rng(loop.entropy()), .replicas = std::move(replicas)},
      backfill_(self_, *this),
      donors_(self_),
      poll_(loop.alarm([this] { fetch(); })) {}

void Reader::read_from(Position next) {
  backfill_.cancel();
  next_ = std::max<Position>(next, 1);
  poll_->this_turn();
}

void Reader::fetch() {
  if (next_ != 0) backfill_.fetch(next_);
}

void Reader::on_dismissed(const Dismissed& /*dismissed*/) {
  on_denied(failure("the log was rebuilt without some of the entries already read; begin again"));
}

void Reader::note(const History& history) {
  if (cluster_ == 0) self_.endpoint.set_cluster(cluster_ = backfill_.cluster());
  commit_ = std::max(commit_, history.commit);
}

void Reader::on_history(const History& history, raft::Records records) {
  note(history);
  poll_->this_turn();
  for (const raft::LogRecord& record : records) {
    if (record.position() != next_) return;  // the listener has moved it
    ++next_;
    listener_.on_entry(to_entry(record));
  }
}

bool Reader::on_nothing_new(const History& history) {
  note(history);
  poll_->after(kPollInterval);
  listener_.on_current();
  return true;
}

void Reader::on_gone(const History& history) {
  note(history);
  next_ = 0;
  listener_.on_trimmed(history.first);
}

void Reader::on_denied(const Status& cause) {
  next_ = 0;
  backfill_.cancel();
  listener_.on_refused(cause);
}

}  // namespace lockstep::feed
