// The real loop, on epoll.
#pragma once

#include <sys/epoll.h>

#include <array>
#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <span>
#include <vector>

#include "common/io/linux/core_claims.h"
#include "common/io/linux/core_loans.h"
#include "common/io/linux/descriptor.h"
#include "common/io/linux/shared_sends.h"
#include "common/io/schedule.h"
#include "common/io/lab.h"

namespace lockstep::io {

class EventLoop final : public Loop, SharedSends::Helper {
 public:
  // Calls `ready` with epoll's event bits in every turn in which the descriptor is ready. It may be destroyed there,
  // and must be destroyed before the descriptor is closed.
  class Watch {
   public:
    // One of a crowd may have to wait some turns, while the others that are ready have theirs.
    enum class Rank : uint8_t { kPrompt, kCrowd };
    Watch(EventLoop& loop, int descriptor, Callback<void(uint32_t)> ready, Rank rank = Rank::kPrompt)
        : loop_(loop), descriptor_(descriptor), rank_(rank), ready_(std::move(ready)) {}
    Watch(const Watch&) = delete;
    ~Watch();
    void set(uint32_t events);  // errors and hang-ups are reported even with no bits set

   private:
    friend EventLoop;
    void control(int operation, uint32_t events);

    EventLoop& loop_;
    int descriptor_;
    Rank rank_;
    Callback<void(uint32_t)> ready_;
    std::optional<uint32_t> events_;
  };

  // Output that is gathered during a turn and handed to the kernel at its end.
  class Sender : public ChainLink {
   public:
    virtual ~Sender() = default;
    virtual void send_gathered() = 0;
    // Before that, one of a crowd may be asked for the system call that it would make, and be given its outcome.
    // Neither of these may run a callback.
    virtual std::optional<Send> due_send() const { return std::nullopt; }
    virtual void on_sent(const Send& /*send*/) {}

   protected:
    void set_peer_core(int core) { peer_core_ = core; }  // on which its input reaches this machine's kernel

   private:
    friend EventLoop;
    int peer_core_ = 0;
    int64_t lab_since_ = 0;
  };

  // Input that is kept until all of a turn's events have been seen. The system calls then come in a row, and so do the
  // requests, which find their code and their records in the processor's cache.
  class Receiver : public ChainLink {
   public:
    virtual ~Receiver() = default;
    virtual void deliver_kept() = 0;
  };

  // What a loop shares with those of the threads that it starts.
  struct Group {
    SharedSends sends;
    CoreClaims cores;
    CoreLoans loans;
    std::atomic<Instant> busy_until;  // any of them
    std::atomic<Instant> short_of_cores_until;
    std::atomic<bool> polls = false;  // for a moment, before each sleep
  };

  explicit EventLoop(size_t cores = 1, std::shared_ptr<Group> group = std::make_shared<Group>());
  ~EventLoop() override { group_->sends.remove_helper(*this); }

  Instant now() override;
  UnixMs wall_ms() override;
  uint64_t entropy() override;
  Duration idle_time() const override;
  std::unique_ptr<Alarm> alarm(Task task) override { return schedule_.alarm(std::move(task)); }
  std::unique_ptr<Worker> worker(View name, Urgency urgency) override;
  void post(Task task) override;
  size_t cores() const override { return cores_; }
  std::unique_ptr<Thread> start_thread(View name) override;
  void stop(int status) override;

  // From another thread: see io::Thread.
  void ask_to_hold();
  void hold();
  void release();

  int run();
  std::vector<std::pair<void*, std::function<void()>>> pollers;
  void send_later(Sender& sender, Watch::Rank rank = Watch::Rank::kPrompt) {
    if (!sender.is_linked()) sender.lab_since_ = lab::clock_us();
    if (!sender.is_linked()) (rank == Watch::Rank::kPrompt ? senders_ : crowd_of_senders_).push_back(sender);
  }
  bool has_more_input() const { return !events_.empty() || !receivers_.empty(); }  // in this turn
  void deliver_later(Receiver& receiver) {
    if (!receiver.is_linked()) receivers_.push_back(receiver);
  }
  std::span<char> input_space(size_t bytes) {  // which all its sockets share
    if (input_.size() < bytes) input_.resize(bytes);
    return {input_.data(), bytes};
  }
  bool busy(Instant now) const { return now < busy_until_.load(std::memory_order_relaxed); }  // from any thread
  bool any_busy(Instant now) const { return now < group_->busy_until.load(std::memory_order_relaxed); }
  // Every core has a busy loop, so all other work is at the cost of their clients.
  bool is_short_of_cores(Instant now) const {
    return now < group_->short_of_cores_until.load(std::memory_order_relaxed);
  }
  CoreLoans& core_loans() const { return group_->loans; }
  void allow_all_cores() const { group_->cores.allow_all(); }  // to the calling thread
  void free_new_thread();  // on one that this loop has started, from what it has inherited of the loop's scheduling

 private:
  static constexpr size_t kEventsPerTurn = 64;  // so replies leave while others wait to be read
  // One message may be for thousands of subscribers, and apply must not wait for all those sends.
  static constexpr size_t kCrowdSendsPerTurn = SendRing::kBatchMax;

  void turn();
  void deliver_input();
  static void send(Chain<Sender>& senders, size_t count_max);
  void send_in_batch();
  void help_with_sends();
  bool wake_if_asleep() override;
  void arm_timer();
  int look_for_events();
  void weigh_load(Instant now);
  int add_prompt_events();
  int await_events(Instant began);
  int lend_core_if_idle();
  int ask_epoll(bool may_sleep);
  bool leave_turn(std::optional<Instant> asleep_since);
  bool enter_turn();
  void run_posted();

  const size_t cores_;
  const std::shared_ptr<Group> group_;
  Descriptor epoll_;
  Descriptor prompt_epoll_;  // also has the prompt watches, and is asked when the first has more than a turn takes
  Descriptor timer_;
  Descriptor doorbell_;
  std::array<epoll_event, 2 * kEventsPerTurn> event_space_{};
  std::span<epoll_event> events_;  // of this turn, and not yet handled
  Watch timer_watch_;
  Watch doorbell_watch_;
  Schedule schedule_{*this};
  Instant armed_for_ = Instant::max();
  Chain<Receiver> receivers_;
  Chain<Sender> senders_;
  Chain<Sender> crowd_of_senders_;
  Instant gathering_until_;  // of the crowd's output
  SendRing send_ring_;
  std::vector<Send> sends_;  // of this turn
  Bytes input_;
  Instant weighed_at_ = now();
  Duration idle_then_{0};
  Duration usual_wait_{0};  // for events, of late
  std::atomic<Instant> busy_until_{};
  std::optional<int> exit_status_;

  mutable std::mutex mutex_;
  std::condition_variable turning_changed_;
  bool turning_ = true;  // or about to, so a holder has to wait
  bool held_ = false;
  bool was_held_ = false;                // since it last asked for events
  std::optional<Instant> asleep_since_;  // in epoll
  bool needs_doorbell_ = false;          // it is asleep, and nobody has rung yet
  Duration idle_{0};
  std::vector<Task> posted_;
  std::vector<Task> running_;
};

}  // namespace lockstep::io
