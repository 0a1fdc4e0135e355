// A deque for thousands of elements or more. The standard one has blocks of 512 bytes, so a walk waits for memory every
// few elements, and an index first waits for a table of blocks that is too large for the processor's cache.
#pragma once

#include <bit>
#include <boost/container/deque.hpp>

#include "common/base/bytes.h"

namespace lockstep {

template <typename T>
using LongDeque = boost::container::deque<
    T, void, boost::container::deque_options_t<boost::container::block_size<std::bit_floor(8 * kKiB / sizeof(T))>>>;

}  // namespace lockstep
