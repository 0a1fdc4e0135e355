#include <absl/strings/ascii.h>
#include <fast_float/fast_float.h>

#include <charconv>

#include "node/script/lib/json.h"

namespace lockstep::script {
namespace {

// Each token but the last two is named by a character that can start it.
enum class Token : char {
  kObjectBegin = '{',
  kObjectEnd = '}',
  kArrayBegin = '[',
  kArrayEnd = ']',
  kColon = ':',
  kComma = ',',
  kString = '"',
  kNumber = '0',
  kBoolean = 't',
  kNull = 'n',
  kEnd = '\0',
  kError = '?',
};

View name_of(Token token) {
  switch (token) {
    case Token::kObjectBegin:
      return "T_OBJ_BEGIN";
    case Token::kObjectEnd:
      return "T_OBJ_END";
    case Token::kArrayBegin:
      return "T_ARR_BEGIN";
    case Token::kArrayEnd:
      return "T_ARR_END";
    case Token::kColon:
      return "T_COLON";
    case Token::kComma:
      return "T_COMMA";
    case Token::kString:
      return "T_STRING";
    case Token::kNumber:
      return "T_NUMBER";
    case Token::kBoolean:
      return "T_BOOLEAN";
    case Token::kNull:
      return "T_NULL";
    default:
      return "T_END";
  }
}

// Reading a token that is a value pushes it.
class Decoder {
 public:
  Decoder(lua_State* lua, const JsonOptions& options, View text)
      : lua_(lua), options_(options), text_(text), unescaped_(lua) {}

  void push_document() {
    finish_value(next());
    if (const Token token = next(); token != Token::kEnd) fail("the end", token);
  }

 private:
  char peek(size_t ahead = 0) const { return at_ + ahead < text_.size() ? text_[at_ + ahead] : '\0'; }

  bool take(View word) {
    if (!text_.substr(at_).starts_with(word)) return false;
    at_ += word.size();
    return true;
  }

  Token error(View cause) {
    cause_ = cause;
    token_at_ = at_;
    return Token::kError;
  }

  [[noreturn]] void fail(View expected, Token found) {
    raise(lua_, "Expected {} but found {} at character {}", expected, found == Token::kError ? cause_ : name_of(found),
          token_at_ + 1);
  }

  Token next() {
    charge(6);
    at_ = std::min(text_.find_first_not_of(" \t\n\r", at_), text_.size());
    token_at_ = at_;
    const char first = peek();
    if (first == '\0') return Token::kEnd;
    if (first == '"') return push_string();
    if (View("{}[]:,").find(first) != View::npos) return static_cast<Token>(text_[at_++]);
    if (take("null")) {
      lua_pushlightuserdata(lua_, nullptr);
      return Token::kNull;
    }
    if (take("true") || take("false")) {
      lua_pushboolean(lua_, first == 't' ? 1 : 0);
      return Token::kBoolean;
    }
    return push_number();
  }

  // What C's strtod takes is accepted too, by default: a plus sign, leading zeros, hexadecimal, "inf" and "nan".
  Token push_number() {
    const size_t sign = peek() == '-' ? 1 : 0;
    const bool numeric = sign == 1 || absl::ascii_isdigit(peek());
    const Bytes word =
        absl::AsciiStrToLower({text_.data() + at_ + sign, std::min<size_t>(3, text_.size() - at_ - sign)});
    const bool lax = peek() == '+' || word == "inf" || word == "nan" || word.starts_with("0x") ||
                     (peek(sign) == '0' && absl::ascii_isdigit(peek(sign + 1)));
    if (!numeric && !(lax && options_.decode_invalid != 0)) return error("invalid token");
    if (lax && options_.decode_invalid == 0) return error("invalid number");
    const char* begin = text_.data() + at_;
    const char* end = nullptr;
    double number = 0;
    if (lax) {
      char* stop = nullptr;
      number = std::strtod(begin, &stop);
      end = stop;
    } else {
      end = fast_float::from_chars(begin, text_.data() + text_.size(), number).ptr;
    }
    if (end == begin) return error("invalid number");
    charge(8 + end - begin);
    at_ += end - begin;
    lua_pushnumber(lua_, number);
    return Token::kNumber;
  }

