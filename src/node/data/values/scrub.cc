#include "node/data/values/scrub.h"

#include "node/data/keyspace/expiry_index.h"
#include "node/data/keyspace/homes.h"
#include "node/data/streams/item_key.h"
#include "node/data/types/sorted_set_shape.h"

namespace lockstep::values {
namespace {

using keyspace::Contents;
using keyspace::Context;
using keyspace::Database;
using keyspace::Header;
using keyspace::Purge;
using keyspace::Type;

constexpr int64_t kBudgetPerStep = 64 * tree::kScrubCostOfPage;
constexpr size_t kJobsPerStep = 16;
constexpr uint64_t kListedBytesPerStep = kMiB;
constexpr std::pair<uint64_t, uint64_t> kListedKeysPerStep{64, 1024};
// A table's separator of this length has only a hash and a length, and spares the read of a leaf. Most are no longer.
constexpr size_t kMuteSeparatorBytesMax = 3;

struct Progress {
  enum class Pass : uint8_t { kSettleBody, kSettleIndex, kRenewBody, kRenewIndex, kOver };
  Pass pass = Pass::kSettleBody;
  Bytes from;
  FIELDS(pass, from)
};
using Pass = Progress::Pass;

struct Job {
  std::optional<Bytes> key;  // none: the database's expiry index
  Progress progress;
  FIELDS(key, progress)
};

// Each item is a Job.
class Queue {
 public:
  explicit Queue(const Database& db) : home_(db, "unscrubbed"), tree_(home_, {}) {}

  uint64_t size() const { return tree_.size(); }
  std::optional<View> progress_of(View key) const { return tree_.get(name_of(key)).rest; }
  void put(std::optional<View> key, View progress) {
    const Bytes name = name_of(key);
    const tree::Location location = tree_.seek(name);
    if (!home_.txn().cold()) location.rest() ? tree_.replace(location, progress) : tree_.insert(location, progress);
  }
  void erase(std::optional<View> key) {
    const Bytes name = name_of(key);
    if (const tree::Location location = tree_.seek(name); !home_.txn().cold()) tree_.erase(location);
  }
  std::vector<Job> first_jobs() const {
    std::vector<Job> jobs;
    tree_.each({0, kJobsPerStep}, tree::Direction::kForward,
               [&](View item) { jobs.push_back(deserialize<Job>(item).value_or(Job())); });
    return jobs;
  }

 private:
  static Bytes name_of(std::optional<View> key) { return serialize(std::optional<Bytes>(key)); }

  keyspace::RecordHome home_;
  tree::Tree tree_;
};

// The end of a record. Unlike a key's own homes, it leaves the key's version alone.
class QuietHome final : public tree::Home {
 public:
  QuietHome(const Database& db, cache::Record record, size_t offset)
      : Home(db.context().txn, db.context().catalog.databases[db.index()].pages),
        db_(db),
        record_(record),
        offset_(offset) {}

  View root() const override { return record_.value().substr(offset_); }
  void splice_root(size_t offset, size_t removed, View inserted) override {
    record_.splice(offset_ + offset, removed, inserted);
  }
  tree::PageId new_id() override { return db_.new_id(); }
  void discard(View garbage) override { keyspace::leave_pages(db_, garbage); }

