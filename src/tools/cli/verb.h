// A subcommand. Each lives in a file of its own, which ends with its registration:
//
//   const Registration<Init> kInit({.name = "init", .summary = "Form a new cluster.", .example = "lockstep init ..."});
#pragma once

#include "tools/cli/flags.h"

namespace lockstep::cli {

// Flags that are each well formed, but can never work together. The exit status is 2, so that nothing restarts it.
template <typename... Args>
Status misuse(fmt::format_string<Args...> format, Args&&... args) {
  Status status = failure(format, std::forward<Args>(args)...);
  status.SetPayload("misuse", {});
  return status;
}
inline bool is_misuse(const Status& status) { return status.GetPayload("misuse").has_value(); }

class Verb {
 public:
  virtual ~Verb() = default;
  virtual void declare(Flags& flags) = 0;  // called for every verb at every start, so it does nothing else
  virtual Result<int> run() = 0;           // the exit status, or a refusal: that is printed, and the status is 1
};

struct About {
  View name;  // "bench load" is listed under "bench", which needs a registration too, and is then not run itself
  View summary;
  View example;  // whole command lines
};

struct Registered {
  About about;
  std::unique_ptr<Verb> (*make)();
};
std::vector<Registered>& registered_verbs();

template <typename V>
struct Registration {
  explicit Registration(const About& about) noexcept {
    registered_verbs().push_back({about, []() -> std::unique_ptr<Verb> { return std::make_unique<V>(); }});
  }
};

// For a name that only gathers others.
class Group final : public Verb {
 public:
  void declare(Flags& /*flags*/) override {}
  Result<int> run() override { return 0; }
};

}  // namespace lockstep::cli
