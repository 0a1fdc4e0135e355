// The end of a message, which the sender may leave out. It takes no bytes while it is empty, so it must be the last
// field of the whole message.
#pragma once

#include "common/base/serial.h"

namespace lockstep {

template <typename T>
struct Added : std::optional<T> {
  using std::optional<T>::optional;
};

template <typename T>
struct Serial<Added<T>> {
  static void put(Encoder& out, const Added<T>& value) {
    if (value) Serial<T>::put(out, *value);
  }
  static void get(Decoder& in, Added<T>& value) {
    if (!in.empty()) Serial<T>::get(in, value.emplace());
  }
};

}  // namespace lockstep
