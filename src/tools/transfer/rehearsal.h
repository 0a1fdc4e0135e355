// Runs an import's commands in this process, as a node would and under its limits, to find what the cluster would
// refuse and how much it would store. It keeps only the last few megabytes.
#pragma once

#include "tools/transfer/errand.h"
#include "tools/transfer/inspector.h"
#include "tools/transfer/pieces.h"

namespace lockstep::transfer {

class Rehearsal final : public rdb::FileSink {
 public:
  // It leaves out what `inspector` has rejected, and adds to that. `tick` is called after each piece.
  Rehearsal(Errand& errand, const Limits& limits, Inspector& inspector, Task tick);
  ~Rehearsal() override;

  rdb::ValueSink& key(const rdb::Key& key) override;
  void unsupported(View /*what*/, bool /*of_key*/) override {}
  void library(View source) override;

  cache::SpaceSize size() const { return size_; }  // of all that is not rejected
  uint64_t commands() const { return commands_; }
  uint64_t keys() const { return keys_; }

 private:
  class Stage;

  void run(int database, resp::Args args);

  Errand& errand_;
  const Limits& limits_;
  Inspector& inspector_;
  std::unique_ptr<Stage> stage_;
  Pieces pieces_;
  rdb::Discard discard_;
  uint64_t keys_ = 0;
  uint64_t commands_ = 0;
  uint64_t next_number_ = 0;
  std::optional<rdb::Key> key_;  // none during a library
  cache::SpaceSize size_;
  cache::SpaceSize size_before_key_;
};

}  // namespace lockstep::transfer
