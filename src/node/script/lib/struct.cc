// The `struct` table: numbers and strings in binary layouts, with the sizes of C on a 64-bit little-endian machine.
#include <absl/strings/ascii.h>

#include "common/base/codec.h"
#include "node/script/lib/modules.h"

namespace lockstep::script {
namespace {

struct Field {
  char code;  // as in the format
  size_t bytes;
  size_t alignment;
  bool big_endian;

  bool is_integer() const { return View("bBhHlLTiI").find(code) != View::npos; }
  bool is_real() const { return code == 'f' || code == 'd'; }
  size_t padding_at(size_t offset) const { return (alignment - (offset & (alignment - 1))) & (alignment - 1); }
};

// Walks the format in the first argument.
class Format {
 public:
  explicit Format(lua_State* lua) : lua_(lua), rest_(luaL_checkstring(lua, 1)) { charge(8 * rest_.size()); }

  std::optional<Field> next() {
    while (!rest_.empty()) {
      const char code = rest_.front();
      rest_.remove_prefix(1);
      if (code == '>' || code == '<') {
        big_endian_ = code == '>';
      } else if (code == '!') {
        alignment_ = take_number(8);
        if (!std::has_single_bit(alignment_)) raise(lua_, "alignment {} is not a power of 2", alignment_);
      } else if (code != ' ') {
        const size_t bytes = size_of(code);
        return Field{code, bytes, bytes == 0 || code == 'c' ? 1 : std::min(bytes, alignment_), big_endian_};
      }
    }
    return std::nullopt;
  }

 private:
  size_t take_number(size_t otherwise) {
    if (rest_.empty() || !absl::ascii_isdigit(rest_.front())) return otherwise;
    size_t number = 0;
    for (; !rest_.empty() && absl::ascii_isdigit(rest_.front()); rest_.remove_prefix(1)) {
      number = number * 10 + rest_.front() - '0';
      if (number > INT32_MAX) raise(lua_, "integral size overflow");
    }
    return number;
  }

  size_t size_of(char code) {
    constexpr View kFixedCodes = "sxbBhHflLTd";
    constexpr std::array<size_t, kFixedCodes.size()> kFixedBytes = {0, 1, 1, 1, 2, 2, 4, 8, 8, 8, 8};
    if (const size_t fixed = kFixedCodes.find(code); fixed != View::npos) return kFixedBytes[fixed];
    if (code == 'c') return take_number(1);
    if (code != 'i' && code != 'I') luaL_argerror(lua_, 1, fmt::format("invalid format option '{}'", code).c_str());
    const size_t bytes = take_number(4);
    if (bytes > 32) raise(lua_, "integral size {} is larger than limit of 32", bytes);
    return bytes;
  }

