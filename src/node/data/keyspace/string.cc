#include "node/data/keyspace/string.h"

#include <numeric>

#include "common/base/numbers.h"

namespace lockstep::keyspace {
namespace {

constexpr size_t kPieceBytes = String::kPieceBytes;

constexpr uint64_t kPiecesPassedPerUnit = 32;
constexpr uint64_t kPiecesReadAhead = 32;
constexpr uint64_t kFreeBytesMax = 64 * kKiB;  // as for a huge element
constexpr std::array<char, kPieceBytes> kZeros{};

View zeros(size_t count) { return {kZeros.data(), count}; }

// The body of a string in pieces. All but the last are full.
struct Pieces {
  uint64_t id = 0;
  uint64_t length = 0;
  Bytes holes;  // a bit for each piece, up to the last that has ever been one

  static Pieces of(View body) {
    Decoder in(body);
    return {in.fixed<uint64_t>(), in.fixed<uint64_t>(), Bytes(in.rest())};
  }
  Bytes body() const { return Bytes(bytes_of(id)).append(bytes_of(length)).append(holes); }
  bool is_hole(uint64_t index) const { return index / 8 < holes.size() && (holes[index / 8] >> index % 8 & 1) != 0; }
  void toggle_hole(uint64_t index) {
    holes.resize(std::max<size_t>(holes.size(), index / 8 + 1));
    holes[index / 8] = static_cast<char>(holes[index / 8] ^ 1 << index % 8);
  }
  uint64_t count() const { return (length + kPieceBytes - 1) / kPieceBytes; }
  size_t bytes_in(uint64_t index) const { return std::min<uint64_t>(length - index * kPieceBytes, kPieceBytes); }
  Bytes name(uint64_t index) const { return Bytes(bytes_of(id)).append(bytes_of(static_cast<uint32_t>(index))); }
};

Space pages_of(const Database& db) { return db.context().catalog.databases[db.index()].pages; }

bool goes_in_pieces(const Database& db, uint64_t length) {
  return length > String::kWholeBytesMax && db.context().catalog.has(Feature::kStringsInPieces);
}

// Visits the parts of pieces that a range within the string covers.
void split_range(uint64_t offset, uint64_t count, Visitor<void(uint64_t index, size_t offset, size_t count)> visit) {
  while (count > 0) {
    const size_t within = offset % kPieceBytes;
    const size_t taken = std::min<uint64_t>(count, kPieceBytes - within);
    visit(offset / kPieceBytes, within, taken);
    offset += taken;
    count -= taken;
  }
}

// For a walk that waits at each cold piece: it starts the reads of the next ones, up to before `end`.
class ReadAhead {
 public:
  ReadAhead(const Database& db, const Pieces& pieces, uint64_t end) : db_(db), pieces_(pieces), end_(end) {}

  void past(uint64_t index) {
    // What was asked for may have been evicted before its turn, and would then be read again one piece at a time.
    if (index < asked_ && db_.context().txn.read_ahead(pages_of(db_), pieces_.name(index))) asked_ = index;
    for (asked_ = std::max(asked_, index + 1); asked_ < index + kPiecesReadAhead && asked_ * kPieceBytes < end_;
         ++asked_) {
      if (!pieces_.is_hole(asked_)) db_.context().txn.read_ahead(pages_of(db_), pieces_.name(asked_));
    }
  }

