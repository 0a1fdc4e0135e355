// What the ways of comparing a target's value with a copy's have in common.
#pragma once

#include "tools/follow/follower.h"
#include "tools/follow/target.h"

namespace lockstep::follow {

constexpr size_t kBytesPerRound = kMiB;
constexpr size_t kBytesPerElement = 256;  // so that a round has at most 4,096 keys or elements

enum class Verdict : uint8_t { kEqual, kUnread, kChanged };

// One database of both.
struct Sides {
  UnixMs until() const;  // what expires by then is not compared
  void walk(View record, Visitor<void(View element, View detail, UnixMs deadline)> visit) const;

  Target& target;
  const Copy& copy;
  int database;
};

bool has_deadline(const Bytes& answer, UnixMs deadline);  // given the answer to PEXPIRETIME

// The questions about one large value, which end once the verdict is clear.
class Examination {
 protected:
  Examination(const Sides& sides, View key, View record)
      : sides_(sides), key_(key), record_(record), header_(keyspace::Header::read(record)) {}

  std::vector<Bytes> ask(const std::vector<Target::Question>& questions);  // none if the verdict is clear
  void expect(bool holds);
  Verdict conclude();  // compares the key's deadline

  const Sides& sides_;
  Bytes key_;
  View record_;
  keyspace::Header header_;

 private:
  Verdict verdict_ = Verdict::kEqual;
};

}  // namespace lockstep::follow
