#include "tools/transfer/inspector.h"

#include "common/base/logging.h"
#include "common/base/size.h"
#include "node/data/keyspace/string.h"
#include "node/script/program.h"
#include "tools/transfer/bookmark.h"

namespace lockstep::transfer {
namespace {

constexpr size_t kStreamNameBytesMax = 4 * kKiB;

}  // namespace

void Inspector::note(Bytes problem) {
  if (++problems_ <= kNamedMax) named_.push_back(std::move(problem));
}

void Inspector::count_step() {
  if (++steps_ % 256 == 0) tick_();
}

size_t Inspector::value_bytes_max() const { return std::min(cache::kValueBytesMax, element_bytes_max_); }

Bytes Inspector::over_limit(View what) const {
  if (value_bytes_max() == cache::kValueBytesMax) return fmt::format("{} of over 10 MB", what);
  return fmt::format("{} of over {}, which needs nodes with more --memory", what, rough_size(value_bytes_max()));
}

rdb::ValueSink& Inspector::key(const rdb::Key& key) {
  count_step();
  if (key.database == 0 && key.name == refused_bookmark_) fail_for_exported_source(key.name);
  key_ = key;
  ++keys_;
  used_slots_.set(server::slot_of(key.name));
  rejected_.push_back(false);
  if (std::cmp_greater_equal(key.database, limits_.databases)) unsupported(limits_.lack_of_databases(), true);
  if (key.name.size() > keyspace::kKeyBytesMax) unsupported("a name of over 64 KB", true);
  return *this;
}

void Inspector::unsupported(View what, bool of_key) {
  if (!of_key) return note(Bytes(what));
  if (!rejected_.back()) reject_key(rejected_.size() - 1, key_, what);
}

void Inspector::reject_key(uint64_t number, const rdb::Key& key, View cause) {
  rejected_[number] = true;
  note(fmt::format("the key {} in database {}: {}", quoted(key.name), key.database, cause));
}

void Inspector::reject_library(uint64_t number, View source, View cause) {
  rejected_[number] = true;
  note(fmt::format("the library {}: {}", quoted(source.substr(0, source.find('\n'))), quoted(cause)));
}

void Inspector::left_out(View what) {
  if (!rejected_.back()) note(fmt::format("of the key {} in database {}: {}", quoted(key_.name), key_.database, what));
}

void Inspector::library(View source) {
  rejected_.push_back(false);
  try {
    if (source.size() > value_bytes_max()) refuse(over_limit("code"));
    script::Header::parse(script::Kind::kLibrary, source);
  } catch (const CommandError& error) {
    reject_library(rejected_.size() - 1, source, error.text);
  }
}

void Inspector::property(View name, View value) {
  if (name == "aof-base" && value == "1")
    note("the later writes of an append-only file, of which this is only the base");
}

void Inspector::element(View element, View detail) {
  count_step();
  if (type_ == rdb::Type::kString) {
    if (element.size() > keyspace::String::kGrownBytesMax) unsupported("a string of over 512 MB", true);
  } else if (std::max(element.size(), detail.size()) > cache::kValueBytesMax ||
             element.size() + detail.size() > element_bytes_max_) {
    unsupported(over_limit("an element"), true);
  }
}

void Inspector::entry(streams::Id /*id*/, std::span<const View> strings) {
  count_step();
  size_t bytes = 0;
  for (const View string : strings) bytes += string.size() + sizeof(uint32_t);
  if (bytes > value_bytes_max()) unsupported(over_limit("a stream entry"), true);
}

void Inspector::group(const rdb::Group& group) {
  size_t longest = group.name.size();
  for (const rdb::Consumer& consumer : group.consumers) longest = std::max(longest, consumer.name.size());
  if (longest > kStreamNameBytesMax) unsupported("a group or consumer with a name of over 4 KB", true);
}

}  // namespace lockstep::transfer
