// What an operation tells the node's clients besides its reply. Delivered only if it takes effect.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "node/data/keyspace/settings.h"

namespace lockstep::keyspace {

struct Event {
  EventClass kind;
  int database = 0;
  View subject;             // the key or channel
  View text;                // the event's name, or the message
  bool more_parts = false;  // of the same operation follow the part that ends with this one
};

// Only nodes with listeners make events, so events cannot count toward the work limit. They are bounded all the same:
// each distinct string is kept once, and the operation has been charged for it as a record's name or a message.
class Events {
 public:
  static constexpr size_t kBytesPerMessage = 128;  // that one takes here besides its strings

  // A kDatabase event stands for a change of any or all databases, so of several in a row only the first is kept.
  void add(const Event& event);
  size_t size() const { return events_.size(); }
  bool empty() const { return events_.empty(); }
  Event at(size_t index) const;  // its views last until `clear`
  void truncate(size_t size) { events_.resize(size); }
  void clear();

  // In order, so few at a time that a message which repeats all their strings is small.
  void visit_in_parts(Visitor<void(std::span<const Event>)> visit) const;

 private:
  struct Packed {
    uint32_t subject = 0;
    uint32_t text = 0;
    uint16_t kind = 0;
    uint16_t database = 0;
  };

  uint32_t number_of(View string);

  std::deque<Packed> events_;
  std::deque<Bytes> strings_;
  absl::flat_hash_map<View, uint32_t> numbers_;
};

}  // namespace lockstep::keyspace
