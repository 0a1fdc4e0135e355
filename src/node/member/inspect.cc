#include "node/member/inspect.h"

#include "common/base/logging.h"
#include "common/base/size.h"
#include "node/machine/checkpoint.h"
#include "node/member/directory.h"
#include "node/storage/store/inspect.h"

namespace lockstep::node {
namespace {

void note_damage(const Status& cause, Description& out) {
  out.text += fmt::format("damage: {}\n", message_of(cause));
  out.damaged = true;
}

Status describe_checkpoint(View bytes, Description& out) {
  if (bytes == store::kUnfinished) {
    out.text += "checkpoint: none; the node stopped while fetching a copy, and will go on with that\n";
    return {};
  }
  const Result<machine::Checkpoint> checkpoint = machine::Checkpoint::decode(bytes);
  RETURN_IF_ERROR(checkpoint.status());
  out.text += fmt::format("checkpoint: position {}, at {}\n", checkpoint->position, format_time(checkpoint->time));
  out.text += fmt::format("fingerprint of all writes so far: {:016x}\n", checkpoint->fingerprint);
  return {};
}

void describe_run(size_t number, const std::vector<store::Inspection::TableFacts>& tables, bool each_file,
                  Description& out) {
  const auto counts = [](const store::Inspection::TableFacts& facts) {
    return fmt::format("{} values, {} erasures, {} on disk, {} of index\n", facts.values, facts.erasures,
                       rough_size(facts.file_bytes), rough_size(facts.index_bytes));
  };
  store::Inspection::TableFacts sum;
  for (const auto& table : tables) {
    sum.values += table.values;
    sum.erasures += table.erasures;
    sum.file_bytes += table.file_bytes;
    sum.index_bytes += table.index_bytes;
  }
  out.text += fmt::format("run {}: {} files, {}", number, tables.size(), counts(sum));
  for (const auto& table : tables) {
    if (each_file) out.text += fmt::format("  {}: {}", table.path, counts(table));
    if (!table.damage.ok()) note_damage(table.damage, out);
  }
}

}  // namespace

Result<Description> inspect(io::Disk& disk, View directory, bool each_file) {
  const Result<Directory> found = Directory::examine(disk, directory);
  RETURN_IF_ERROR(found.status());
  const Identity& identity = found->identity;
  Description out{fmt::format("data node of cluster {:016x}\n", identity.cluster)};
  if (identity.tie != 0) out.text += fmt::format("last tie: position {}\n", identity.tie);
  if (found->chosen_after) {
    out.text += fmt::format("this copy has been chosen after the tie at position {}\n", *found->chosen_after);
  } else if (identity.health == Identity::Health::kDisputed) {
    note_damage(failure("the node's copy differs from another's, and no majority says which is right"), out);
  } else if (identity.health != Identity::Health::kSound) {
    note_damage(
        failure("the node has marked its copy as wrong, or has lost the file `node`, and has not yet repaired it"),
        out);
  }

  const Result<store::Inspection> store = store::inspect(disk, fmt::format("{}/store", directory));
  if (absl::IsDataLoss(store.status())) {
    note_damage(store.status(), out);
    return out;
  }
  RETURN_IF_ERROR(store.status());
  RETURN_IF_ERROR(describe_checkpoint(store->checkpoint, out));
  for (size_t index = 0; index < store->runs.size(); ++index)
    describe_run(index + 1, store->runs[index], each_file, out);
  return out;
}

}  // namespace lockstep::node
