#include "node/rdb/hash_templates.h"

#include "common/base/numbers.h"

namespace lockstep::rdb {
namespace {

enum FieldsForm : uint8_t { kInListpack, kOneByOne };

[[noreturn]] void damaged() { throw Malformed{"a hash does not fit its template"}; }

Bytes read_fields(Input& in, uint64_t form) {
  Bytes fields;
  Bytes scratch;
  const auto add = [&](View field) {
    in.charge(1);
    in.will_hold(2 * (fields.size() + field.size()));
    Encoder(fields).string(field);
  };
  if (form == kInListpack) {
    unpack(Packing::kListpack, in.trailers(), in.string(scratch), add);
  } else if (form == kOneByOne) {
    for (uint64_t left = in.length(); left > 0; --left) add(in.string(scratch));
  } else {
    damaged();
  }
  return fields;
}

}  // namespace

void HashTemplates::read(Input& in) {
  const uint64_t number = in.length();
  if (!fields_.emplace(number, read_fields(in, kOneByOne)).second) throw Malformed{"two templates have one number"};
}

View HashTemplates::fields_of(uint64_t number) const {
  const auto found = fields_.find(number);
  if (found == fields_.end()) damaged();
  return found->second;
}

void HashTemplates::read_hash(Input& in, Code code, ValueSink& sink) const {
  const bool refers = code == Code::kReferringHash || code == Code::kReferringHashListpack;
  const Bytes own = refers ? Bytes() : read_fields(in, in.length());
  Decoder fields(code == Code::kReferringHash ? fields_of(in.length()) : View(own));
  Bytes scratch;
  if (code == Code::kTemplatedHash || code == Code::kReferringHash) {
    while (!fields.empty()) sink.element(fields.string(), in.string(scratch));
    return;
  }
  bool has_number = false;  // of the template, which comes before the values
  unpack(Packing::kListpack, in.trailers(), in.string(scratch), [&](View item) {
    if (std::exchange(has_number, true)) return fields.empty() ? damaged() : sink.element(fields.string(), item);
    if (refers) fields = Decoder(fields_of(parse_integer(item).value_or(-1)));
  });
  if (!has_number || !fields.empty()) damaged();
}

}  // namespace lockstep::rdb
