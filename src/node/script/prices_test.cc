// Searches for scripts that take far longer than they are charged for.
//
// Each repeats one action without end: any instruction, or any function that a script can reach, on operands that are
// huge, tiny or odd; or a step through a large heap in random order. SCRIPT_SEEDS makes the search longer, and
// SCRIPT_RATIO stricter: at 0 it prints every script's time.
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include "node/machine/behaviour.h"
#include "testing/costs.h"
#include "testing/session.h"

#if COSTS_ARE_REAL

namespace lockstep::script {
namespace {

constexpr View kHelpers = R"(
local one = {1}
local function fill(n, f) local t = {} for i = 1, n do t[i] = f(i) end return t end
local function keyed(n, f) local t = {} for i = 1, n do t[f(i)] = i end return t end
local function shuffled(t) for i = #t, 2, -1 do local j = math.random(i) t[i], t[j] = t[j], t[i] end return t end
local function names(n) return table.concat(fill(n, function(i) return 'v' .. i end), ',') end
local function noise(n, from)
  local function one() local i = math.random(#from) return from:sub(i, i) end
  return table.concat(fill(n, one))
end
)";

// The first letter is the type.
constexpr auto kOperands = std::to_array<View>({
    "n 0",
    "n 1",
    "n -1",
    "n 3",
    "n 7000",
    "n 2^31 - 1",
    "n 1e308",
    "n 1e-310",
    "n 3e-160",
    "n 1e300 / 3",
    "n 0/0",
    "n 1e-300 / 3",
    "s ''",
    "s 'x'",
    "s '1e-310'",
    "s ('x'):rep(2^18)",
    "s (' '):rep(2^18) .. '1'",
    "s '0.' .. ('1'):rep(2^16)",
    "s ('\\0'):rep(2^16)",
    "s noise(2^15, 'ab')",
    "s noise(2^15, 'aB1 \"\\n\\0\\200')",
    "s ('%q'):rep(2)",
    "s '%99.99e%99.99g'",
    "s '[%w%p%s]-%f[%d]'",
    "s '(.-)%1b'",
    "s ('%0'):rep(1000)",
    "s ('i32'):rep(2000)",
    "s '[' .. ('1e-320,'):rep(5000) .. '1]'",
    "s '[' .. ('+1e-320,'):rep(5000) .. '1]'",
    "s '[' .. ('{\"a\":[]},'):rep(5000) .. '1]'",
    "s ('\\128'):rep(7000)",
    "s ('\\145'):rep(3000) .. '\\1'",
    "s ('local ' .. names(190) .. ' return function() '):rep(60) .. (' a=a'):rep(3000) .. (' end'):rep(60)",
    "s 'local ' .. names(190) .. (' a=a'):rep(9000)",
    "s ('f=function()end '):rep(3000)",
    "s 'return{' .. ('1e-320,'):rep(5000) .. '}'",
    "s 'return ' .. ('2^.3+'):rep(5000) .. '1'",
    "t {}",
    "t fill(7000, function(i) return i / 3 end)",
    "t fill(7000, function(i) return 1e-300 / i end)",
    "t shuffled(fill(2e5, function(i) return i end))",
    "t shuffled(fill(1e5, tostring))",
    "t shuffled(fill(1e5, function() return {} end))",
    "t fill(300, function(i) return ('\\0'):rep(2000) .. i end)",
    "t keyed(2^17, function(i) return i + 0.5 end)",
    "t keyed(2^16 - 1, tostring)",
    "t keyed(2^10, function(i) return -i end)",
    "t keyed(500, function(i) return 2^52 + i * 4294967295 end)",
    "t setmetatable(keyed(5e4, function() return {} end), {__mode = 'v'})",
    "t setmetatable({}, keyed(500, function(i) return ('x'):rep(320) .. i .. 'x' end))",
    "f function() end",
    "f function(...) return ... end",
    "f function(a, b) return a < b end",
    "f math.random",
    "f loadstring('if ARGV[1] then local ' .. names(199) .. ' end')",
    "f loadstring('local a if a then' .. (' a=a'):rep(1e5) .. ' end return a.b')",
    "f loadstring('local a if a then' .. (' a=a'):rep(1e5) .. ' end math.abs(a)')",
    "f loadstring(('do local a end '):rep(3e4) .. 'local b return b.c')",
    "f loadstring('error(\"x\") --' .. ('x'):rep(2^20))",
    "f loadstring('local ' .. names(199) .. (' ' .. names(100) .. '=nil'):rep(2))",
    "f loadstring('local a = 1 ' .. ('do local ' .. names(198) .. ' end a = 1 '):rep(90))",
    "f loadstring('local a, b = 1e-310, 3e-310 ' .. ('b = a % b '):rep(190))",
});

// Between them they have every instruction.
constexpr auto kStatements = std::to_array<std::pair<View, View>>({
    {"nn", "x = a + b x = a - b"},
    {"nn", "x = a * b"},
    {"nn", "x = a / b"},
    {"nn", "x = a % b"},
    {"nn", "x = a ^ b"},
    {"n", "x = a * 1e-310 * 0 + 1"},
    {"sn", "x = a + b"},
    {"n", "x = -a x = not a"},
    {"nn", "x = a .. b"},
    {"ss", "x = a .. b .. a"},
    {"ss", "x = a < b"},
    {"ss", "x = a <= b"},
    {"nn", "x = a == b or a < b and a"},
    {"tt", "x = a == b"},
    {"t", "x = #a"},
    {"tn", "x = a[b]"},
    {"ts", "x = a[b]"},
    {"t", "x = a.none"},
    {"t", "x = (x or 0) + 1 a[x + 0.25] = 1 a[x + 0.25] = nil"},
    {"t", "a[#a + 1] = 1 a[#a] = nil"},
    {"t", "for k, v in pairs(a) do end"},
    {"t", "for k, v in ipairs(a) do x = #tostring(v) end"},
    {"t", "x = {}"},
    {"t", "x = ('x'):rep(2^16)"},
    {"t", "x = {1, 2, 3, a = a}"},
    {"t", "x = function() return a end"},
    {"t", "do local y x = function() return y end end"},
    {"f", "a()"},
    {"f", "pcall(a)"},
    {"f", "xpcall(a, a)"},
    {"f", "coroutine.resume(coroutine.create(a))"},
    {"ft", "a(unpack(b))"},
    {"t", "redis.pcall('NONE', unpack(a))"},
    {"t", "x = string.format(('%s'):rep(#a), unpack(a))"},
    {"t", "x = math.max(unpack(a))"},
    {"s", "loadstring(a)"},
    {"s", "pcall(cjson.decode, a)"},
    {"t", "pcall(cjson.encode, a)"},
    {"ss", "for w in a:gmatch(b) do end"},
    {"s", "x = a:len() x = KEYS"},
    {"nn", "for i = a, a, b do break end"},
    {"", "do local NAMES end x = 1"},
    {"", "do local NAMES = ... end"},
    {"", "do local NAMES = type(1) end"},
    {"", "for NAMES in next, one do end"},
    {"", "x = EMPTIES"},
});

// How to make the i-th of very many things, how to lead it to another, and how to go there.
struct Walk {
  int things;
  View make;
  View link;
  View step;
};
constexpr auto kWalks = std::to_array<Walk>({
    {500'000, "i", "map[from] = to", "x = map[x]"},
    {200'000, "i + 0.5", "map[from] = to", "x = map[x]"},
    {150'000, "'k' .. i", "map[from] = to", "x = map[x]"},
    {150'000, "'k' .. i", "map[from] = to", "x = rawget(map, x .. '')"},
    {150'000, "'k' .. i", "map[from] = to", "y = map[x] map[x] = y x = y"},
    {150'000, "{}", "map[from] = to", "x = map[x]"},
    {150'000, "{}", "map[from] = to", "x = next(map, x) or next(map)"},
    {200'000, "{0}", "from[1] = to", "x = x[1]"},
    {200'000, "{0}", "from[1] = to", "x = unpack(x)"},
    {150'000, "{a = 0}", "from.a = to", "x = x.a"},
    {150'000, "{a = 0}", "from.a = to", "y, x = next(x)"},
    {250'000, "{}", "setmetatable(from, to)", "x = getmetatable(x)"},
    {150'000, "{__index = 0}", "setmetatable(from, from).__index = to if i % 90 == 0 then from.a = to end", "x = x.a"},
    {200'000, "function(to) if to then i = to end return i end", "from(to)", "x = x()"},
    {20'000, "coroutine.wrap(function(to) while true do coroutine.yield(to) end end)", "from(to)", "x = x()"},
    {200'000, "{0}", "from[1] = to", "y = {}"},
    {200'000, "{0}", "from[1] = to", "y = ('x'):rep(2^16)"},
    {200'000, "{0}", "from[1] = to", "collectgarbage()"},
    {200'000, "'k' .. i", "map[i] = to", "y = ('x'):rep(2^16)"},
    {200'000, "{}", "map[i] = to", "y = (y or 0) % #map + 1 map[y] = {}"},
});

struct Endless {
  Bytes setup;
  Bytes action;
};

class Search : public ::testing::TestWithParam<int> {
 protected:
  Search() { redis_.catalog.behaviour = machine::kBehaviourVersion; }

  Endless with_operands(View types, View action) {
    Endless script{
        "local x, y",
        absl::StrReplaceAll(to_absl(action), {{"NAMES", many_names()},
                                              {"EMPTIES", absl::StrJoin(std::vector<Bytes>(150, "''"), "..")}})};
    for (size_t place = 0; place < types.size(); ++place) {
      View operand;
      while (!operand.starts_with(types[place])) operand = kOperands[rng_.below(kOperands.size())];
      script.setup += fmt::format(" local {} = {}", "abc"[place], operand.substr(2));
    }
    return script;
  }

  // Each function, with the types of up to three arguments that it accepts.
  std::map<Bytes, std::vector<Bytes>> signatures() {
    constexpr View kFind = R"(
      local found = {}
      local function try(name, f, types, ...)
        if pcall(f, ...) then found[#found + 1] = name .. ':' .. types end
        if #types == 3 then return end
        for type, value in pairs{n = 1, s = 'x', t = {'x'}, f = function() end} do try(name, f, type .. types, value, ...) end
      end
      for name, value in pairs(_G) do
        if type(value) == 'function' then found[#found + 1] = name .. ':s' if name ~= 'setfenv' then try(name, value, '') end end
        for field, f in pairs(type(value) == 'table' and name ~= '_G' and name ~= 'server' and value or {}) do
          if type(f) == 'function' and field ~= 'log' then
            found[#found + 1] = name .. '.' .. field .. ':s'
            try(name .. '.' .. field, f, '')
          end
        end
      end
      return table.concat(found, ' '))";
    const Bytes found = redis_({"EVAL", kFind, "0"});
    std::map<Bytes, std::vector<Bytes>> all;
    for (const auto entry : absl::StrSplit(found, absl::ByAnyChar("\" "), absl::SkipEmpty())) {
      const std::pair<Bytes, Bytes> parts = absl::StrSplit(entry, ':');
      all[parts.first].push_back(parts.second);
    }
    return all;
  }

  // Against an empty loop, which takes half of its nominal time. The worst is about 5. An action that fails is skipped.
  void expect_priced(const Endless& script, uint64_t units) {
    const int ratio_max = testing::from_environment("SCRIPT_RATIO", 15);
    double ratio = INFINITY;
    double took = 0;
    // A neighbour on the processor is not the script's own doing.
    for (int tries = ratio_max > 0 ? 4 : 1; tries > 0 && ratio > ratio_max; --tries) {
      took = microseconds_a_unit(script, units);
      ratio = took / microseconds_a_unit({}, 10'000);
    }
    EXPECT_LE(ratio, ratio_max) << fmt::format("{:.2f} us a unit: {}; {:.80}", took, script.setup, script.action);
  }

  Rng rng_{static_cast<uint64_t>(GetParam())};

 private:
  static Bytes many_names() {
    Bytes names = "v";
    for (int name = 0; name < 170; ++name) names += fmt::format(", v{}", name);
    return names;
  }

  double microseconds_a_unit(const Endless& script, uint64_t units) {
    Bytes source = fmt::format("{} math.randomseed(1) {} local go = not ARGV[1] while go do", kHelpers, script.setup);
    for (int copy = 0; copy < 16; ++copy)
      source += fmt::format(" {};", script.action.empty() ? "do end" : script.action);
    source += " end";
    redis_.catalog.settings.work = {.units = UINT32_MAX, .bytes = 48 * kMiB};
    redis_({"SCRIPT", "LOAD", source});
    const double start = testing::processor_microseconds();
    EXPECT_EQ(redis_({"EVAL_RO", source, "0", "only the setup"}), "nil") << script.setup << script.action;
    const double middle = testing::processor_microseconds();
    units = std::max(units, redis_.units());
    redis_.catalog.settings.work.units = redis_.units() + units;
    if (!redis_({"EVAL_RO", source, "0"}).starts_with("-ERR too much work")) return 0;
    return (testing::processor_microseconds() - middle - (middle - start)) / static_cast<double>(units);
  }

  testing::Session redis_;
};

TEST_P(Search, OfInstructions) {
  for (const auto& [types, statement] : kStatements) expect_priced(with_operands(types, statement), 30'000);
}

TEST_P(Search, OfFunctions) {
  const auto all = signatures();
  ASSERT_GT(all.size(), 120);
  for (const auto& [name, accepted] : all) {
    const Bytes& types = accepted[rng_.below(accepted.size())];
    Endless script = with_operands(types, fmt::format("pcall(f{})", View(", a, b, c").substr(0, 3 * types.size())));
    script.setup += " local f = " + name;
    expect_priced(script, 15'000);
  }
}

TEST_P(Search, OfLargeHeaps) {
  for (const Walk& walk : kWalks) {
    const Bytes setup = fmt::format(
        "local map, all = {{}}, shuffled(fill({}, function(i) return {} end)) "
        "for i, from in ipairs(all) do local to = all[i % #all + 1] {} end local x, y = all[1] all = nil",
        walk.things >> (GetParam() + 1) % 4, walk.make, walk.link);
    expect_priced({setup, Bytes(walk.step)}, 150'000);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, Search, ::testing::Range(0, testing::from_environment("SCRIPT_SEEDS", 1)));

}  // namespace
}  // namespace lockstep::script
#endif
