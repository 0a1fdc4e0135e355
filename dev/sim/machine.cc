#include "sim/machine.h"

namespace lockstep::sim {

Machine::Machine(Timeline& timeline, Network& network, io::Chaos& chaos, View name)
    : name_(name),
      loop_(timeline,
            [this](int status) {
              program_.reset();
              halt();
              exit_status_ = status;
            }),
      disk_(loop_),
      host_(network, loop_, name),
      env_{loop_, host_, disk_, chaos} {}

void Machine::kill() {
  disk_.interrupt([this] { loop_.run_jobs_early(); });
  halt();
}

void Machine::halt() {
  CHECK(!loop_.turning());
  host_.close_all();
  loop_.end_life();
  DiskImage left = disk_.copy();
  program_.reset();
  disk_.restore(std::move(left));
}

void Machine::power_off() {
  host_.set_powered(false);
  kill();
  disk_.lose_power();
}

void Machine::start() {
  if (program_.has_value()) return;
  exit_status_.reset();
  host_.set_powered(true);
  loop_.begin_life();
  if (make_) program_ = make_(env_);
}

}  // namespace lockstep::sim
