#include "node/script/variables.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <utility>

namespace lockstep::script {
namespace {

constexpr int kDepthMax = 400;  // Lua itself stops at 200

bool is_in_name(char byte) { return absl::ascii_isalnum(byte) || byte == '_'; }
bool is_in_digits(char byte) { return absl::ascii_isdigit(byte) || byte == '.'; }

size_t end_of_run(View code, size_t from, bool (*belongs)(char)) {
  return std::ranges::find_if_not(code.substr(from), belongs) - code.begin();
}

bool is_name(View token) { return !token.empty() && is_in_name(token[0]) && !absl::ascii_isdigit(token[0]); }
bool is_number(View code) { return absl::ascii_isdigit(code[code[0] == '.' && code.size() > 1 ? 1 : 0]); }

// Where Lua looks for an optional character, it takes a zero byte for it too.
size_t past_one_of(View characters, View code, size_t at) {
  return at < code.size() && (code[at] == 0 || characters.find(code[at]) != View::npos) ? at + 1 : at;
}

// Of the long string that begins there, or 0.
size_t long_string_length(View code) {
  const size_t second = code.find_first_not_of('=', 1);
  if (!code.starts_with('[') || second == View::npos || code[second] != '[') return 0;
  const size_t close = code.find("]" + Bytes(second - 1, '=') + "]", second);
  return close == View::npos ? code.size() : close + second + 1;
}

size_t token_length(View code) {
  if (code.starts_with("--")) {
    const size_t length = long_string_length(code.substr(2));
    return length > 0 ? 2 + length : std::min(code.find_first_of("\r\n"), code.size());
  }
  if (code[0] == '"' || code[0] == '\'') {
    size_t end = 1;
    while (end < code.size() && code[end] != code[0]) end += code[end] == '\\' ? 2 : 1;
    return std::min(end + 1, code.size());
  }
  for (const View sign : {"==", "~=", "<=", ">="}) {
    if (code.starts_with(sign)) return sign.size();
  }
  if (is_number(code)) {
    const size_t digits = end_of_run(code, 0, is_in_digits);
    const size_t exponent = past_one_of("Ee", code, digits);
    return end_of_run(code, exponent > digits ? past_one_of("+-", code, exponent) : digits, is_in_name);
  }
  if (code[0] == '.') return past_one_of(".", code, past_one_of(".", code, 1));
  if (is_in_name(code[0])) return end_of_run(code, 0, is_in_name);
  return std::max<size_t>(long_string_length(code), 1);
}

// Takes the first token off the code. It is empty at the end.
View take_token(View& code) {
  while (!code.empty()) {
    const View token = code.substr(0, token_length(code));
    code.remove_prefix(token.size());
    if (token[0] == '.' && !is_number(token)) return View("...").substr(0, token.size());
    if (!absl::ascii_isspace(token[0]) && !token.starts_with("--")) return token;
  }
  return code;
}

// Precedence does not bear on scope, so an expression is read as a flat row of operands.
class Parser {
 public:
  explicit Parser(View code) : rest_(code), token_(take_token(rest_)) {}

  std::vector<Variable> run() && {
    statements();
    std::erase_if(found_, [](const Variable& one) { return !is_name(one.name); });  // in code that does not compile
    return std::move(found_);
  }

 private:
  // The locals that are declared during its life end with it. It also bounds the recursion.
  class Scope {
   public:
    explicit Scope(Parser& parser) : parser_(parser), outer_locals_(parser.locals_.size()) {
      if (++parser.depth_ > kDepthMax) parser.rest_ = parser.token_ = {};
    }
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope() {
      --parser_.depth_;
      for (auto& locals = parser_.locals_; locals.size() > outer_locals_; locals.pop_back())
        --parser_.declarations_[locals.back()];
    }

   private:
    Parser& parser_;
    size_t outer_locals_;
  };

