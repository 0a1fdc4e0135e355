// Questions to the server that is being imported, on a connection beside the replica's link.
#pragma once

#include <bitset>
#include <map>

#include "node/server/routing/slots.h"
#include "tools/transfer/client.h"

namespace lockstep::transfer {

class Source {
 public:
  Source(Errand& errand, Bytes address, Login login)
      : errand_(errand), address_(std::move(address)), login_(std::move(login)) {}

  bool allows_questions() const;  // a user that was made for replicas may only ask for the snapshot

  // Those that it serves, if it is a shard of a Redis Cluster. Throws unless they are as at the first call, and at
  // rest.
  using Slots = std::bitset<server::kSlots>;
  const std::optional<Slots>& ask_slots();
  const std::optional<Slots>& slots() const { return slots_; }
  [[noreturn]] static void fail_for_moving_slots();

  // Offsets and values count only while it has this stream of writes. A restart or a new primary begins another.
  void expect_stream(Bytes id) { stream_id_ = std::move(id); }
  bool is_cut_off();  // whether it is a replica that has lost its primary
  uint64_t offset();  // where its stream of writes ends now

  bool keeps_deleted_entries_pending();  // when they are claimed, as Redis did before 7

  struct Value {
    Bytes key;
    Bytes payload;  // empty if the key is absent
    std::optional<UnixMs> deadline;
  };
  struct Values {
    int database = 0;
    uint64_t offset = 0;  // they are all as of this
    std::vector<Value> values;
  };
  // A shard of a Redis Cluster gives each key apart, since a transaction there cannot span slots.
  std::vector<Values> fetch(int database, const std::vector<Bytes>& keys);

  std::vector<Bytes> keys_of(resp::Args args);  // for a command that only the source knows

 private:
  Client& in_database(int database);
  uint64_t offset_in(View info) const;
  Values receive_values(Client& client, int database, std::span<const Bytes> keys);

  Errand& errand_;
  Bytes address_;
  Login login_;
  std::optional<Client> client_;
  int selected_ = 0;
  bool has_expiretime_ = true;
  bool is_shard_ = false;
  std::optional<Slots> slots_;
  Bytes stream_id_;
  struct KeyPlaces {
    bool movable = false;
    int64_t first = 0;
    int64_t last = 0;  // from the end if negative
    int64_t step = 0;
  };
  std::map<Bytes, KeyPlaces, std::less<>> key_places_;  // by command
};

}  // namespace lockstep::transfer
