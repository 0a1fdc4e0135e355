#include "common/io/linux/paced_job.h"

#include <thread>

#include "common/base/size.h"
#include "common/base/trace.h"

namespace lockstep::io {
namespace {

constexpr Duration kStint = 250us;
[[maybe_unused]] constexpr size_t kDiskTurnBytes = 256 * kKiB;  // about a stint, at a gigabyte a second
constexpr Duration kFurtherRest = 1ms;

thread_local PacedJob* own_job = nullptr;

// By this thread. Unlike the clock, it leaves out the waits for the disk and for a core.
Duration time_worked() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000);
}

}  // namespace

PacedJob::PacedJob(EventLoop& loop, Callback<double()> lateness)
    : loop_(loop), lateness_(std::move(lateness)), stint_began_(loop.now()), worked_before_stint_(time_worked()) {
  own_job = this;
}

PacedJob::~PacedJob() { own_job = nullptr; }

void give_way() {
  if (own_job == nullptr) return;
  if (const Instant now = own_job->loop_.now(); now - own_job->stint_began_ >= kStint) own_job->end_stint(now);
}

void PacedJob::end_stint(Instant now) {
  const Duration worked = time_worked() - worked_before_stint_;
  worked_before_stint_ += worked;
  trace::add(trace::kCpu + trace::job(), worked.count());
  trace::top(trace::kLate, lateness_() * 100);
  thread_local bool is_idle = false;
  if (const bool idle = trace::knob(trace::kIdle) && lateness_() < 0.3; std::exchange(is_idle, idle) != idle) {
    const sched_param none{};
    sched_setscheduler(0, idle ? SCHED_IDLE : SCHED_OTHER, &none);
  }
  if (const double lateness = lateness_(); lateness < 1 && loop_.any_busy(now)) {
    BackgroundBudget& budget = loop_.background_budget();
    const bool shares_core = loop_.cores() == 1 || loop_.is_short_of_cores(now);
    const Instant end = trace::knob(trace::kBudget) ? budget.charge_processor({stint_began_, worked, lateness}, loop_.cores(), shares_core)
        : now + Duration(int64_t((shares_core ? 1500 : 500) * (1 - lateness)));
    std::this_thread::sleep_for(end - now);
    while (shares_core && lateness_() < 1 && budget.extends_rest(loop_.now(), now, end))
      std::this_thread::sleep_for(kFurtherRest);
  }
  stint_began_ = loop_.now();
}

bool rations_disk() {
  if (own_job == nullptr || own_job->lateness_() >= 1 || !trace::knob(trace::kDiskKb)) return false;
  const Instant now = own_job->loop_.now();
  return own_job->loop_.any_busy(now) && own_job->loop_.background_budget().has_cold_reads(now);
}

DiskTurn::DiskTurn() {
  if (!rations_disk()) return;
  job_ = own_job;
  std::this_thread::sleep_for(job_->disk_rest_end_ - job_->loop_.now());
  began_ = job_->loop_.now();
}

DiskTurn::~DiskTurn() {
  if (job_ == nullptr) return;
  job_->disk_rest_end_ =
      job_->loop_.background_budget().charge_disk({began_, job_->loop_.now() - began_, job_->lateness_()});
}

size_t DiskTurn::bytes_max() const { return job_ != nullptr ? std::max(trace::knob(trace::kDiskKb), 64u) * kKiB : SIZE_MAX; }

}  // namespace lockstep::io
