#include "node/storage/store/loans.h"

namespace lockstep::store {

void Loans::add(const Table& table) {
  const std::lock_guard lock(mutex_);
  loans_[table.id().number] = {table.id(), table.index()};
}

OpenTables Loans::open(io::Disk& disk, View directory) {
  const std::lock_guard lock(mutex_);
  OpenTables tables;
  for (const auto& [number, loan] : loans_) {
    std::shared_ptr<const Table::Index> index = loan.index.lock();
    if (!index) continue;
    Bytes path = table_path(directory, number);
    Result<std::unique_ptr<io::File>> file = disk.open(path, io::Access::kDirect);
    if (file.ok())
      tables[number] = std::make_shared<Table>(loan.id, std::move(path), *std::move(file), std::move(index));
  }
  // The numbers of the others will be used again.
  std::erase_if(loans_, [&](const auto& loan) { return !tables.contains(loan.first); });
  return tables;
}

}  // namespace lockstep::store
