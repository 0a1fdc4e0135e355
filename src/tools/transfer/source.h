// Questions to the server that is being followed, on a connection beside the replica's link.
#pragma once

#include <map>

#include "tools/transfer/client.h"

namespace lockstep::transfer {

class Source {
 public:
  Source(Errand& errand, Bytes address, Login login)
      : errand_(errand), address_(std::move(address)), login_(std::move(login)) {}

  uint64_t offset();  // where its stream of writes ends now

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

  // PTTL of each. Redis deletes an expired key when it is asked.
  std::vector<int64_t> times_to_live(int database, const std::vector<View>& keys);

  std::vector<Bytes> keys_of(resp::Args args);  // for a command that only the source knows

 private:
  Client& in_database(int database);
  Values receive_values(Client& client, int database, std::span<const Bytes> keys);

  Errand& errand_;
  Bytes address_;
  Login login_;
  std::optional<Client> client_;
  int selected_ = 0;
  bool has_expiretime_ = true;
  bool is_shard_ = false;
  struct KeyPlaces {
    bool movable = false;
    int64_t first = 0;
    int64_t last = 0;  // from the end if negative
    int64_t step = 0;
  };
  std::map<Bytes, KeyPlaces, std::less<>> key_places_;  // by command
};

}  // namespace lockstep::transfer
