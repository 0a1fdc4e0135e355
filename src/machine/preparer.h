// Keeps a write that would wait long for the disk outside the log meanwhile, where it holds up only its own client.
//
// No request says how much it will touch, so it is *tried*: run dry on its own node. One that proves large goes to a
// muster. Trying every write would double the cost of all, so each kind of request may spend a fiftieth of the time on
// it: a rare kind, such as a nightly job's script, is tried every time, and a frequent one is only sampled.
#pragma once

#include <boost/intrusive/list.hpp>

#include "machine/backend.h"
#include "machine/musters.h"

namespace lockstep::machine {

class Preparer final : private Musters::Owner {
 public:
  // `say` proposes a place with this detail, or returns false.
  Preparer(const DryRun::Ground& ground, Callback<bool(View detail)> say)
      : ground_(ground), say_(std::move(say)), musters_(ground, *this) {}
  ~Preparer() override;

  bool prepare(const Request& request, Backend::Waiter& waiter);  // as on Backend
  void on_said(feed::Incarnation origin, View detail) { musters_.on_said(origin, detail); }
  uint64_t musters_called() const { return musters_called_; }

 private:
  // The server owns these, and may keep one for longer than the machine lasts. It is linked until its write may go.
  struct Ticket final : ReadHold,
                        boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    bool waiting() const override { return is_linked(); }

    Backend::Wake wake = nullptr;
    void* owner = nullptr;
    uint16_t kind = 0;
    std::optional<DryRun> run;
    std::optional<Musters::Id> muster;
    bool warm = false;
  };

  bool say(View detail) override { return say_(detail); }
  bool is_warm(Musters::Id id) const override;
  void on_over(Musters::Id id) override;

  Ticket* admit(const Request& request, Backend::Waiter& waiter);
  void try_out(const Request& request, Ticket& ticket);
  void charge(uint16_t kind, Duration spent);
  static void release(Ticket& ticket);

  DryRun::Ground ground_;
  Callback<bool(View)> say_;
  Musters musters_;
  boost::intrusive::list<Ticket, boost::intrusive::constant_time_size<false>> tickets_;
  std::array<Instant, Depths::kKinds> paid_until_{};
  uint64_t musters_called_ = 0;
};

}  // namespace lockstep::machine
