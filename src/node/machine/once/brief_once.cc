#include "node/machine/once/brief_once.h"

#include "common/base/check.h"
#include "node/storage/tree/tree.h"

namespace lockstep::machine {
namespace {

using keyspace::assign;
using keyspace::BriefOnce;
using keyspace::Context;
using keyspace::Share;

// The record of one number.
struct Used {
  UnixMs until = 0;
  std::optional<uint64_t> owner;    // see Once::User
  keyspace::Space reply_space = 0;  // 0 if its reply was not kept
  keyspace::Version version = 0;    // of its run, which names that reply
  uint64_t reply_bytes = 0;
  FIELDS(until, owner, reply_space, version, reply_bytes)

  bool has_reply(const BriefOnce& state) const { return reply_space != 0 && reply_space == state.replies; }
};

// Its items are a time, most significant byte first, and the name of a number. Its pages lie among the numbers.
class Index final : private tree::Home {
 public:
  explicit Index(Context& context)
      : Home(context.txn, context.catalog.brief_once.numbers),
        state_(context.catalog.brief_once),
        root_(txn().find(space(), "index")) {}

  void add(UnixMs until, const StrongHash& name) {
    const Bytes item = Bytes(bytes_of(__builtin_bswap64(until))) + Bytes(bytes_of(name));
    if (const tree::Location place = tree_.seek(item); !place.rest()) tree_.insert(place);
    if (until < state_.first_until) assign(txn(), state_.first_until, until);
  }

  // Takes out the first ones whose times are before `now`, and gives their names.
  std::vector<Bytes> take_overdue(UnixMs now, uint64_t count_max) {
    std::vector<Bytes> names;
    UnixMs first_left = keyspace::kNever;
    tree_.search({0, count_max + 1}, tree::Direction::kForward, [&](View item) {
      const auto until = static_cast<UnixMs>(__builtin_bswap64(load<uint64_t>(item.data())));
      const bool is_taken = until < now && names.size() < count_max;
      is_taken ? void(names.emplace_back(item.substr(sizeof until))) : void(first_left = until);
      return is_taken;
    });
    for (size_t left = names.size(); left > 0 && !txn().cold(); --left) tree_.erase(tree_.at(0));
    assign(txn(), state_.first_until, first_left);
    return names;
  }

 private:
  View root() const override { return root_.value(); }
  void splice_root(size_t offset, size_t removed, View inserted) override {
    root_.exists() ? root_.splice(offset, removed, inserted) : root_.assign(inserted);
  }
  tree::PageId new_id() override {
    assign(txn(), state_.last_page, state_.last_page + 1);
    return state_.last_page;
  }
  void discard(View /*garbage*/) override { DIE("no range is erased here"); }

  BriefOnce& state_;
  cache::Record root_;
  tree::Tree tree_{*this, {.ordered = true, .leaf_bytes = 1024, .root_bytes = 1024}};
};

// A backdated script runs at an earlier time than that by which sweeps have gone.
UnixMs log_time(const Context& context) { return context.now + context.clock_doubt_ms; }

void keep_to(keyspace::Space space, Share share, Context& context) {
  if (!context.exceeds(space, share)) return;
  context.lacked = true;
  refuse(
      "OOM the ids of ONCE UNTIL have used up their share of the cluster's capacity: give them earlier times, or raise "
      "--disk and --memory on every node");
}

}  // namespace

BriefOnceLedger::BriefOnceLedger(Context& context, const Request& request, const Once& once)
    : context_(context),
      request_(request),
      once_(once),
      name_(StrongHasher().add(once.client).add(once.sequence).finish()) {}

bool BriefOnceLedger::replay(resp::Reply& reply) {
  if (once_.until < log_time(context_)) {
    reply.error("STALESEQ the time of this ONCE UNTIL has passed; it was not run again");
    return true;
  }
  const BriefOnce& state = context_.catalog.brief_once;
  if (state.numbers == 0) return false;
  cache::Record record = context_.txn.find(state.numbers, bytes_of(name_));
  std::optional<Used> used = deserialize<Used>(record.value());
  if (!used) return false;
  if (once_.user && once_.user->has_rules && used->owner.value_or(once_.user->name) != once_.user->name) {
    reply.error(OnceLedger::kOthersError);
    return true;
  }
  // Or a resend with that later time could run once the first has passed.
  if (once_.until > used->until) {
    used->until = once_.until;
    record.assign(serialize(*used));
    Index(context_).add(once_.until, name_);
  }
  give_kept_reply(used->has_reply(state) ? context_.txn.find(state.replies, bytes_of(used->version)).value() : View(),
                  request_, reply);
  return true;
}

void BriefOnceLedger::admit() const {
  BriefOnce& state = context_.catalog.brief_once;
  for (keyspace::Space* space : {&state.numbers, &state.replies}) {
    if (*space == 0) assign(context_.txn, *space, context_.catalog.new_space(context_.txn));
  }
  if (context_.txn.cold()) return;
  keep_to(state.numbers, Share::kBriefOnceNumbers, context_);
  keep_to(state.replies, Share::kBriefOnceReplies, context_);
}

void BriefOnceLedger::remember(View resp2, View resp3, const Outcome& /*outcome*/) {
  const BriefOnce& state = context_.catalog.brief_once;
  cache::Txn& txn = context_.txn;
  Used used{.until = once_.until, .version = context_.version};
  if (once_.user) used.owner = once_.user->name;
  // Large replies leave half of the room to small ones.
  cache::SpaceSize twice = txn.size(state.replies);
  twice = {2 * twice.records, 2 * (twice.bytes + resp2.size() + resp3.size())};
  const bool has_room = context_.catalog.capacity.share(Share::kBriefOnceReplies).holds(twice);
  if (resp2.size() <= (has_room ? OnceLedger::kReplyBytesMax : OnceLedger::kSmallReplyBytesMax)) {
    const Bytes kept = KeptReply{strong_hash_of(request_), resp2, resp3}.encode();
    txn.create(state.replies, bytes_of(used.version), kept);
    used.reply_space = state.replies;
    used.reply_bytes = kept.size();
  }
  txn.find(state.numbers, bytes_of(name_)).assign(serialize(used));
  context_.note_deadline();
  Index(context_).add(once_.until, name_);
}

void remove_overdue_once_numbers(Context& context) {
  const BriefOnce& state = context.catalog.brief_once;
  if (state.first_until >= context.now) return;
  const keyspace::SweepWidth width = context.catalog.since3.sweeps.width(context.catalog.capacity.memory_bytes);
  for (const Bytes& name : Index(context).take_overdue(context.now, keyspace::SweepPace::kKeysPerStep * width.items)) {
    cache::Record record = context.txn.find(state.numbers, name);
    const std::optional<Used> used = deserialize<Used>(record.value());
    if (!used || used->until >= context.now) continue;  // it has got a later time
    if (used->has_reply(state)) context.txn.erase_unread(state.replies, bytes_of(used->version), used->reply_bytes);
    record.erase();
  }
}

void drop_brief_once_replies(Context& context) {
  keyspace::Space& replies = context.catalog.brief_once.replies;
  if (replies != 0) context.txn.drop(replies);
  assign(context.txn, replies, 0);
}

}  // namespace lockstep::machine
