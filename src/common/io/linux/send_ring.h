// Makes a batch of sends in one system call, or one by one where io_uring is forbidden.
//
// None of them blocks, so all have ended when the call returns, and their sockets and buffers need no protection.
#pragma once

#include <memory>
#include <span>

#include "common/base/bytes.h"

namespace lockstep::io {

struct Send {
  int descriptor = -1;
  View bytes;
  int flags = 0;
  bool receives = false;
  void* owner = nullptr;  // for the caller
  // The outcome.
  size_t sent = 0;
  int error = 0;  // a full buffer is none

  void make();
};

class SendRing {
 public:
  static constexpr size_t kBatchMax = 128;

  SendRing();
  SendRing(const SendRing&) = delete;
  ~SendRing();

  void make_all(std::span<Send> sends);  // in their order

 private:
  struct Ring;

  bool has_ring();
  size_t submit(std::span<Send> sends);

  bool has_tried_ = false;
  std::unique_ptr<Ring> ring_;
};

}  // namespace lockstep::io
