// Sends a request that is too large for one entry through the log in *parts*, and puts it together again.
//
// Each part is an operation, which is kept as a record, so that a checkpoint between two parts has the earlier ones. A
// *join* follows them with the request's last bytes. The request runs in the join's place, as if it had stood there.
#pragma once

#include <map>

#include "log/feed/roster.h"
#include "node/machine/operation.h"

namespace lockstep::machine {

size_t argument_bytes(const Request& request);  // with their views

// Both take an operation without its length. The first gives the detail of each Kind::kPlace to send, the join's last.
void split_into_parts(View request, uint64_t id, Visitor<void(View detail, bool is_join)> send);
constexpr View kPart = "part ";  // the start of each such detail
inline bool is_part_or_join(View operation) {
  return operation.starts_with(static_cast<char>(Kind::kPlace)) && operation.substr(1).starts_with(kPart);
}

class PartJoiner {
 public:
  enum class Step : uint8_t {
    kStored,  // it was a part. Or it was malformed, and has changed nothing
    kGoesOn,  // one more part has been joined
    kCold,    // the hold is waiting for the next
    kJoined,
  };

  // Outside any transaction. The same operation is given again and again, until it has been stored or joined.
  Step advance(View operation, feed::Incarnation origin, const feed::Roster& roster, cache::Cache& cache,
               cache::Hold& hold);
  View request() const { return request_; }
  void clear() {
    if (!request_.empty()) Bytes().swap(request_);
  }

 private:
  Bytes request_;
};

// Erases the parts of nodes that have left or restarted, which will never send their join. Outside any transaction.
// Returns false if the hold is waiting, and it must be called again.
bool erase_abandoned_parts(const feed::Roster& roster, cache::Cache& cache, Visitor<cache::Hold&()> make_hold);

// Joins in memory, for one who reads the log without applying it.
class PartCollector {
 public:
  // At a join, its request. That is empty if the reader began after its first part.
  std::optional<Bytes> add(View operation, feed::Incarnation origin);

 private:
  std::map<std::pair<feed::Incarnation, uint64_t>, Bytes> begun_;
};

}  // namespace lockstep::machine
