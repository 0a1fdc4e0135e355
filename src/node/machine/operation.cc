#include "node/machine/operation.h"

#include "common/base/check.h"
#include "common/base/codec.h"
#include "node/machine/admission/allowances.h"
#include "node/machine/run/named_keys.h"

namespace lockstep::machine {
namespace {

constexpr uint8_t kKindMask = 0x07;
constexpr uint8_t kIsTransaction = 0x08;
constexpr uint8_t kHasOnce = 0x10;
constexpr uint8_t kHasWatches = 0x20;
constexpr uint8_t kHasNote = 0x40;
constexpr uint8_t kHasTerms = 0x80;
constexpr uint8_t kHasPlan = 0x40;   // beside the scale
constexpr uint8_t kHasRoom = 0x80;   // likewise
constexpr uint8_t kHasRules = 0x80;  // in the second byte
constexpr uint8_t kHasMore = 0x40;   // likewise: a third byte, with these
constexpr uint8_t kHasUser = 0x01;
constexpr uint8_t kUserHasRules = 0x02;
constexpr uint8_t kHasWaited = 0x04;
constexpr uint8_t kCountsReceivers = 0x08;
constexpr uint8_t kHasLinksSeen = 0x10;
constexpr uint8_t kHasGuard = 0x20;
constexpr uint8_t kHasHighDatabase = 0x40;  // a fourth byte, with a database that the second has no room for
constexpr uint8_t kIsImportSource = 0x80;
constexpr uint64_t kPlanGoesOn = uint64_t{1} << 34;  // in its count of records
constexpr size_t kArgsKept = 4096;
constexpr size_t kLargeBytes = 4 * kKiB;

// Reads again what a Decoder has found to be whole.
class Rereader {
 public:
  explicit Rereader(const char* next) : next_(next) {}

  template <typename T>
  T fixed() {
    return load<T>(std::exchange(next_, next_ + sizeof(T)));
  }
  uint64_t varint() {
    uint64_t value = fixed<uint8_t>();
    if (value < 0x80) return value;
    value &= 0x7f;
    for (int shift = 7; (next_[-1] & 0x80) != 0; shift += 7) value |= uint64_t{fixed<uint8_t>() & 0x7fU} << shift;
    return value;
  }
  View string() {
    const size_t size = varint();
    return {std::exchange(next_, next_ + size), size};
  }
  static void fail() {}

