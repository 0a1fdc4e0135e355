// What ONCE UNTIL remembers. Each number of an id has a record of its own, and its reply another. An index lists the
// numbers by their times, and sweeps remove them from its front. These ids are apart from those that last for good.
#pragma once

#include "node/machine/once/once.h"

namespace lockstep::machine {

// It is used as a OnceLedger is.
class BriefOnceLedger {
 public:
  BriefOnceLedger(keyspace::Context& context, const Request& request, const Once& once);

  bool replay(resp::Reply& reply);
  void admit() const;
  void remember(View resp2, View resp3, const Outcome& outcome);

 private:
  keyspace::Context& context_;
  const Request& request_;
  const Once& once_;
  StrongHash name_;
};

// Of a sweep. It goes first, and takes a step as wide as that for keys.
void remove_overdue_once_numbers(keyspace::Context& context);
void drop_brief_once_replies(keyspace::Context& context);  // for a purge. The numbers stay until their times

}  // namespace lockstep::machine
