// Runs commands on a cluster in order and exactly once, through any failover: as transactions numbered with ONCE, one
// in flight while the next is gathered.
#pragma once

#include <set>

#include "node/machine/request.h"
#include "node/rdb/reader.h"
#include "tools/transfer/client.h"
#include "tools/transfer/limits.h"

namespace lockstep::transfer {

struct Destination {
  std::vector<Bytes> nodes;
  Login login;
  Bytes cluster_id;  // once it is known. An address can come to lead to another cluster, such as a restored one

  // The index of the node to try after that one. A cluster port's MOVED names it, and it is added if need be.
  size_t node_after(size_t current, View reply);
};

class Uploader {
 public:
  // Told of each command that fails, and of the reply to each that is watched. It must not call the uploader.
  using Report = Callback<void(int database, resp::Args args, const resp::Value& reply)>;
  // Such a report is no failure: the command has run, but its reply was lost, and too large to be kept for the resend.
  static bool is_lost(const resp::Value& reply) {
    return reply.type == resp::Type::kError && reply.text.starts_with("STALESEQ");
  }

  static constexpr View kOvertaken =
      "another import of the same name or slots has begun, so this one ends. To run side by side, each needs its own "
      "--name, and neither --flush nor --follow";

  Uploader(Errand& errand, Destination destination);
  void report_to(Report report) { report_ = std::move(report); }  // until then a failure throws

  // Before any write. Once it returns, nothing that an earlier uploader of that name has sent can still take effect.
  // If another takes the name at the same moment, that holds too, so it fails only if it is to write under that name.
  enum class Purpose : bool { kToEnd, kToWrite };
  void take_over(View name, Purpose purpose);
  void expect_not_overtaken();  // fails if a later one has taken over
  void become_import_source();  // for all further commands. The cluster must be in import mode

  // From here on, a command that fails has no effect, nor has its whole. The uploader is then *held up*: it gathers
  // further commands, and sends none until they have been sifted. Only what is watched is reported.
  void become_atomic() { is_atomic_ = true; }
  bool is_held_up() const { return is_held_up_; }
  struct Trouble {
    bool has_failed = false;
    bool is_unlisted = false;  // so many have failed before it that the error does not tell whether it has
    bool is_suspect = false;   // its whole is too much work
    Bytes error;               // if that is known
  };
  // Drops the commands for which `drops` says so; it is asked in their order. If they are held up again, it hears of
  // those as having failed. With `joins`, the rest become one whole, which is still open.
  void sift(Visitor<bool(int database, resp::Args args, const Trouble& trouble)> drops, bool joins);

  // For what does no harm if it runs twice, while nothing is in flight.
  Bytes ask(std::initializer_list<View> args);

  void add(int database, resp::Args args, size_t elements = 1, bool watched = false);
  void add(int database, std::initializer_list<View> args, size_t elements = 1, bool watched = false) {
    add(database, resp::Args(args), elements, watched);
  }
  void finish();                                                       // waits until all has been applied
  void set_reported(bool is_reported) { is_reported_ = is_reported; }  // or else a failure of later commands throws

  // The commands between these are applied at once, however many they are. If the cluster's limits forbid that, it
  // throws.
  void begin_whole() { whole_ = true; }
  void end_whole() {
    whole_ = false;
    next_bond_ = Bond::kNone;
  }
  void tie_next() { next_bond_ = Bond::kTied; }  // to the last command: both are applied at once, or both fail
  void excuse_missing_key() { gathered_.back().may_miss_key = true; }  // is no failure of the command just added

  // Has a value of any size built under a name of its own, ahead of the open whole, which then need only rename it.
  // `build` adds its commands. Gives that name, unless the whole would delete or move it, or the uploader is held up.
  std::optional<Bytes> stage_value(Visitor<void(const rdb::Key& staged)> build, int database);

