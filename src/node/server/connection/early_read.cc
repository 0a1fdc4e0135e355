#include "node/server/connection/early_read.h"

#include "common/base/codec.h"
#include "node/server/serving_thread.h"

namespace lockstep::server {

machine::Backend::Read EarlyRead::run_briefly(machine::Request& to_run, ServingThread& thread,
                                              machine::Outcome& outcome) {
  resp::Reply writer(thread.empty_early_reply(), to_run.protocol);
  to_run.brief = true;
  return thread.read(to_run, writer, waiter, outcome);
}

void EarlyRead::keep_request(Arena& arena, const machine::Request& dispatched) {
  thread_local Bytes encoded;
  machine::encode_request(dispatched, encoded);
  request = {arena, encoded};
  encoded.size() > kUnsentBytes ? Bytes().swap(encoded) : encoded.clear();
}

machine::Request& EarlyRead::kept_request(ServingThread& thread) const {
  machine::Operation& operation = thread.rerun;
  if (plain_command != nullptr) {
    resp::RequestParser().parse(request.view(), kLimitsOfAccepted, thread.other_arguments);
    thread.rerun_step = {plain_command, thread.other_arguments.views};
    operation.request = {.steps = {&thread.rerun_step, 1}, .database = stamp.database, .privilege = privilege};
  } else {
    CHECK(operation.decode(Decoder(request.view()).string()));
  }
  operation.request.protocol = protocol;
  operation.request.traced = traced;
  operation.request.timely = is_timely;
  return operation.request;
}

}  // namespace lockstep::server
