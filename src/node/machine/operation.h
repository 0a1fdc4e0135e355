// What a proposal holds: a run of operations, each with its length in front. docs/formats/operations.md has the bytes.
#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "node/machine/request.h"

namespace lockstep::machine {

enum class Kind : uint8_t {
  kRequest,
  kPlace,      // see skip_agreement.h, request_parts.h and purge.h. Any other changes nothing
  kSweep,      // keyspace::sweep
  kAudit,      // every node examines its copy as of the end of this entry
  kFinding,    // and says what it found
  kStrain,     // about its node's progress (strain.h); it changes nothing
  kUpgrade,    // to the newest behaviour that every member knows: see machine/behaviour.h
  kAdmission,  // a Word
};

void encode_request(const Request& request, Bytes& out);
Bytes operation_of(const Request& request);  // the same without its length
void encode_signal(Kind kind, View detail, Bytes& out);
bool writes(const Request& request);
Kind kind_of(View operation);

// A request that a client thread has encoded, so that the loop need not. Its terms are *open*: Admission has yet to say
// how much it may ask for, and until when.
struct EncodedRequest {
  View bytes;  // with the length in front
  resp::Protocol protocol = resp::Protocol::kResp2;
  Instant expires;
};
void encode_with_open_terms(Request request, Bytes& out);
struct OpenTerms {
  static OpenTerms of(const EncodedRequest& request);
  void close(char* request, uint8_t granted_scale, uint16_t until) const;  // in a copy of its bytes

  uint32_t connection = 0;
  uint8_t scale = 0;
  size_t scale_offset = 0;
};
uint8_t wanted_scale(const Request& request);
bool names_many_keys(const Request& request);
bool is_admitted_unread(const Request& request);  // so Admission needs to know nothing of its commands

// Reused from one operation to the next, so that decoding allocates nothing.
class Operation {
 public:
  Operation() = default;
  Operation(const Operation&) = delete;  // its request points into it
  Operation& operator=(const Operation&) = delete;

  // One operation, without its length. Safe on any input; the views point into it.
  [[nodiscard]] bool decode(View bytes);

  const Request& restore(const EncodedRequest& encoded);  // as it was before it was encoded

  bool keep_removals_of_libraries();  // and nothing else of a request. Returns whether it has any

  Kind kind = Kind::kRequest;
  Request request;
  View detail;

 private:
  absl::InlinedVector<View, 5> args_;
  absl::InlinedVector<Step, 1> steps_;
  absl::InlinedVector<size_t, 2> counts_;
  std::vector<keyspace::Watch> watches_;
};

// The operations that may be plain writes (plain_runner.h), in a form that is quick to fill and small to keep.
class PlainOperation {
 public:
  static constexpr size_t kArgsMax = 64;

  // Safe on any input. Returns false unless it is a request of one command, with terms that are ordinary and nothing
  // else.
  bool decode(View bytes);
  void decode_again(View bytes, const commands::Command& command);  // which `decode` has accepted, with that command

  Step step;
  int database = 0;
  commands::Privilege privilege = commands::Privilege::kAdmin;
  Terms terms;

 private:
  std::array<View, kArgsMax> args_;
};

}  // namespace lockstep::machine
