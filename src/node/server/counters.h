// What the server counts for INFO and the metrics.
#pragma once

#include <map>

#include "common/base/bytes.h"

namespace lockstep::server {

struct Counters {
  Counters& operator+=(const Counters& other);
  void add_errors(View code, uint64_t count);

  uint64_t connections = 0;
  uint64_t rejected_connections = 0;
  uint64_t commands = 0;
  uint64_t input_bytes = 0;
  uint64_t refused = 0;
  uint64_t writes = 0;  // applied and answered
  uint64_t write_wait_us = 0;
  uint64_t slow_writes = 0;
  uint64_t passed_reads = 0;    // behind a write in the log, which let later requests start
  uint64_t repeated_reads = 0;  // of those: their early reads did not stand
  uint64_t snapshot_reads = 0;  // of those: they were unanswered when the next write was applied
  uint64_t reads_in_doubt = 0;
  uint64_t unplaced_subscriptions = 0;  // taken without the log
  uint64_t in_doubt = 0;
  uint64_t evicted = 0;  // connections closed for not reading
  uint64_t failed_logins = 0;
  uint64_t returned = 0;  // connections that came from a client thread to the loop
  uint64_t fetched = 0;   // of those: the loop had to wait for them
  uint64_t errors = 0;
  std::map<Bytes, uint64_t, std::less<>> errors_by_code;
};

}  // namespace lockstep::server
