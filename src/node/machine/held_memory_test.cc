// What an operation really holds, by the allocator's count, against the limit on the bytes that it is charged for.
#include <gtest/gtest.h>

#include "common/io/memory.h"
#include "testing/costs.h"
#include "testing/machine_rig.h"

namespace lockstep::machine {
namespace {

using testing::split;
using testing::Words;

// An operation may hold its limit, half as much again for rounding and for what was read ahead for it, and these.
constexpr size_t kHeldPerReplyByte = 3;   // while its buffer doubles. A third of that is never touched
constexpr size_t kFixedBytes = 8 * kMiB;  // the cache, a stack, and the buffers of the overflow file
constexpr size_t kLimitMin = 6 * kMiB;
constexpr size_t kLimitMax = 96 * kMiB;

// Each is a Lua statement that is run for every `i` up to `count`, with a `v` of that many bytes that begins with it.
struct Data {
  View statement;
  int count = 0;
  int bytes = 0;
};
constexpr View kTwoBoards = "call('ZADD', 'a', i, v) call('ZADD', 'b', -i, v)";
constexpr View kTwoSets = "call('SADD', 'a', v) call('SADD', 'b', v)";
constexpr Data kNothing{"", 0, 0};
constexpr Data kBitmaps{"call('SET', i, v)", 3, 2'000'000};
constexpr Data kKeys{"call('SET', i, v, 'EX', 1000)", 50'000, 30};
constexpr Data kPages{"call('SET', i, v)", 1000, 16'000};
constexpr Data kJobs{"call('RPUSH', 'a', v)", 10'000, 1000};
constexpr Data kNumbers{"call('RPUSH', 'a', i)", 150'000, 0};
constexpr Data kFields{"call('HSET', 'a', i, v)", 10'000, 1000};
constexpr Data kLongSets{kTwoSets, 12'000, 1000};
constexpr Data kShortSets{kTwoSets, 150'000, 12};
constexpr Data kLongBoards{kTwoBoards, 12'000, 1000};
constexpr Data kBoards{kTwoBoards, 90'000, 100};
constexpr Data kShortBoards{kTwoBoards, 150'000, 12};
constexpr Data kPlaces{"call('GEOADD', 'a', i / 1e6, 1, v)", 80'000, 100};
constexpr Data kCounters{"call('PFADD', i, v)", 1000, 10};
constexpr Data kStream{"call('XADD', 'a', i, 'f', v) if i == 1 then call('XGROUP', 'CREATE', 'a', 'g', 0) end", 10'000,
                       1000};
constexpr Data kPending{R"(
    call('XADD', 'a', i, 'f', v)
    if i == 1 then call('XGROUP', 'CREATE', 'a', 'g', 0) end
    if i % 1000 == 0 then call('XREADGROUP', 'GROUP', 'g', 'c', 'STREAMS', 'a', '>') end)",
                        80'000, 10};
constexpr Data kPendingOfLongName{R"(
    call('XADD', 'a', i, 'f', 1)
    if i == 1 then call('XGROUP', 'CREATE', 'a', 'g', 0) end
    if i % 1000 == 0 then call('XREADGROUP', 'GROUP', 'g', text('c', 4000), 'STREAMS', 'a', '>') end)",
                                  5000, 0};

struct Job {
  const char* name;
  Data data;
  View work;  // a command, or a script if it begins in lower case
};
void PrintTo(const Job& job, std::ostream* out) { *out << job.name; }  // NOLINT(readability-identifier-naming)

constexpr Job kJobsTried[] = {
    {"Bitop", kBitmaps, "BITOP OR out 1 2 3"},
    {"BitopLoop", kBitmaps, "for i = 1, 40 do call('BITOP', 'OR', 'out', 'out', i % 3 + 1) end"},
    {"CopyLoop", kBitmaps, "for i = 1, 40 do call('COPY', 1, 'out', 'REPLACE') end"},
    {"RestoreLoop", kBitmaps, "local v = call('DUMP', 1) for i = 1, 30 do call('RESTORE', 0, 0, v, 'REPLACE') end"},
    {"SetLoop", kNothing, "local v = text(1, 1e6) for i = 1, 60 do call('SET', 'out', v) end"},
    {"SetAndDelete", kNothing, "local v = text(1, 2e4) for i = 1, 3000 do call('SET', i, v) call('DEL', i) end"},
    {"SetAndShorten", kNothing, "local v = text(1, 2e4) for i = 1, 3000 do call('SET', i, v) call('SET', i, 1) end"},
    {"SetTwiceAtOnce", kNothing, "local v = text(1, 2e4) for i = 1, 3000 do call('MSET', i, v, i, 1) end"},
    {"RenameLoop", kPages, "for i = 1000, 4000 do call('RENAME', i, i + 1) end"},
    {"EditPages", kPages, "for i = 1, 1000 do call('SETRANGE', i, 5, 'x') call('APPEND', i, 'y') end"},
    {"SetBits", kNothing, "for i = 1, 2000 do call('SETBIT', 'out', i * 400009, 1) end"},
    {"OverwriteKeys", kKeys, "local v = text(1, 32) for i = 1, 50000 do call('SET', i, v) end"},
    {"ExpireKeys", kKeys, "for i = 1, 50000 do call('EXPIRE', i, 2000 + i) end"},
    {"DeleteKeys", kKeys, "for _, key in ipairs(call('KEYS', '*')) do call('DEL', key) end"},
    {"Lpop", kJobs, "LPOP a 10000"},
    {"Lmpop", kJobs, "LMPOP 1 a RIGHT COUNT 9999"},
    {"CopyList", kJobs, "COPY a out"},
    {"LmoveLoop", kJobs, "for i = 1, 15000 do call('LMOVE', 'a', 'a', 'LEFT', 'RIGHT') end"},
    {"PushAndTrim", kNothing,
     "local v = text(1, 1000) for i = 1, 50000 do call('RPUSH', 'a', v) "
     "if i % 10000 == 0 then call('LTRIM', 'a', 0, 0) end end"},
    {"Sort", kNumbers, "SORT a DESC STORE out"},
    {"SortByKeys", kNumbers, "SORT a BY w* ALPHA GET # STORE out"},
    {"EditFields", kFields, "for i = 1, 10000 do call('HSET', 'a', -i, call('HGET', 'a', i)) call('HDEL', 'a', i) end"},
    {"ExpireFields", kFields, "for i = 1, 10000 do call('HEXPIRE', 'a', i, 'FIELDS', 1, i) end"},
    {"Hgetall", kFields, "HGETALL a"},
    {"Sunionstore", kLongSets, "SUNIONSTORE out a b"},
    {"SunionstoreShort", kShortSets, "SUNIONSTORE out a b"},
    {"SinterstoreLoop", kLongSets, "for i = 1, 2 do call('SINTERSTORE', 'out', 'a', 'b') end"},
    {"Spop", kLongSets, "SPOP a 11000"},
    {"Zunionstore", kBoards, "ZUNIONSTORE out 2 a b"},
    {"ZunionstoreShort", kShortBoards, "ZUNIONSTORE out 2 a b"},
    {"Zinterstore", kBoards, "ZINTERSTORE out 2 a b"},
    {"Zunion", kBoards, "ZUNION 2 a b"},
    {"Zrangestore", kLongBoards, "ZRANGESTORE out a 0 -1"},
    {"ZrangestoreInPlace", kBoards, "ZRANGESTORE a a 1 -1"},
    {"Zpopmin", kLongBoards, "ZPOPMIN a 11000"},
    {"Zremrange", kBoards, "ZREMRANGEBYRANK a 1 -2"},
    {"Geosearchstore", kPlaces, "GEOSEARCHSTORE out a FROMLONLAT 0 1 BYRADIUS 100 km ASC"},
    {"PfmergeLoop", kCounters, "for i = 1, 1000 do call('PFMERGE', 'out' .. i, i, 1) call('DEL', 'out' .. i) end"},
    {"Xreadgroup", kStream, "XREADGROUP GROUP g c STREAMS a >"},
    {"XaddLoop", kNothing, "local v = text(1, 1000) for i = 1, 50000 do call('XADD', 'a', 'MAXLEN', 99, i, 1, v) end"},
    {"Xautoclaim", kPending, "XAUTOCLAIM a g other 0 0 COUNT 80000"},
    {"XautoclaimAmongLongNames", kPendingOfLongName, "XAUTOCLAIM a g other 3600000 0 COUNT 5000"},
    {"DumpAmongLongNames", kPendingOfLongName, "call('SET', 'size', #call('DUMP', 'a'))"},
    {"XaddOfOneStringManyTimes", kNothing,
     "local t, v = {}, text(1, 1e6) for i = 1, 40 do t[i] = v end redis.pcall('XADD', 'a', '*', unpack(t))"},
    {"BlockOnOneKeyManyTimes", kNothing,
     "local t, v = {}, text(1, 1e6) for i = 1, 40 do t[i] = v end t[41] = 1 call('BLPOP', unpack(t))"},
    {"XreadOfOneKeyManyTimes", kNothing,
     "local t, v = {}, text(1, 1e6) for i = 1, 20 do t[i], t[20 + i] = v, 0 end "
     "call('XREAD', 'BLOCK', 1, 'STREAMS', unpack(t))"},
    {"Delconsumer", kPending, "XGROUP DELCONSUMER a g c"},
};

Words script(View source) {
  constexpr View kStart = "local call = redis.call local function text(i, n) return (i .. ('x'):rep(n)):sub(1, n) end";
  return {"EVAL", fmt::format("{} {}", kStart, source), "0"};
}

class HeldMemory : public ::testing::TestWithParam<std::tuple<Job, bool>> {
 protected:
  void SetUp() override {
    if (!COSTS_ARE_REAL) GTEST_SKIP() << "the sanitizers have their own allocators";
    log.upgrade();
    const auto& [statement, count, bytes] = std::get<Job>(GetParam()).data;
    for (int first = 1; first <= count; first += 1000) {
      log.write({script(fmt::format("for i = {}, {} do local v = text(i, {}) {} end", first,
                                    std::min(first + 999, count), bytes, statement))});
    }
    rig.play(log);
    rig.checkpoint();
    rig.options.memory_bytes = kMiB;  // so that the cache keeps little but what the job has pinned
    rig.restart_as_sender();
    rig.machine->watch_allocations(io::allocated_much);
    rig.machine->ground().cache.on_growth([this](size_t /*bytes*/) { rig.machine->set_memory(kMiB); });
    rig.on_reply = [this](uint64_t /*ticket*/, View reply) {
      reply_bytes = reply.size();
      reply_start = reply.substr(0, 100);
    };
  }

  // The most that was allocated at once while the log was played, but for what the simulated disk took.
  size_t play_and_measure() {
    const sim::Disk& disk = world.machines().back().disk();
    rig.receive(log);
    testing::AllocationGauge gauge;
    const uint64_t disk_bytes_before = disk.used_bytes();
    uint64_t disk_bytes = disk_bytes_before;
    int64_t most = 0;
    const auto is_over = [&] {
      disk_bytes = std::max(disk_bytes, disk.used_bytes());
      const uint64_t taken_by_disk = (disk_bytes - disk_bytes_before) / 4 * 5;  // its pages take 5 KB
      most = std::max(most, gauge.take_peak() - static_cast<int64_t>(taken_by_disk));
      return rig.machine->state().position == log.entries.size();
    };
    EXPECT_TRUE(world.run_until(is_over, 10min));
    return most;
  }

  size_t held_by(View work, size_t limit) {
    testing::Parsed parsed({work[0] >= 'a' ? script(work) : split(Bytes(work))});
    log.write({split(fmt::format("LOCKSTEP SET work-limit-bytes {}", limit))});
    rig.play(log);
    world.run_for(1s);
    rig.machine->ground().cache.set_work_bytes(limit / 2);  // as on a node with that limit
    if (std::get<bool>(GetParam())) parsed.request.once = Once{"client", limit};
    Bytes payload;
    encode_request(parsed.request, payload);
    log.propose(std::move(payload));
    return play_and_measure();
  }

  sim::World world{1};
  testing::WrittenLog log;
  testing::MachineRig rig{world, {.read_delay = 0us, .on_disk = true}};
  size_t reply_bytes = 0;
  Bytes reply_start;
};

// The limit rises until the job runs, so the job is tried at the limit on both sides.
TEST_P(HeldMemory, IsAboutWhatIsCharged) {
  std::map<size_t, size_t> held;  // by limit
  for (size_t limit = kLimitMin; limit <= kLimitMax; limit += limit / 2) {
    held[limit] = held_by(std::get<Job>(GetParam()).work, limit);
    if (!reply_start.starts_with("-ERR too much work")) break;
  }
  ASSERT_FALSE(reply_start.starts_with('-')) << reply_start;
  for (const auto& [limit, bytes] : held) {
    const size_t reply_room = std::min(reply_bytes, limit / 2);
    EXPECT_LT(bytes, limit + (limit / 2) + (kHeldPerReplyByte * reply_room) + kFixedBytes) << "limit " << limit;
  }
}

// ONCE only adds to what is held, and only for the reply.
std::vector<std::tuple<Job, bool>> all_runs() {
  std::vector<std::tuple<Job, bool>> runs;
  for (const Job& job : kJobsTried) {
    runs.emplace_back(job, true);
    if (job.work.find("POP") != View::npos) runs.emplace_back(job, false);
  }
  return runs;
}

INSTANTIATE_TEST_SUITE_P(Jobs, HeldMemory, ::testing::ValuesIn(all_runs()), [](const auto& tried) {
  return Bytes(std::get<Job>(tried.param).name) + (std::get<bool>(tried.param) ? "Once" : "");
});

using HeldInVain = HeldMemory;

TEST_P(HeldInVain, IsNoMoreThanTheLargestJobThatRunsHolds) {
  constexpr size_t kLimit = 36 * kMiB;
  const size_t by_refused = held_by(std::get<Job>(GetParam()).work, kLimit);
  EXPECT_TRUE(reply_start.starts_with("-ERR too much work")) << reply_start;
  EXPECT_LT(by_refused, held_by("DUMP fits", kLimit) + kFixedBytes);
  EXPECT_TRUE(reply_start.starts_with('$')) << reply_start;
}

constexpr View kTwoLists = "call('RPUSH', 'a', v) if i <= 17 then call('RPUSH', 'fits', v) end";
constexpr Job kDumps[] = {{"TooLongAReply", {kTwoLists, 34, 1'000'000}, "DUMP a"},
                          {"OverTheLimit", {kTwoLists, 40, 1'000'000}, "DUMP a"}};
INSTANTIATE_TEST_SUITE_P(Dumps, HeldInVain, ::testing::Combine(::testing::ValuesIn(kDumps), ::testing::Values(false)));

}  // namespace
}  // namespace lockstep::machine
