#include "common/io/interleave.h"

#include <thread>

namespace lockstep::io {

void wait_for_others() {
  Interleaver::current != nullptr ? Interleaver::current->wait_for_others() : std::this_thread::yield();
}

}  // namespace lockstep::io
