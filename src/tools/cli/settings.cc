#include "tools/cli/settings.h"

#include "common/base/lines.h"
#include "common/base/logging.h"
#include "common/io/files.h"
#include "common/io/system.h"

namespace lockstep::cli {
namespace {

// A value ends where a comment begins, at a `#` after white space. Within quotes it may hold one.
Result<View> value_of(View text) {
  if (!text.starts_with('"') && !text.starts_with('\'')) {
    return trimmed(text.substr(0, text.starts_with('#') ? 0 : std::min(text.find(" #"), text.find("\t#"))));
  }
  const size_t end = text.find(text.front(), 1);
  if (end == View::npos) return failure("a quote is not closed");
  const View rest = trimmed(text.substr(end + 1));
  if (!rest.empty() && !rest.starts_with('#')) return failure("put the whole value in quotes, or none of it");
  return text.substr(1, end - 1);
}

class Reader {
 public:
  Reader(View verb, const FlagNames& known) : verb_(verb), known_(known) {}

  Status take(View line) {
    if (const View heading = trimmed(line.substr(0, line.find('#')));
        heading.starts_with('[') && heading.ends_with(']')) {
      section_ = trimmed(heading.substr(1, heading.size() - 2));
      return known_.contains(section_) ? absl::OkStatus() : failure("there is no subcommand {}", quoted(section_));
    }
    const size_t equals = line.find('=');
    if (equals == View::npos) return failure("write a setting as `name = value`");
    const Result<View> value = value_of(trimmed(line.substr(equals + 1)));
    RETURN_IF_ERROR(value.status());
    // A file of secrets may have been given by mistake, and base64 ends with `=`.
    const View name = trimmed(line.substr(0, equals));
    const bool is_plain_word = name.find_first_not_of("abcdefghijklmnopqrstuvwxyz-_") == View::npos;
    const bool is_no_secret = !section_.empty() || !seen_.empty() || (is_plain_word && name.size() < equals);
    return set(Bytes(name), *value, is_no_secret);
  }

  std::vector<Bytes> arguments;

 private:
  Status set(const Bytes& name, View value, bool is_no_secret) {
    const auto takes_it = [&](const auto& verb) {
      return (section_.empty() || section_ == verb.first) && verb.second.contains(name);
    };
    if (std::ranges::none_of(known_, takes_it)) {
      if (!is_no_secret) return failure("unknown setting; is this a file of settings?");
      return failure("unknown setting {}{}", quoted(View(name)),
                     section_.empty() ? "" : fmt::format(" in [{}]", section_));
    }
    if (value.empty()) return failure("{} has no value", name);
    if (!seen_.emplace(section_, name).second) return failure("{} is set twice", name);
    if (takes_it(*known_.find(verb_))) arguments.push_back(fmt::format("--{}={}", name, value));
    return absl::OkStatus();
  }

  View verb_;
  const FlagNames& known_;
  View section_;
  std::set<std::pair<View, Bytes>> seen_;
};

}  // namespace

Result<std::vector<Bytes>> read_settings(View path, View verb, const FlagNames& known) {
  const Result<Bytes> text = io::read_file(io::make_system()->env().disk, path, kMiB);
  RETURN_IF_ERROR(text.status());

  const Result<std::vector<Line>> lines = lines_of(*text);
  if (!lines.ok()) return failure("{}, {}", path, message_of(lines.status()));

  Reader reader(verb, known);
  for (const auto& [number, line] : *lines) {
    const Status status = reader.take(line);
    if (!status.ok()) return failure("{}, line {}: {}", path, number, message_of(status));
  }
  return std::move(reader.arguments);
}

}  // namespace lockstep::cli
