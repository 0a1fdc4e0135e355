#include "node/machine/run/fiber.h"

#include <cxxabi.h>

#include <boost/context/protected_fixedsize_stack.hpp>

#include "node/script/vm/meter.h"

#if __has_feature(address_sanitizer)
#include <sanitizer/common_interface_defs.h>
#define LEAVE_STACK(saved, to) __sanitizer_start_switch_fiber(saved, (to).bottom, (to).bytes)
#define ENTER_STACK(saved, from) __sanitizer_finish_switch_fiber(saved, &(from).bottom, &(from).bytes)
#elif defined(LOCKSTEP_TELL_TSAN)
#include <sanitizer/tsan_interface.h>
#define LEAVE_STACK(saved, to) ((void)(saved), __tsan_switch_to_fiber((to).tsan_fiber.get(), 0))
#define ENTER_STACK(saved, from) ((void)(saved), (void)(from))
#else
#define LEAVE_STACK(saved, to) ((void)(saved), (void)(to))
#define ENTER_STACK(saved, from) ((void)(saved), (void)(from))
#endif

namespace lockstep::machine {
namespace {

constexpr size_t kStackBytes = 8 * kMiB;  // as deep as the main one, so that no script fails only here

}  // namespace

Fiber::Fiber(Task body) : body_(std::move(body)) {
  boost::context::protected_fixedsize_stack allocator(kStackBytes);
  const boost::context::stack_context stack = allocator.allocate();
  inside_stack_ = {static_cast<char*>(stack.sp) - stack.size, stack.size};
#ifdef LOCKSTEP_TELL_TSAN
  inside_stack_.tsan_fiber = {__tsan_create_fiber(0), __tsan_destroy_fiber};
#endif
  inside_ = {std::allocator_arg, boost::context::preallocated(stack.sp, stack.size, stack), allocator,
             [this](boost::context::fiber&& outside) {
               ENTER_STACK(nullptr, outside_stack_);
               outside_ = std::move(outside);
               body_();
               LEAVE_STACK(nullptr, outside_stack_);
               return std::move(outside_);
             }};
}

void Fiber::Locals::swap_with_thread() {
  std::swap(exceptions, *reinterpret_cast<Exceptions*>(abi::__cxa_get_globals()));
  meter = script::Meter::exchange_current(meter);
}

bool Fiber::resume() {
  void* saved = nullptr;
  Stack left;
#ifdef LOCKSTEP_TELL_TSAN
  outside_stack_.tsan_fiber = {__tsan_get_current_fiber(), [](void* /*borrowed*/) {}};
#endif
  locals_.swap_with_thread();
  LEAVE_STACK(&saved, inside_stack_);
  inside_ = std::move(inside_).resume();
  ENTER_STACK(saved, left);
  locals_.swap_with_thread();
  return !inside_;
}

void Fiber::yield() {
  void* saved = nullptr;
  LEAVE_STACK(&saved, outside_stack_);
  outside_ = std::move(outside_).resume();
  ENTER_STACK(saved, outside_stack_);
}

}  // namespace lockstep::machine