  const Limits& limits() const { return limits_; }  // as they were at the start
  const Bytes& cluster_id() const { return destination_.cluster_id; }
  UnixMs cluster_time() const { return start_time_ + (errand_.now() - started_) / 1ms; }  // by which keys expire

  uint64_t count_keys();
  bool may_scan();  // a user with rules may not
  // After all that was added. A key may come more than once, and `visit` may add commands. A whole that is still open
  // is not sent, so the keys that it writes are left out, and returned.
  std::set<Bytes, std::less<>> scan(int database, Visitor<void(View key)> visit);
  void delete_keys(int database, Visitor<bool(View key)> chosen);

 private:
  enum class Bond : uint8_t { kNone, kWhole, kTied };  // to the command before
  struct Command {
    Bond bond;
    int database;
    bool watched;
    Bytes encoded;
    bool is_reported = true;
    bool may_miss_key = false;
    bool is_atomic = false;
    bool is_dropped = false;
    bool was_suspect = false;
    Trouble trouble;
  };
  using Commands = std::span<Command>;
  struct Attempt {
    uint64_t number = 0;
    size_t replies = 0;
  };

  void finish_closed();  // all but an open whole, which stays gathered
  // Gives what has broken it off, if anything has.
  std::optional<Result<Bytes>> scan_once(int database, Visitor<void(View key)> visit, Instant& progressed);
  std::vector<Command> take_open();
  void put_in_front(std::vector<Command> commands);
  static bool is_used(View reply);  // ONCE has refused a number for having been used or passed
  static size_t place_to_part(Commands commands, Bond bond);
  static void each_step(Commands commands, Visitor<void(View encoded, Command* command)> visit);
  static size_t encode(Commands commands, Bytes& out);  // returns how many requests they take
  void send_gathered();
  Attempt send(Commands commands, uint64_t number);
  size_t settle(Commands commands, Attempt attempt);
  size_t settle_parts(Commands commands, size_t middle);
  size_t settle_undone(Commands commands, View error);
  size_t settle_refused(Commands commands, View reply);
  Bytes run_staged(Commands commands);
  Bytes run_alone(std::initializer_list<View> args);
  Bytes checked_outcome(Commands commands, Attempt attempt);  // fails if it is forbidden, overtaken or unknown
  Bytes outcome(Commands commands, Attempt attempt);
  Bytes await_outcome(Commands commands, Attempt attempt);
  void expect_history();
  void expect_reply_was_too_large();
  Bytes run_nothing(uint64_t number) { return outcome({}, send({}, number)); }
  bool withdraw(uint64_t number);
  void report(const Command& command, const resp::Value& reply);
  void retry_or_fail(const Result<Bytes>& reply, Instant since);
  Client& client();
  void check_cluster(Client& fresh);  // closes it unless it leads there
  void mark_as_import_source(Client& fresh);
  void read_clock();

  Errand& errand_;
  Destination destination_;
  Report report_;
  Bytes id_;
  Limits limits_;
  Bytes purges_;  // how many had begun before it, as INFO says it
  Instant started_;
  UnixMs start_time_ = 0;
  uint64_t last_number_ = 0;
  uint64_t confirmed_ = 0;  // the last number that is known to have run
  bool has_reconnected_ = false;
  bool is_import_source_ = false;
  bool has_met_stranger_ = false;
  size_t node_ = 0;
  std::optional<Client> client_;

  bool is_atomic_ = false;
  bool is_held_up_ = false;
  uint64_t staged_values_ = 0;
  bool is_reported_ = true;
  bool whole_ = false;
  Bond next_bond_ = Bond::kNone;
  std::vector<Command> gathered_;
  size_t gathered_bytes_ = 0;
  size_t gathered_elements_ = 0;
  std::vector<Command> in_flight_;
  Attempt attempt_;
};

// The arguments of an encoded command, which point into it.
std::vector<View> arguments_of(View encoded);

}  // namespace lockstep::transfer
