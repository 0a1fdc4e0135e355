#include "testing/stepped_world.h"

#include "common/base/check.h"
#include "common/io/schedule.h"
#include "testing/memory_disk.h"

namespace lockstep::testing {
namespace {

constexpr UnixMs kWallAtStart = 1'800'000'000'000;

// What stands for the kernel: it is asked before each turn, which is not counted, and acts within the turn.
class Source : public io::ChainLink {
 public:
  virtual ~Source() = default;
  virtual bool poll() = 0;  // whether it has something to deliver
  virtual void deliver() = 0;
};

}  // namespace

class SteppedWorld::Loop final : public io::Loop {
 public:
  Loop(SteppedWorld& world, Meter& meter, size_t cores) : meter(meter), world_(world), cores_(cores) {
    world_.loops_.push_back(this);
  }
  ~Loop() override { std::erase(world_.loops_, this); }

  Instant now() override {
    ++meter.counts.clock_reads;
    return world_.now_;
  }
  UnixMs wall_ms() override { return kWallAtStart + (now().time_since_epoch() / 1ms); }
  uint64_t entropy() override { return world_.rng_(); }
  Duration idle_time() const override { return world_.now_.time_since_epoch(); }  // turns take no time
  std::unique_ptr<io::Alarm> alarm(Task task) override { return schedule_.alarm(std::move(task)); }
  std::unique_ptr<io::Worker> worker(View name, io::Urgency urgency) override;
  void post(Task task) override { posted_.push_back(std::move(task)); }
  size_t cores() const override { return cores_; }
  std::unique_ptr<io::Thread> start_thread(View name) override;
  void stop(int /*status*/) override { CHECK(false); }

  std::optional<Instant> first_deadline() const { return schedule_.first_deadline(); }

  void watch(Source& source) { sources_.push_back(source); }

  // Returns whether it had work.
  bool turn() {
    for (auto source = sources_.begin(); source != sources_.end();) {
      const auto polled = source++;
      if (polled->poll()) ready_.splice(ready_.end(), sources_, polled);
    }
    const bool is_due = schedule_.busy() || first_deadline().value_or(Instant::max()) <= world_.now_;
    if (ready_.empty() && posted_.empty() && !is_due) return false;
    ++meter.counts.turns;
    meter.take_turn([this] {
      schedule_.begin_turn();
      while (!ready_.empty()) {
        sources_.splice(sources_.end(), ready_, ready_.begin());
        sources_.back().deliver();
      }
      running_.swap(posted_);
      for (Task& task : running_) task();
      running_.clear();
      schedule_.run_timers();
      schedule_.run_deferred();
    });
    return true;
  }

  Meter& meter;

 private:
  SteppedWorld& world_;
  size_t cores_;
  io::Schedule schedule_{*this};
  io::Chain<Source> sources_;
  io::Chain<Source> ready_;
  std::vector<Task> posted_;
  std::vector<Task> running_;
};

class SteppedWorld::Worker final : public io::Worker, public Source {
 public:
  explicit Worker(Loop& loop) { loop.watch(*this); }

  void run(Task job, Task done) override { jobs_.emplace_back(std::move(job), std::move(done)); }
  bool poll() override {
    if (!jobs_.empty()) jobs_.front().first();
    return !jobs_.empty();
  }
  void deliver() override {
    auto [job, done] = std::move(jobs_.front());
    jobs_.pop_front();
    if (done) done();
  }

 private:
  std::deque<std::pair<Task, Task>> jobs_;
};

std::unique_ptr<io::Worker> SteppedWorld::Loop::worker(View /*name*/, io::Urgency /*urgency*/) {
  return std::make_unique<Worker>(*this);
}

std::unique_ptr<io::Thread> SteppedWorld::Loop::start_thread(View /*name*/) {
  // Whenever another loop runs, this one is between two turns, and so as good as held.
  struct Thread final : io::Thread {
    Thread(SteppedWorld& world, Meter& meter) : own(world, meter, 1) {}
    io::Loop& loop() override { return own; }
    void hold() override {}
    void release() override {}
    void ask_to_hold() override {}
    Loop own;
  };
  return std::make_unique<Thread>(world_, meter);
}

class SteppedWorld::Reader final : public io::AsyncReader, public Source {
 public:
  explicit Reader(Loop& loop) : counts_(loop.meter.counts) { loop.watch(*this); }

  void read(io::File& file, uint64_t offset, size_t bytes, Done done) override {
    ++counts_.disk_reads;
    issued_.push_back({&file, offset, bytes, std::move(done)});
  }
  bool poll() override {
    finished_.clear();
    finished_.swap(issued_);
    for (Read& read : finished_) {
      read.data.resize(read.bytes);
      read.data.resize(read.file->read(read.offset, read.data).value());
    }
    return !finished_.empty();
  }
  void deliver() override {
    for (Read& read : finished_) std::exchange(read.done, nullptr)(View(read.data));
  }

 private:
  struct Read {
    io::File* file;
    uint64_t offset;
    size_t bytes;
    Done done;
    Bytes data;
  };

  Counts& counts_;
  std::vector<Read> issued_;
  std::vector<Read> finished_;
};

class SteppedWorld::Socket final : public io::Socket, public Source {
 public:
  struct Stream {
    Bytes bytes;  // written and not yet received
    uint64_t received = 0;
    bool is_finished = false;
  };

