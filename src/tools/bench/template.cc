#include "tools/bench/template.h"

#include <iomanip>
#include <sstream>

#include "common/base/logging.h"

namespace lockstep::bench {
namespace {

constexpr uint64_t kValueBytesMax = 512 * kMiB;

}  // namespace

Result<Template> Template::parse(View text) {
  Template parsed;
  parsed.commands_.emplace_back();
  std::istringstream words{Bytes(text)};
  bool expecting = false;
  for (Bytes word; !(words >> std::ws).eof();) {
    if (!(words >> std::quoted(word))) return failure("{} lacks a closing quote", quoted(text));
    if (parsed.expected_) return failure("{}: only one word may follow =>", quoted(text));
    if (word == ";") {
      parsed.commands_.emplace_back();
    } else if (word == "=>") {
      expecting = true;
    } else {
      Result<Word> pieces = parsed.parse_word(word);
      RETURN_IF_ERROR(pieces.status());
      (expecting ? parsed.expected_.emplace() : parsed.commands_.back().emplace_back()) = *std::move(pieces);
    }
  }
  if (expecting != parsed.expected_.has_value() || std::ranges::any_of(parsed.commands_, &std::vector<Word>::empty)) {
    return failure("{} is not a whole command", quoted(text));
  }
  return parsed;
}

// Braces around anything else are plain text, as scripts need.
Result<Template::Word> Template::parse_word(View text) {
  static constexpr std::array<std::pair<View, Source>, 5> kPlaceholders = {{{"{any:", Source::kAny},
                                                                            {"{skew:", Source::kSkew},
                                                                            {"{bytes:", Source::kBytes},
                                                                            {"{next}", Source::kNext},
                                                                            {"{same}", Source::kSame}}};
  Word word;
  while (!text.empty()) {
    const auto* const found =
        std::ranges::find_if(kPlaceholders, [text](const auto& known) { return text.starts_with(known.first); });
    if (found == kPlaceholders.end()) {
      if (word.empty() || word.back().source != Source::kText) word.push_back({Source::kText, {}});
      word.back().text.push_back(text.front());
      text.remove_prefix(1);
      continue;
    }
    const auto [opening, source] = *found;
    const size_t end = text.find('}');
    const uint64_t size = opening.ends_with(':') ? number_in(text.substr(0, end), opening).value_or(0) : 1;
    const uint64_t most = source == Source::kBytes ? kValueBytesMax : std::numeric_limits<Player>::max();
    if (end == View::npos || size == 0 || size > most) {
      return failure("{} needs a number from 1 to {} and a closing brace", quoted(text), most);
    }
    if (source == Source::kSkew) skewed_range_ = size;
    counts_ |= source == Source::kNext;
    word.push_back({source, {}, size});
    text.remove_prefix(end + 1);
  }
  return word;
}

void Template::render(const Word& word, const Op& op, Draws& draws, Bytes& out) {
  out.clear();
  for (const Piece& piece : word) {
    switch (piece.source) {
      case Source::kText:
        out += piece.text;
        continue;
      case Source::kBytes:
        out.resize(out.size() + piece.size);
        Value{0, Rng(draws.last)(), piece.size}.write_to(&out[out.size() - piece.size]);
        continue;
      case Source::kAny:
        draws.last = draws.rng.below(piece.size);
        break;
      case Source::kSkew:
        draws.last = op.player % piece.size;
        break;
      case Source::kNext:
        draws.last = op.ticket;
        break;
      case Source::kSame:
        break;
    }
    const fmt::format_int digits(draws.last);
    out.append(digits.data(), digits.size());
  }
}

void Template::write(const Op& op, Request& request, Bytes& scratch) const {
  Draws draws{Rng(op.chance)};
  for (const std::vector<Word>& command : commands_) {
    request.begin(command.size());
    for (const Word& word : command) {
      render(word, op, draws, scratch);
      request.add(scratch);
    }
  }
}

bool Template::expectation(const Op& op, Bytes& scratch) const {
  if (!expected_) return false;
  Draws draws{Rng(op.chance)};
  for (const std::vector<Word>& command : commands_) {
    for (const Word& word : command) render(word, op, draws, scratch);
  }
  render(*expected_, op, draws, scratch);
  return true;
}

}  // namespace lockstep::bench
