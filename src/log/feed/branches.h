// A parent's side of the tree, the same on a replica and on a node. It places newcomers, streams committed entries
// down, and passes what its children send up. A slow child delays nobody: it falls off the tail and is skipped ahead.
#pragma once

#include <list>

#include "log/feed/long_senders.h"
#include "log/feed/uplink.h"

namespace lockstep::feed {

class Branches {
 public:
  // Serves Service::kFeed while it lives. Entries come from `tail`. Children are told to look elsewhere once there has
  // been no way up for `stranded_after`.
  Branches(io::Loop& loop, wire::Endpoint& endpoint, Bytes zone, const raft::Tail& tail, Duration stranded_after);
  ~Branches();

  // The way up has changed, or has lost messages. `upward` must last until the next call; null means that there is
  // none. Proposals take `shortcut` instead, if there is one.
  void reroute(Upward* upward, uint32_t depth, size_t fanout, Upward* shortcut = nullptr);
  void set_failing(bool failing, bool stranded);  // the way up is there, but seems dead
  // This process often stalls. Its children are asked to send less often, and to look for a better place, beginning at
  // `parent`. Unless it leads, it then takes none that has a place.
  void set_limping(bool limping, const Address& parent);
  void set_stalls(uint32_t per_mille) { stalls_ = per_mille; }  // its own, which helps to judge the children's
  void on_uncongested();
  void answer(const Answer& answer);
  void publish(uint32_t epoch, Position through);
  void send_now();  // before this turn's other work
  void dismiss_all() { children_.clear(); }
  void set_fanout(size_t fanout) { fanout_ = fanout; }  // children beyond it are sent away one by one
  void dismiss_up_only();
  // Asks the children that it feeds to move, and takes no more. It serves them meanwhile.
  void drain();
  bool is_draining() const { return draining_; }
  bool is_drained() const;  // of those that can be expected to move

  uint32_t room_for(View zone) const;
  bool is_limping_relay() const { return limping_ && upward_ != nullptr && !upward_->is_root(); }
  bool has_child_in(View zone, View address) const;
  bool hears_any_of(const std::vector<Address>& addresses) const;  // as a child, of late
  bool has_unproven_call_from(const std::vector<Address>& addresses) const;
  uint32_t weight() const;  // with this process
  size_t size() const { return children_.size(); }
  Position next_wanted() const;  // the least of any child's

 private:
  struct Child final : Channel::Handler {
    Child(Branches& owner, std::unique_ptr<wire::Link> link);
    ~Child() override { parent.long_senders_.on_end(number); }
    void on_message(View head, Slice bulk) override;
    void on_closed(const Status& /*cause*/) override { parent.drop(*this); }
    void on_piece() override;
    void on_drained() override { parent.stream(*this); }
    std::pair<bool, uint32_t> burden() const { return {sluggish || verdict.limps, place->weight}; }
    void ask_to_move();
    bool has_lost_place() const { return ousted_at || shed_at; }
    bool takes_entries() const { return place && !place->up_only; }
    bool holds_long_message() const { return long_message_bytes > 0 && channel.holds_bulk(); }

    Branches& parent;
    uint64_t number;
    Channel channel;
    std::optional<Attach> place;    // with its current `next` and `weight`
    size_t long_message_bytes = 0;  // if the last that it was given is long
    Instant heard;
    // A call that replaces a stuck one may stick too, as at its first large packet. So it counts only once it lasts.
    Instant proven_at;
    bool paused = false;
    bool asked_to_move = false;
    Instant resumed_at;
    bool sluggish = false;
    std::optional<uint32_t> stalls;  // per mille
    Instant steady_at = heard;
    Verdict verdict;
    Verdict told;
    std::optional<Instant> ousted_at;  // another has its place, and it stays only while its children move
    std::optional<Instant> shed_at;    // it is one too many, and stays only while it moves
    struct Ask {
      uint64_t number;
      uint64_t ticket;  // by which the way up knows it
      Instant at;
    };
    std::deque<Ask> asks;  // the newest `kAsksMax`
  };

  bool is_local(View zone) const { return zone.empty() || zone == zone_; }
  bool is_kin(const Child& child, View zone) const;
  void place(Child& child, Attach attach);
  void send_route(Child& child);
  void on_up(Child& child, const Up& up, Slice runs);
  void stream(Child& child);
  void drop(Child& child);
  void update_pauses();
  void shed_excess();
  void shed_stragglers();
  void judge_stalls();
  bool oust_for(const Attach& attach);
  void tick();

  io::Loop& loop_;
  wire::Endpoint& endpoint_;
  Bytes zone_;
  const raft::Tail& tail_;
  Duration stranded_after_;
  LongSenders long_senders_;  // before `children_`, which leave it as they end
  std::list<Child> children_;
  uint64_t children_seen_ = 0;
  std::unique_ptr<io::Alarm> tick_;

  Upward* upward_ = nullptr;
  Upward* for_proposals_ = nullptr;
  uint32_t depth_ = 0;
  size_t fanout_ = 0;
  std::optional<Instant> stranded_at_;
  std::optional<uint32_t> stalls_;
  bool limping_ = false;
  bool draining_ = false;
  Instant warn_at_;
  uint32_t epoch_ = 0;
  Position through_ = 0;
};

}  // namespace lockstep::feed
