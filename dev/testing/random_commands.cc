#include "testing/random_commands.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <array>

namespace lockstep::testing {
namespace {

using Choose = Visitor<uint64_t(uint64_t bound)>;

// The words for the placeholders that start with one of the names.
struct Pool {
  View names;
  View words;
};
constexpr auto kPools = std::to_array<Pool>({
    {"numkeys numfields numids bit", "1 1 2 0"},
    {"corners", "3 3 3 1 403"},
    {"group consumer", "g h"},
    {"pattern", "* # string* *->a [a-z]*1 nosort"},
    {"unit", "km m"},
    {"type", "u8 i5 i64 u63 string"},
    {"longitude latitude", "0 1.5 -2 85.05112878 180"},
    {"unix", "1700000100 1700000001000 1"},
    {"min max", "-inf +inf 0 (1 - + [a (b 3"},
    {"id", "0 1 2-1 5-* * $ > > - + 1700000000000 18446744073709551615-18446744073709551615"},
    {"member field element pivot value", "a b c 1 2 -3 2.5"},
    {"", "0 0 1 1 2 3 -1 -1 -2 10 100 1000"},
});
constexpr View kOddities = "9223372036854775807 -9223372036854775808 4294967295 1e308 -1e308 inf nan 0.5 HYLL # ( - +";

Bytes one_of(View words, Choose choose) {
  const std::vector<Bytes> all = absl::StrSplit(to_absl(words), ' ');
  return all[choose(all.size())];
}

class Writer {
 public:
  Writer(View group, Choose choose, std::optional<Repeats> repeats, std::vector<Bytes>& out)
      : group_(group), choose_(choose), repeats_(repeats), out_(out) {}

  void expand(View syntax) {
    const std::vector<View> choices = alternatives(syntax);
    const size_t start = out_.size();
    for (View rest = choices[choose_(choices.size())]; !rest.empty();) {
      const View part = rest.substr(0, end_of(rest, " "));
      rest.remove_prefix(std::min(part.size() + 1, rest.size()));
      if (part == "...") {
        if (!repeats_) repeat_from(start);
      } else if (repeats_ && part.starts_with('[') && part.ends_with(" ...]") && !part.ends_with(" ...]]")) {
        repeat(part.substr(1, part.size() - 2));
      } else if (part.starts_with('<') || part.starts_with('[')) {
        if (part.front() == '<' || choose_(3) == 0) expand(part.substr(1, part.size() - 2));
      } else {
        out_.push_back(word_for(part));
      }
    }
  }

 private:
  // The first place outside brackets where `separator` starts, or the end.
  static size_t end_of(View text, View separator) {
    int depth = 0;
    for (size_t at = 0; at < text.size(); ++at) {
      if (depth == 0 && text.substr(at).starts_with(separator)) return at;
      if (text[at] == '[' || text[at] == '<') ++depth;
      if (text[at] == ']' || text[at] == '>') --depth;
    }
    return text.size();
  }

  static std::vector<View> alternatives(View syntax) {
    constexpr View kOr = " | ";
    std::vector<View> choices{syntax.substr(0, end_of(syntax, kOr))};
    while (choices.back().size() < syntax.size()) {
      syntax.remove_prefix(choices.back().size() + kOr.size());
      choices.push_back(syntax.substr(0, end_of(syntax, kOr)));
    }
    return choices;
  }

  // Now and then so many times that a collection takes pages. Numbered copies stay numbers.
  void repeat_from(size_t start) {
    const size_t end = out_.size();
    for (uint64_t copy = choose_(8) == 0 ? 400 : 0; copy > 0; --copy) {
      for (size_t i = start; i < end; ++i) out_.push_back(out_[i] + std::to_string(copy));
    }
  }

  void repeat(View syntax) {
    for (copy_ = 1; copy_ < repeats_->times; ++copy_) expand(syntax);
    copy_ = 0;
  }

  // Among many words an odd one would be certain, and the call would be refused for it.
  std::optional<Bytes> word_among_repeats(View part) const {
    if (part.starts_with("num")) return std::to_string(repeats_->times);
    if (copy_ == 0) return std::nullopt;
    if (part == "type") return "u8";
    const Bytes padding(repeats_->padding_bytes, 'x');
    if (part == "pattern") return "*" + padding;
    const bool is_text = absl::StrContains("key member field element value channel", to_absl(part));
    return is_text ? fmt::format("{}{}", copy_, padding) : std::to_string(1 + copy_ % 64);
  }

  Bytes word_for(View part) {
    if (part.find('|') != View::npos) {
      const std::vector<Bytes> words = absl::StrSplit(to_absl(part), '|');
      return words[choose_(words.size())];
    }
    if (part.empty() || part.front() < 'a' || part.front() > 'z' || part.size() == 1) return Bytes(part);
    if (auto word = repeats_ ? word_among_repeats(part) : std::nullopt) return *std::move(word);
    if (choose_(24) == 0) return one_of(kOddities, choose_);
    if ((part.find("key") != View::npos && part != "numkeys") || part == "source" || part == "destination") {
      const bool any_type = group_ == "generic" || choose_(16) == 0;
      return (any_type ? one_of("string list hash set sorted-set stream geo hyperloglog", choose_) : Bytes(group_)) +
             one_of("1 2", choose_);
    }
    if (part == "value" && choose_(4) == 0) return Bytes(choose_(40) * 100, 'v');
    if (group_ == "stream" && (part == "start" || part == "end")) part = "id";
    const auto* pool = std::ranges::find_if(kPools, [&](const Pool& candidate) {
      const std::vector<Bytes> names = absl::StrSplit(to_absl(candidate.names), ' ');
      return std::ranges::any_of(names, [&](const Bytes& name) { return part.starts_with(name); });
    });
    return one_of(part == "min-idle-time" ? "0 0 5" : pool->words, choose_);
  }

  View group_;
  Choose choose_;
  std::optional<Repeats> repeats_;
  size_t copy_ = 0;  // which of those is being written
  std::vector<Bytes>& out_;
};

std::vector<std::pair<View, const commands::Command*>> eligible() {
  std::vector<std::pair<View, const commands::Command*>> all;
  for (const commands::Family& family : commands::families()) {
    for (const commands::Command& command : family.commands) {
      if (command.run == nullptr || command.has(commands::kAdmin) || family.group == "scripting") continue;
      // Those that add data come more often, or there would never be much.
      all.insert(all.end(), command.has(commands::kGrows) ? 8 : 1, {family.group, &command});
      if (!command.name.starts_with("flush") && command.name != "select") all.insert(all.end(), 4, all.back());
    }
  }
  return all;
}

}  // namespace

std::vector<Bytes> random_command(Choose choose) {
  static const auto all = eligible();
  const auto& [group, command] = all[choose(all.size())];
  return random_call(group, *command, choose);
}

std::vector<Bytes> random_call(View group, const commands::Command& command, Choose choose,
                               std::optional<Repeats> repeats) {
  std::vector<Bytes> words = absl::StrSplit(to_absl(command.name), '|');
  Writer(group, choose, repeats, words).expand(command.syntax);
  return words;
}

}  // namespace lockstep::testing
