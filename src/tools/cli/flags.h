// A verb's flags. Each is bound to a variable, whose value at that moment is the default. This keeps CLI11, which is
// slow to compile, out of the verbs' files.
#pragma once

#include <concepts>
#include <functional>
#include <limits>
#include <vector>

#include "common/base/status.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
class Option;
}  // namespace CLI

namespace lockstep::cli {

// Stores a result's value, if it has one.
template <typename T>
Status assign(T& variable, Result<T> parsed) {
  if (parsed.ok()) variable = std::move(*parsed);
  return parsed.status();
}

class Flag {
 public:
  explicit Flag(CLI::Option* option = nullptr) : option_(option) {}
  Flag required();
  Flag repeatable();                // each use of it is parsed, not only the last
  Flag shown_as(View placeholder);  // "DIR", in the help
  bool given() const;

 private:
  CLI::Option* option_;
};

// A name is "--like-this", or without dashes for an argument known by its place.
class Flags {
 public:
  explicit Flags(CLI::App& app) : app_(app) {}

  Flag toggle(View name, bool& value, View help);
  Flag text(View name, Bytes& value, View help);
  Flag texts(View name, std::vector<Bytes>& values, View help);  // all the words behind each use of it
  Flag span(View name, Duration& span, View help);
  Flag path(View name, Bytes& value, View help);  // not empty
  Flag size(View name, uint64_t& bytes, View help, uint64_t least = 0);
  Flag real(View name, double& value, View help, double least = 0, double most = std::numeric_limits<double>::max());
  Flag address(View name, Bytes& value, View help);
  Flag addresses(View name, std::vector<Bytes>& values, View help);  // with commas between, and no repeats

  template <std::integral T>
  Flag integer(View name, T& value, View help, std::type_identity_t<T> least = 0,
               std::type_identity_t<T> most = std::numeric_limits<T>::max()) {
    return any_integer(name, help, value, least, most, [&value](Wide parsed) { value = static_cast<T>(parsed); });
  }

  // Its error must not repeat the text, which may be a secret that was put in the wrong place.
  using Parse = std::function<Status(View text)>;
  Flag custom(View name, View placeholder, View shown_default, View help, Parse parse);

 private:
  using Wide = __int128;
  Flag any_integer(View name, View help, Wide value, Wide least, Wide most, std::function<void(Wide)> store);

  CLI::App& app_;
};

}  // namespace lockstep::cli
