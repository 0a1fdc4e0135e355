#include "log/feed/promise.h"

#include "common/base/logging.h"
#include "common/io/files.h"

namespace lockstep::feed {
namespace {

constexpr View kFileName = "promise";

}  // namespace

Promise::Promise(io::Env& env, Bytes directory, Memento* memento)
    : disk_(env.disk), directory_(std::move(directory)), memento_(memento) {
  const Result<Bytes> contents = io::read_sealed(disk_, directory_, kFileName);
  const std::optional<Terms> found = contents.ok() ? deserialize<Terms>(*contents) : std::nullopt;
  saved_ = found.value_or(Terms{});
  is_known_lost_ = !found && !absl::IsNotFound(contents.status());
  if (memento_ != nullptr) {
    is_known_lost_ |= !saved_.covers(memento_->made);
    if (memento_->salt == 0) *memento_ = {.salt = env.loop.entropy(), .made = saved_};
    if (is_known_lost_) *memento_ = {.salt = memento_->salt + 1, .made = saved_};
  }
  worker_ = env.loop.worker("promise", io::Urgency::kPrompt);
}

void Promise::make(Terms terms) {
  if (saved_.covers(terms) || std::exchange(is_saving_, true)) return;
  const auto written = std::make_shared<Status>();
  worker_->run([this, terms, written] { *written = io::write_sealed(disk_, directory_, kFileName, serialize(terms)); },
               [this, terms, written] {
                 is_saving_ = false;
                 if (std::exchange(last_write_, *written).ok() && !written->ok())
                   log_warning("this node cannot bear witness for the log's recovery: {}", message_of(*written));
                 if (!written->ok()) return;
                 saved_ = terms;
                 if (memento_ != nullptr) memento_->made = terms;
                 if (on_made_) on_made_();
               });
}

}  // namespace lockstep::feed
