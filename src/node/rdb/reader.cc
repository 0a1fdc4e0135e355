#include "node/rdb/reader.h"

#include <fmt/format.h>

#include <cmath>

#include "common/base/numbers.h"
#include "node/rdb/foreign.h"
#include "node/rdb/hash_templates.h"
#include "node/rdb/packed.h"

namespace lockstep::rdb {
namespace {

double score_from(View text) {
  const std::optional<double> score = parse_double(text);
  if (!score) throw Malformed{"a score is not a number"};
  return *score;
}

class ValueReader {
 public:
  explicit ValueReader(Input& in) : in_(in) {}

  std::optional<Bytes> read(Code code, ValueSink& sink) {
    sink_ = &sink;
    if (in_.known() != Known::kAll && (code == Code::kValkeyPathHash || code > Code::kStream5)) unknown_type(code);
    switch (code) {
      case Code::kString:
        begin(Type::kString), read_plain(1);
        break;
      case Code::kList:
        begin(Type::kList), read_plain(in_.length());
        break;
      case Code::kSet:
        begin(Type::kSet), read_plain(in_.length());
        break;
      case Code::kHash:
        begin(Type::kHash), read_plain(in_.length());
        break;
      case Code::kSortedSetOfTexts:
      case Code::kSortedSet:
        begin(Type::kSortedSet), read_scored(code);
        break;
      case Code::kHashZipmap:
        begin(Type::kHash), read_packed(Packing::kZipmap);
        break;
      case Code::kHashZiplist:
        begin(Type::kHash), read_packed(Packing::kZiplist);
        break;
      case Code::kHashListpack:
        begin(Type::kHash), read_packed(Packing::kListpack);
        break;
      case Code::kSetIntset:
        begin(Type::kSet), read_packed(Packing::kIntset);
        break;
      case Code::kSetListpack:
        begin(Type::kSet), read_packed(Packing::kListpack);
        break;
      case Code::kSortedSetZiplist:
        begin(Type::kSortedSet), read_packed(Packing::kZiplist);
        break;
      case Code::kSortedSetListpack:
        begin(Type::kSortedSet), read_packed(Packing::kListpack);
        break;
      case Code::kListZiplist:
        begin(Type::kList), read_packed(Packing::kZiplist);
        break;
      case Code::kListOfZiplists:
      case Code::kListOfListpacks:
        begin(Type::kList), read_list_nodes(code);
        break;
      case Code::kStream1:
      case Code::kStream2:
      case Code::kStream3:
      case Code::kStream4:
      case Code::kStream5:
        begin(Type::kStream), read_stream(in_, code, sink);
        break;
      case Code::kTemplatedHashListpack:
      case Code::kReferringHashListpack:
      case Code::kTemplatedHash:
      case Code::kReferringHash:
        begin(Type::kHash), templates_.read_hash(in_, code, sink);
        break;
      case Code::kValkeyTimedHash:
      case Code::kRedisTimedHash:
      case Code::kRedisTimedHashListpack:
        sink.begin_timed_hash(), read_timed_hash(code);
        break;
      default:
        return skip_foreign_value(in_, code);
    }
    sink.end();
    return std::nullopt;
  }

  void read_template() { templates_.read(in_); }

 private:
  void begin(Type type) { sink_->begin(type_ = type); }

  void read_plain(uint64_t count) {
    for (; count > 0; --count) {
      in_.string(first_);
      sink_->element(first_, type_ == Type::kHash ? in_.string(second_) : View());
    }
  }

  double read_score(Code code) {
    constexpr uint8_t kInfinity = 254;
    if (code == Code::kSortedSet) return in_.fixed<double>();
    const auto bytes = in_.fixed<uint8_t>();
    return bytes < kInfinity ? score_from(in_.raw(bytes)) : bytes == kInfinity ? HUGE_VAL : -HUGE_VAL;
  }

