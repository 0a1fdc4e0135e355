#pragma once

#include <type_traits>

#include "node/storage/cache/txn.h"

namespace lockstep::keyspace {

// Sets a part of the catalog so that a rollback restores it.
template <typename T>
void assign(cache::Txn& txn, T& part, std::type_identity_t<T> value) {
  static_assert(std::is_trivially_copyable_v<T> && sizeof(T) % sizeof(cache::SavedWords::Word) == 0);
  txn.save(std::as_writable_bytes(std::span(&part, 1)));
  part = value;
}

}  // namespace lockstep::keyspace
