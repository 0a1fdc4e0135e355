// Keeps the names of the cache's hot records in a file, and reads those records back in when a copy is opened: after a
// restart, a catch-up or joining again. Only names are kept, so a list that is old or lost costs time and nothing else.
#pragma once

#include "node/member/options.h"
#include "node/storage/cache/cache.h"
#include "node/storage/cache/footprint.h"
#include "node/storage/cache/hold.h"

namespace lockstep::node {

class HotKeys {
 public:
  HotKeys(io::Env& env, const Options& options);

  void attach(cache::Cache& cache);                 // a new one, which it begins to fill
  void detach();                                    // before the cache ends. It saves the names first
  void forget(Callback<void(const Status&)> done);  // the names that it has saved or listed so far
  void await_save(Task done) { worker_->run(nullptr, std::move(done)); }

 private:
  struct Reload {
    Bytes names;
    View fetched;  // of those, by the hold
    View rest;
    std::optional<cache::Hold> hold;
  };
  struct Listing {
    cache::Cache::HotWalk walk;
    Bytes names;
  };

  void reload_some();
  void list_periodically();
  void list_some();

  io::Disk& disk_;
  const Bytes directory_;
  const size_t bytes_max_;
  cache::Cache* cache_ = nullptr;
  uint64_t attachments_ = 0;
  uint64_t saved_hash_ = 0;  // of the last list. It is the worker's
  std::optional<Reload> reload_;
  std::optional<Listing> listing_;
  std::unique_ptr<io::Alarm> next_reload_;
  std::unique_ptr<io::Alarm> next_listing_;
  std::unique_ptr<io::Worker> worker_;
};

}  // namespace lockstep::node
