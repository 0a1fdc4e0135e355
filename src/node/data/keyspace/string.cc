#include "node/data/keyspace/string.h"

namespace lockstep::keyspace {
namespace {

constexpr size_t kPieceBytes = String::kPieceBytes;

// The body of a string in pieces. All but the last are full.
struct Pieces {
  uint64_t id = 0;
  uint64_t length = 0;

  static Pieces of(View body) { return load<Pieces>(body.data()); }
  uint64_t count() const { return (length + kPieceBytes - 1) / kPieceBytes; }
  size_t bytes_in(uint64_t index) const { return std::min<uint64_t>(length - index * kPieceBytes, kPieceBytes); }
  Bytes name(uint64_t index) const { return Bytes(bytes_of(id)).append(bytes_of(static_cast<uint32_t>(index))); }
};

Space pages_of(const Database& db) { return db.context().catalog.databases[db.index()].pages; }

bool goes_in_pieces(const Database& db, uint64_t length) {
  return length > String::kWholeBytesMax && db.context().catalog.behaviour >= 2;
}

// Visits the parts of pieces that a range within the string covers.
void each_part(const Database& db, const Pieces& pieces, uint64_t offset, uint64_t count,
               Visitor<void(cache::Record piece, size_t offset, size_t count)> visit) {
  while (count > 0) {
    const size_t within = offset % kPieceBytes;
    const size_t taken = std::min<uint64_t>(count, kPieceBytes - within);
    visit(db.context().txn.find(pages_of(db), pieces.name(offset / kPieceBytes)), within, taken);
    offset += taken;
    count -= taken;
  }
}

void extend(const Database& db, Pieces& pieces, View bytes) {
  cache::Txn& txn = db.context().txn;
  while (!bytes.empty()) {
    const size_t within = pieces.length % kPieceBytes;
    const View part = bytes.substr(0, kPieceBytes - within);
    const Bytes name = pieces.name(pieces.length / kPieceBytes);
    if (within == 0) {
      txn.fresh(pages_of(db), name).assign(part);
    } else {
      txn.find(pages_of(db), name).splice(within, 0, part);
    }
    pieces.length += part.size();
    bytes.remove_prefix(part.size());
  }
}

}  // namespace

Object String::put(Database db, View key, View value, UnixMs deadline) {
  if (!goes_in_pieces(db, value.size())) return db.create(key, Type::kString, value, deadline);
  Pieces pieces{db.new_id()};
  extend(db, pieces, value);
  Object object = db.create(key, Type::kString, bytes_of(pieces), deadline);
  object.set_paged(true);
  return object;
}

uint64_t String::size() const {
  if (!object_) return 0;
  return object_.paged() ? length_in_pieces(object_.body()) : object_.body().size();
}

std::span<const View> String::read_parts(uint64_t offset, uint64_t count) {
  static constexpr std::array<char, kPieceBytes> kColdPiece{};
  const uint64_t length = size();
  if (offset >= length) return {};
  if (!object_.paged()) return {&(whole_ = object_.body().substr(offset, count)), 1};
  parts_.clear();
  each_part(db_, Pieces::of(object_.body()), offset, std::min(count, length - offset),
            [&](cache::Record piece, size_t within, size_t taken) {
              const bool cold = piece.value().size() < within + taken;
              parts_.push_back(cold ? View(kColdPiece.data(), taken) : piece.value().substr(within, taken));
            });
  return parts_;
}

View String::read(uint64_t offset, uint64_t count) {
  const std::span<const View> parts = read_parts(offset, count);
  if (parts.size() <= 1) return parts.empty() ? View() : parts[0];
  size_t bytes = 0;
  for (const View part : parts) bytes += part.size();
  db_.context().txn.charge(bytes / (8 * kKiB));
  joined_.clear();
  joined_.reserve(bytes);
  for (const View part : parts) joined_.append(part);
  return joined_;
}

void String::assign(View value) {
  if (object_ && !object_.paged() && !goes_in_pieces(db_, value.size())) return object_.set_body(value);
  object_ = put(db_, key_, value, object_ ? object_.deadline() : kNoDeadline);
}

bool String::pad(uint64_t bytes) {
  const uint64_t length = size();
  if (object_ && length >= bytes) return false;
  const Bytes zeros(bytes - length, '\0');
  object_ ? append(zeros) : assign(zeros);
  return true;
}

void String::append(View bytes) {
  if (object_.paged()) {
    Pieces pieces = Pieces::of(object_.body());
    extend(db_, pieces, bytes);
    object_.set_body(bytes_of(pieces));
  } else if (goes_in_pieces(db_, size() + bytes.size())) {
    assign(Bytes(object_.body()).append(bytes));
  } else {
    object_.splice(size(), 0, bytes);
  }
}

void String::overwrite(uint64_t offset, View bytes) {
  if (!object_.paged() && goes_in_pieces(db_, size())) assign(object_.body());  // behaviour 1 left it whole
  if (!object_.paged()) return object_.splice(offset, bytes.size(), bytes);
  each_part(db_, Pieces::of(object_.body()), offset, bytes.size(),
            [&](cache::Record piece, size_t within, size_t taken) {
              piece.splice(within, taken, bytes.substr(0, taken));
              bytes.remove_prefix(taken);
            });
  object_.touch();
}

uint64_t length_in_pieces(View body) { return Pieces::of(body).length; }

void erase_pieces(const Database& db, View body) {
  const Pieces pieces = Pieces::of(body);
  for (uint64_t index = 0; index < pieces.count(); ++index) {
    db.context().txn.erase_unread(pages_of(db), pieces.name(index), pieces.bytes_in(index));
  }
}

Result<Bytes> join_pieces(const store::Snapshot& snapshot, Space pages, View body) {
  const Pieces pieces = Pieces::of(body);
  Bytes value;
  value.reserve(pieces.length);
  for (uint64_t index = 0; index < pieces.count(); ++index) {
    const Result<std::optional<Bytes>> piece = snapshot.get(store::Key::of(pages, pieces.name(index)));
    RETURN_IF_ERROR(piece.status());
    const std::optional<Bytes>& bytes = *piece;
    if (!bytes) return absl::DataLossError("a piece of a long string is missing from the store");
    value += *bytes;
  }
  return value;
}

}  // namespace lockstep::keyspace