  void read_scored(Code code) {
    for (uint64_t left = in_.length(); left > 0; --left) {
      in_.string(first_);
      const double score = read_score(code);
      if (std::isnan(score)) throw Malformed{"a score is not a number"};
      sink_->element(first_, bytes_of(score));
    }
  }

  void read_packed(Packing packing) {
    bool held = false;  // `first_` awaits its value or score
    unpack(packing, in_.trailers(), in_.string(second_), [&](View item) {
      if (type_ == Type::kList || type_ == Type::kSet) return sink_->element(item, {});
      held = !held;
      if (held) {
        first_ = item;
      } else {
        type_ == Type::kHash ? sink_->element(first_, item) : sink_->element(first_, bytes_of(score_from(item)));
      }
    });
    if (held) throw Malformed{"a packed collection ends in half a pair"};
  }

  void read_list_nodes(Code code) {
    enum Node : uint8_t { kPlain = 1, kPacked };
    for (uint64_t left = in_.length(); left > 0; --left) {
      if (code == Code::kListOfZiplists) {
        read_packed(Packing::kZiplist);
      } else if (const uint64_t node = in_.length(); node == kPlain) {
        read_plain(1);
      } else if (node == kPacked) {
        read_packed(Packing::kListpack);
      } else {
        throw Malformed{"a list is damaged"};
      }
    }
  }

  void read_timed_hash(Code code) {
    const uint64_t earliest = code == Code::kValkeyTimedHash ? 0 : in_.fixed<uint64_t>();
    if (code == Code::kRedisTimedHashListpack) return read_timed_listpack();
    for (uint64_t left = in_.length(); left > 0; --left) {
      const uint64_t later_by = code == Code::kRedisTimedHash ? in_.length() : 0;  // one more than that, or 0
      in_.string(first_);
      in_.string(second_);
      if (code == Code::kRedisTimedHash) {
        pass_timed_field(second_, later_by != 0, static_cast<UnixMs>(earliest + later_by - 1));
      } else {
        const auto deadline = in_.fixed<UnixMs>();
        pass_timed_field(second_, deadline != kValkeyNoDeadline, deadline);
      }
    }
  }

  void read_timed_listpack() {
    Bytes value;
    size_t items = 0;
    unpack(Packing::kListpack, in_.trailers(), in_.string(second_), [&](View item) {
      if (++items % 3 != 0) return void((items % 3 == 1 ? first_ : value) = item);
      const UnixMs deadline = parse_integer(item).value_or(-1);
      pass_timed_field(value, deadline != 0, deadline);
    });
    if (items % 3 != 0) throw Malformed{"a packed hash ends in the middle of a field"};
  }

  void pass_timed_field(View value, bool has_deadline, UnixMs deadline) {
    if (has_deadline && deadline < 0) throw Malformed{"a field's deadline is not a time"};
    sink_->timed_field(first_, value, has_deadline ? std::max<UnixMs>(deadline, 1) : keyspace::kNoDeadline);
  }

