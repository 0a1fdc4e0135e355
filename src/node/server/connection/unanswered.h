// One connection's requests that have been started, in the order in which their replies must leave.
#pragma once

#include "node/server/connection/early_read.h"
#include "node/server/connection/fifo.h"

namespace lockstep::server {

class Unanswered {
 public:
  explicit Unanswered(InFlightTotals& totals) : totals_(totals) {}
  Unanswered(const Unanswered&) = delete;
  Unanswered& operator=(const Unanswered&) = delete;
  ~Unanswered();  // nobody waits for them any more

  size_t size() const { return all_.items().size(); }
  bool empty() const { return all_.items().empty(); }
  Started& first() const { return *all_.items().front(); }
  Started& last() const { return *all_.items().back(); }
  uint64_t next_place() const { return places_ + 1; }
  Started* after(const Started& request) const { return at(request.place + 1); }
  Started* before(const Started& request) const { return at(request.place - 1); }
  bool has_write_behind(const Started& request) const { return last_write_place_ > request.place; }
  // A read may be in doubt only if a write behind it has run, or may have. Should that write be refused instead, the
  // read is refused with it. So its reply stays here until that is known.
  bool awaits_fate(const Started& request) const { return request.is_in_doubt && irrevocable_place_ < request.place; }
  Started& begin_refusal(Started& request);  // of all that is in the log. Returns the first that is refused with it
  void note_irrevocable(const InFlight& write) { irrevocable_place_ = write.place; }  // it has run, or is in doubt
  void note_version(const InFlight& write, keyspace::Version version) const;          // see EarlyRead::must_precede

  InFlight& add(std::unique_ptr<InFlight> request);
  // Whether the read may be added next: its reply has a bound whatever the writes ahead of it do, and running it again
  // would not hold up apply. It notes that bound in the read.
  bool admits(EarlyRead& read, const machine::Request& request);
  void add(std::unique_ptr<EarlyRead> read);
  void settle(Started& request);          // it is back from the log or given up, or it has run for the last time
  std::unique_ptr<Started> take_first();  // which is settled

  // Of those that are not settled.
  std::span<InFlight* const> in_log() const { return logged_.items(); }
  InFlight* find(uint64_t number) const {
    const uint64_t from_end = logged_count_ - number;
    return from_end < in_log().size() ? in_log()[in_log().size() - 1 - from_end] : nullptr;
  }
  bool must_await_reads(const InFlight& request) const;  // that follow modest writes, before it is sent again
  PendingWrites& pending_writes() { return pending_writes_; }

  size_t promised_bytes() const { return promised_bytes_; }
  void promise(InFlight& request, size_t bytes);  // in place of what it had

  size_t held_back_bytes() const { return held_back_bytes_; }  // of replies
  size_t reserved_bytes() const { return reserved_bytes_; }    // by early reads, besides those
  void recount(Started& request) {                             // after its `reply` or `held_back` has changed
    const size_t bytes = request.reply.size() + request.held_back.size();
    held_back_bytes_ += bytes - std::exchange(request.counted_bytes, bytes);
  }

 private:
  Started* at(uint64_t place) const {
    const uint64_t from_end = places_ - place;
    return from_end < size() ? all_.items()[size() - 1 - from_end].get() : nullptr;
  }
  void append(std::unique_ptr<Started> request);
  void set_early_units(uint64_t units);

  InFlightTotals& totals_;
  Fifo<std::unique_ptr<Started>> all_;
  Fifo<InFlight*> logged_;
  uint64_t logged_count_ = 0;
  PendingWrites pending_writes_;
  uint64_t places_ = 0;
  uint64_t last_write_place_ = 0;
  uint64_t irrevocable_place_ = 0;
  uint32_t reads_behind_modest_ = 0;
  uint64_t units_behind_last_logged_ = 0;
  uint64_t early_units_ = 0;
  size_t held_back_bytes_ = 0;
  size_t reserved_bytes_ = 0;
  size_t promised_bytes_ = 0;
};

}  // namespace lockstep::server
