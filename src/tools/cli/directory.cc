#include "tools/cli/directory.h"

#include <array>

#include "common/io/files.h"
#include "node/member/identity.h"
#include "tools/transfer/archive.h"

namespace lockstep::cli {
namespace {

struct Sign {
  Use use;
  View sealed_file;
  View description;
};
constexpr std::array kSigns{Sign{Use::kNode, node::Identity::kFileName, "a data node's directory"},
                            Sign{Use::kReplica, "base", "a log replica's directory"},
                            Sign{Use::kBackup, transfer::Contents::kFileName,
                                 "a backup, from which `lockstep restore` makes a node's directory"}};

}  // namespace

Status check_use(io::Disk& disk, View directory, Use wanted) {
  Status refusal;
  for (const Sign& sign : kSigns) {
    if (!io::read_sealed(disk, directory, sign.sealed_file).ok()) continue;
    if (sign.use == wanted) return {};
    refusal = failure("{} is {}", directory, sign.description);
  }
  return refusal;
}

}  // namespace lockstep::cli
