// Strings as arrays of bits. Bit 0 is the most significant of the first byte, and bits past the end read as zeros.
#include <bit>

#include "node/commands/arguments.h"
#include "node/commands/effect_detector.h"
#include "node/commands/families.h"
#include "node/commands/string_value.h"

namespace lockstep::commands {
namespace {

using Wide = __int128_t;  // holds any field's value plus any increment

constexpr View kBadOffset = "ERR bit offset is not an integer or out of range";
constexpr int64_t kOffsetMax = UINT32_MAX;  // as in Redis

// Up to 64 bits anywhere in a string.
struct Field {
  uint64_t offset = 0;
  int width = 1;
  bool is_signed = false;

  uint64_t first_byte() const { return offset / 8; }
  uint64_t end_byte() const { return (offset + width + 7) / 8; }
  int bits_behind() const { return static_cast<int>(end_byte() * 8 - offset - width); }
  Wide mask() const { return (Wide{1} << width) - 1; }
  Wide most() const { return is_signed ? mask() >> 1 : mask(); }
  Wide least() const { return most() - mask(); }
  Wide wrap(Wide value) const { return ((value - least()) & mask()) + least(); }

  uint64_t bytes() const { return end_byte() - first_byte(); }
  Wide number_of(View around) const {
    Wide number = 0;
    for (uint64_t at = 0; at < bytes(); ++at) {
      number = number << 8 | (at < around.size() ? static_cast<uint8_t>(around[at]) : 0);
    }
    return number;
  }
  int64_t value_in(View around) const { return static_cast<int64_t>(wrap(number_of(around) >> bits_behind())); }
  int64_t read(View string) const { return value_in(string.substr(std::min<uint64_t>(first_byte(), string.size()))); }
  int64_t read(String& string) const { return value_in(string.read(first_byte(), bytes())); }

  // The string is long enough. Returns whether it changed.
  bool write(String& string, Wide value) const {
    const Wide before = number_of(string.read(first_byte(), bytes()));
    Wide after = (before & ~(mask() << bits_behind())) | (value & mask()) << bits_behind();
    if (after == before) return false;
    Bytes around(bytes(), '\0');
    for (auto byte = around.rbegin(); byte != around.rend(); ++byte, after >>= 8) *byte = static_cast<char>(after);
    string.overwrite(first_byte(), around);
    return true;
  }
};

bool pad(const Call& call, String& string, uint64_t bytes) {
  check_grown_size(call, bytes);
  return string.pad(bytes);
}

Field to_bit(View argument) {
  return {.offset = static_cast<uint64_t>(to_integer_in(argument, 0, kOffsetMax, kBadOffset))};
}

void getbit(Call& call) {
  const Field bit = to_bit(call.args[2]);
  String string(call.db, call.args[1]);
  call.reply.integer(bit.read(string));
}

void setbit(Call& call) {
  const View key = call.args[1];
  const Field bit = to_bit(call.args[2]);
  const int64_t value = to_integer_in(call.args[3], 0, 1, "ERR bit is not an integer or out of range");
  String string(call.db, key);
  OwnEffect effect(call, string.object());
  const bool grew = pad(call, string, bit.end_byte());
  call.reply.integer(bit.read(string));
  if (!bit.write(string, value) && !grew) return;
  effect.record();
  call.db.notify(keyspace::kString, "setbit", key);
}

// "[start [end [BYTE | BIT]]]"
struct Bounds {
  int64_t first = 0;
  std::optional<int64_t> last;
  bool in_bits = false;

  static Bounds parse(Args args) {
    if (args.size() > 3) refuse(kSyntaxError);
    Bounds bounds;
    if (!args.empty()) bounds.first = to_integer(args[0]);
    bounds.in_bits = args.size() > 2 && is_word(args[2], "bit");
    if (args.size() > 2 && !bounds.in_bits && !is_word(args[2], "byte")) refuse(kSyntaxError);
    if (args.size() > 1) bounds.last = to_integer(args[1]);
    return bounds;
  }

