// docs/reference/commands.md is made from the command table. With UPDATE_DOCS=1 set, this test rewrites it.
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <fstream>
#include <map>
#include <sstream>

#include "node/commands/command.h"

namespace lockstep::commands {
namespace {

constexpr View kIntroduction = R"(# Commands

Lockstep has Redis 7.2's commands, with their replies and errors; [differences.md](differences.md) lists the exceptions.
This page is made from the command table: `UPDATE_DOCS=1 commands_test` rewrites it.

| kind | where it runs |
| --- | --- |
| read | On the node's own copy. |
| write | On every node, at its place in the log. It is answered once a majority of replicas has saved it. |
| local | On the node or connection alone. |
)";

Bytes row_of(const Command& command) {
  Bytes usage = absl::AsciiStrToUpper(absl::StrReplaceAll(to_absl(command.name), {{"|", " "}}));
  if (!command.syntax.empty()) usage += " " + absl::StrReplaceAll(to_absl(command.syntax), {{"|", "\\|"}});
  Bytes kind = "local";
  if (command.has(kRead)) kind = "read";
  if (command.has(kWrite)) kind = "write";
  if (command.has(kBlocking)) kind += ", blocking";
  if (command.has(kAdmin)) kind += ", admin";
  return fmt::format("| `{}` | {} | {} |\n", usage, kind, command.summary);
}

Bytes reference() {
  std::map<View, std::map<View, Bytes>> groups;
  for (const Family& family : families()) {
    for (const Command& command : family.commands) groups[family.group][command.name] = row_of(command);
  }
  Bytes page(kIntroduction);
  for (const auto& [group, rows] : groups) {
    page += fmt::format("\n## {}\n\n| command | kind | summary |\n| --- | --- | --- |\n", group);
    for (const auto& [name, row] : rows) page += row;
  }
  return page;
}

TEST(Reference, IsCurrent) {
  const char* path = LOCKSTEP_SOURCE_DIR "/docs/reference/commands.md";
  if (std::getenv("UPDATE_DOCS") != nullptr) std::ofstream(path) << reference();  // NOLINT(concurrency-mt-unsafe)
  std::ostringstream page;
  page << std::ifstream(path).rdbuf();
  EXPECT_TRUE(page.str() == reference())
      << "docs/reference/commands.md is out of date: run this test with UPDATE_DOCS=1";
}

}  // namespace
}  // namespace lockstep::commands
