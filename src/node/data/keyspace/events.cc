#include "node/data/keyspace/events.h"

#include <absl/container/inlined_vector.h>

namespace lockstep::keyspace {
namespace {

constexpr size_t kPartEvents = 1024;
constexpr size_t kPartBytes = 256 * kKiB;

}  // namespace

void Events::add(const Event& event) {
  if (event.kind == kDatabase && !events_.empty() && events_.back().kind == kDatabase) return;
  events_.push_back({number_of(event.subject), number_of(event.text), static_cast<uint16_t>(event.kind),
                     static_cast<uint16_t>(event.database)});
}

uint32_t Events::number_of(View string) {
  if (const auto found = numbers_.find(string); found != numbers_.end()) return found->second;
  const auto number = static_cast<uint32_t>(strings_.size());
  numbers_.emplace(strings_.emplace_back(string), number);
  return number;
}

Event Events::at(size_t index) const {
  const Packed& packed = events_.at(index);
  return {static_cast<EventClass>(packed.kind), packed.database, strings_[packed.subject], strings_[packed.text]};
}

void Events::clear() {
  if (strings_.empty()) return;
  events_.clear();
  numbers_.clear();
  strings_.clear();
}

void Events::visit_in_parts(Visitor<void(std::span<const Event>)> visit) const {
  absl::InlinedVector<Event, 8> part;
  size_t bytes = 0;
  for (size_t index = 0; index < size(); ++index) {
    Event& event = part.emplace_back(at(index));
    bytes += event.subject.size() + event.text.size();
    const bool last = index + 1 == size();
    if (!last && part.size() < kPartEvents && bytes < kPartBytes) continue;
    event.more_parts = !last;
    visit(part);
    part.clear();
    bytes = 0;
  }
}

}  // namespace lockstep::keyspace