  Token push_string() {
    constexpr View kEscaped = "\"\\/bfnrt";
    constexpr View kSpecial = "\"\\/\b\f\n\r\t";
    unescaped_.clear();
    size_t copied = ++at_;
    while (peek() != '"') {
      if (peek() == '\0') return error("unexpected end of string");
      if (peek() != '\\') {
        ++at_;
        continue;
      }
      charge(8);
      unescaped_.add(text_.substr(copied, at_ - copied));
      if (peek(1) == 'u') {
        if (!take_code_point()) return error("invalid unicode escape code");
      } else {
        const size_t escape = kEscaped.find(peek(1));
        if (escape == View::npos) return error("invalid escape code");
        unescaped_.add(kSpecial[escape]);
        at_ += 2;
      }
      copied = at_;
    }
    const View tail = text_.substr(copied, at_++ - copied);
    const bool plain = unescaped_.view().empty();
    if (!plain) unescaped_.add(tail);
    push(lua_, plain ? tail : unescaped_.view());
    return Token::kString;
  }

  // Of the \uXXXX that is `ahead` bytes on.
  std::optional<uint32_t> code_unit(size_t ahead) const {
    const View escape = text_.substr(std::min(at_ + ahead, text_.size()), 6);
    uint32_t unit = 0;
    if (escape.size() < 6 || !escape.starts_with("\\u")) return std::nullopt;
    if (std::from_chars(escape.begin() + 2, escape.end(), unit, 16).ptr != escape.end()) return std::nullopt;
    return unit;
  }

  bool take_code_point() {
    const std::optional<uint32_t> unit = code_unit(0);
    if (!unit || (*unit & 0xfc00) == 0xdc00) return false;
    uint32_t point = *unit;
    if ((point & 0xfc00) == 0xd800) {
      const uint32_t low = code_unit(6).value_or(0);
      if ((low & 0xfc00) != 0xdc00) return false;
      point = 0x10000 + ((point & 0x3ff) << 10 | (low & 0x3ff));
      at_ += 6;
    }
    at_ += 6;
    constexpr std::array<uint32_t, 4> kLeadBits = {0, 0xc0, 0xe0, 0xf0};
    const int trailing = int{point >= 0x80} + int{point >= 0x800} + int{point >= 0x10000};
    unescaped_.add(static_cast<char>(kLeadBits[trailing] | point >> 6 * trailing));
    for (int left = trailing - 1; left >= 0; --left)
      unescaped_.add(static_cast<char>(0x80 | (point >> 6 * left & 0x3f)));
    return true;
  }

  void finish_value(Token first) {
    if (first == Token::kString || first == Token::kNumber || first == Token::kBoolean || first == Token::kNull) return;
    if (first != Token::kObjectBegin && first != Token::kArrayBegin) fail("value", first);
    if (const int depth = nesting_.enter();
        depth > std::min(options_.decode_depth, JsonOptions::kDepthMax) || lua_checkstack(lua_, 4) == 0) {
      raise(lua_, "Found too many nested data structures ({}) at character {}", depth, at_);
    }
    lua_newtable(lua_);
    first == Token::kObjectBegin ? fill_object() : fill_array();
    nesting_.leave();
  }

  void fill_object() {
    Token token = next();
    if (token == Token::kObjectEnd) return;
    for (;; token = next()) {
      if (token != Token::kString) fail("object key string", token);
      if (token = next(); token != Token::kColon) fail("colon", token);
      finish_value(next());
      lua_rawset(lua_, -3);
      if (token = next(); token == Token::kObjectEnd) return;
      if (token != Token::kComma) fail("comma or object end", token);
    }
  }

  void fill_array() {
    Token token = next();
    if (token == Token::kArrayEnd) return;
    for (int index = 1;; ++index, token = next()) {
      finish_value(token);
      lua_rawseti(lua_, -2, index);
      if (token = next(); token == Token::kArrayEnd) return;
      if (token != Token::kComma) fail("comma or array end", token);
    }
  }

  lua_State* lua_;
  const JsonOptions& options_;
  View text_;
  size_t at_ = 0;
  size_t token_at_ = 0;
  View cause_;  // of an error token
  Buffer unescaped_;
  Nesting nesting_;
};

}  // namespace

void decode_json(lua_State* lua, const JsonOptions& options, View text) {
  if (text.size() >= 2 && (text[0] == '\0' || text[1] == '\0')) {
    raise(lua, "JSON parser does not support UTF-16 or UTF-32");
  }
  charge(text.size() / 2);
  Decoder(lua, options, text).push_document();
}

}  // namespace lockstep::script
