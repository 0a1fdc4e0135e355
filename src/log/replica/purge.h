// `lockstep purge`: rids every member's files of what was deleted or overwritten before it began.
//
// It only asks, in rounds, and each member takes its next step when asked (purge_service.h). So it can be killed at any
// moment, and a member that has restarted just begins again. It has succeeded once all members say in one round that
// they are done, and the leader names the same members afterwards.
#pragma once

#include "log/replica/admin.h"
#include "log/replica/purge_service.h"

namespace lockstep::log {

class Purge {
 public:
  struct Success {
    Position after = 0;  // see PurgeOrder
    std::vector<raft::Address> members;
  };

  // `done` is called once, and may not destroy it.
  Purge(io::Loop& loop, wire::Endpoint& endpoint, std::vector<raft::Address> replicas, Callback<void(View)> progress,
        Callback<void(Result<Success>)> done);

 private:
  struct Member {
    bool is_replica = false;
    feed::Incarnation incarnation = 0;  // of a node that has a seat
    bool operator==(const Member&) const = default;
  };
  using Members = std::map<raft::Address, Member>;

  struct Call final : feed::Channel::Handler {
    Call(Purge& owner, const raft::Address& to, const PurgeOrder& order);
    void on_message(View head, raft::Slice bulk) override;
    void on_closed(const Status& cause) override { purge.on_report(*this, cause); }

    Purge& purge;
    raft::Address callee;
    feed::Channel channel;
    std::unique_ptr<io::Alarm> limit;
  };

  void on_survey(const Survey& survey);
  void on_no_leader(const Survey& survey);
  Status check(const Standing& leader) const;
  void ask_more();
  void on_report(Call& call, Result<PurgeReport> report);
  void end_round();
  Duration patience() const;
  void fail(View cause);

  io::Loop& loop_;
  wire::Endpoint& endpoint_;
  Admin admin_;
  Callback<void(View)> progress_;
  Callback<void(Result<Success>)> done_;

  std::optional<Position> after_;
  bool nodes_act_ = false;     // once every member has answered
  bool replicas_act_ = false;  // once every node has begun, so that no late copy of an old write follows
  Position trim_through_ = 0;
  bool all_were_done_ = false;

  // Of this round.
  Members members_;
  std::vector<raft::Address> unasked_;
  std::list<Call> calls_;
  std::map<raft::Address, Result<PurgeReport>> reports_;

  Instant led_at_ = loop_.now();
  std::map<raft::Address, Instant> silent_since_;
  std::vector<Bytes> awaited_;  // what those who were not done last said
  Instant moved_at_ = loop_.now();
  std::unique_ptr<io::Alarm> next_round_;
};

}  // namespace lockstep::log
