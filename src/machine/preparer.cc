#include "machine/preparer.h"

namespace lockstep::machine {
namespace {

constexpr size_t kLargeRecords = 2048;  // fewer are read in about the time that a muster takes
constexpr int kTimeShare = 50;
constexpr Duration kSavedUpMax = 1s;
constexpr Duration kChargeMin = 400us;
constexpr Duration kChargeForMuster = 50ms;

// Many arguments make a kind of their own, so that a huge DEL is tried however frequent small ones are.
uint16_t kind_of(const Request& request) {
  size_t arguments = 0;
  for (const Step& step : request.steps) arguments += step.args.size();
  return (Depths::kind_of(request) + (arguments >= kLargeRecords ? 1 : 0)) % Depths::kKinds;
}

}  // namespace

Preparer::~Preparer() {
  while (!tickets_.empty()) {
    Ticket& ticket = tickets_.front();
    release(ticket);
    ticket.wake(ticket.owner);
  }
}

bool Preparer::prepare(const Request& request, Backend::Waiter& waiter) {
  Ticket* ticket = waiter.hold ? static_cast<Ticket*>(waiter.hold.get()) : admit(request, waiter);
  if (ticket != nullptr && ticket->run && !ticket->run->waiting()) try_out(request, *ticket);
  return ticket == nullptr || !ticket->waiting();
}

Preparer::Ticket* Preparer::admit(const Request& request, Backend::Waiter& waiter) {
  const uint16_t kind = kind_of(request);
  const std::optional<Musters::Found> found = musters_.find(request);
  if (found ? found->over : paid_until_[kind] > ground_.env.loop.now() + kTimeShare * kSavedUpMax) return nullptr;

  waiter.hold = std::make_unique<Ticket>();
  auto& ticket = static_cast<Ticket&>(*waiter.hold);
  ticket.wake = waiter.wake;
  ticket.owner = waiter.owner;
  ticket.kind = kind;
  tickets_.push_back(ticket);
  if (found) {
    ticket.muster = found->id;
  } else {
    ticket.run.emplace(ground_, [&ticket] { ticket.wake(ticket.owner); });
    charge(kind, kChargeMin);
  }
  return &ticket;
}

void Preparer::try_out(const Request& request, Ticket& ticket) {
  const Instant start = ground_.env.loop.now();
  ticket.warm = ticket.run->advance(&request);
  const bool in_vain = !ticket.run->was_cold();
  if (in_vain) charge(ticket.kind, ground_.env.loop.now() - start);

  const bool large = ticket.run->records() >= kLargeRecords || ground_.env.chaos.sometimes("a write seems large");
  if (large && (!ticket.warm || ground_.state.roster.seats().size() > 1)) {
    ticket.muster = musters_.call(request);
    if (!ticket.muster) return release(ticket);
    ticket.run.reset();
    ++musters_called_;
    if (in_vain) charge(ticket.kind, kChargeForMuster);
  } else if (ticket.warm) {
    release(ticket);
  }
}

void Preparer::charge(uint16_t kind, Duration spent) {
  paid_until_[kind] = std::max(paid_until_[kind], ground_.env.loop.now()) + kTimeShare * spent;
}

bool Preparer::is_warm(Musters::Id id) const {
  return std::ranges::any_of(tickets_, [&](const Ticket& ticket) { return ticket.muster == id && ticket.warm; });
}

void Preparer::on_over(Musters::Id id) {
  for (auto next = tickets_.begin(); next != tickets_.end();) {
    Ticket& ticket = *next++;
    if (ticket.muster != id) continue;
    release(ticket);
    ticket.wake(ticket.owner);
  }
}

void Preparer::release(Ticket& ticket) {
  ticket.run.reset();
  ticket.unlink();
}

}  // namespace lockstep::machine
