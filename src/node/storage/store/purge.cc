#include "node/storage/store/purge.h"

namespace lockstep::store {
namespace {

constexpr Duration kBetweenLooks = 200ms;

}  // namespace

void Purge::begin(Position tag) {
  progress_ = {.tag = tag};
  first_new_number_ = factory_.next_number;
  inputs_.reset();
  first_names_.reset();
  factory_.spares.withhold(true);
  merger_.merge_all([this](RunSpan runs) {
    inputs_.emplace();
    for (const auto& run : runs) {
      for (const auto& table : run->contents().tables) inputs_->insert(table->id().number);
    }
  });
  if (!worker_) worker_ = env_.loop.worker("store-purge", io::Urgency::kPrompt);
  next_look_->next_turn();
}

// The sync follows the listing, so a file that is not listed cannot come back after a loss of power.
void Purge::look() {
  auto names = std::make_shared<Result<std::vector<Bytes>>>();
  worker_->run(
      [&factory = factory_, names] {
        factory.spares.retry_removals();
        *names = factory.disk.list(factory.directory);
        if (const Status synced = factory.disk.sync_directory(factory.directory); !synced.ok()) *names = synced;
      },
      [this, names, tag = progress_.tag, has_begun = inputs_.has_value()] {
        if (tag != progress_.tag) return;
        if (names->ok()) judge(**names);
        progress_.is_done = names->ok() && has_begun && progress_.files_left == 0;
        progress_.is_done ? factory_.spares.withhold(false) : next_look_->after(kBetweenLooks);
      });
}

void Purge::judge(const std::vector<Bytes>& names) {
  if (!first_names_) first_names_ = names;
  progress_.files_left = std::ranges::count_if(names, [&](const Bytes& name) {
    if (const std::optional<uint64_t> number = table_number(name))
      return *number < first_new_number_ || (inputs_ && inputs_->contains(*number));
    return name.starts_with("overflow-") && std::ranges::binary_search(*first_names_, name);
  });
}

}  // namespace lockstep::store
