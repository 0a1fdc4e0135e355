// Has every node read a large write's cold records before the write is in the log, where it would hold up all others.
//
// The nodes talk through the log, in the details of places, which change nothing. One calls a *muster*, with the write.
// Each node that finds it cold says so, and says so again when it has read it all. Musters take turns in log order, so
// a node keeps the records of one at most. Nothing here decides an outcome: a write may always be logged without it.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <list>

#include "machine/dry_run.h"

namespace lockstep::machine {

class Musters {
 public:
  using Id = uint64_t;

  class Owner {
   public:
    virtual ~Owner() = default;
    virtual bool say(View detail) = 0;      // false if this node may not propose
    virtual bool is_warm(Id id) const = 0;  // known without another run
    virtual void on_over(Id id) = 0;        // the write should be logged now
  };

  Musters(const DryRun::Ground& ground, Owner& owner)
      : ground_(ground), owner_(owner), alarm_(ground.env.loop.alarm([this] { advance(); })) {}

  std::optional<Id> call(const Request& request);  // none if too many are waiting
  void on_said(feed::Incarnation origin, View detail);

  struct Found {
    Id id;
    bool over;
  };
  std::optional<Found> find(const Request& request) const;  // for a client that was refused, and has sent it again

 private:
  enum class Word : uint8_t { kCall, kReading, kRead };
  struct Muster {
    Id id = 0;
    uint16_t kind = 0;
    Spot spot;  // of the call
    Bytes operation;
    absl::flat_hash_set<feed::Incarnation> readers;
    std::optional<DryRun> run;  // from when its turn comes
    Instant begun_at;
    std::optional<Instant> read_at;
    std::optional<Instant> over_at;
  };

  bool has_room(size_t bytes) const;
  void on_called(View operation);
  void advance();
  bool read(Muster& muster);
  bool has_come(Instant time);
  void say(Word word, Id id) { owner_.say(Bytes(bytes_of(word)).append(bytes_of(id))); }

  DryRun::Ground ground_;
  Owner& owner_;
  std::list<Muster> musters_;
  std::unique_ptr<io::Alarm> alarm_;
};

}  // namespace lockstep::machine
