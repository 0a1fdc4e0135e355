#pragma once

#include "common/base/bytes.h"

namespace lockstep::commands {

// The part of a key that decides its slot in a Redis Cluster: what is in its first braces, or else all of it.
constexpr View hash_tag(View key) {
  const size_t open = key.find('{');
  const size_t close = key.find('}', open);
  return close != View::npos && close > open + 1 ? key.substr(open + 1, close - open - 1) : key;
}

}  // namespace lockstep::commands
