// Where a request's arguments lie in its bytes. So one that waits is not parsed again, though those bytes may move.
#pragma once

#include <vector>

#include "node/resp/reply.h"

namespace lockstep::server {

class ArgumentPlaces {
 public:
  // It stays empty if the request is inline or has many arguments.
  void note(View request, resp::Args args) {
    clear();
    if (args.size() > places_.size() || request.front() != '*') return;
    for (const View arg : args)
      places_[count_++] = {static_cast<uint32_t>(arg.data() - request.data()), static_cast<uint32_t>(arg.size())};
  }
  void clear() { count_ = 0; }

  size_t size() const { return count_; }
  bool empty() const { return count_ == 0; }
  View at(size_t index, View request) const { return {request.data() + places_[index].start, places_[index].bytes}; }
  void restore(View request, std::vector<View>& args) const {
    args.clear();
    for (size_t index = 0; index < count_; ++index) args.push_back(at(index, request));
  }

 private:
  struct Place {
    uint32_t start;
    uint32_t bytes;
  };

  uint32_t count_ = 0;
  std::array<Place, 6> places_;
};

}  // namespace lockstep::server
