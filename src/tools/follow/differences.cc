// Small values are dumped, many at a time. A large one is read in pieces, since a standby would refuse its dump.
#include "tools/follow/differences.h"

#include "common/base/numbers.h"
#include "tools/follow/digest.h"
#include "tools/follow/key_commands.h"
#include "tools/follow/large_stream.h"

namespace lockstep::follow {
namespace {

using keyspace::Header;
using keyspace::kNoDeadline;
using keyspace::Type;
using transfer::parse;
using Question = Target::Question;

void note(Differences& differences, View name, Verdict verdict) {
  if (verdict == Verdict::kEqual) return;
  if (differences.changed == 0) differences.first = name;
  ++(verdict == Verdict::kChanged ? differences.changed : differences.unread);
}

bool is_error(const Bytes& answer) { return answer.starts_with('-'); }

// Of any type but a stream.
class LargeValue : Examination {
 public:
  LargeValue(const Sides& sides, View key, View record) : Examination(sides, key, record) {}

  Verdict compare() {
    sides_.walk(record_, [&](View element, View detail, UnixMs deadline) {
      if (header_.type != Type::kString) return add(element, detail, deadline);
      for (size_t at = 0; at < element.size(); at += kBytesPerRound)
        add(element.substr(at, kBytesPerRound), {}, deadline);
    });
    compare_piece();
    for (const Bytes& answer : ask({{length_command(), key_}}))
      expect(has_timed_fields_ || std::cmp_equal(parse(answer).number, place_));
    return conclude();
  }

 private:
  struct Element {
    Bytes text;
    Bytes detail;
    UnixMs deadline;
  };

  const char* length_command() const {
    if (header_.type == Type::kString) return "STRLEN";
    if (header_.type == Type::kList) return "LLEN";
    if (header_.type == Type::kSet) return "SCARD";
    return header_.type == Type::kHash ? "HLEN" : "ZCARD";
  }

  void add(View element, View detail, UnixMs deadline) {
    piece_.push_back({Bytes(element), Bytes(detail), deadline});
    has_timed_fields_ = has_timed_fields_ || deadline != kNoDeadline;
    bytes_ += kBytesPerElement + element.size() + detail.size();
    if (bytes_ >= kBytesPerRound) compare_piece();
  }

  void compare_piece() {
    if (piece_.empty()) return;
    header_.type == Type::kString ? compare_text() : compare_elements();
    piece_.clear();
    bytes_ = 0;
  }

  Question next_range(const char* command, size_t length) {
    place_ += length;
    return {command, key_, std::to_string(place_ - length), std::to_string(place_ - 1)};
  }

  Question each_element(Question question) {
    for (const Element& element : piece_) question.push_back(element.text);
    return question;
  }

  void compare_text() {
    Bytes text;
    for (const Element& part : piece_) text += part.text;
    for (const Bytes& answer : ask({next_range("GETRANGE", text.size())})) expect(parse(answer).text == text);
  }

  void compare_elements() {
    const Type type = header_.type;
    std::vector<Question> questions{next_range("LRANGE", piece_.size())};
    if (type != Type::kList)
      questions = {each_element({type == Type::kSet ? "SMISMEMBER" : type == Type::kHash ? "HMGET" : "ZMSCORE", key_})};
    if (has_timed_fields_)
      questions.push_back(each_element({"HPEXPIRETIME", key_, "FIELDS", std::to_string(piece_.size())}));
    const std::vector<Bytes> answers = ask(questions);
    if (answers.empty()) return;
    const std::vector<resp::Value> found = parse(answers.front()).items;
    const std::vector<resp::Value> deadlines = parse(answers.back()).items;
    if (found.size() != piece_.size() || deadlines.size() != piece_.size()) return expect(false);
    for (size_t index = 0; index < piece_.size(); ++index) {
      const UnixMs deadline = piece_[index].deadline;
      if (deadline != kNoDeadline && deadline <= sides_.until()) continue;
      expect(matches(piece_[index], found[index]));
      expect(!has_timed_fields_ || deadlines[index].number == (deadline == kNoDeadline ? -1 : deadline));
    }
  }

