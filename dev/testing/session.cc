#include "testing/session.h"

#include <absl/strings/str_split.h>

#include "common/base/check.h"
#include "common/base/codec.h"
#include "node/resp/reply_parser.h"

namespace lockstep::testing {

Session::Session(Options options)
    : options(options),
      world_(options.seed),
      env_(world_.add_machine("session").env()),
      store_(env_.loop, {}),
      cache_(env_, store_, {}, [](const Status& cause) { DIE(message_of(cause)); }),
      runner_(cache_, catalog) {
  cache_.set_budget(options.cache_bytes);
}

Bytes Session::operator()(View words) {
  return (*this)(std::vector<Bytes>(absl::StrSplit(to_absl(words), ' ', absl::SkipEmpty())));
}

Bytes Session::operator()(const std::vector<Bytes>& args) {
  const std::vector<View> views(args.begin(), args.end());
  return (*this)(resp::Args(views));
}

Bytes Session::operator()(resp::Args args) { return resp::describe(raw(args)); }

Bytes Session::raw(resp::Args args) {
  const machine::Step step{commands::lookup(args), args};
  if (step.command == nullptr || step.command->run == nullptr) {
    Bytes out;
    resp::Reply(out, options.protocol).error(commands::unknown(args));
    return out;
  }
  return run({.steps = {&step, 1}, .database = database, .protocol = options.protocol});
}

Bytes Session::run(const machine::Request& request) {
  Bytes reply = run(&request);
  database = outcome.database;
  return reply;
}

Bytes Session::run(const machine::Request* request, uint32_t sweep_pass) {
  using machine::Runner;
  before_command();
  const bool writes = request == nullptr || machine::writes(*request);
  if (writes && sweep_pass == 0) ++version;
  cache::Hold hold(cache_, [] {});
  hold.make_urgent();
  Runner::Run how{.now = now,
                  .clock = now,
                  .version = version,
                  .seed = hash64(bytes_of(++commands_), options.seed),
                  .full = full,
                  .hold = &hold,
                  .events = &emitted_,
                  .effects = effects,
                  .sweep_pass = sweep_pass};
  how.rerun = rerun;
  how.lists_no_effects = lists_no_effects;
  if (writes) how.allowance.units = allowance;
  if (writes && catalog.behaviour >= 3) how.allowance.disk_units = allowance;
  how.purpose = writes ? Runner::Purpose::kApply : Runner::Purpose::kRead;
  if (is_dry) how.purpose = Runner::Purpose::kPlan;
  Bytes out;
  resp::Reply reply(out, options.protocol);
  for (;; ++restarts) {
    const Runner::End end = runner_.run(request, how, reply, outcome, [&]() -> cache::Hold& { return hold; });
    list_events();
    if (end == Runner::End::kDone) return out;
    if (end == Runner::End::kCold) {
      await(hold);
    } else {  // a node would now give the read a place in the log, behind a sweep
      run(nullptr);
    }
  }
}

void Session::transact(Visitor<void(keyspace::Context&)> body) {
  before_command();
  ++version;
  cache::Txn& txn = runner_.txn();
  cache::Hold hold(cache_, [] {});
  hold.make_urgent();
  const uint64_t seed = hash64(bytes_of(++commands_), options.seed);
  for (;; ++restarts) {
    txn.begin(catalog.settings.work, &hold);
    events.clear();
    keyspace::Context context{.txn = txn,
                              .catalog = catalog,
                              .now = now,
                              .clock = now,
                              .version = version,
                              .rng = Rng(seed),
                              .writable = true,
                              .events = &emitted_};
    try {
      body(context);
    } catch (...) {
      if (!txn.cold()) {
        txn.abort();
        throw;
      }
    }
    list_events();
    if (!txn.cold()) return txn.commit();
    txn.abort_and_wait(hold);
    await(hold);
  }
}

void Session::sweep_once() {
  for (uint32_t pass = 0; pass == 0 || outcome.sweeps_on; ++pass) run(nullptr, pass);
}

void Session::sweep() {
  keyspace::Events all;
  while (keyspace::next_sweep(catalog).value_or(now + 1) <= now) {
    run(nullptr);
    for (const keyspace::Event& event : events) all.add(event);
  }
  emitted_ = std::move(all);
  list_events();
}

void Session::list_events() {
  events.clear();
  for (size_t index = 0; index < emitted_.size(); ++index) events.push_back(emitted_.at(index));
}

void Session::before_command() {
  restarts = 0;
  events.clear();
  emitted_.clear();
  if (options.all_cold) go_cold();
  if (cache_.wants_write()) write(std::nullopt);
}

void Session::go_cold() {
  cache_.evict_all();
  write(std::nullopt);
  cache_.evict_all();
}

std::shared_ptr<const store::Snapshot> Session::checkpoint() {
  write(catalog.encode());
  return std::move(snapshot_);
}

void Session::write(std::optional<Bytes> checkpoint) {
  bool done = false;
  const bool whole = checkpoint.has_value();
  cache_.write(std::move(checkpoint), [&] {
    done = true;
    if (whole) snapshot_ = store_.snapshot();
  });
  CHECK(world_.run_until([&] { return done; }, 1s));
}

void Session::await(const cache::Hold& hold) {
  CHECK(world_.run_until([&] { return !hold.waiting(); }, 1s));
}

}  // namespace lockstep::testing
