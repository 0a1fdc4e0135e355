// The real network.
#pragma once

#include "common/io/linux/event_loop.h"
#include "common/io/network.h"

namespace lockstep::io {

std::unique_ptr<Network> make_tcp_network(EventLoop& loop);

}  // namespace lockstep::io
