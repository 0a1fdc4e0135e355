// Messages from one thread to another, in order. Those of one turn travel together, and cost one waking at most.
#pragma once

#include <mutex>
#include <vector>

#include "common/io/interleave.h"
#include "common/io/loop.h"

namespace lockstep::server {

template <typename Message>
class Mailbox {
 public:
  Mailbox(io::Loop& sender, io::Loop& receiver, Callback<void(Message&)> on_message)
      : receiver_(receiver), on_message_(std::move(on_message)), send_(sender.alarm([this] { send(); })) {}

  // For the sender.
  void add(Message message) {
    gathered_.push_back(std::move(message));
    send_->this_turn();
  }

  // For one of the two threads, while it holds the other.
  void retract(Visitor<bool(const Message&)> is_void) {
    std::erase_if(gathered_, is_void);
    std::erase_if(sent_, is_void);
  }

 private:
  void send() {
    if (gathered_.empty()) return;
    std::unique_lock lock(mutex_);
    const bool was_empty = sent_.empty();
    std::ranges::move(gathered_, std::back_inserter(sent_));
    lock.unlock();
    gathered_.clear();
    if (was_empty) {
      receiver_.post([self = std::weak_ptr(self_)] {
        if (const std::shared_ptr<Mailbox*> alive = self.lock()) (*alive)->deliver();
      });
    }
    io::interleave();
  }

  void deliver() {
    std::unique_lock lock(mutex_);
    delivered_.swap(sent_);
    lock.unlock();
    for (Message& message : delivered_) on_message_(message);
    delivered_.clear();
  }

  io::Loop& receiver_;
  Callback<void(Message&)> on_message_;
  const std::unique_ptr<io::Alarm> send_;
  const std::shared_ptr<Mailbox*> self_ = std::make_shared<Mailbox*>(this);  // lets posted tasks see that it is gone
  std::vector<Message> gathered_;

  alignas(64) std::mutex mutex_;
  std::vector<Message> sent_;
  std::vector<Message> delivered_;  // the receiver's. The two change places, so neither is allocated again
};

}  // namespace lockstep::server
