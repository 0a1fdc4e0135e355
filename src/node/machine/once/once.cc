#include "node/machine/once/once.h"

namespace lockstep::machine {
namespace {

using keyspace::Context;
using keyspace::kOnceSpace;
using keyspace::Share;
using keyspace::Space;

constexpr uint64_t kShelfSpaceBytesMax = 4 * kGiB;
constexpr uint64_t kOldRepliesBytesMax = 16 * kGiB;
constexpr size_t kConvertedPerSweep = 32;
constexpr size_t kPurgedPerSweep = 128;
constexpr Space kLastSpaceToConvert = UINT32_MAX - 1024;  // a sweep must not run out of spaces, as it cannot be refused

constexpr View kNoRoomError =
    "OOM ONCE ids have used up their share of the cluster's capacity: use an id that has been used before, or raise "
    "--disk and --memory on every node";

void keep_to(Share share, Context& context) {
  if (!context.exceeds(context.catalog.since2.once.ids, share)) return;
  context.lacked = true;
  refuse(kNoRoomError);
}

// Once the share for new ids is used up, each user may still make a few, so that no one of them shuts out the others.
// They come out of the room that is kept for known ids to grow, of which one user can take about a twentieth, and
// all together half.
class Reserve {
 public:
  static bool is_needed(const std::optional<Once::User>& user, Context& context) {
    return user && context.catalog.has(Feature::kOnceReserve) &&
           context.exceeds(context.catalog.since2.once.ids, Share::kNewOnceIds);
  }

  Reserve(const Once::User& user, Context& context)
      : ids_max_(ids_max_in(context)),
        count_(context.txn.find(context.catalog.since2.once.ids, fmt::format("reserve:{:016x}", user.name))) {}

  bool has_room() const { return taken() < ids_max_; }
  void take() { count_.assign(serialize(taken() + 1)); }

 private:
  static constexpr uint64_t kIdsPerReservedId = 64;

  static uint64_t ids_max_in(Context& context) {
    const cache::SpaceSize size = context.txn.size(context.catalog.since2.once.ids);
    const keyspace::Capacity share = context.catalog.capacity.share(Share::kOnceIds);
    const keyspace::Capacity room{share.stored_bytes / 8 * 7, share.index_bytes / 8 * 7};
    return room.holds(size) ? size.records / kIdsPerReservedId : 0;
  }

  uint64_t taken() const { return deserialize<uint64_t>(count_.value()).value_or(0); }

  uint64_t ids_max_;
  cache::Record count_;
};

bool is_small(View reply) { return KeptReply::decode(reply).resp2.size() <= OnceLedger::kSmallReplyBytesMax; }

// A record holds the replies of neighbouring numbers of one id, each behind its number. Names come round again once
// the window has passed, so a busy id writes over its own old replies and not those of others.
class Shelf {
 public:
  static Shelf small(Context& context) { return {context, context.catalog.since2.once.small_replies, 16}; }
  static Shelf large(Context& context) { return {context, context.catalog.since2.once.large_replies, 1}; }

  View find(const OnceName& id, uint64_t number) const {
    for (const Space space : {spaces_.newer, spaces_.older}) {
      if (space == 0) continue;
      for (Decoder in(context_.txn.find(space, name_of(id, number)).value()); !in.empty();) {
        const uint64_t found = in.varint();
        const View reply = in.string();
        if (found == number) return reply;
      }
    }
    return {};
  }

  void fetch(const OnceName& id, uint64_t number) const {
    if (spaces_.newer != 0) context_.txn.find(spaces_.newer, name_of(id, number));
  }

  void put(const OnceName& id, uint64_t number, View reply) {
    cache::Txn& txn = context_.txn;
    keyspace::Capacity room = context_.catalog.capacity.share(Share::kOnceShelfSpace);
    room.stored_bytes = std::min(room.stored_bytes, kShelfSpaceBytesMax);
    if (reply.size() > room.stored_bytes) return;
    const cache::SpaceSize size = txn.size(spaces_.newer);
    if (spaces_.newer == 0 || !room.holds({size.records + 1, size.bytes + reply.size()})) {
      if (spaces_.older != 0) txn.drop(spaces_.older);
      keyspace::assign(txn, spaces_, {.newer = context_.catalog.new_space(txn), .older = spaces_.newer});
    }
    Bytes entry;
    Encoder(entry).varint(number).string(reply);
    cache::Record record = txn.find(spaces_.newer, name_of(id, number));
    if (record.exists() && Decoder(record.value()).varint() / numbers_per_record_ == number / numbers_per_record_) {
      record.splice(record.value().size(), 0, entry);
    } else {
      record.assign(entry);
    }
  }

 private:
  Shelf(Context& context, keyspace::OnceSpaces::Shelf& spaces, uint64_t numbers_per_record)
      : context_(context), spaces_(spaces), numbers_per_record_(numbers_per_record) {}

