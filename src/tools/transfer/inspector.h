// Finds what in an RDB file a cluster cannot take.
#pragma once

#include "node/rdb/sink.h"
#include "tools/transfer/limits.h"
#include "tools/transfer/source.h"

namespace lockstep::transfer {

class Inspector final : public rdb::FileSink, private rdb::Discard {
 public:
  static constexpr size_t kNamedMax = 20;

  // `tick` is called every so many keys or elements.
  Inspector(const Limits& limits, Task tick)
      : limits_(limits), element_bytes_max_(limits.element_bytes_max()), tick_(std::move(tick)) {}

  rdb::ValueSink& key(const rdb::Key& key) override;
  void unsupported(View what, bool of_key) override;
  void library(View source) override;
  void property(View name, View value) override;

  void refuse_bookmark(Bytes key) { refused_bookmark_ = std::move(key); }  // see bookmark.h

  const Source::Slots& used_slots() const { return used_slots_; }
  uint64_t keys() const { return keys_; }
  uint64_t problems() const { return problems_; }
  const std::vector<Bytes>& named() const { return named_; }  // the first few
  // Keys and libraries are numbered together, from 0.
  void reject_key(uint64_t number, const rdb::Key& key, View cause);
  void reject_library(uint64_t number, View source, View cause);
  bool rejects(uint64_t number) const { return number < rejected_.size() && rejected_[number]; }

 private:
  void begin(rdb::Type type) override { type_ = type; }
  void element(View element, View detail) override;
  void entry(streams::Id id, std::span<const View> strings) override;
  void group(const rdb::Group& group) override;
  void left_out(View what) override;
  void note(Bytes problem);
  void count_step();
  size_t value_bytes_max() const;
  Bytes over_limit(View what) const;

  Limits limits_;
  size_t element_bytes_max_;
  Task tick_;
  uint64_t steps_ = 0;
  rdb::Key key_;
  rdb::Type type_ = rdb::Type::kString;
  uint64_t keys_ = 0;
  uint64_t problems_ = 0;
  std::vector<Bytes> named_;
  std::vector<bool> rejected_;
  Source::Slots used_slots_;
  std::optional<Bytes> refused_bookmark_;
};

}  // namespace lockstep::transfer
