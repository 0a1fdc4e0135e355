// The file wants the parts of a stream in another order than its tree has them, so several cursors pass through the
// tree.
#include "node/rdb/stored_stream.h"

#include "node/rdb/values.h"
#include "node/storage/tree/whole.h"

namespace lockstep::rdb {
namespace {

using streams::ItemKey;
using streams::Part;
using streams::Section;

// The items that come before a stream's entries.
class GroupItems {
 public:
  GroupItems(tree::Cursor cursor, uint64_t count, Visitor<Status()> go_on)
      : cursor_(std::move(cursor)), left_(count), go_on_(go_on) {}

  // Visits the rest of each that starts with `prefix`, which must be past that of the last call.
  Status each(const ItemKey& prefix, Visitor<Status(Decoder& rest)> visit) {
    for (; left_ > 0; --left_, cursor_.advance()) {
      const Result<std::optional<View>> next = cursor_.peek();
      RETURN_IF_ERROR(next.status());
      if (!*next) break;
      if (const View item = **next; item.starts_with(prefix.view())) {
        Decoder rest(item.substr(prefix.view().size()));
        RETURN_IF_ERROR(visit(rest));
      } else if (item > prefix.view()) {
        break;
      }
      RETURN_IF_ERROR(go_on_());
    }
    return {};
  }

 private:
  tree::Cursor cursor_;
  uint64_t left_;
  Visitor<Status()> go_on_;
};

Status write_groups(GroupItems groups, Writer& writer) {
  GroupItems consumers = groups;
  GroupItems pending = groups;
  return groups.each(ItemKey(Section::kGroup), [&](Decoder& group) {
    const Bytes name = streams::read_name(group);
    const ItemKey inside = ItemKey(Section::kInGroup).with(name);
    writer.begin_group(name, group.fixed<streams::Progress>());
    RETURN_IF_ERROR(pending.each(inside.with(Part::kPending), [&](Decoder& in) {
      const streams::Id id = streams::read_id(in);
      writer.pending(streams::read_pending(id, in));
      return Status();
    }));
    writer.begin_consumers();
    RETURN_IF_ERROR(consumers.each(inside.with(Part::kConsumer), [&](Decoder& in) {
      const Consumer consumer{streams::read_name(in), in.fixed<streams::Activity>()};
      writer.begin_consumer(consumer);
      RETURN_IF_ERROR(pending.each(inside.with(Part::kOwned).with(consumer.name), [&](Decoder& id) {
        writer.owned(streams::read_id(id));
        return Status();
      }));
      writer.end_consumer();
      return Status();
    }));
    writer.end_group();
    return Status();
  });
}

}  // namespace

Status write_stored_stream(const store::Snapshot& snapshot, store::Space pages, View body, Writer& writer,
                           Visitor<Status()> go_on) {
  const View root = body.substr(sizeof(streams::Totals));
  uint64_t group_items = 0;
  Status status;
  RETURN_IF_ERROR(tree::walk(snapshot, pages, root, [&](View item) {
    Decoder in(item);
    if (in.fixed<Section>() == Section::kEntry) return send_entry({streams::read_id(in), in.rest()}, writer);
    ++group_items;
    status.Update(go_on());
  }));
  RETURN_IF_ERROR(status);
  writer.totals(load<streams::Totals>(body.data()));
  return group_items == 0 ? Status() : write_groups({{snapshot, pages, root}, group_items, go_on}, writer);
}

}  // namespace lockstep::rdb