  Extent bits_of(const String& string) const {
    const uint64_t scale = in_bits ? 1 : 8;
    const Extent extent = clamp_extent(first, last.value_or(-1), string.size() * 8 / scale);
    return {extent.first * scale, extent.count * scale};
  }
};

// Bits as whole words in the middle, and what is left at either end.
struct Split {
  explicit Split(Extent bits) {
    const uint64_t end = bits.first + bits.count;
    const uint64_t start = std::min((bits.first + 7) / 8 * 8, end);
    head = {bits.first, static_cast<int>(start - bits.first)};
    first_byte = start / 8;
    words = (end - start) / 64;
    tail = {start + words * 64, static_cast<int>((end - start) % 64)};
  }
  uint64_t word(View string, uint64_t index) const { return load<uint64_t>(string.data() + first_byte + index * 8); }

  Field head;
  uint64_t first_byte;
  uint64_t words;
  Field tail;
};

// The offset of the first bit that is as wanted, or else of the end.
uint64_t find_bit(View string, Extent bits, bool wanted) {
  const Split split(bits);
  const uint64_t unwanted = wanted ? 0 : UINT64_MAX;
  uint64_t word = 0;
  while (word < split.words && split.word(string, word) == unwanted) ++word;
  const Field middle{(split.first_byte + word * 8) * 8, word < split.words ? 64 : 0};
  for (const Field& field : {split.head, middle, split.tail}) {
    const auto hits = static_cast<uint64_t>((field.read(string) ^ unwanted) & field.mask());
    if (hits != 0) return field.offset + field.width - std::bit_width(hits);
  }
  return bits.first + bits.count;
}

int64_t count_ones(View string, Extent bits) {
  const Split split(bits);
  int64_t ones = 0;
  for (const Field& field : {split.head, split.tail}) ones += std::popcount(static_cast<uint64_t>(field.read(string)));
  for (uint64_t word = 0; word < split.words; ++word) ones += std::popcount(split.word(string, word));
  return ones;
}

// Visits each part of the string that holds some of those bits, with their place in it, until `visit` returns false.
void each_part(Call& call, String& string, Extent bits, Visitor<bool(View part, Extent within)> visit) {
  if (bits.count == 0) return;
  uint64_t skipped = bits.first % 8;
  const uint64_t bytes = (skipped + bits.count + 7) / 8;
  const auto goes_on = [&](View part) {
    const Extent within{skipped, std::min(bits.count, part.size() * 8 - skipped)};
    bits.count -= within.count;
    skipped = 0;
    return visit(part, within);
  };
  if (reads_in_parts(call, string, bytes)) {
    call.txn().stream();
    return string.each_part(bits.first / 8, bytes, goes_on);
  }
  const uint64_t step = call.txn().prices().large_jobs ? String::kPartBytes : UINT32_MAX;
  bool wants_more = true;
  uint64_t done = 0;
  do {
    call.txn().run_part([&] {
      wants_more =
          std::ranges::all_of(string.read_parts((bits.first / 8) + done, std::min(step, bytes - done)), goes_on);
    });
    done += step;
  } while (wants_more && done < bytes);
}

void bitcount(Call& call) {
  const Bounds bounds = Bounds::parse(call.args.subspan(2));
  String string(call.db, call.args[1]);
  if (bounds.first < 0 && bounds.first > bounds.last.value_or(-1)) return call.reply.integer(0);
  const Extent bits = bounds.bits_of(string);
  charge_pass(call, bits.count / 8);
  int64_t ones = 0;
  each_part(call, string, bits, [&](View part, Extent within) {
    if (!String::is_hole(part)) ones += count_ones(part, within);
    return true;
  });
  call.reply.integer(ones);
}

void bitpos(Call& call) {
  const int64_t wanted = to_integer(call.args[2]);
  if (wanted != 0 && wanted != 1) refuse("ERR The bit argument must be 1 or 0.");
  const Bounds bounds = Bounds::parse(call.args.subspan(3));
  String string(call.db, call.args[1]);
  if (!string) return call.reply.integer(wanted == 1 ? -1 : 0);
  const Extent bits = bounds.bits_of(string);
  const bool may_lie_past_end = wanted == 0 && !bounds.last && bits.count > 0;
  uint64_t passed = 0;
  each_part(call, string, bits, [&](View part, Extent within) {
    const bool lacks_it = wanted == 1 && String::is_hole(part);
    const uint64_t unwanted = lacks_it ? within.count : find_bit(part, within, wanted == 1) - within.first;
    passed += unwanted;
    return unwanted == within.count;
  });
  charge_pass(call, passed / 8);
  call.reply.integer(passed < bits.count || may_lie_past_end ? static_cast<int64_t>(bits.first + passed) : -1);
}

template <typename Operator>
void combine(Bytes& result, std::span<const View> operand) {
  auto rest = result.begin();
  for (const View part : operand) rest = std::transform(part.begin(), part.end(), rest, rest, Operator());
  std::transform(rest, result.end(), rest, [](char byte) { return Operator()(byte, '\0'); });
}

// What BITOP does with its sources.
class BitOperation {
 public:
  explicit BitOperation(Call& call) : call_(call), sources_(call.args.subspan(3)) {
    const View name = call.args[1];
    if (is_word(name, "and")) combine_ = combine<std::bit_and<char>>;
    if (is_word(name, "or")) combine_ = combine<std::bit_or<char>>;
    if (is_word(name, "xor")) combine_ = combine<std::bit_xor<char>>;
    if (negates() && !is_word(name, "not")) refuse(kSyntaxError);
    if (negates() && sources_.size() > 1) refuse("ERR BITOP NOT must be called with a single source key.");
  }