 private:
  const char* next_;
};

void empty_for_reuse(auto& list) {
  list.erase(list.begin(), list.end());  // `clear` would free the memory of an inlined vector
  if (list.capacity() > kArgsKept) list.shrink_to_fit();
}

Terms::Plan decode_plan(Decoder& in) {
  Terms::Plan plan{in.varint(), in.fixed<uint32_t>(), in.string()};
  if ((plan.records & kPlanGoesOn) == 0) return plan;
  plan.records &= ~kPlanGoesOn;
  plan.seed |= uint64_t{in.fixed<uint32_t>()} << 32;
  plan.preflight = {in.string(), in.varint()};
  plan.time = static_cast<UnixMs>(std::min<uint64_t>(in.varint(), INT64_MAX / 1000));
  return plan;
}

void encode_plan(const Terms::Plan& plan, Encoder& out) {
  const bool goes_on = plan.seed > UINT32_MAX || !plan.preflight.filter.empty();
  out.varint(plan.records | (goes_on ? kPlanGoesOn : 0)).fixed<uint32_t>(plan.seed).string(plan.footprint);
  if (goes_on)
    out.fixed<uint32_t>(plan.seed >> 32).string(plan.preflight.filter).varint(plan.preflight.at).varint(plan.time);
}

// Returns whether a plan follows.
[[gnu::always_inline]] inline bool decode_terms(auto& in, bool has_links_seen, Terms& terms) {
  terms.connection = static_cast<uint32_t>(in.varint());
  terms.scale = in.template fixed<uint8_t>();
  terms.until = in.template fixed<uint16_t>();
  if (has_links_seen) terms.links_seen = in.template fixed<uint16_t>();
  terms.reply_room = (terms.scale & kHasRoom) != 0 ? in.varint() : 0;
  const bool has_plan = (terms.scale & kHasPlan) != 0;
  terms.scale &= ~(kHasPlan | kHasRoom);
  if (terms.scale > Terms::kUnlimitedScale) in.fail();
  return has_plan;
}

void encode_terms(const Terms& terms, Encoder& out) {
  const uint8_t parts = (terms.plan ? kHasPlan : 0) | (terms.reply_room > 0 ? kHasRoom : 0);
  out.varint(terms.connection).fixed<uint8_t>(terms.scale | parts).fixed(terms.until);
  if (terms.links_seen) out.fixed(*terms.links_seen);
  if (terms.reply_room > 0) out.varint(terms.reply_room);
  if (terms.plan) encode_plan(*terms.plan, out);
}

Once decode_once(Decoder& in) {
  Once once{in.string(), in.varint()};
  if (once.sequence != 0) return once;
  once.until = static_cast<UnixMs>(std::min<uint64_t>(in.varint(), INT64_MAX - 1));
  once.sequence = in.varint();
  if (once.until == 0) in.fail();
  return once;
}

// It stands last, as a command of no words.
[[gnu::always_inline]] inline View decode_user(Decoder& in) {
  const bool is_user = in.fixed<uint8_t>() == 0;
  const View user = in.string();
  if (!is_user || !in.empty()) in.fail();
  return user;
}

Guard decode_guard(Decoder& in) {
  Guard guard{in.fixed<uint64_t>(), std::nullopt, in.fixed<uint64_t>(), in.varint(),
              static_cast<uint32_t>(in.varint())};
  if (in.varint() != 0) guard.watch = in.fixed<uint64_t>();
  guard.spent_watches = in.string();
  return guard;
}

void encode_guard(const Guard& guard, Encoder& out) {
  out.fixed(guard.commands).fixed(guard.address).varint(guard.number).varint(guard.map).varint(guard.watch ? 1 : 0);
  if (guard.watch) out.fixed(*guard.watch);
  out.string(guard.spent_watches);
}

size_t varint_bytes(uint64_t value) { return (std::bit_width(value | 1) + 6) / 7; }

// One resize in place of two appends for each argument, since every read between writes is encoded too.
void encode_steps(std::span<const Step> steps, size_t bytes, Bytes& out) {
  out.resize(out.size() + bytes);
  char* next = out.data() + out.size() - bytes;
  const auto put_varint = [&](uint64_t value) {
    for (; value >= 0x80; value >>= 7) *next++ = static_cast<char>(value | 0x80);
    *next++ = static_cast<char>(value);
  };
  for (const Step& step : steps) {
    put_varint(step.args.size());
    for (const View arg : step.args) {
      put_varint(arg.size());
      next += arg.copy(next, arg.size());
    }
  }
}

}  // namespace

void encode_request(const Request& request, Bytes& out) {
  // The length comes first and is known last. Room for one about as long spares moving a large value.
  size_t step_bytes = 0;
  for (const Step& step : request.steps) {
    step_bytes += varint_bytes(step.args.size());
    for (const View arg : step.args) step_bytes += varint_bytes(arg.size()) + arg.size();
  }
  const size_t start = out.size();
  if (step_bytes > kLargeBytes) out.reserve(start + step_bytes + kLargeBytes);
  Encoder body(out);
  body.varint(step_bytes);
  const size_t length_bytes = out.size() - start;
  body.fixed<uint8_t>((request.transaction ? kIsTransaction : 0) | (request.once ? kHasOnce : 0) |
                      (request.watches.empty() ? 0 : kHasWatches) | (request.note.empty() ? 0 : kHasNote) |
                      (request.terms ? kHasTerms : 0));
  const std::optional<Once::User> user = request.once ? request.once->user : std::nullopt;
  const uint8_t more = (user ? kHasUser : 0) | (user && user->has_rules ? kUserHasRules : 0) |
                       (request.has_waited ? kHasWaited : 0) | (request.counts_receivers ? kCountsReceivers : 0) |
                       (request.terms && request.terms->links_seen ? kHasLinksSeen : 0) |
                       (request.guard ? kHasGuard : 0) | (request.database > 0x0f ? kHasHighDatabase : 0) |
                       (request.is_import_source ? kIsImportSource : 0);
  body.fixed<uint8_t>((request.database & 0x0f) | static_cast<uint8_t>(request.privilege) << 4 |
                      (request.rules.empty() ? 0 : kHasRules) | (more != 0 ? kHasMore : 0));
  if (more != 0) body.fixed(more);
  if ((more & kHasHighDatabase) != 0) body.fixed<uint8_t>(request.database);
  if (request.terms) encode_terms(*request.terms, body);
  if (request.once) {
    body.string(request.once->client);
    if (request.once->until != 0) body.varint(0).varint(request.once->until);
    body.varint(request.once->sequence);
  }
  if (user) body.fixed(user->name);
  if (!request.watches.empty()) body.varint(request.watches.size());
  for (const keyspace::Watch& watch : request.watches) {
    body.varint(watch.database).string(watch.key).varint(watch.version).varint(watch.time);
  }
  if (request.guard) encode_guard(*request.guard, body);
  if (!request.note.empty()) body.string(request.note);
  if (!request.rules.empty()) body.string(request.rules);
  encode_steps(request.steps, step_bytes, out);
  if (!request.user.empty()) body.varint(0).string(request.user);
  const size_t bytes = out.size() - start - length_bytes;
  if (bytes < 0x80) return void(out[start] = static_cast<char>(bytes));
  Bytes length;
  Encoder(length).varint(bytes);
  out.replace(start, length_bytes, length);
}

uint8_t wanted_scale(const Request& request) {
  return request.is_modest ? commands::kModestScale : Terms::kOrdinaryScale;
}

bool names_many_keys(const Request& request) {
  size_t arguments = 0;
  for (const Step& step : request.steps) arguments += step.args.size();
  if (arguments <= Allowances::kOrdinaryRecords) return false;
  size_t keys = 0;
  for (const Step& step : request.steps) commands::for_each_key(*step.command, step.args, [&](size_t) { ++keys; });
  return keys > Allowances::kOrdinaryRecords;
}

bool is_admitted_unread(const Request& request) {
  return request.watches.empty() && !hides_keys(request) && !names_many_keys(request);
}

void encode_with_open_terms(Request request, Bytes& out) {
  request.terms = {.connection = request.connection, .scale = wanted_scale(request), .reply_room = request.reply_room};
  encode_request(request, out);
}

OpenTerms OpenTerms::of(const EncodedRequest& request) {
  Decoder in(Decoder(request.bytes).string().substr(1));
  const uint8_t more = (in.fixed<uint8_t>() & kHasMore) != 0 ? in.fixed<uint8_t>() : 0;
  if ((more & kHasHighDatabase) != 0) in.fixed<uint8_t>();
  const auto connection = static_cast<uint32_t>(in.varint());
  const size_t offset = request.bytes.size() - in.rest().size();
  return {connection, static_cast<uint8_t>(in.fixed<uint8_t>() & ~kHasRoom), offset};
}

void OpenTerms::close(char* request, uint8_t granted_scale, uint16_t until) const {
  request[scale_offset] = static_cast<char>((request[scale_offset] & kHasRoom) | granted_scale);
  std::memcpy(request + scale_offset + 1, &until, sizeof until);
}

const Request& Operation::restore(const EncodedRequest& encoded) {
  CHECK(decode(Decoder(encoded.bytes).string()) && request.terms);
  const Terms terms = *std::exchange(request.terms, std::nullopt);
  request.protocol = encoded.protocol;
  request.expires = encoded.expires;
  request.connection = terms.connection;
  request.reply_room = terms.reply_room;
  request.is_modest = terms.scale == commands::kModestScale;
  return request;
}

Bytes operation_of(const Request& request) {
  Bytes framed;
  encode_request(request, framed);
  framed.erase(0, framed.size() - Decoder(framed).string().size());
  return framed;
}

void encode_signal(Kind kind, View detail, Bytes& out) {
  Encoder(out).varint(1 + detail.size()).fixed(kind).raw(detail);
}

bool writes(const Request& request) {
  return request.once || !request.note.empty() ||
         std::ranges::any_of(request.steps, [](const Step& step) { return step.command->has(commands::kWrite); });
}

Kind kind_of(View operation) { return static_cast<Kind>(Decoder(operation).fixed<uint8_t>() & kKindMask); }

bool Operation::decode(View bytes) {
  Decoder in(bytes);
  const auto flags = in.fixed<uint8_t>();
  kind = kind_of(bytes);
  std::construct_at(&request);  // assigning a temporary would stall on its overlapping stores
  detail = in.rest();
  if (kind != Kind::kRequest) return true;

  empty_for_reuse(args_);
  empty_for_reuse(steps_);
  empty_for_reuse(counts_);
  empty_for_reuse(watches_);
  const auto who = in.fixed<uint8_t>();
  request.database = who & 0x0f;
  request.privilege = static_cast<commands::Privilege>((who & ~(kHasRules | kHasMore)) >> 4);
  const uint8_t more = (who & kHasMore) != 0 ? in.fixed<uint8_t>() : 0;
  if ((more & kHasHighDatabase) != 0) request.database = in.fixed<uint8_t>();
  request.has_waited = (more & kHasWaited) != 0;
  request.counts_receivers = (more & kCountsReceivers) != 0;
  request.is_import_source = (more & kIsImportSource) != 0;
  request.transaction = (flags & kIsTransaction) != 0;
  if ((flags & kHasTerms) != 0 && decode_terms(in, (more & kHasLinksSeen) != 0, request.terms.emplace()))
    request.terms->plan = decode_plan(in);
  if ((flags & kHasOnce) != 0) request.once = decode_once(in);
  if ((more & kHasUser) != 0) {
    if (!request.once) return false;
    request.once->user = {in.fixed<uint64_t>(), (more & kUserHasRules) != 0};
  }
  for (size_t left = (flags & kHasWatches) != 0 ? in.count() : 0; left > 0 && in.ok(); --left) {
    const uint64_t database = in.varint();
    if (database >= keyspace::kDatabasesMax) in.fail();
    watches_.push_back({static_cast<int>(database), in.string(), in.varint(), static_cast<UnixMs>(in.varint())});
  }
  if ((more & kHasGuard) != 0) request.guard = decode_guard(in);
  if ((flags & kHasNote) != 0) request.note = in.string();
  if ((who & kHasRules) != 0) request.rules = in.string();
  while (!in.empty()) {
    if (in.rest().front() == 0) {
      request.user = decode_user(in);
      break;
    }
    for (size_t left = counts_.emplace_back(in.count()); left > 0; --left) {
      const View arg = in.string();
      args_.emplace_back(arg.data(), arg.size());  // a copy of the whole view would stall on its two stores
    }
  }
  if (!in.ok() || request.privilege > commands::Privilege::kAdmin) return false;

  resp::Args rest = args_;
  for (const size_t count : counts_) {
    const commands::Command* command = commands::lookup(rest.first(count));
    if (command == nullptr || command->run == nullptr) return false;
    Step& step = steps_.emplace_back();
    step.command = command;
    step.args = rest.first(count);
    rest = rest.subspan(count);
  }
  request.steps = steps_;
  request.watches = watches_;
  return request.transaction || steps_.size() <= 1;
}

bool PlainOperation::decode(View bytes) {
  Decoder in(bytes);
  const auto flags = in.fixed<uint8_t>();
  const auto who = in.fixed<uint8_t>();
  if (flags != kHasTerms || (who & (kHasRules | kHasMore)) != 0) return false;
  database = who & 0x0f;
  privilege = static_cast<commands::Privilege>(who >> 4);
  if (decode_terms(in, false, terms)) return false;
  const size_t count = in.varint();
  if (count > kArgsMax || terms.heavy() || privilege > commands::Privilege::kAdmin) return false;
  for (View& arg : std::span(args_).first(count)) arg = in.string();
  if (!in.empty()) decode_user(in);
  if (!in.ok()) return false;
  step.args = std::span(args_).first(count);
  step.command = commands::lookup(step.args);
  return step.command != nullptr && step.command->run != nullptr;
}

void PlainOperation::decode_again(View bytes, const commands::Command& command) {
  Rereader in(bytes.data() + 1);
  const auto who = in.fixed<uint8_t>();
  database = who & 0x0f;
  privilege = static_cast<commands::Privilege>(who >> 4);
  decode_terms(in, false, terms);
  const std::span args = std::span(args_).first(in.varint());
  for (View& arg : args) arg = in.string();
  step.command = &command;
  step.args = args;
}

bool Operation::keep_removals_of_libraries() {
  const auto others = std::ranges::remove_if(steps_, [](const Step& step) {
    const View name = step.command->name;
    return name != "function|flush" && name != "function|delete" && name != "function|restore";
  });
  steps_.erase(others.begin(), others.end());
  request = {.steps = steps_, .transaction = true, .privilege = request.privilege, .terms = request.terms};
  return !steps_.empty();
}

}  // namespace lockstep::machine