 private:
  Database db_;
  cache::Record record_;
  size_t offset_;
};

bool has_ordered_trees(Type type, bool is_paged) { return is_paged && type != Type::kString && type != Type::kList; }

bool may_tell(View separator) { return separator.size() > kMuteSeparatorBytesMax; }

// Those between its entries are starts of ids.
bool may_tell_in_stream(View separator) {
  return may_tell(separator) && !separator.starts_with(static_cast<char>(streams::Section::kEntry));
}

// Of one pass. Returns where it goes on.
std::optional<Bytes> advance(const Database& db, const Job& job, int64_t& budget) {
  Context& context = db.context();
  const Contents& contents = context.catalog.databases[db.index()];
  const auto& [pass, from] = job.progress;
  if (!job.key) {
    QuietHome home(db, context.txn.find(contents.pages, keyspace::ExpiryIndex::kRootName), 0);
    return pass == Pass::kRenewBody ? tree::Tree(home, {}).renew_separators(from, may_tell, budget) : std::nullopt;
  }

  const cache::Record record = context.txn.find(contents.keys, *job.key);
  const Header header = Header::read(record.value());
  if (!has_ordered_trees(header.type, header.paged)) return std::nullopt;
  const View body = record.value().substr(header.size());
  if (header.type == Type::kStream) {
    if (pass != Pass::kRenewBody) return std::nullopt;
    QuietHome home(db, record, header.size() + keyspace::kStreamTreeOffset);
    return tree::Tree(home, {}).renew_separators(from, may_tell_in_stream, budget);
  }

  const bool is_index = pass == Pass::kSettleIndex || pass == Pass::kRenewIndex;
  const bool is_buffered = keyspace::layout_of(body) == keyspace::Layout::kBuffered;
  const bool settles = pass < Pass::kRenewBody;
  if (!keyspace::has_tree(body) || (is_index && !keyspace::has_index(body)) || (settles && !is_buffered))
    return std::nullopt;
  QuietHome home = is_index ? QuietHome(db, context.txn.find(contents.pages, keyspace::index_name(body)), 0)
                            : QuietHome(db, record, header.size() + keyspace::contents_offset(body));
  tree::Tree tree(home, is_buffered ? types::buffered_shape(context.catalog, body, is_index) : tree::Shape());
  return settles ? tree.settle_from(from, budget) : tree.renew_separators(from, may_tell, budget);
}

// A cold run goes on to other keys, to meet their records too.
void work_off_queue(const Database& db) {
  cache::Txn& txn = db.context().txn;
  Queue queue(db);
  std::vector<Job> jobs = queue.first_jobs();
  int64_t budget = kBudgetPerStep;
  for (Job& job : jobs) {
    for (const uint64_t holes = txn.holes(); budget > 0 && job.progress.pass != Pass::kOver && txn.holes() == holes;) {
      std::optional<Bytes> next = advance(db, job, budget);
      const auto later = static_cast<Pass>(static_cast<uint8_t>(job.progress.pass) + 1);
      job.progress = next ? Progress{job.progress.pass, *std::move(next)} : Progress{later};
      if (txn.cold() && !job.progress.from.empty()) break;
    }
    if (!txn.cold())
      job.progress.pass == Pass::kOver ? queue.erase(job.key) : queue.put(job.key, serialize(job.progress));
    if (budget <= 0) break;
  }
}

// It goes by spaces, since databases may be swapped meanwhile. Returns whether all have been listed.
bool list_some(Context& context, Purge& state) {
  const std::vector<Contents>& databases = context.catalog.databases;
  const auto place = [&](const Contents& contents) {
    const bool is_ahead = contents.keys >= state.space && context.txn.size(contents.pages).records > 0;
    return is_ahead ? uint64_t{contents.keys} : UINT64_MAX;
  };
  const auto next = std::ranges::min_element(databases, {}, place);
  if (place(*next) > state.last_space) return true;
  if (std::exchange(state.space, next->keys) != next->keys) state.cursor = 0;

  Queue queue(Database(context, static_cast<int>(next - databases.begin())));
  const Bytes at_start = serialize(Progress());
  if (state.cursor == 0) queue.put(std::nullopt, at_start);
  const cache::SpaceSize size = context.txn.size(state.space);
  const uint64_t count = std::clamp(kListedBytesPerStep / (1 + size.bytes / std::max<uint64_t>(size.records, 1)),
                                    kListedKeysPerStep.first, kListedKeysPerStep.second);
  state.cursor = context.txn.scan(state.space, state.cursor, count, [&](View key, View head) {
    if (const Header header = Header::read(head); has_ordered_trees(header.type, header.paged))
      queue.put(key, at_start);
  });
  if (state.cursor == 0) ++state.space;
  return false;
}

}  // namespace

// The listing goes on beside a few jobs, or a value that is often renamed could hold it up for ever.
bool scrub_trees(Context& context, Purge& state) {
  uint64_t jobs = 0;
  for (int index = 0; index < context.catalog.database_count(); ++index) {
    if (context.txn.size(context.catalog.databases[index].pages).records == 0) continue;
    const Database db(context, index);
    const uint64_t own_jobs = Queue(db).size();
    if (jobs == 0 && own_jobs > 0) work_off_queue(db);
    jobs += own_jobs;
  }
  return !context.txn.cold() && jobs < kJobsPerStep && list_some(context, state) && jobs == 0;
}

std::optional<Bytes> scrub_progress_of(const Database& db, const keyspace::Object& object) {
  const keyspace::Catalog& catalog = db.context().catalog;
  const Purge& state = catalog.purge;
  if (state.stage != Purge::Stage::kTrees || !object || !has_ordered_trees(object.type(), object.paged()))
    return std::nullopt;
  const store::Point key{catalog.databases[db.index()].keys, hash64(object.key())};
  if (key.space <= state.last_space && key >= store::Point{state.space, state.cursor}) return serialize(Progress());
  return std::optional<Bytes>(Queue(db).progress_of(object.key()));
}

void scrub_too(const Database& db, View key, View progress) {
  if (!db.context().txn.cold()) Queue(db).put(key, progress);
}

}  // namespace lockstep::values