  Input& in_;
  ValueSink* sink_ = nullptr;
  Type type_ = Type::kString;
  Bytes first_;
  Bytes second_;
  HashTemplates templates_;
};

int read_version(Input& in) {
  constexpr size_t kSignatureBytes = 9;
  const View signature = in.raw(std::min(in.left(), kSignatureBytes));
  if (signature.starts_with("VCS"))
    throw Malformed{"Valkey has compressed it whole. Save it with `rdbcompression yes`, or import from the server"};
  if (!signature.starts_with("REDIS") && !signature.starts_with("VALKEY")) throw Malformed{"it is not an RDB file"};
  const View digits = signature.substr(std::min(signature.find_first_of("123456789"), signature.size()));
  const auto version = static_cast<int>(parse_integer(digits).value_or(0));
  if (signature.size() < kSignatureBytes) throw Malformed{"it ends early"};
  if (!is_known(version, Known::kAll))
    throw Malformed{fmt::format("its format, version {}, is not one that is known here", version)};
  return version;
}

void skip_lengths(Input& in, int count) {
  for (; count > 0; --count) in.length();
}

// Whether it is one that tells nothing of the data.
bool skip_hint(Input& in, Code code, Bytes& scratch) {
  switch (code) {
    case Code::kNeverEvicted:
      return true;
    case Code::kIdleTime:
      skip_lengths(in, 1);
      return true;
    case Code::kSizeHint:
      skip_lengths(in, 2);
      return true;
    case Code::kFrequency:
      in.raw(1);
      return true;
    case Code::kSlotImport:
      in.string(scratch);
      for (uint64_t ranges = in.length(); ranges > 0; --ranges) skip_lengths(in, 2);
      return true;
    default:
      return false;
  }
}

// `redis-cli --rdb -` leaves the mark by which the server ended the transfer.
void expect_end(Input& in) {
  constexpr size_t kMarkBytes = 40;
  if (in.left() == 0) return;
  if (in.left() == kMarkBytes && in.raw(kMarkBytes).find_first_not_of("0123456789abcdef") == View::npos) return;
  throw Malformed{
      "it goes on after its end, as an append-only file does. Start a server on that, and import from the server"};
}

}  // namespace

void read_file(Input& in, FileSink& sink) {
  constexpr int kFirstVersionWithChecksum = 5;
  const int version = read_version(in);
  ValueReader values(in);
  Key key;
  Bytes text;
  for (auto code = in.fixed<Code>(); code != Code::kEnd; code = in.fixed<Code>()) {
    if (code == Code::kSelect) {
      key.database = in.length();
    } else if (code == Code::kDeadlineMs) {
      key.deadline = in.fixed<UnixMs>();
    } else if (code == Code::kDeadlineSeconds) {
      key.deadline = UnixMs{in.fixed<int32_t>()} * 1000;
    } else if (code == Code::kLibrary) {
      sink.library(in.string(text));
    } else if (code == Code::kProperty) {
      const Bytes name(in.string(text));
      sink.property(name, in.string(text));
    } else if (code == Code::kSlotInfo) {
      skip_lengths(in, 3);
    } else if (code == Code::kModuleData) {
      sink.unsupported("data of " + skip_module_data(in), false);
    } else if (code == Code::kHashTemplate && version < kValkeyVersion) {
      values.read_template();
    } else if (code == Code::kSlotImport && version < kValkeyVersion) {
      throw Malformed{"it has a module's data attached to a key"};
    } else if (!skip_hint(in, code, text)) {
      key.name = in.string(text);
      if (const std::optional<Bytes> what = values.read(code, sink.key(key))) sink.unsupported(*what, true);
      key.deadline.reset();
    }
  }
  if (version >= kFirstVersionWithChecksum) {
    const uint64_t computed = in.checksum();
    const auto stored = in.fixed<uint64_t>();
    if (stored != 0 && stored != computed) throw Malformed{"its checksum does not match"};  // 0: none was made
  }
  expect_end(in);
}

std::optional<View> payload_contents(View payload, Known known) {
  constexpr size_t kFooterBytes = sizeof(uint16_t) + sizeof(uint64_t);
  if (payload.size() < kFooterBytes) return std::nullopt;
  const View contents = payload.substr(0, payload.size() - kFooterBytes);
  Decoder footer(payload.substr(contents.size()));
  Checksum checksum;
  checksum.process_bytes(payload.data(), contents.size() + sizeof(uint16_t));
  if (!is_known(footer.fixed<uint16_t>(), known) || footer.fixed<uint64_t>() != checksum.checksum())
    return std::nullopt;
  return contents;
}

std::optional<Bytes> read_value(Input& in, ValueSink& sink) { return ValueReader(in).read(in.fixed<Code>(), sink); }

}  // namespace lockstep::rdb
