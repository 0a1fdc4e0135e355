// Decides when each of this node's requests goes to the log, and on what terms (allowances.h).
//
// Nearly all go at once. When one bounces, its connection gets a *queue*, where it waits with those behind it. It is
// sent again with a larger allowance, with the names of its records if it met too many (preflighter.h), or in a slot of
// its own (heavy_write_slots.h) once it has proved heavy or has left its plan; or when there is room for its reply or
// its links. Queues are served cheapest first, by what their requests were measured to cost, with a bounded amount of
// work on its way at a time. A queue is refused only when its connection has had no reply for too long.
#pragma once

#include "node/machine/admission/draws.h"
#include "node/machine/admission/heavy_write_slots.h"
#include "node/machine/admission/link_needs.h"
#include "node/machine/admission/margins.h"
#include "node/machine/admission/pace.h"
#include "node/machine/admission/preflighter.h"
#include "node/machine/admission/room_needs.h"
#include "node/machine/admission/senders.h"
#include "node/machine/admission/slower_nodes.h"
#include "node/machine/admission/warm_nodes.h"
#include "node/machine/outbox.h"

namespace lockstep::machine {

class Admission final : private HeavyWriteSlots::Owner {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // Null unless the node may propose. That goes by the clock, so a second call may differ from the first.
    virtual Outbox* outbox() { return nullptr; }
    virtual feed::Incarnation incarnation() const { return 0; }
    virtual bool waits_for_slower_nodes(bool /*in_crowd*/) const { return false; }
    virtual Duration lag() const { return {}; }      // of this node behind the log
    virtual void on_refused(uint64_t /*ticket*/) {}  // see Submitter::on_applied
    virtual void on_lost(uint64_t /*ticket*/) {}
    virtual void release_room(uint64_t /*ticket*/) {}
    virtual std::optional<uint64_t> promise_room(uint64_t /*ticket*/, uint64_t /*needed*/) { return 0; }
    virtual Instant renewed_expiry(uint64_t /*ticket*/) { return Instant::min(); }
  };
  struct Counters {
    uint64_t bounces = 0;
    uint64_t heavy_writes = 0;
  };

  Admission(const DryRun::Ground& ground, Listener& listener);

  void submit(Request request, uint64_t ticket, Outbox& outbox);
  bool submit_encoded(const EncodedRequest& request, uint64_t ticket, Instant now, Outbox& outbox);  // see Backend
  void abandon();  // all that waits here is lost

  // From the applier. The first four are about this node's own requests.
  void on_begun(Submission& own) {
    if (is_measured(own)) own.began_at = loop_.now();
  }
  void on_ran(Submission& own, size_t request_bytes, uint64_t units, uint32_t links) {
    if (is_measured(own)) measure(own, units, links);
    if (own.is_from_queue()) return on_return(own, units);
    if (units > Allowances::small_units(request_bytes)) queue_if_others_lag(own, units);
  }
  void on_bounced(Submission& own, View operation, uint64_t granted_units, uint32_t links, const Outcome& outcome);
  void on_voided(Submission& own, View operation);
  // An ordinary request of any node has had more than a small allowance. Only a long one is timed.
  void on_costly(feed::Incarnation origin, uint64_t units, std::optional<Instant> began_at);
  void on_pace_told(feed::Incarnation origin, uint64_t rate);  // by another node
  void on_heavy(feed::Incarnation origin, Duration took);
  void on_word(feed::Incarnation origin, Word word);
  void set_held_up(bool held_up) {  // by the next operation
    if (held_up != held_up_since_.has_value()) held_up_since_ = held_up ? std::optional(loop_.now()) : std::nullopt;
  }
  // A write that waits outside the log can be refused. In it, behind an operation that does not end, it is in doubt.
  bool holds_writes(Instant now) const;
  bool holds_still() const { return heavy_slots_.is_still(); }  // see HeavyWriteSlots

  // Then this node waits more than it works, and may yet outrun others.
  bool paces_links(Instant now) const { return now < paces_links_until_; }

  keyspace::RecentRemovals& recent_removals() { return recent_removals_; }
  size_t waiting_bytes() const { return waiting_bytes_; }
  size_t waiting_operations() const { return waiting_operations_; }
  uint64_t preflights() const { return preflighter_.begun(); }
  const Counters& counters() const { return counters_; }

 private:
  struct Waiting {
    Submission submission;
    Bytes operation;
    Preflighter::PreflightPtr preflight;
    bool planned = false;                     // its preflight's findings have been taken into account
    std::optional<uint64_t> reply_room;       // promised, once it is first
    keyspace::Version still_at = UINT64_MAX;  // when all held still for its preflight

