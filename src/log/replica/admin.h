// The asking side of the admin service. Each operation calls its `done` once, on the loop, unless the client is
// destroyed first. One runs at a time.
#pragma once

#include <list>

#include "log/feed/channel.h"
#include "log/replica/admin_protocol.h"

namespace lockstep::log {

// What each replica said, under the address by which it was asked.
using Survey = std::vector<std::pair<raft::Address, Result<Standing>>>;

// Of the members that have answered their last calls, by the address at which each was called.
using Releases = std::map<raft::Address, Bytes>;

// The leader of the latest term, unless a majority has moved past it; in the cluster that most answers are from.
const Standing* leader_in(const Survey& survey);
// By a majority that is still in its term. Otherwise it may have been deposed without knowing.
bool is_followed(const Standing& leader, const Survey& survey);
Status lack_of_leader(const Survey& survey);          // what to say if there is none
bool is_of_stranger(const Result<Standing>& answer);  // see `Admin::beware_of_strangers`

// A data node's side of `Admin::ask_room`.
void tell_room(std::unique_ptr<wire::Link> link, const Room& room);

class Admin {
 public:
  Admin(io::Loop& loop, wire::Endpoint& endpoint, std::vector<raft::Address> replicas);

  wire::Endpoint& endpoint() { return endpoint_; }

  // For one that does not know its cluster yet. A list may name a stranger, so a cluster's answers then count as
  // failures until the list is seen to mean it (feed/belonging.h).
  void beware_of_strangers() { wary_ = true; }

  // With each survey.
  void tell_of_backup(UnixMs backed_up_to) { inquiry_.backed_up_to = backed_up_to; }

  // Asks the listed replicas, and any others that those name.
  void survey(Callback<void(Survey)> done);
  // Surveys again and again until `judge` is satisfied, which it must be when told that the deadline has passed.
  using Judge = Callback<bool(const Survey&, bool last)>;
  void survey_until(Instant deadline, Judge judge);
  // Asks these data nodes in turn, until one says.
  void ask_room(std::vector<raft::Address> nodes, Callback<void(std::optional<Room>)> done);
  // Calls these data nodes side by side, only to learn their `releases`. It may run beside `ask_room`.
  void greet(std::vector<raft::Address> nodes, Task done);
  const Releases& releases() const { return releases_; }
  // Forms a cluster from empty replicas, and waits for its first leader.
  void init(Callback<void(Result<ClusterId>)> done);
  // As `init`, but the log begins after `base`, in a cluster that has data nodes already.
  void form(Form form, Callback<void(Status)> done);
  // Gives that replica the order, and waits for a leader.
  void found(const raft::Address& replica, const AdminRequest& request, Callback<void(Status)> done);
  // Repeats the request to the leader until it is done or refused, or has reported nothing new for a while.
  void command(AdminRequest request, Callback<void(View progress)> progress, Callback<void(Status)> done);

 private:
  struct Call final : feed::Channel::Handler {
    Call(Admin& owner, const raft::Address& to, wire::Service service, Callback<void(Result<AdminReply>)> then);
    void on_message(View head, raft::Slice bulk) override;
    void on_closed(const Status& cause) override { finish(cause); }
    void finish(Result<AdminReply> reply);

    Admin& admin;
    raft::Address callee;
    feed::Channel channel;
    std::unique_ptr<io::Alarm> limit;
    Callback<void(Result<AdminReply>)> done;
  };

  void ask(const raft::Address& replica, const AdminRequest& request, Duration patience,
           Callback<void(Result<AdminReply>)> done);
  void inquire(const raft::Address& replica);
  void conclude_survey();

  void later(Task task);

  io::Loop& loop_;
  wire::Endpoint& endpoint_;
  std::vector<raft::Address> replicas_;
  std::list<Call> calls_;
  Inquire inquiry_{.with_nodes = true};
  Survey survey_;
  Releases releases_;
  size_t awaited_ = 0;
  bool wary_ = false;
  bool far_ = false;    // a replica that may be running did not answer in the usual time, so all are asked again
  Duration slowest_{};  // of the answers
  Callback<void(Survey)> surveyed_;
  Task later_task_;
  std::unique_ptr<io::Alarm> later_;
};

}  // namespace lockstep::log