  lua_State* lua_;
  View rest_;
  bool big_endian_ = false;
  size_t alignment_ = 1;
};

uint64_t to_bits(const Field& field, double number) {
  if (field.code == 'f') return std::bit_cast<uint32_t>(static_cast<float>(number));
  if (field.code == 'd') return std::bit_cast<uint64_t>(number);
  return number >= 0x1p63 && number < 0x1p64 ? static_cast<uint64_t>(number) : truncated(number);
}

double from_bits(const Field& field, uint64_t bits) {
  if (field.code == 'f') return std::bit_cast<float>(static_cast<uint32_t>(bits));
  if (field.code == 'd') return std::bit_cast<double>(bits);
  if (absl::ascii_isupper(field.code) || field.bytes == 0) return static_cast<double>(bits);
  const size_t unused = 64 - 8 * std::min<size_t>(field.bytes, 8);
  return static_cast<double>(static_cast<int64_t>(bits << unused) >> unused);
}

void pack_string(lua_State* lua, const Field& field, int argument, Buffer& out) {
  const View text = check_string(lua, argument);
  luaL_argcheck(lua, text.size() >= field.bytes, argument + 1, "string too short");
  out.add(field.bytes == 0 ? text : text.substr(0, field.bytes));
  if (field.code == 's') out.add('\0');
}

int pack(lua_State* lua) {
  Format format(lua);
  Buffer out(lua);
  int argument = 2;
  lua_pushnil(lua);  // so that an error names a missing argument as Redis does
  while (const std::optional<Field> field = format.next()) {
    const size_t zeros = field->padding_at(out.view().size()) + (field->code == 'x' ? 1 : 0);
    std::fill_n(out.extend(zeros), zeros, '\0');
    if (field->is_integer() || field->is_real()) {
      uint64_t bits = to_bits(*field, luaL_checknumber(lua, argument++));
      const std::span<char> bytes(out.extend(field->bytes), field->bytes);
      for (char& byte : bytes) byte = static_cast<char>(std::exchange(bits, bits >> 8));
      if (field->big_endian) std::ranges::reverse(bytes);
    } else if (field->code != 'x') {
      pack_string(lua, *field, argument++, out);
    }
  }
  push(lua, out.view());
  return 1;
}

// Pushes the value of a field at the start of `data`, and returns its size.
size_t unpack_field(lua_State* lua, const Field& field, View data) {
  size_t bytes = field.bytes;
  if (field.code == 's') {
    bytes = data.find('\0');
    charge(std::min(bytes, data.size()) / 32);
    if (bytes == View::npos) raise(lua, "unfinished string in data");
    push(lua, data.substr(0, bytes));
    return bytes + 1;
  }
  if (field.code == 'c' && bytes == 0) {
    if (lua_gettop(lua) == 2 || lua_isnumber(lua, -1) == 0) raise(lua, "format 'c0' needs a previous size");
    bytes = truncated(lua_tonumber(lua, -1));
    lua_pop(lua, 1);
    luaL_argcheck(lua, bytes <= data.size(), 2, "data string too short");
  }
  if (field.code == 'c') {
    push(lua, data.substr(0, bytes));
  } else if (field.code != 'x') {
    uint64_t bits = 0;
    for (size_t i = 0; i < bytes; ++i)
      bits = bits << 8 | static_cast<uint8_t>(data[field.big_endian ? i : bytes - 1 - i]);
    lua_pushnumber(lua, from_bits(field, bits));
  }
  return bytes;
}

int unpack(lua_State* lua) {
  Format format(lua);
  const View data = check_string(lua, 2);
  size_t offset = luaL_optinteger(lua, 3, 1);
  luaL_argcheck(lua, offset > 0, 3, "offset must be 1 or greater");
  --offset;
  lua_settop(lua, 2);
  while (const std::optional<Field> field = format.next()) {
    offset += field->padding_at(offset);
    luaL_argcheck(lua, field->bytes <= data.size() && offset <= data.size() - field->bytes, 2, "data string too short");
    luaL_checkstack(lua, 2, "too many results");
    offset += unpack_field(lua, *field, data.substr(offset));
  }
  lua_pushinteger(lua, static_cast<lua_Integer>(offset + 1));
  return lua_gettop(lua) - 2;
}

int size(lua_State* lua) {
  Format format(lua);
  size_t offset = 0;
  while (const std::optional<Field> field = format.next()) {
    luaL_argcheck(lua, field->code != 's', 1, "option 's' has no fixed size");
    luaL_argcheck(lua, field->code != 'c' || field->bytes != 0, 1, "option 'c0' has no fixed size");
    offset += field->padding_at(offset) + field->bytes;
  }
  lua_pushinteger(lua, static_cast<lua_Integer>(offset));
  return 1;
}

}  // namespace

void open_struct(lua_State* lua) {
  lua_createtable(lua, 0, 4);
  set_functions(lua, {{"pack", pack}, {"unpack", unpack}, {"size", size}});
  lua_setglobal(lua, "struct");
}

}  // namespace lockstep::script