 private:
  const Database& db_;
  const Pieces& pieces_;
  uint64_t end_;  // in bytes
  uint64_t asked_ = 0;
};

cache::Record open_to_write(const Database& db, Pieces& pieces, uint64_t index) {
  cache::Txn& txn = db.context().txn;
  if (!pieces.is_hole(index)) return txn.find(pages_of(db), pieces.name(index));
  pieces.toggle_hole(index);
  cache::Record piece = txn.fresh(pages_of(db), pieces.name(index));
  piece.assign(zeros(pieces.bytes_in(index)));
  return piece;
}

void extend(const Database& db, Pieces& pieces, View bytes) {
  cache::Txn& txn = db.context().txn;
  while (!bytes.empty()) {
    const size_t within = pieces.length % kPieceBytes;
    const View part = bytes.substr(0, kPieceBytes - within);
    const uint64_t index = pieces.length / kPieceBytes;
    if (within == 0) {
      txn.create(pages_of(db), pieces.name(index), part);
    } else {
      open_to_write(db, pieces, index).splice(within, 0, part);
    }
    pieces.length += part.size();
    bytes.remove_prefix(part.size());
  }
}

void extend_with_zeros(const Database& db, Pieces& pieces, uint64_t length) {
  if (const size_t within = pieces.length % kPieceBytes; within > 0 && !pieces.is_hole(pieces.count() - 1)) {
    extend(db, pieces, zeros(std::min<uint64_t>(kPieceBytes - within, length - pieces.length)));
  }
  const uint64_t first = pieces.count();
  pieces.length = length;
  db.context().txn.charge((pieces.count() - first) / kPiecesPassedPerUnit);
  for (uint64_t index = first; index < pieces.count(); ++index) pieces.toggle_hole(index);
}

Object create(Database db, View key, const Pieces& pieces, UnixMs deadline) {
  Object object = db.create(key, Type::kString, pieces.body(), deadline);
  object.set_paged(true);
  return object;
}

void record_value(const Database& db, View key, View value, UnixMs deadline) {
  const Context& context = db.context();
  if (context.effects == nullptr) return;
  const View start = value.substr(0, cache::kValueBytesMax);  // BITOP can make more than a request may hold
  deadline == kNoDeadline ? context.record(db.index(), {"SET", key, start})
                          : context.record(db.index(), {"SET", key, start, "PXAT", IntegerText(deadline).view()});
  for (size_t at = start.size(); at < value.size(); at += start.size()) {
    context.record(db.index(), {"APPEND", key, value.substr(at, start.size())},
                   deadline == kNoDeadline ? kNever : deadline);
  }
}

}  // namespace

Object String::put(Database db, View key, View value, UnixMs deadline) {
  record_value(db, key, value, deadline);
  if (!goes_in_pieces(db, value.size())) return db.create(key, Type::kString, value, deadline);
  Pieces pieces{db.new_id()};
  extend(db, pieces, value);
  return create(db, key, pieces, deadline);
}

void String::put_in_parts(Database db, View key, uint64_t length, Visitor<Bytes(uint64_t offset)> part_at) {
  if (length <= kPartBytes) return void(put(db, key, part_at(0)));
  record_value(db, key, "", kNoDeadline);
  Pieces pieces{db.new_id()};
  while (pieces.length < length) {
    const Bytes part = part_at(pieces.length);
    const uint64_t end = pieces.length + part.size();
    if (end < length && part.find_first_not_of('\0') == View::npos) {
      extend_with_zeros(db, pieces, end);
      continue;
    }
    db.context().record(db.index(), {"SETRANGE", key, fmt::to_string(pieces.length), part});
    extend(db, pieces, part);
  }
  create(db, key, pieces, kNoDeadline);
}

void String::copy_to(Database db, View key) const {
  cache::Txn& txn = db.context().txn;
  const Pieces from = Pieces::of(object_.body());
  const Pieces to{db.new_id(), from.length, from.holes};
  txn.charge(from.count() / kPiecesPassedPerUnit);
  ReadAhead read_ahead(db_, from, from.length);
  for (uint64_t index = 0; index < from.count(); ++index) {
    if (from.is_hole(index)) continue;
    if (txn.waits_at_misses()) read_ahead.past(index);
    cache::Record piece = txn.find(pages_of(db_), from.name(index));
    txn.create(pages_of(db), to.name(index), piece.value());
    piece.let_go();
  }
  create(db, key, to, object_.deadline());
}

bool String::is_hole(View part) { return part.data() == kZeros.data(); }

uint64_t String::size() const {
  if (!object_) return 0;
  return object_.paged() ? length_in_pieces(object_.body()) : object_.body().size();
}

std::span<const View> String::read_parts(uint64_t offset, uint64_t count) {
  const uint64_t length = size();
  if (offset >= length) return {};
  if (!object_.paged()) return {&(whole_ = object_.body().substr(offset, count)), 1};
  parts_.clear();
  const Pieces pieces = Pieces::of(object_.body());
  cache::Txn& txn = db_.context().txn;
  count = std::min(count, length - offset);
  // They may all be cold, however little of them the command then uses. Each is paid for once in an operation.
  const bool is_long_write = count > kFreeBytesMax && db_.context().writable;
  const bool pieces_cost = is_long_write && db_.context().catalog.has(Feature::kScansCharged);
  ReadAhead read_ahead(db_, pieces, offset + count);
  split_range(offset, count, [&](uint64_t index, size_t within, size_t taken) {
    const uint64_t met = txn.records_met();
    View piece;
    if (!pieces.is_hole(index)) {
      const auto name = pieces.name(index);
      if (txn.waits_at_misses()) read_ahead.past(index);
      piece = (is_long_write ? txn.find_maybe_huge(pages_of(db_), name) : txn.find(pages_of(db_), name)).value();
    }
    if (pieces_cost && txn.records_met() > met) txn.charge_pass(taken);
    parts_.push_back(piece.size() < within + taken ? zeros(taken) : piece.substr(within, taken));  // or it is cold
  });
  txn.charge(parts_.size() / kPiecesPassedPerUnit);
  return parts_;
}

void String::each_part(uint64_t offset, uint64_t count, Visitor<bool(View part)> visit) const {
  const Pieces pieces = Pieces::of(object_.body());
  cache::Txn& txn = db_.context().txn;
  ReadAhead read_ahead(db_, pieces, offset + count);
  bool goes_on = true;
  split_range(offset, count, [&](uint64_t index, size_t within, size_t taken) {
    if (!goes_on || txn.cold()) return;
    txn.charge_pass(taken);
    if (pieces.is_hole(index)) {
      goes_on = visit(zeros(taken));
      return;
    }
    read_ahead.past(index);
    cache::Record piece = txn.find(pages_of(db_), pieces.name(index));
    goes_on = piece.exists() && visit(piece.value().substr(within, taken));
    piece.let_go();
  });
}

void String::charge_for_joining(std::span<const View> parts) const {
  if (parts.size() <= 1) return;
  const size_t bytes = std::transform_reduce(parts.begin(), parts.end(), size_t{0}, std::plus(), std::ranges::size);
  db_.context().txn.charge(bytes / (8 * kKiB));
  if (!Pieces::of(object_.body()).holes.empty() || bytes > cache::kValueBytesMax) db_.context().txn.charge_bytes(bytes);
}

View String::read(uint64_t offset, uint64_t count) {
  const std::span<const View> parts = read_parts(offset, count);
  if (parts.size() <= 1) return parts.empty() ? View() : parts[0];
  charge_for_joining(parts);
  joined_.clear();
  joined_.reserve(std::min(count, size() - offset));
  for (const View part : parts) joined_.append(part);
  return joined_;
}

void String::assign(View value) {
  if (object_ && !object_.paged() && !goes_in_pieces(db_, value.size())) {
    record_value(db_, key_, value, object_.deadline());
    return object_.set_body(value);
  }
  object_ = put(db_, key_, value, object_ ? object_.deadline() : kNoDeadline);
}

bool String::pad(uint64_t bytes) {
  const uint64_t length = size();
  if (object_ && length >= bytes) return false;
  if (db_.context().effects != nullptr) {
    if (!object_) record_value(db_, key_, "", kNoDeadline);
    if (bytes > 0) {
      db_.context().record(db_.index(), {"SETRANGE", key_, fmt::to_string(bytes - 1), zeros(1)},
                           object_ ? object_.lasts_until() : kNever);
    }
  }
  const Effects::Muted muted(db_.context().effects);
  if (!goes_in_pieces(db_, bytes)) {
    const Bytes padding(bytes - length, '\0');
    object_ ? append(padding) : assign(padding);
    return true;
  }
  const bool paged = object_ && object_.paged();
  Pieces pieces = paged ? Pieces::of(object_.body()) : Pieces{db_.new_id()};
  if (object_ && !paged) extend(db_, pieces, object_.body());
  extend_with_zeros(db_, pieces, bytes);
  if (paged) {
    object_.set_body(pieces.body());
  } else {
    object_ = create(db_, key_, pieces, object_ ? object_.deadline() : kNoDeadline);
  }
  return true;
}

void String::append(View bytes) {
  object_.record({"APPEND", key_, bytes});
  const Effects::Muted muted(db_.context().effects);
  if (object_.paged()) {
    Pieces pieces = Pieces::of(object_.body());
    extend(db_, pieces, bytes);
    object_.set_body(pieces.body());
  } else if (goes_in_pieces(db_, size() + bytes.size())) {
    if (db_.context().catalog.has(Feature::kHugeArgumentsCharged) && bytes.size() > cache::kValueBytesMax)
      db_.context().txn.charge_bytes(bytes.size());
    assign(Bytes(object_.body()).append(bytes));
  } else {
    object_.splice(size(), 0, bytes);
  }
}

void String::overwrite(uint64_t offset, View bytes) {
  if (!object_.paged() && goes_in_pieces(db_, size())) assign(object_.body());  // behaviour 1 left it whole
  if (object_.is_recorded()) object_.record({"SETRANGE", key_, fmt::to_string(offset), bytes});
  if (!object_.paged()) return object_.splice(offset, bytes.size(), bytes);
  Pieces pieces = Pieces::of(object_.body());
  bool fills_hole = false;
  split_range(offset, bytes.size(), [&](uint64_t index, size_t within, size_t taken) {
    fills_hole = fills_hole || pieces.is_hole(index);
    open_to_write(db_, pieces, index).splice(within, taken, bytes.substr(0, taken));
    bytes.remove_prefix(taken);
  });
  fills_hole ? object_.set_body(pieces.body()) : object_.touch();
}

uint64_t length_in_pieces(View body) { return load<uint64_t>(body.data() + sizeof(Pieces::id)); }

void erase_pieces(const Database& db, View body) {
  const Pieces pieces = Pieces::of(body);
  db.context().txn.charge(pieces.count() / kPiecesPassedPerUnit);
  for (uint64_t index = 0; index < pieces.count(); ++index) {
    if (!pieces.is_hole(index)) db.context().txn.erase_unread(pages_of(db), pieces.name(index), pieces.bytes_in(index));
  }
}

Status walk_pieces(const store::Snapshot& snapshot, Space pages, View body, Visitor<void(View part)> visit) {
  const Pieces pieces = Pieces::of(body);
  const bool joins = pieces.length <= cache::kValueBytesMax;
  Bytes joined;
  joined.reserve(joins ? pieces.length : 0);
  const auto pass = [&](View piece) { joins ? void(joined += piece) : visit(piece); };
  for (uint64_t index = 0; index < pieces.count();) {
    std::vector<Bytes> names;
    for (; index < pieces.count() && !pieces.is_hole(index); ++index) names.push_back(pieces.name(index));
    if (names.empty()) {
      pass(zeros(pieces.bytes_in(index++)));
      continue;
    }
    std::vector<store::Key> keys;
    keys.reserve(names.size());
    for (const Bytes& name : names) keys.push_back(store::Key::of(pages, name));
    bool missing = false;
    RETURN_IF_ERROR(snapshot.get_each(keys, [&](const std::optional<Bytes>& piece) {
      missing = !piece;
      if (piece) pass(*piece);
      return !missing;
    }));
    if (missing) return absl::DataLossError("a piece of a long string is missing from the store");
  }
  if (joins) visit(joined);
  return {};
}

}  // namespace lockstep::keyspace
