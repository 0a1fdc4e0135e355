#include "node/server/notes.h"

#include "node/server/tickets.h"

namespace lockstep::server {

bool Announcer::post(const Note& note) {
  if (backend_.refusal().value_or(machine::Refusal::kTryAgain) != machine::Refusal::kTryAgain) return false;
  post_while_loading(note);
  return true;
}

void Announcer::post_while_loading(const Note& note) { backend_.submit({.note = serialize(note)}, Tickets::kNone); }

void Announcer::depart(uint64_t waiter) {
  departure_.waiters.push_back(waiter);
  alarm_->this_turn();
}

}  // namespace lockstep::server
