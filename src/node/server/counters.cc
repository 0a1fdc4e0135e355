#include "node/server/counters.h"

#include <array>

namespace lockstep::server {

Counters& Counters::operator+=(const Counters& other) {
  constexpr std::array kNumbers{&Counters::connections,    &Counters::rejected_connections,
                                &Counters::commands,       &Counters::input_bytes,
                                &Counters::refused,        &Counters::writes,
                                &Counters::write_wait_us,  &Counters::slow_writes,
                                &Counters::passed_reads,   &Counters::logged_reads,
                                &Counters::repeated_reads, &Counters::snapshot_reads,
                                &Counters::reads_in_doubt, &Counters::unplaced_subscriptions,
                                &Counters::in_doubt,       &Counters::evicted,
                                &Counters::failed_logins,  &Counters::returned,
                                &Counters::fetched,        &Counters::errors};
  static_assert(sizeof *this == kNumbers.size() * sizeof(uint64_t) + sizeof(decltype(errors_by_code)),
                "a number is missing");
  for (const auto number : kNumbers) this->*number += other.*number;
  for (const auto& [code, count] : other.errors_by_code) add_errors(code, count);
  return *this;
}

void Counters::add_errors(View code, uint64_t count) {
  constexpr size_t kCodesMax = 128;  // scripts can make up their own
  if (errors_by_code.size() < kCodesMax || errors_by_code.contains(code)) errors_by_code[Bytes(code)] += count;
}

}  // namespace lockstep::server
