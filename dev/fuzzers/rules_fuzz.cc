// Rules that are accepted print as text that means the same, since that text is what other nodes judge a script by.
#include "node/commands/rules.h"

#include "common/base/check.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace lockstep;
  const View text(reinterpret_cast<const char*>(data), size);
  const Result<commands::Rules> rules = commands::Rules::parse(text);
  if (!rules.ok()) return 0;
  const Result<commands::Rules> again = commands::Rules::parse(rules->text());
  CHECK(again.ok() && *again == *rules);
  for (const View name : {"get", "append", "publish", "psubscribe"}) {
    const std::array<View, 3> args{name, text.substr(size / 2), "value"};
    const commands::Command& command = *commands::find_command(name);
    CHECK(rules->forbidden(command, args) == again->forbidden(command, args));
  }
  return 0;
}
