#include "node/resp/reply_parser.h"

#include <charconv>

namespace lockstep::resp {
namespace {

constexpr int kDepthMax = 128;
constexpr int64_t kLengthMax = int64_t{1} << 32;

bool to_integer(View digits, int64_t& value) {
  const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), value);
  return error == std::errc() && end == digits.data() + digits.size();
}

Parse scalar(Type type, Token& token) {
  token.type = type;
  return Parse::kDone;
}

Parse aggregate(Type type, Token& token) {
  if (!to_integer(token.text, token.number) || token.number < -1 || token.number > kLengthMax) return Parse::kMalformed;
  token = token.number < 0 ? Token{} : Token{type, {}, token.number};
  return Parse::kDone;
}

Parse string(Type type, View& rest, Token& token) {
  const Parse head = aggregate(type, token);
  if (head != Parse::kDone || token.type == Type::kNull) return head;
  const auto size = static_cast<size_t>(token.number);
  if (rest.size() < size + 2) return Parse::kIncomplete;
  if (rest[size] != '\r' || rest[size + 1] != '\n') return Parse::kMalformed;
  token = {type, rest.substr(0, size), 0};
  rest.remove_prefix(size + 2);
  return Parse::kDone;
}

// `token.text` is the first line without its type, and `rest` what follows that line.
Parse interpret(char type, View& rest, Token& token) {
  switch (type) {
    case '+':
      return scalar(Type::kStatus, token);
    case '-':
      return scalar(Type::kError, token);
    case ':':
      return to_integer(token.text, token.number) ? scalar(Type::kInteger, token) : Parse::kMalformed;
    case '_':
      return scalar(Type::kNull, token);
    case ',':
      return scalar(Type::kReal, token);
    case '(':
      return scalar(Type::kBigNumber, token);
    case '#':
      token.number = token.text == "t" ? 1 : 0;
      return scalar(Type::kBoolean, token);
    case '$':
      return string(Type::kBulk, rest, token);
    case '=':
      return string(Type::kVerbatim, rest, token);
    case '!':
      return string(Type::kError, rest, token);
    case '*':
      return aggregate(Type::kArray, token);
    case '~':
      return aggregate(Type::kSet, token);
    case '>':
      return aggregate(Type::kPush, token);
    case '%':
      return aggregate(Type::kMap, token);
    default:
      return Parse::kMalformed;
  }
}

Parse parse_nested(View& input, Value& value, int depth) {
  if (depth > kDepthMax) return Parse::kMalformed;
  value.items.clear();
  Parse result = next_token(input, value);
  for (int64_t i = 0; result == Parse::kDone && i < value.children(); ++i) {
    result = parse_nested(input, value.items.emplace_back(), depth + 1);
  }
  return result;
}

void describe_into(const Value& value, Bytes& out) {
  if (value.type >= Type::kArray) {
    const bool map = value.type == Type::kMap;
    out += map ? "{" : value.type == Type::kPush ? ">[" : "[";
    for (size_t i = 0; i < value.items.size(); ++i) {
      if (i > 0) out += map && i % 2 == 1 ? ": " : ", ";
      describe_into(value.items[i], out);
    }
    out += map ? "}" : "]";
  } else if (value.type == Type::kBulk || value.type == Type::kVerbatim) {
    out.append("\"").append(value.text).append("\"");
  } else if (value.type == Type::kNull) {
    out += "nil";
  } else if (value.type == Type::kBoolean) {
    out += value.number != 0 ? "true" : "false";
  } else {
    out.append(value.type == Type::kError ? "-" : "").append(value.text);
  }
}

}  // namespace

void encode_request(Args args, Bytes& out) {
  Reply request(out, Protocol::kResp2);
  request.array(args.size());
  for (const View arg : args) request.bulk(arg);
}

Parse next_token(View& input, Token& token) {
  const size_t end = input.find('\r');
  if (end == View::npos || end + 1 == input.size()) return Parse::kIncomplete;
  if (end == 0 || input[end + 1] != '\n') return Parse::kMalformed;
  token = {Type::kNull, input.substr(1, end - 1), 0};
  View rest = input.substr(end + 2);
  const Parse result = interpret(input.front(), rest, token);
  if (result == Parse::kDone) input = rest;
  return result;
}

bool ReplyParser::feed(View bytes, Visitor<void(View reply)> visit) {
  const bool buffered = !partial_.empty();
  if (buffered) bytes = partial_.append(bytes);
  View rest = bytes.substr(scanned_);
  Token token;
  Parse result = Parse::kDone;
  while ((result = next_token(rest, token)) == Parse::kDone) {
    missing_ += token.children() - 1;
    if (missing_ > kLengthMax) return false;
    if (missing_ > 0) continue;
    visit(bytes.substr(0, bytes.size() - rest.size()));
    bytes = rest;
    missing_ = 1;
  }
  scanned_ = bytes.size() - rest.size();
  if (buffered) {
    partial_.erase(0, partial_.size() - bytes.size());
  } else {
    partial_.assign(bytes);
  }
  return result != Parse::kMalformed;
}

Parse parse_value(View& input, Value& value) {
  View rest = input;
  const Parse result = parse_nested(rest, value, 0);
  if (result == Parse::kDone) input = rest;
  return result;
}

Bytes describe(View reply) {
  Value value;
  if (parse_value(reply, value) != Parse::kDone) return "(not a whole reply)";
  Bytes out;
  describe_into(value, out);
  return out;
}

}  // namespace lockstep::resp