  bool matches(const Element& element, const resp::Value& found) const {
    if (header_.type == Type::kSet) return found.number == 1;
    if (header_.type == Type::kSortedSet) return parse_double(found.text) == load<double>(element.detail.data());
    return found.type == resp::Type::kBulk &&
           found.text == (header_.type == Type::kList ? element.text : element.detail);
  }

  std::vector<Element> piece_;
  size_t bytes_ = 0;
  uint64_t place_ = 0;  // how many elements or bytes have been asked for
  bool has_timed_fields_ = false;
};

class Comparison {
 public:
  Comparison(Sides sides, Differences& differences) : sides_(sides), differences_(differences) {}

  void add(View key, View record) {
    size_t bytes = 0;
    sides_.walk(record, [&](View element, View detail, UnixMs) { bytes += 1 + element.size() + detail.size(); });
    if (bytes > kBytesPerRound) {
      return note(differences_, key,
                  Header::read(record).type == Type::kStream ? compare_large_stream(sides_, key, record)
                                                             : LargeValue(sides_, key, record).compare());
    }
    questions_.push_back({"DUMP", Bytes(key)});
    questions_.push_back({"PEXPIRETIME", Bytes(key)});
    records_.emplace_back(record);
    bytes_ += kBytesPerElement + key.size() + bytes;
    if (bytes_ >= kBytesPerRound) compare_dumps();
  }

  void compare_dumps() {
    const std::vector<Bytes> answers = sides_.target.answers_to(sides_.database, questions_);
    for (size_t index = 0; index < records_.size(); ++index)
      note(differences_, questions_[2 * index][1], judge(records_[index], answers[2 * index], answers[2 * index + 1]));
    questions_.clear();
    records_.clear();
    bytes_ = 0;
  }

 private:
  Verdict judge(View record, const Bytes& dump, const Bytes& deadline) const {
    const Header header = Header::read(record);
    const UnixMs until = sides_.until();
    if (header.expired(until)) return Verdict::kEqual;
    if (is_error(dump) || is_error(deadline)) return Verdict::kUnread;
    const std::optional<uint64_t> digest = digest_of_dump(parse(dump).text, until);
    if (!digest) return Verdict::kUnread;
    const bool is_equal = *digest == digest_of_record(sides_.copy, sides_.database, record, until) &&
                          (*digest == 0 || has_deadline(deadline, header.deadline));
    return is_equal ? Verdict::kEqual : Verdict::kChanged;
  }

  Sides sides_;
  Differences& differences_;
  std::vector<Question> questions_;
  std::vector<Bytes> records_;
  size_t bytes_ = 0;
};

}  // namespace

Differences compare_values(transfer::Errand& errand, Target& target, const Copy& copy) {
  Differences differences;
  const std::optional<std::set<Bytes>> libraries = target.libraries();
  spell_libraries(copy, [&](const std::vector<Effects::Command>& part, bool /*goes_on*/) {
    const Bytes& source = part[0].words.back();
    if (libraries && libraries->contains(source)) return;
    note(differences, View(source).substr(0, source.find('\n')), libraries ? Verdict::kChanged : Verdict::kUnread);
  });
  uint64_t keys = 0;
  for (int database = 0; database < copy.state.catalog.database_count(); ++database) {
    Comparison comparison({target, copy, database}, differences);
    scan(copy, copy.state.catalog.databases[database].keys, [&](View key, View record) {
      if (key != target.bookmark_key()) comparison.add(key, record);
      ++keys;
      errand.progress([&] { return fmt::format("comparing with {}: {} keys", target.address(), keys); });
    });
    comparison.compare_dumps();
  }
  return differences;
}

}  // namespace lockstep::follow
