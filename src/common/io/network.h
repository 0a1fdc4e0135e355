// Ordered byte streams. An address is "host:port".
#pragma once

#include "common/base/bytes.h"
#include "common/base/status.h"

namespace lockstep::io {

class Loop;

// Destroying a socket closes it and ends its callbacks; that is allowed inside one of them. What the system can take
// of its output at that moment is still sent.
class Socket {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual void on_data(View bytes) = 0;  // the view ends with the call
    // May come before `on_data`, with its bytes, if other sockets of this thread have input too. It is only a hint, so
    // that what they all need can be fetched from memory side by side. It must leave every socket as it is.
    virtual void on_data_coming(View /*bytes*/) {}
    // How much the next `on_data` should bring at most; never 0. What was already received may exceed it.
    virtual size_t appetite() const { return SIZE_MAX; }
    virtual void on_drained() {}  // `unsent` is zero: once for each `watch_drain`
    // Nothing more will arrive. With an OK status the peer only finished sending, and may still be written to;
    // if that then fails, this is called once more, with the cause.
    virtual void on_closed(const Status& cause) = 0;
  };

  virtual ~Socket() = default;
  virtual void start(Handler& handler) = 0;
  // A started socket goes to another thread by these two, with nothing lost. The first may be called in a callback.
  // In between it takes only its const calls.
  virtual void leave_loop() = 0;
  virtual void join_loop(Loop& loop) = 0;

  // Append to this buffer; it is sent at the end of the turn. A client's may leave some turns later under a heavy load.
  // Ask again in each callback: asking is what schedules the send, and bytes appended in one callback may be cut off
  // again until it returns. The owner bounds it by `unsent`.
  virtual Bytes& output() = 0;
  virtual size_t unsent() const = 0;
  virtual uint64_t sent() const = 0;     // in all
  virtual uint64_t written() const = 0;  // all the output so far: sent, unsent, or dropped after a failure
  virtual void watch_drain() = 0;
  virtual void flush() = 0;  // sends now, for what must leave before this turn's other work
  // What is `unsent` after a flush lies in the output of this socket, perhaps encrypted.
  virtual Socket& carrier() { return *this; }
  // Of a carrier: removes what is unsent past `kept` bytes, if it can. That must come back ahead of any other output.
  virtual Bytes take_back(size_t /*kept*/) { return {}; }
  // Drops what is `unsent`, and ends the stream behind the rest. Input still arrives.
  virtual void finish_sending() = 0;
  // Has been sent, and would be lost if the socket were closed and its peer then sent more. It costs a system call.
  virtual size_t undelivered() const = 0;

  virtual void pause_reading(bool paused) = 0;
  virtual size_t unread() const = 0;  // has reached this machine, and not yet `on_data`. It costs a system call
  // Whether `on_closed` has come or is sure to, by what has reached this machine. It costs a system call.
  virtual bool peer_has_finished() const = 0;
  // While this is turned on again and again, the system asks the peer's machine for a sign of life once a second.
  virtual void probe_peer(bool /*on*/) const {}
  virtual Duration silence() const { return Duration::max(); }  // of that machine. It costs a system call
  virtual Bytes peer_address() const = 0;
  virtual Bytes local_address() const = 0;
};

// Destroying it stops listening.
class Listener {
 public:
  virtual ~Listener() = default;
  virtual Bytes address() const = 0;  // with the port that was chosen, if 0 was asked for
};

// Clients wait their turn behind members, and are the first to be turned away when descriptors run short.
enum class Traffic : uint8_t { kMembers, kClients };

class Network {
 public:
  using Accept = Callback<void(std::unique_ptr<Socket>)>;

  virtual ~Network() = default;
  virtual Result<std::unique_ptr<Listener>> listen(View address, Traffic traffic, Accept accept) = 0;
  // Usable at once: output waits for the connection, and a failure to connect arrives as `on_closed`.
  virtual std::unique_ptr<Socket> connect(View address) = 0;
};

}  // namespace lockstep::io
