// Finds the variables in Lua 5.1 code, by its grammar and its rules of scope.
#pragma once

#include <vector>

#include "common/base/bytes.h"

namespace lockstep::script {

// One place where a variable is declared or used. Fields, keys, strings and comments are no variables.
struct Variable {
  View name;  // points into the code
  bool is_local = false;
  bool names_function = false;  // as `a` does in `function a.b()`, where no other expression may stand
  View field;                   // that is taken from it at once, as `b` is in `a.b`
};

// In the order of the code, which must compile. The unwritten parameters `self` and `arg` pass for globals.
std::vector<Variable> variables_in(View code);

}  // namespace lockstep::script