    size_t bytes() const { return sizeof *this + operation.size(); }
  };
  struct Queue {
    std::deque<Waiting> waiting;
    size_t returned = 0;                     // at its front, since the last bounce
    std::optional<keyspace::Version> fence;  // that it waits for
    bool bounced = false;                    // and the request that did is at its front
    bool costly = false;                     // its last request needed more than a small allowance
    bool late = false;                       // so nothing is sent, and only a reply ahead can spare it a refusal
    size_t sent = 0;                         // from here, and not yet back
    size_t sent_max = SIZE_MAX;              // grows with each that runs
    bool has_run = false;                    // one of its requests
    uint64_t cost = 0;                       // of its last request that ran, or the least that it can be
    Instant moved_at;                        // a request that bounces keeps its place among the queues
  };

  bool say(const Word& word) override;
  feed::Incarnation incarnation() const override { return listener_.incarnation(); }
  std::optional<Bytes> choose_heavy() override;
  bool next_needs_quiet_preflight() override;
  void begin_quiet_preflight() override;
  std::optional<Bytes> footprint_of_quiet_preflight() override;
  bool can_take_slot() override;
  bool take_slot() override;
  Queue* taker_of_slot();

  static bool is_measured(const Submission& own) { return own.kind || own.is_from_queue(); }
  void measure(const Submission& own, uint64_t units, uint32_t links);
  void note_pace(uint64_t units, Instant began_at);
  uint64_t window_units(Instant now) const;  // for all nodes together
  bool may_meet_cold_records() const;
  bool are_all_nodes_warm();  // if that is not known, it asks them
  void tell_if_warm(bool asks);
  void on_return(Submission& own, std::optional<uint64_t> units);
  void queue_if_others_lag(Submission& own, uint64_t units);
  Queue& queue_of(uint32_t connection);
  void on_fence(const Fence& fence);
  void wait(Queue& queue, size_t place, Waiting waiting);
  Waiting take_first(Queue& queue);
  bool is_halted(Instant now) const;
  bool must_queue(uint32_t connection, Instant now) const;
  uint8_t first_scale(uint8_t wanted);
  bool needs_preflight(const Request& request);
  bool was_crowded_out(const Submission& own) const;  // or another of its kind
  void preflight_the_crowded_out(Queue& queue);
  std::optional<uint16_t> links_seen(const Submission& own) const;
  void advance();
  void plan_first(Queue& queue);
  void find_room(Queue& queue);
  void fence_bounces(Outbox& outbox);
  Duration margin_of(const Queue& queue, Instant now) const;
  bool would_be_in_time(const Queue& queue, Instant now) const;
  size_t crowd(Instant now) const;
  Instant expiry_of(const Queue& queue) const;
  void refuse_the_late();
  void refuse(const Waiting& waiting);
  Queue* longest_waiting(bool heavy);
  void send_ordinary(Outbox& outbox, bool waits);  // for slower nodes
  void send_first(Outbox& outbox, Queue& queue, uint8_t scale);
  static bool may_send(const Queue& queue, bool heavy);
  uint64_t likely_cost(const Queue& queue) const;  // these three are of its first request
  uint64_t link_units(const Queue& queue) const;
  uint64_t expected_units(const Queue& queue) const;

  io::Loop& loop_;
  const Checkpoint& state_;
  Listener& listener_;
  io::Chaos& chaos_;
  HeavyWriteSlots heavy_slots_;
  Preflighter preflighter_;
  Draws draws_;
  keyspace::RecentRemovals recent_removals_;
  std::weak_ptr<Preflighter::Preflight> chosen_;  // of the write whose slot is coming
  Depths strays_;                                 // kinds that had better be preflighted at once
  LinkNeeds link_needs_;
  RoomNeeds room_needs_;
  std::map<uint32_t, Queue> queues_;
  size_t waiting_bytes_ = 0;
  size_t waiting_operations_ = 0;
  uint64_t units_on_their_way_ = 0;  // expected of what the queues have sent
  bool probing_ = false;
  Outbox* outbox_ = nullptr;  // also while the node may not propose
  std::optional<Instant> held_up_since_;
  Instant last_heavy_at_;  // when it ended
  Margins margins_;
  Pace pace_;
  Senders senders_;
  SlowerNodes slower_nodes_;
  WarmNodes warm_nodes_;
  Instant paces_links_until_;
  Operation operation_;
  std::unique_ptr<io::Alarm> alarm_;
  Counters counters_;
};

}  // namespace lockstep::machine
