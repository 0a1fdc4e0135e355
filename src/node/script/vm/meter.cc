#include "node/script/vm/meter.h"

#include "common/base/check.h"

namespace lockstep::script {

Meter::Meter(cache::Txn& txn) : Meter(txn.limit()) { txn_ = &txn; }

Meter::Meter(cache::WorkLimit limit) : limit_(limit) {
  CHECK(current_ == nullptr);
  current_ = this;
}

Meter::~Meter() { current_ = nullptr; }

void Meter::settle() {
  check();
  const uint64_t units = owed_ticks_ / kTicksPerUnit;
  owed_ticks_ %= kTicksPerUnit;
  units_ += units;
  outside([&] {
    if (txn_ != nullptr) txn_->charge(units);
    if (units_ > limit_.units) throw cache::OverWorkLimit{};
  });
}

void Meter::charge_memory(uint64_t bytes) {
  check();
  bytes_ += bytes;
  outside([&] {
    if (txn_ != nullptr) txn_->charge_bytes(bytes);
    if (bytes_ > limit_.bytes) throw cache::OverWorkLimit{};
  });
}

}  // namespace lockstep::script