  // Both return the length of the result, and store it unless that is 0.
  uint64_t store_in_parts(View destination) {
    uint64_t length = 0;
    for (const View key : sources_)
      call_.txn().run_part([&] { length = std::max(length, String(call_.db, key).size()); });
    if (length == 0) return 0;
    String::put_in_parts(call_.db, destination, length, [&](uint64_t offset) {
      Bytes part(std::min(String::kPartBytes, length - offset), '\0');
      for (size_t index = 0; index < sources_.size(); ++index) {
        call_.txn().run_part(
            [&] { add(part, index, String(call_.db, sources_[index]).read_parts(offset, part.size())); });
      }
      return part;
    });
    return length;
  }
  uint64_t store_whole(View destination) {  // as before behaviour 4
    Bytes result;
    for (size_t index = 0; index < sources_.size(); ++index) {
      String source(call_.db, sources_[index]);
      if (source.size() > std::max(result.size(), cache::kValueBytesMax)) call_.txn().charge_bytes(source.size());
      result.resize(std::max(result.size(), source.size()));
      add(result, index, source.read_parts());
    }
    if (!result.empty()) String::put(call_.db, destination, result);
    return result.size();
  }

 private:
  bool negates() const { return combine_ == nullptr; }
  void add(Bytes& result, size_t index, std::span<const View> source) {
    if (index > 0) {
      combine_(result, source);
      return charge_pass(call_, result.size() / 4);
    }
    combine<std::bit_or<char>>(result, source);
    if (call_.context().catalog.has(Feature::kSlowStepsCharged))
      charge_pass(call_, result.size());  // the next may be of the wrong type
    if (negates()) std::ranges::transform(result, result.begin(), std::bit_not<char>());
  }

  Call& call_;
  Args sources_;
  void (*combine_)(Bytes&, std::span<const View>) = nullptr;
};

void bitop(Call& call) {
  const View destination = call.args[2];
  BitOperation operation(call);
  const uint64_t length =
      call.txn().prices().large_jobs ? operation.store_in_parts(destination) : operation.store_whole(destination);
  if (length == 0) {
    delete_key(call, destination);
  } else {
    call.db.notify(keyspace::kString, "set", destination);
  }
  call.reply.integer(static_cast<int64_t>(length));
}

enum class Overflow : uint8_t { kWrap, kSaturate, kFail };
enum class Action : uint8_t { kGet, kSet, kAdd };

struct FieldStep {
  Action action = Action::kGet;
  Field field;
  Overflow overflow = Overflow::kWrap;
  int64_t operand = 0;