  View take() { return std::exchange(token_, take_token(rest_)); }
  View peek() const {
    View rest = rest_;
    return take_token(rest);
  }
  bool at(std::initializer_list<View> tokens) const { return std::ranges::find(tokens, token_) != tokens.end(); }
  bool accept(std::initializer_list<View> tokens) { return at(tokens) && !take().empty(); }
  bool at_end_of_block() const { return at({"", "end", "else", "elseif", "until"}); }
  bool at_string() const {
    return token_.starts_with('"') || token_.starts_with('\'') || long_string_length(token_) > 0;
  }

  std::vector<View> new_names() {
    std::vector<View> names;
    do {
      if (at({"", ")", "..."})) break;
      found_.push_back({.name = names.emplace_back(take()), .is_local = true});
    } while (accept({","}));
    return names;
  }

  void declare(const std::vector<View>& names) {
    for (const View name : names) ++declarations_[locals_.emplace_back(name)];
  }

  Variable& variable() {
    const View name = take();
    if (token_ == ".") return found_.emplace_back(Variable{name, is_declared(name), false, peek()});
    return found_.emplace_back(Variable{name, is_declared(name)});
  }

  bool is_declared(View name) const {
    const auto found = declarations_.find(name);
    return found != declarations_.end() && found->second > 0;
  }

  void statements() {
    while (!at_end_of_block()) statement();
  }

  void block(const std::vector<View>& names = {}) {
    const Scope scope(*this);
    declare(names);
    statements();
  }

  void statement() {
    if (accept({";", "break"})) return;
    if (accept({"local"})) return local();
    if (accept({"function"})) {
      variable().names_function = true;
      while (accept({".", ":"})) take();
      function_body();
    } else if (accept({"repeat"})) {
      const Scope scope(*this);  // its condition sees its locals
      statements();
      accept({"until"});
      expression();
    } else if (accept({"return"})) {
      if (!at_end_of_block() && token_ != ";") expressions();
    } else if (at({"for", "while", "if", "do"})) {
      compound();
    } else {
      expressions();
      if (accept({"="})) expressions();
    }
  }

  void local() {
    const bool is_function = accept({"function"});
    const std::vector<View> names = new_names();
    if (accept({"="})) expressions();
    declare(names);
    if (is_function) function_body();
  }

  void compound() {
    const std::vector<View> names = accept({"for"}) ? new_names() : std::vector<View>();
    do {
      if (accept({"=", "in", "while", "if", "elseif"})) expressions();
      accept({"do", "then", "else"});
      block(names);
    } while (at({"elseif", "else"}));
    accept({"end"});
  }

  void function_body() {
    accept({"("});
    const std::vector<View> parameters = new_names();
    accept({"..."});
    accept({")"});
    block(parameters);
    accept({"end"});
  }

  void expressions() {
    do expression();
    while (accept({","}));
  }

  void expression() {
    const Scope scope(*this);
    do {
      while (accept({"not", "-", "#"})) continue;
      operand();
    } while (accept({"+", "-", "*", "/", "%", "^", "..", "==", "~=", "<", "<=", ">", ">=", "and", "or"}));
  }

  void operand() {
    if (accept({"function"})) return function_body();
    if (token_ == "{") return table();
    if (token_ != "(" && (!is_name(token_) || at({"nil", "true", "false"}))) return void(take());
    if (is_name(token_)) variable();
    while (suffix()) continue;
  }

  // An expression in parentheses is read as arguments are.
  bool suffix() {
    if (accept({".", ":"}) || at_string()) {
      take();
    } else if (accept({"(", "["})) {
      if (token_ != ")") expressions();
      accept({")", "]"});
    } else if (token_ == "{") {
      table();
    } else {
      return false;
    }
    return true;
  }

  void table() {
    for (take(); !at({"", "}"}); accept({",", ";"})) {
      if (accept({"["})) {
        expression();
        accept({"]"});
      } else if (peek() == "=") {
        take();
      }
      accept({"="});
      expression();
    }
    take();
  }

  View rest_;
  View token_;
  int depth_ = 0;
  std::vector<View> locals_;                     // that are in scope, innermost last
  absl::flat_hash_map<View, int> declarations_;  // how many of those have each name
  std::vector<Variable> found_;
};

}  // namespace

std::vector<Variable> variables_in(View code) { return Parser(code).run(); }

}  // namespace lockstep::script
