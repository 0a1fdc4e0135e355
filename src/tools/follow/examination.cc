#include "tools/follow/examination.h"

#include "node/data/keyspace/field_deadlines.h"
#include "node/data/types/any.h"
#include "node/data/values/values.h"
#include "tools/follow/comparison.h"

namespace lockstep::follow {
namespace {

using keyspace::kNoDeadline;

bool shows_change(View error) {
  return error.starts_with("-WRONGTYPE") || error.starts_with("-NOGROUP") || error.starts_with("-ERR no such key");
}

}  // namespace

UnixMs Sides::until() const { return std::max(target.time(), copy.state.time) + kExpirySlackMs; }

void Sides::walk(View record, Visitor<void(View element, View detail, UnixMs deadline)> visit) const {
  const auto header = keyspace::Header::read(record);
  const View body = record.substr(header.size());
  const store::Space pages = copy.state.catalog.databases[database].pages;
  transfer::must(has_field_deadlines(header.type, body)
                     ? types::walk_timed(*copy.records, pages, body, visit)
                     : values::walk(*copy.records, pages, record,
                                    [&](View part, View detail) { visit(part, detail, kNoDeadline); }));
}

bool has_deadline(const Bytes& answer, UnixMs deadline) {
  const UnixMs found = transfer::parse(answer).number;
  return (found < 0 ? kNoDeadline : found) == deadline;
}

std::vector<Bytes> Examination::ask(const std::vector<Target::Question>& questions) {
  if (verdict_ != Verdict::kEqual) return {};
  std::vector<Bytes> answers = sides_.target.answers_to(sides_.database, questions);
  if (std::ranges::none_of(answers, [](View answer) { return answer.starts_with('-'); })) return answers;
  verdict_ = shows_change(answers[0]) ? Verdict::kChanged : Verdict::kUnread;
  return {};
}

void Examination::expect(bool holds) {
  if (!holds) verdict_ = Verdict::kChanged;
}

Verdict Examination::conclude() {
  for (const Bytes& answer : ask({{"PEXPIRETIME", key_}})) expect(has_deadline(answer, header_.deadline));
  return header_.expired(sides_.until()) ? Verdict::kEqual : verdict_;
}

}  // namespace lockstep::follow