  std::optional<Wide> result(int64_t before) const {
    Wide value = action == Action::kAdd ? Wide{before} + operand : operand;
    if (action == Action::kSet && !field.is_signed) value = static_cast<uint64_t>(operand);
    if (overflow == Overflow::kWrap) return field.wrap(value);
    const Wide clamped = std::clamp(value, field.least(), field.most());
    return clamped == value || overflow == Overflow::kSaturate ? std::optional(clamped) : std::nullopt;
  }
};

Field to_field(View type, View offset) {
  constexpr View kBadType =
      "ERR Invalid bitfield type. Use something like i16 u8. Note that u64 is not supported but i64 is.";
  const bool is_signed = type.starts_with('i');
  if (!is_signed && !type.starts_with('u')) refuse(kBadType);
  const int64_t width = to_integer_in(type.substr(1), 1, is_signed ? 64 : 63, kBadType);
  const bool in_fields = offset.starts_with('#');
  const int64_t scale = in_fields ? width : 1;
  const int64_t start = to_integer_in(offset.substr(in_fields ? 1 : 0), 0, kOffsetMax / scale, kBadOffset) * scale;
  return {static_cast<uint64_t>(start), static_cast<int>(width), is_signed};
}

Overflow to_overflow(View argument) {
  if (is_word(argument, "wrap")) return Overflow::kWrap;
  if (is_word(argument, "sat")) return Overflow::kSaturate;
  if (is_word(argument, "fail")) return Overflow::kFail;
  refuse("ERR Invalid OVERFLOW type specified");
}

constexpr size_t kArgumentsPerStep = 3;  // at least
constexpr size_t kStepBytes = 40;

std::vector<FieldStep> parse_field_steps(Args args) {
  std::vector<FieldStep> steps;
  steps.reserve(args.size() / kArgumentsPerStep);
  FieldStep step;
  for (Options options(args, 2); options.more();) {
    if (options.take("overflow", 1)) {
      step.overflow = to_overflow(options.next());
      continue;
    }
    if (options.take("get", 2)) {
      step.action = Action::kGet;
    } else if (options.take("set", 3)) {
      step.action = Action::kSet;
    } else if (options.take("incrby", 3)) {
      step.action = Action::kAdd;
    } else {
      refuse(kSyntaxError);
    }
    const View type = options.next();
    step.field = to_field(type, options.next());
    if (step.action != Action::kGet) step.operand = to_integer(options.next());
    steps.push_back(step);
  }
  return steps;
}

template <bool kMayWrite>
void bitfield(Call& call) {
  const View key = call.args[1];
  call.txn().charge(call.args.size() / 4);
  if (call.context().catalog.has(Feature::kScratchMemoryCharged))
    call.txn().charge_bytes(call.args.size() / kArgumentsPerStep * kStepBytes);
  const std::vector<FieldStep> steps = parse_field_steps(call.args);
  uint64_t written_end = 0;
  for (const FieldStep& step : steps) {
    if (step.action != Action::kGet) written_end = std::max(written_end, step.field.end_byte());
  }
  if (written_end > 0 && !kMayWrite) refuse("ERR BITFIELD_RO only supports the GET subcommand");
  String string(call.db, key);
  OwnEffect effect(call, string.object());
  const bool grew = written_end > 0 && pad(call, string, written_end);
  bool changed = false;

  call.reply.array(steps.size());
  for (const FieldStep& step : steps) {
    const int64_t before = step.field.read(string);
    if (step.action == Action::kGet) {
      call.reply.integer(before);
    } else if (const std::optional<Wide> after = step.result(before);
               told_condition(call, after.has_value(), bytes_of(&step - steps.data())) && after) {
      changed |= step.field.write(string, *after) || grew;
      call.reply.integer(step.action == Action::kSet ? before : static_cast<int64_t>(*after));
    } else {
      call.reply.null();
    }
  }
  if (changed || grew) effect.record();
  if (changed) call.db.notify(keyspace::kString, "setbit", key);
}

constexpr auto kCommands = std::to_array<Command>({
    {"bitcount", bitcount, -2, kRead, kOneKey, "key [start [end [BYTE | BIT]]]", "Counts the bits that are set."},
    {"bitfield", bitfield<true>, -2, kWrite | kGrows, kOneKey,
     "key [GET type offset | SET type offset value | INCRBY type offset increment | OVERFLOW <WRAP | SAT | FAIL> ...]",
     "Reads and changes integers of any width at any bit."},
    {"bitfield_ro", bitfield<false>, -2, kRead | kFast, kOneKey, "key [GET type offset ...]",
     "Reads integers of any width at any bit."},
    {"bitop",
     bitop,
     -4,
     kWrite | kGrows,
     {2, -1, 1},
     "<AND | OR | XOR | NOT> destination key [key ...]",
     "Combines strings bit by bit."},
    {"bitpos", bitpos, -3, kRead, kOneKey, "key bit [start [end [BYTE | BIT]]]", "Finds the first set or clear bit."},
    {"getbit", getbit, 3, kRead | kFast, kOneKey, "key offset", "Gives one bit."},
    {"setbit", setbit, 4, kWrite | kGrows, kOneKey, "key offset value", "Sets one bit, and gives what it was."},
});

}  // namespace

Family bitmap_family() { return {"bitmap", kCommands}; }

}  // namespace lockstep::commands
