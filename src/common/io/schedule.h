// The alarms of one loop. The real loop and the simulator's both keep theirs here, so that they order them alike.
#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <optional>

#include "common/io/loop.h"

namespace lockstep::io {

// An object with this base is in at most one `Chain`, and leaves it when destroyed.
using ChainLink = boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
template <typename T>
using Chain = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;

class Schedule {
 public:
  // `changed`, if given, is called whenever an alarm is set.
  explicit Schedule(Loop& clock, Task changed = nullptr) : clock_(clock), changed_(std::move(changed)) {}

  std::unique_ptr<Alarm> alarm(Task task) { return std::make_unique<Entry>(*this, std::move(task)); }

  void begin_turn();    // call after waiting: `next_turn` alarms set from here on are for the turn after
  void run_timers();    // and the `next_turn` alarms of earlier turns
  void run_deferred();  // the `this_turn` alarms, and those that they set
  void clear();         // cancels every alarm, so that the calls above return after the running one

  bool busy() const { return !this_turn_.empty() || !next_turn_.empty(); }
  std::optional<Instant> first_deadline() const;

 private:
  using TimerLink = boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  class Entry final : public Alarm, public ChainLink, public TimerLink {
   public:
    Entry(Schedule& schedule, Task task) : schedule_(schedule), task_(std::move(task)) {}
    ~Entry() override;

    void after(Duration delay) override;
    void this_turn() override;
    void next_turn() override;
    void cancel() override;
    bool pending() const override { return ChainLink::is_linked() || TimerLink::is_linked(); }

    void ring();
    Instant deadline() const { return deadline_; }
    bool operator<(const Entry& other) const { return deadline_ < other.deadline_; }

   private:
    enum class Kind : uint8_t { kTimer, kThisTurn, kNextTurn };
    void set(Kind kind);

    Schedule& schedule_;
    Task task_;
    Instant deadline_;
    Kind kind_ = Kind::kTimer;
    bool* destroyed_ = nullptr;  // set while the task runs
  };

  void ring_all(Chain<Entry>& entries);

  Loop& clock_;
  Task changed_;
  boost::intrusive::multiset<Entry, boost::intrusive::constant_time_size<false>> timers_;  // ties in the order set
  Chain<Entry> this_turn_;
  Chain<Entry> next_turn_;
  Chain<Entry> due_;
};

}  // namespace lockstep::io
