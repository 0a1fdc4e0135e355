// A connection to a parent in the tree. It merges what is sent up into few messages.
#pragma once

#include "log/feed/channel.h"
#include "log/feed/protocol.h"

namespace lockstep::feed {

// What a child's clocks said after some proposals had reached it.
struct Reading {
  Address replica;
  UnixMs no_later_than = 0;
};

// The way to the leader; or, on the leader, the log itself.
class Upward {
 public:
  virtual ~Upward() = default;
  virtual void submit(Slice runs, std::optional<Reading> reading) = 0;  // as in an Up
  virtual uint64_t ask(bool urgent) = 0;  // an Answer with this number or a higher one will do
  virtual void report(const Vitals& vitals) = 0;
  virtual void enroll(const Register& registration) = 0;
  virtual void set_weight(uint32_t /*weight*/) {}
  virtual void suspect() {}  // a child finds its hop slow, and the fault may lie here
  virtual bool is_root() const { return false; }
  virtual bool adds_reading() const { return false; }  // as in a Route
  virtual bool congested() const = 0;                  // stop submitting until told otherwise
};

class Uplink final : public Upward, private Channel::Handler {
 public:
  // Each of these may destroy the uplink.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_route(Uplink& uplink) = 0;
    virtual void on_lost(Uplink& uplink, const Address& redirect) = 0;
    virtual void on_answer(const Answer& answer) = 0;
    virtual void on_entries(uint32_t /*epoch*/, raft::Records&& /*records*/) {}
    virtual void on_uncongested() = 0;
  };

  Uplink(io::Loop& loop, wire::Endpoint& endpoint, Address parent, const Attach& attach, Listener& listener,
         Duration dial_patience = kDialPatienceMax);
  void set_listener(Listener& listener) { listener_ = &listener; }

  // For a follower whose reading makes a majority with the leader's. Null: it adds none.
  void set_clock(Callback<UnixMs()> no_later_than) { no_later_than_ = std::move(no_later_than); }

  const Address& parent() const { return parent_; }
  bool attached() const { return attached_; }
  Duration dial_time() const { return dial_time_; }    // until the first reply
  Duration round_trip() const { return round_trip_; }  // at its best
  uint32_t depth() const { return route_.depth; }
  bool to_follower() const { return route_.depth == 1 && !route_.from_leader; }
  bool parent_adds_reading() const { return route_.adds_reading.value_or(false); }
  // The parent has gone quiet while it owes a reply, or has no way up itself.
  bool failing() const;
  // This one hop has been slow for a while, so one of its ends is short of time.
  bool sluggish() const { return sluggish_; }
  bool has_receded() const { return (long_hops_ & 0xf) == 0xf; }  // it takes far longer than it once did
  bool is_far() const { return (far_hops_ & 0xf) == 0xf; }        // as between regions
  bool lately_slow() const { return slow_hops_ != 0; }
  bool parent_limps() const { return loop_.now() < limps_until_; }  // by its own word
  const Address& grandparent() const { return grandparent_; }       // if a parent that limps has named it
  const Verdict& verdict() const { return verdict_; }
  bool stranded() const { return loop_.now() < stranded_until_; }
  bool parent_leaves() const { return parent_leaves_; }
  bool receiving_long_message() const { return channel_.incoming_bytes() > 0; }

  void submit(Slice runs,
              std::optional<Reading> reading) override;  // others' proposals, which wait a little for company
  void submit_run(std::vector<Slice> parts);             // this node's, which have waited already
  uint64_t ask(bool urgent) override;
  void report(const Vitals& vitals) override { vitals_[vitals.incarnation] = vitals; }
  void enroll(const Register& registration) override;
  void set_weight(uint32_t weight) override { weight_ = weight; }
  void suspect() override;
  void set_stalls(uint32_t per_mille);
  bool adds_reading() const override { return no_later_than_ && parent_takes_readings_; }
  bool congested() const override { return congested_; }

 private:
  void on_message(View head, Slice bulk) override;
  void on_closed(const Status& /*cause*/) override { listener_->on_lost(*this, {}); }
  void on_piece() override { quiet_since_ = loop_.now(); }
  void on_drained() override;
  Instant ask_due() const;
  void gather(Slice runs);
  void flush();
  void time_hop(const Answer& answer);

  io::Loop& loop_;
  Address parent_;
  Listener* listener_;
  Channel channel_;
  std::unique_ptr<io::Alarm> flush_;
  std::unique_ptr<io::Alarm> runs_due_;
  bool attached_ = false;
  bool congested_ = false;
  Route route_;
  Callback<UnixMs()> no_later_than_;
  bool parent_takes_readings_ = false;
  uint32_t weight_;
  Duration dial_patience_;
  Duration dial_time_{};
  Duration round_trip_{};
  Instant quiet_since_;
  Instant unheeded_since_;
  Instant suspect_until_;
  Instant limps_until_;
  Address grandparent_;
  Verdict verdict_;
  std::optional<uint32_t> stalls_told_;
  Instant stranded_until_;
  bool parent_leaves_ = false;

  std::vector<Slice> runs_;
  size_t run_bytes_ = 0;
  Instant runs_sent_at_;
  std::map<Incarnation, Vitals> vitals_;  // one a node; they ride on the next ask
  std::vector<Register> registrations_;
  bool ask_wanted_ = false;
  bool ask_urgent_ = false;
  uint64_t asked_ = 0;
  uint64_t answered_ = 0;
  Instant asked_at_;
  uint64_t timed_ask_ = 0;
  UnixMs present_ = 0;            // for the next answer
  bool clocks_disagree_ = false;  // likewise
  Instant timed_from_;
  Duration ask_time_{0};   // of the last one timed
  uint8_t slow_hops_ = 0;  // a bit for each of the last eight
  uint8_t long_hops_ = 0;  // likewise
  uint8_t far_hops_ = 0;   // likewise
  bool sluggish_ = false;
};

}  // namespace lockstep::feed
