// The outcome of a search of a model's states.
#pragma once

#include <string>
#include <vector>

namespace lockstep::models {

struct Finding {
  size_t states = 0;
  std::vector<std::string> counterexample;  // a shortest one, or empty if the rule holds
};

}  // namespace lockstep::models
