// The server that an export writes to, by transactions that each run exactly once and in order.
//
// Each transaction also sets the export's *bookmark*, a key that it has watched. So the key tells whether one ran whose
// reply was lost, and writing the key cancels one that may still be on its way, also from an export that was killed.
#pragma once

#include "tools/follow/batch.h"
#include "tools/follow/vitals.h"
#include "tools/transfer/uploader.h"

namespace lockstep::follow {

class Target {
 public:
  // What became of a transaction that has run.
  struct Outcome {
    bool is_known = true;            // or else its reply was lost, and any of its commands may have failed
    std::map<size_t, Bytes> errors;  // by the places of the commands that failed; past them for its own
  };
  enum class Retry : bool { kNo, kYes };

  // The other addresses stand in for the first, if the target is a Lockstep cluster.
  Target(transfer::Errand& errand, transfer::Destination destination, ClusterId source);

  Bytes last_note();  // empty if there is none
  void expect_empty();
  // Ends any other export from this source, and returns the last note. If there is none, the target must be empty, and
  // gets `first_note`.
  Bytes take_over(View first_note);
  // Runs the commands and leaves the note, all at once. After a failure none has run. OutOfRange means that they are
  // too much for one transaction, and Aborted that a passing fault came between, and they were not sent again.
  Result<Outcome> run(Batch batch, const Staging& staging, View note, Retry retry = Retry::kYes);
  // For a batch that is too much for one transaction of a standby, and that is then run with `is_staged`. The note is
  // the last one again. See transfer/staged.h.
  void stage(Batch batch, const Staging& staging, View note);
  void drop_staged(View note) { run_for_staged({"DEL", staged_list()}, note); }
  [[noreturn]] void give_up_staged(const Status& cause, View note);
  void condemn(View note);  // leaves a last note, or else no bookmark
  // Any call throws this once a server that was in import mode has restarted or failed over. It has then dropped what
  // was overdue, even if it starts in the mode, so the export must resume from its bookmark as a new run would.
  // A connection can outlast a failover and the way back. One transaction has then run before that is known.
  struct Restarted {};
  // In import mode a server removes nothing for its deadline, and this export's commands find what is overdue. Redis
  // has none. `before_turning_on` is called if the mode is off. Returns whether the export is now an import source.
  bool enter_import_mode(Visitor<void()> before_turning_on);
  void leave_import_mode();
  // The target may have removed keys and fields with deadlines up to this time.
  UnixMs expired_until() const { return is_import_source_ ? expired_until_ : time_; }
  UnixMs take_expired() { return std::exchange(expired_until_, 0); }  // by one who is about to send those again
  // Fails if these writes are by an export from the target. A bookmark in a copy may be of one that ended long ago.
  void expect_no_loop(Batch logged) const;

  bool is_taken() const { return !bookmark_.empty(); }
  bool was_empty() const { return was_empty_; }  // when this run took over
  Bytes staging_key() const { return key_ + ":staged"; }
  uint64_t history() const { return history_; }  // changes with each restart or failover; 0 for a standby
  bool is_standby() const { return !standby_id_.empty(); }
  const Bytes& bookmark_key() const { return key_; }
  Bytes reverse_key() const;     // the bookmark of an export from a standby
  Vitals vitals();               // none for a standby, whose nodes each count for themselves and evict nothing
  OtherWriters other_writers();  // as of now, with no sign
  Bytes keyspace() { return ask({"INFO", "server", "keyspace"}); }  // and its time
  std::vector<Bytes> types_of(std::span<const Staging::Key> keys);
  using Question = std::vector<Bytes>;                                               // a command that only reads
  std::vector<Bytes> answers_to(int database, std::span<const Question> questions);  // any may be an error
  std::optional<std::set<Bytes>> libraries();                                        // their sources, unless it refuses
  bool has_libraries();                  // a user that may not list them has none
  UnixMs time() const { return time_; }  // by its own clock, no earlier than the last transaction or answer
  Duration round_trip() const { return round_trip_; }  // the shortest so far
  const Bytes& address() const { return destination_.nodes[current_]; }

 private:
  // These give nothing after a passing fault.
  std::optional<std::vector<Bytes>> exchange(View requests, size_t count);
  std::optional<Bytes> watch();  // the bookmark, which is empty if there is none
  void note_watched(View value);
  std::optional<Status> check_database(int database);
  std::optional<Result<Outcome>> transact(Batch batch, const Staging& staging, const Bytes& bookmark);
  std::optional<Result<Outcome>> refusal_of(const Bytes& error);
  std::nullopt_t reconnect(const Status& cause, View reply = {});

  Bytes ask(std::initializer_list<View> args);  // until it is answered
  Bytes staged_list() const { return key_ + ":commands"; }
  void run_for_staged(std::vector<Bytes> words, View note);
  bool connect();
  [[noreturn]] void fail_for_other_bookmark() const;
  void disconnect();
  Bytes import_source_requests() const;
  bool is_write(const Bytes& command);  // by the target's own account
  bool is_known_empty();
  void note_time(const std::vector<resp::Value>& time);
  Bytes next_bookmark(View note);

  transfer::Errand& errand_;
  transfer::Destination destination_;
  size_t current_ = 0;
  Bytes key_;
  uint64_t run_id_;
  uint64_t transactions_ = 0;
  std::optional<transfer::Client> client_;
  Bytes standby_id_;        // the target's own, if it is a Lockstep cluster
  bool may_admit_ = false;  // it knows LOCKSTEP SET admitted
  bool was_empty_ = false;
  bool has_been_full_ = false;
  bool is_committing_ = false;
  Bytes bookmark_;
  int64_t own_writes_ = 0;  // that the target has counted of exports, as of the bookmark that was last read or written
  std::optional<Bytes> watched_;  // what the key held when this connection began to watch it
  std::map<Bytes, bool> writing_commands_;
  int checked_database_ = 0;  // the highest that this connection has found
  UnixMs time_ = 0;
  bool is_import_source_ = false;
  UnixMs expired_until_ = 0;  // in import mode; kNever until the time is next read
  uint64_t history_ = 0;
  Duration round_trip_ = Duration::max();
  Duration node_silence_max_;  // after which another node is tried
  std::optional<Instant> failing_since_;
};

}  // namespace lockstep::follow