  Bytes name_of(const OnceName& id, uint64_t number) const {
    Bytes name;
    Encoder(name).fixed(id).varint(number / numbers_per_record_ % (kOnceWindow / numbers_per_record_ + 1));
    return name;
  }

  Context& context_;
  keyspace::OnceSpaces::Shelf& spaces_;
  uint64_t numbers_per_record_;
};

cache::Record id_record(Context& context, const OnceName& name) {
  Space& ids = context.catalog.since2.once.ids;
  if (ids == 0) keyspace::assign(context.txn, ids, context.catalog.new_space(context.txn));
  return context.txn.find(ids, bytes_of(name));
}

// An empty reply is forgotten at once.
void note_run(Context& context, const OnceName& name, OnceId& id, uint64_t number, View reply) {
  const uint64_t previous = id.highest();
  id.mark_run(number);
  if (number > previous) {
    if (!id.latest_reply.empty() && id.in_window(previous)) Shelf::small(context).put(name, previous, id.latest_reply);
    id.latest_reply = is_small(reply) ? reply : View();
    if (!id.latest_reply.empty()) return;
  }
  if (reply.empty() || !id.in_window(number)) return;
  (is_small(reply) ? Shelf::small(context) : Shelf::large(context)).put(name, number, reply);
}

// Of its replies only the latest is taken over.
void convert(Context& context, View record_name, const OnceName& name) {
  OldOnceLedger old(context.txn, record_name);
  cache::Record record = id_record(context, name);
  const std::vector<uint64_t> numbers = old.numbers_run();
  if (numbers.empty()) return;
  const uint32_t purges = context.catalog.purge.count;
  OnceId id(record.value(), purges);
  note_run(context, name, id, numbers.back(), purges == 0 ? old.find(numbers.back()).value_or(View()) : View());
  for (const uint64_t number : numbers) id.mark_run(number);
  record.assign(id.encode());
  old.erase();
}

bool is_reply_to(const KeptReply& reply, const Request& request) {
  return std::visit(Cases{[&](uint64_t fingerprint) { return fingerprint == fingerprint_of(request); },
                          [&](const StrongHash& hash) { return hash == strong_hash_of(request); }},
                    reply.request);
}

}  // namespace

uint64_t fingerprint_of(const Request& request) {
  uint64_t sum = request.database * 2 + (request.transaction ? 1 : 0);
  for (const Step& step : request.steps) {
    sum = hash64(step.command->name, sum + step.args.size());
    for (const View arg : step.args.subspan(1)) sum = hash64(arg, sum);
  }
  return sum;
}

StrongHash strong_hash_of(const Request& request) {
  StrongHasher hasher;
  hasher.add(request.database * 2 + (request.transaction ? 1 : 0));
  for (const Step& step : request.steps) {
    hasher.add(step.args.size()).add(step.command->name);
    for (const View arg : step.args.subspan(1)) hasher.add(arg);
  }
  return hasher.finish();
}

void give_kept_reply(View kept, const Request& request, resp::Reply& reply) {
  const KeptReply first = KeptReply::decode(kept);
  if (kept.empty()) {
    reply.error("STALESEQ this number is too old, or its reply was too large or is now purged; it was not run again");
  } else if (!is_reply_to(first, request)) {
    reply.error(OnceLedger::kReusedError);
  } else {
    reply.raw(first.resp2, first.resp3);
  }
}

OnceLedger::OnceLedger(Context& context, const Request& request, const Once& once)
    : context_(context), sequence_(once.sequence), user_(once.user), request_(request), name_(once_name(once.client)) {
  const bool current = context.catalog.has(Feature::kCompactOnceRecords);
  if (!current || context.txn.size(kOnceSpace).records > 0) {
    old_.emplace(context.txn, OldOnceLedger::record_name(once.client));
  }
  if (!current) return;
  if (context.catalog.has(Feature::kStrongOnceHashes)) identity_ = StrongHasher().add(once.client).finish();
  open_record();
  // Most likely the number before this one is the latest, and its reply will move to the shelf.
  if (context.txn.cold() && sequence_ > 1) Shelf::small(context).fetch(name_, sequence_ - 1);
}

// Records of ids are never removed, so an id always comes to the same one.
void OnceLedger::open_record() {
  for (;;) {
    record_ = id_record(context_, name_);
    id_ = OnceId(record_->value(), context_.catalog.purge.count);
    if (!identity_ || id_.identity.value_or(*identity_) == *identity_) return;
    name_ = next_once_name(name_, *identity_);
  }
}

std::optional<View> OnceLedger::find() {
  if (const std::optional<View> reply = old_ ? old_->find(sequence_) : std::nullopt) return reply;
  if (id_.may_run(sequence_)) return std::nullopt;
  if (!id_.in_window(sequence_)) return View();
  if (sequence_ == id_.highest() && !id_.latest_reply.empty()) return id_.latest_reply;
  const View reply = Shelf::small(context_).find(name_, sequence_);
  return reply.empty() ? Shelf::large(context_).find(name_, sequence_) : reply;
}

bool OnceLedger::replay(resp::Reply& reply) {
  if (user_ && user_->has_rules && id_.owner.value_or(user_->name) != user_->name) {
    reply.error(kOthersError);
    return true;
  }
  const std::optional<View> found = find();
  if (found) give_kept_reply(*found, request_, reply);
  return found.has_value();
}

void OnceLedger::admit() const {
  if (!record_ || record_->exists() || (old_ && old_->knows_client()) || context_.txn.cold()) return;
  const bool is_reserved = Reserve::is_needed(user_, context_) && Reserve(*user_, context_).has_room();
  keep_to(is_reserved ? Share::kOnceIds : Share::kNewOnceIds, context_);
}

void OnceLedger::remember(View resp2, View resp3, const Outcome& outcome) {
  Bytes reply;
  if (resp2.size() <= kReplyBytesMax) {
    reply = identity_ ? KeptReply{strong_hash_of(request_), resp2, resp3}.encode()
                      : KeptReply{fingerprint_of(request_), resp2, resp3}.encode();
  }
  // Nothing reads these numbers, but they are part of the state that nodes of 0.4.0 compare.
  if (!reply.empty() && !outcome.refused_steps.empty() && context_.catalog.has(Feature::kRefusedStepsNoted) &&
      !context_.catalog.has(Feature::kUnpaddedOnceReplies)) {
    Encoder(reply).varint(outcome.version);
    for (const uint32_t step : outcome.refused_steps) Encoder(reply).varint(step);
  }
  if (!record_) {
    if (old_)
      old_->remember(sequence_, reply, std::min(context_.catalog.capacity.stored_bytes / 16, kOldRepliesBytesMax));
    return;
  }
  if (!record_->exists() && Reserve::is_needed(user_, context_)) Reserve(*user_, context_).take();
  note_run(context_, name_, id_, sequence_, reply);
  if (user_ && !id_.owner) id_.owner = user_->name;
  // An older id does not take room for its identity from the part of the share that keeps known ids working.
  if (!id_.identity && (!record_->exists() || !context_.exceeds(context_.catalog.since2.once.ids, Share::kNewOnceIds)))
    id_.identity = identity_;
  const Bytes changed = id_.encode();
  if (changed.size() > record_->value().size()) keep_to(Share::kOnceIds, context_);
  record_->assign(changed);
}

void convert_old_once_ids(Context& context) {
  std::optional<uint64_t>& cursor = context.catalog.since2.once.converted_to;
  if (!cursor) return;
  uint64_t next = 0;
  if (context.catalog.exceeds(context.txn, kOnceSpace, Share::kOldOnceRecords) &&
      context.catalog.last_space < kLastSpaceToConvert) {
    std::vector<Bytes> names;
    next = context.txn.scan(kOnceSpace, *cursor, kConvertedPerSweep,
                            [&](View name, View /*head*/) { names.emplace_back(name); });
    for (const Bytes& name : names) {
      if (const std::optional<OnceName> id = OldOnceLedger::id_of(name)) convert(context, name, *id);
    }
  }
  keyspace::assign(context.txn, cursor, next == 0 ? std::nullopt : std::optional(next));
}

void drop_once_shelves(Context& context) {
  keyspace::OnceSpaces& spaces = context.catalog.since2.once;
  for (keyspace::OnceSpaces::Shelf* shelf : {&spaces.small_replies, &spaces.large_replies}) {
    for (const Space space : {shelf->newer, shelf->older}) {
      if (space != 0) context.txn.drop(space);
    }
    keyspace::assign(context.txn, *shelf, {});
  }
}

uint64_t erase_old_once_replies(Context& context, uint64_t cursor) {
  return context.txn.scan(kOnceSpace, cursor, kConvertedPerSweep, [&](View name, View /*head*/) {
    if (OldOnceLedger::holds_replies(name)) context.txn.find_maybe_huge(kOnceSpace, name).erase();
  });
}

uint64_t erase_purged_once_replies(Context& context, uint64_t cursor) {
  const Space ids = context.catalog.since2.once.ids;
  if (ids == 0) return 0;
  return context.txn.scan(ids, cursor, kPurgedPerSweep, [&](View name, View /*head*/) {
    if (name.size() != sizeof(OnceName)) return;  // it counts a user's reserve
    cache::Record record = context.txn.find(ids, name);
    const Bytes purged = OnceId(record.value(), context.catalog.purge.count).encode();
    if (!context.txn.cold() && purged != record.value()) record.assign(purged);
  });
}

}  // namespace lockstep::machine