  Socket(Loop& loop, std::shared_ptr<Stream> in, std::shared_ptr<Stream> out)
      : in_(std::move(in)), out_(std::move(out)) {
    loop.watch(*this);
  }
  ~Socket() override { out_->is_finished = true; }

  void start(Handler& handler) override { handler_ = &handler; }
  void leave_loop() override { unlink(); }
  void join_loop(io::Loop& loop) override { static_cast<Loop&>(loop).watch(*this); }
  Bytes& output() override { return output_; }
  size_t unsent() const override { return output_.size(); }
  uint64_t sent() const override { return out_->received + out_->bytes.size(); }
  uint64_t written() const override { return sent() + unsent(); }
  void watch_drain() override { watches_drain_ = true; }
  void flush() override {}
  void finish_sending() override { out_->is_finished = true; }
  size_t undelivered() const override { return 0; }
  void pause_reading(bool paused) override { is_paused_ = paused; }
  size_t unread() const override { return in_->bytes.size(); }
  bool peer_has_finished() const override { return in_->is_finished; }
  Bytes peer_address() const override { return "127.0.0.1:1"; }
  Bytes local_address() const override { return "127.0.0.1:2"; }

  bool poll() override {
    out_->bytes += output_;
    output_.clear();
    arrived_.clear();
    if (handler_ == nullptr) return false;
    if (watches_drain_) return true;
    if (is_paused_ || is_closed_) return false;
    arrived_.assign(in_->bytes, 0, in_->bytes.empty() ? 0 : handler_->appetite());
    in_->bytes.erase(0, arrived_.size());
    in_->received += arrived_.size();
    return !arrived_.empty() || in_->is_finished;
  }
  void deliver() override {
    if (!arrived_.empty()) return handler_->on_data(View(arrived_));
    if (std::exchange(watches_drain_, false)) return handler_->on_drained();
    is_closed_ = true;
    handler_->on_closed({});
  }

 private:
  std::shared_ptr<Stream> in_;
  std::shared_ptr<Stream> out_;
  Handler* handler_ = nullptr;
  Bytes arrived_;
  Bytes output_;
  bool watches_drain_ = false;
  bool is_paused_ = false;
  bool is_closed_ = false;
};

class SteppedWorld::Process final : public io::Network {
 public:
  Process(SteppedWorld& world, size_t cores) : world_(world), loop_(world, meter_, cores) {}

  Result<std::unique_ptr<io::Listener>> listen(View address, io::Traffic /*traffic*/, Accept accept) override {
    struct Listener final : io::Listener {
      Listener(SteppedWorld& world, View name) : world(world), name(name) {}
      ~Listener() override { world.listeners_.erase(name); }
      Bytes address() const override { return name; }
      SteppedWorld& world;
      Bytes name;
    };
    world_.listeners_[Bytes(address)] = {&loop_, std::move(accept)};
    return std::make_unique<Listener>(world_, address);
  }

  std::unique_ptr<io::Socket> connect(View address) override {
    const auto in = std::make_shared<Socket::Stream>();
    const auto out = std::make_shared<Socket::Stream>();
    auto& [loop, accept] = world_.listeners_.at(Bytes(address));
    loop->post([&accept, socket = std::make_unique<Socket>(*loop, out, in)]() mutable { accept(std::move(socket)); });
    return std::make_unique<Socket>(loop_, in, out);
  }

  io::Env& env() { return env_; }

 private:
  SteppedWorld& world_;
  Meter meter_;
  Loop loop_;
  MemoryDisk disk_{[](io::Loop& loop) { return std::make_unique<Reader>(static_cast<Loop&>(loop)); }};
  io::Chaos chaos_;
  io::Env env_{loop_, *this, disk_, chaos_};
};

SteppedWorld::SteppedWorld() = default;
SteppedWorld::~SteppedWorld() = default;

io::Env& SteppedWorld::add_process(size_t cores) {
  return processes_.emplace_back(std::make_unique<Process>(*this, cores))->env();
}

SteppedWorld::Meter& SteppedWorld::meter_of(io::Env& process) { return static_cast<Loop&>(process.loop).meter; }

// A turn's output leaves with its loop's next poll, so it takes two quiet rounds to know that nothing is under way.
void SteppedWorld::settle() {
  for (int quiet_rounds = 0; quiet_rounds < 2; ++quiet_rounds) {
    // NOLINTNEXTLINE(modernize-loop-convert): a turn may start a thread
    for (size_t index = 0; index < loops_.size(); ++index) {
      if (loops_[index]->turn()) quiet_rounds = -1;
    }
  }
}

void SteppedWorld::skip_to_next_timer(Instant latest) {
  for (const Loop* loop : loops_) latest = std::min(latest, loop->first_deadline().value_or(latest));
  now_ = std::max(now_, latest);
  settle();
}

void SteppedWorld::run_for(Duration span) {
  const Instant end = now_ + span;
  for (settle(); now_ < end;) skip_to_next_timer(end);
}

void SteppedWorld::run_until(Visitor<bool()> done) {
  const Instant end = now_ + 60s;
  for (settle(); !done(); skip_to_next_timer(end)) CHECK(now_ < end);
}

}  // namespace lockstep::testing
