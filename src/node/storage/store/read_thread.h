// Makes a busy loop's small reads on another thread. That takes the filters, the system calls, the checksums and the
// decompression off the loop, which is about a fifth of what applying a cold mix of writes costs it.
//
// The stores that follow each other in a node share one, so that the end of a store waits for no disk.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "common/io/mailbox.h"
#include "node/storage/store/point_reads.h"

namespace lockstep::store {

class ReadThread final : private PointReads::Owner {
  struct Read;

 public:
  // One store's side of it. All of it is for the loop.
  class Client {
   public:
    // The owner gets no failures. Such a read, or one that proves large, is given to `on_left` instead.
    Client(ReadThread& thread, io::Loop& loop, PointReads::Owner& owner, Callback<void(const Key&)> on_left);
    Client(const Client&) = delete;
    Client& operator=(const Client&) = delete;
    ~Client();

    bool read(const Key& key, std::shared_ptr<const Runs> runs);  // returns false if the loop had better make it
    void hurry();
    size_t under_way() const { return under_way_; }
    uint64_t disk_reads() const { return disk_reads_; }

   private:
    friend ReadThread;

    void deliver();

    ReadThread& thread_;
    PointReads::Owner& owner_;
    Callback<void(const Key&)> on_left_;
    size_t under_way_ = 0;
    uint64_t disk_reads_ = 0;
    std::vector<Read*> answered_;
    std::unique_ptr<io::Alarm> deliverer_;  // which is silent once the store's loop has been shut off
  };

  ReadThread(io::Env& env, size_t memory_bytes, Duration delay)
      : env_(env), memory_bytes_(memory_bytes), delay_(delay) {}
  ~ReadThread() override;

 private:
  struct Read {
    // These two are the loop's. The rest goes to the thread and back.
    Client* client = nullptr;  // null if nobody waits for it
    Key key;

    Point point;
    Bytes name;
    std::shared_ptr<const Runs> runs;
    enum class Result : uint8_t { kFound, kAbsent, kLeft } result = Result::kLeft;
    uint32_t disk_reads = 0;
    Bytes value;
  };

  // On the loop.
  bool is_worthwhile();
  void start();
  Read* take_read();  // null if too many are under way
  void give_back(Read& read);
  void on_answer(Read& read);

  // On the thread.
  void begin(Read* read);  // null asks it to hurry
  std::shared_ptr<const Runs> runs_with(Space /*space*/) override { return runs_; }
  bool admits(const Key& key, size_t buffer_bytes) override;
  void on_read(const Key& key, std::optional<View> value) override;
  void on_failure(const Key& key, const Status& /*cause*/) override { end(key, Read::Result::kLeft, {}); }
  void end(const Key& key, Read::Result result, View value);

  io::Env& env_;
  const size_t memory_bytes_;
  const Duration delay_;
  Instant reviewed_at_ = env_.loop.now();
  Duration idle_time_ = env_.loop.idle_time();  // of the loop by then
  bool loop_is_busy_ = false;
  std::deque<Read> reads_;
  std::vector<Read*> free_;

  std::unique_ptr<io::Thread> thread_;
  std::optional<io::Mailbox<Read*>> to_thread_;
  std::optional<io::Mailbox<Read*>> to_loop_;
  absl::flat_hash_map<const void*, Read*> begun_;  // by where their names are
  std::shared_ptr<const Runs> runs_;               // the newest that any came with. They hold disk space
  std::optional<PointReads> point_reads_;
};

}  // namespace lockstep::store
