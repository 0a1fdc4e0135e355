#include "tools/transfer/rehearsal.h"

#include "common/base/check.h"
#include "common/base/logging.h"
#include "node/commands/arguments.h"
#include "node/machine/run/runner.h"

namespace lockstep::transfer {
namespace {

constexpr uint64_t kKeptBytes = 8 * kMiB;
constexpr uint64_t kKeptBytesWithinKey = 64 * kMiB;  // its tree is then about as deep as it gets
constexpr uint64_t kUnitsBesideCommand = 8;          // in its transaction
constexpr uint64_t kBytesBesideCommand = 4 * kKiB;

class NoStore final : public store::Store {
 public:
  void start(Reader& /*reader*/) override {}
  bool may_hold(const store::Key& /*key*/) override { return false; }
  void read(const store::Key& /*key*/) override { DIE("a rehearsal has no disk"); }
  void list(store::Space /*space*/, uint64_t /*from*/, size_t /*count*/,
            Callback<void(store::Listing)> /*done*/) override {
    DIE("a rehearsal has no disk");
  }
  void write(const store::Batch& /*batch*/, Task /*done*/) override { DIE("a rehearsal has no disk"); }
  bool wants_checkpoint() const override { return false; }
  std::shared_ptr<const store::Snapshot> snapshot() override { return nullptr; }
  store::Usage usage() const override { return {}; }
};

}  // namespace

// An empty cluster.
class Rehearsal::Stage {
 public:
  Stage(io::Env& env, const Limits& limits) : env_(env), cache_(env, store_, {}, [](const Status& /*cause*/) {}) {
    cache_.set_budget(4 * kKeptBytesWithinKey);  // it is never written, so nothing that was stored leaves it
    catalog_.behaviour = limits.behaviour;
    catalog_.capacity = limits.capacity;
    catalog_.settings.databases = limits.databases;
    catalog_.add_databases();
    catalog_.settings.work.units = limits.work.units - std::min(limits.work.units, kUnitsBesideCommand);
    catalog_.settings.work.bytes = limits.work.bytes - std::min(limits.work.bytes, kBytesBesideCommand);
  }

  cache::SpaceSize total() const { return cache_.total(); }

  // Returns the error, if there is one.
  std::optional<Bytes> run(int database, resp::Args args) {
    const machine::Step step{commands::lookup(args), args};
    const machine::Request request{.steps = {&step, 1}, .database = database};
    const UnixMs now = env_.loop.wall_ms();
    Bytes out;
    resp::Reply reply(out, resp::Protocol::kResp2);
    machine::Outcome outcome;
    runner_.run(&request,
                {.purpose = machine::Runner::Purpose::kApply, .now = now, .clock = now, .version = ++version_}, reply,
                outcome, []() -> cache::Hold& { DIE("a rehearsal has no disk"); });
    return out.starts_with('-') ? std::optional(out.substr(1, out.size() - 3)) : std::nullopt;
  }

 private:
  io::Env& env_;
  NoStore store_;
  cache::Cache cache_;
  keyspace::Catalog catalog_;
  machine::Runner runner_{cache_, catalog_};
  keyspace::Version version_ = 0;
};

Rehearsal::Rehearsal(Errand& errand, const Limits& limits, Inspector& inspector, Task tick)
    : errand_(errand),
      limits_(limits),
      inspector_(inspector),
      stage_(std::make_unique<Stage>(errand.env(), limits)),
      pieces_(
          limits,
          [this](int database, resp::Args args, size_t /*elements*/, Pieces::Manner /*manner*/) {
            run(database, args);
          },
          nullptr, std::move(tick)) {}

Rehearsal::~Rehearsal() = default;

rdb::ValueSink& Rehearsal::key(const rdb::Key& key) {
  if (inspector_.rejects(next_number_++)) return discard_;
  // A key starts with nearly all the room that there is, so that only it can be at fault if it finds none.
  if (stage_->total().stored_bytes() > std::min(kKeptBytes, limits_.capacity.stored_bytes / 32) ||
      stage_->total().records > kKeptBytes / 128)
    stage_ = std::make_unique<Stage>(errand_.env(), limits_);
  ++keys_;
  size_before_key_ = size_;
  pieces_.key(key_.emplace(key));
  return pieces_;
}

void Rehearsal::library(View source) {
  if (inspector_.rejects(next_number_++)) return;
  key_.reset();
  size_before_key_ = size_;
  run(0, std::to_array<View>({"FUNCTION", "LOAD", "REPLACE", source}));
}

void Rehearsal::run(int database, resp::Args args) {
  const uint64_t number = next_number_ - 1;
  if (inspector_.rejects(number)) return;
  // Of a huge key, a later piece takes the place of the first.
  const bool is_extension = args[0] == "LOCKSTEP";
  const bool starts_anew =
      (is_extension || args[0] == "SETRANGE") && stage_->total().stored_bytes() > kKeptBytesWithinKey;
  if (starts_anew) stage_ = std::make_unique<Stage>(errand_.env(), limits_);
  const cache::SpaceSize before = stage_->total();
  const std::optional<Bytes> error =
      starts_anew && is_extension ? stage_->run(database, std::to_array<View>({"RESTORE", args[2], "0", args[3]}))
                                  : stage_->run(database, args);
  size_.add(stage_->total());
  size_.subtract(before);
  ++commands_;
  if (!error || (is_extension && key_->deadline && *error == commands::kNoSuchKey)) return;
  size_ = size_before_key_;
  key_ ? inspector_.reject_key(number, *key_, *error) : inspector_.reject_library(number, args.back(), *error);
}

}  // namespace lockstep::transfer
