// What writes have done to the data, as Redis commands that do the same to another copy.
//
// Each type records its own changes where it makes them, so a command needs no code for this, and whatever chose the
// change (a draw, the time, a condition, a script) is already resolved. Recording must never read a record or charge
// work, since only a follower of the log records, and its outcomes have to equal the nodes'.
#pragma once

#include <functional>
#include <vector>

#include "node/data/keyspace/catalog.h"

namespace lockstep::keyspace {

class Effects {
 public:
  using Words = std::span<const View>;
  struct Command {
    int database = 0;
    std::vector<Bytes> words;
    // The earliest deadline of what it builds on. A server that runs it later has dropped that by itself.
    UnixMs holds_until = kNever;
  };
  // The `holds_until` of commands that may not give the change exactly at any time. Their keys have to be copied whole.
  static constexpr UnixMs kIncomplete = 0;
  using Load = std::function<std::vector<Command>()>;
  using Shelve = Callback<Load(std::span<const Command>)>;  // keeps them on disk for as long as its result lasts
  // Some successive commands of a large write, which are not in memory.
  struct Shelved {
    Load load;
    size_t count = 0;                                    // any further ones have been undone
    std::vector<std::pair<size_t, UnixMs>> corrections;  // of `holds_until`, each from that place on
  };
  struct Write {
    Version version = 0;
    std::vector<Command> commands;
    std::vector<Shelved> shelved;  // these come first

    size_t size() const;
    // The commands from `first` up to `end`, a few megabytes at a time, until `visit` returns false.
    void visit(size_t first, size_t end, Visitor<bool(std::span<const Command>)> visit) const;
  };

  void shelve_with(Shelve shelve) { shelve_ = std::move(shelve); }  // without it, all commands stay in memory

  // While one lives nothing is recorded, for a change that one command describes better than its steps do.
  class Muted {
   public:
    explicit Muted(Effects* effects) : effects_(effects) {
      if (effects_ != nullptr) ++effects_->muted_;
    }
    Muted(const Muted&) = delete;
    Muted& operator=(const Muted&) = delete;
    ~Muted() {
      if (effects_ != nullptr) --effects_->muted_;
    }

   private:
    Effects* effects_;
  };

  // A command that only adds elements to the one before it, as SADD may, is joined to that.
  void add(int database, Words words, UnixMs holds_until);

  size_t mark() { return shelved_count_ + (sealed_ = open_.size()); }
  void undo_to(size_t mark);
  void hold_until(size_t mark, UnixMs time);  // corrects all since the mark
  void commit(Version version);               // a sweep does so for each of its passes

  std::vector<Write> take_committed() { return std::exchange(committed_, {}); }
  bool take_incomplete() { return std::exchange(has_incomplete_, false); }  // whether those may have such a command

 private:
  bool continues_last(int database, Words words) const;
  void shelve_open();

  Shelve shelve_;
  std::vector<Shelved> shelved_;
  size_t shelved_count_ = 0;
  std::vector<Command> open_;  // which follow those
  size_t open_bytes_ = 0;      // but for the last of them
  size_t sealed_ = 0;          // so many take no more elements
  size_t last_bytes_ = 0;
  int muted_ = 0;
  bool has_incomplete_ = false;
  std::vector<Write> committed_;
};

size_t memory_bytes(std::span<const Effects::Command> commands);

}  // namespace lockstep::keyspace
