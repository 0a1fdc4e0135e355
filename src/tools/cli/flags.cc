#include "tools/cli/flags.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <charconv>

#include "common/base/numbers.h"
#include "common/base/size.h"
#include "common/io/address.h"

namespace lockstep::cli {
namespace {

Result<Bytes> parse_address(View text) {
  const Result<io::Address> address = io::Address::parse(text);
  RETURN_IF_ERROR(address.status());
  if (address->port == 0) return failure("the address has no valid port: the lowest is 1");
  return address->text();
}

}  // namespace

Flag Flag::required() { return Flag(option_->required()->default_str("")); }

Flag Flag::repeatable() { return Flag(option_->trigger_on_parse()); }

Flag Flag::shown_as(View placeholder) { return Flag(option_->type_name(Bytes(placeholder))); }

bool Flag::given() const { return option_ != nullptr && option_->count() > 0; }

Flag Flags::custom(View name, View placeholder, View shown_default, View help, Parse parse) {
  const auto take = [name = Bytes(name), parse = std::move(parse)](const Bytes& text) {
    if (const Status status = parse(text); !status.ok()) throw CLI::ValidationError(name, Bytes(message_of(status)));
  };
  return Flag(app_.add_option_function<Bytes>(Bytes(name), take, Bytes(help))
                  ->type_name(Bytes(placeholder))
                  ->default_str(Bytes(shown_default))
                  ->multi_option_policy(CLI::MultiOptionPolicy::TakeLast));
}

Flag Flags::toggle(View name, bool& value, View help) {
  return Flag(app_.add_flag(Bytes(name), value, Bytes(help))->multi_option_policy(CLI::MultiOptionPolicy::TakeLast));
}

Flag Flags::text(View name, Bytes& value, View help) {
  return custom(name, "TEXT", value, help, [&value](View text) { return assign<Bytes>(value, Bytes(text)); });
}

// CLI11's own lists would take "[ab]", which is a pattern too, for a list in brackets.
Flag Flags::texts(View name, std::vector<Bytes>& values, View help) {
  return Flag(app_.add_option(Bytes(name), values, Bytes(help))
                  ->allow_extra_args(false)
                  ->type_size(1, CLI::detail::expected_max_vector_size)
                  ->expected(1)
                  ->multi_option_policy(CLI::MultiOptionPolicy::TakeAll));
}

Flag Flags::span(View name, Duration& span, View help) {
  return custom(name, "SPAN", "", help, [&span](View text) {
    const std::map<View, Duration> units = {{"s", 1s}, {"m", 1min}, {"h", 1h}, {"d", 24h}};
    uint16_t count = 0;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), count);
    const auto unit = units.find(View(end, text.end()));
    if (error != std::errc() || count == 0 || unit == units.end())
      return failure("that is not a span like 30s, 5m, 12h or 1d, with a number from 1 to 65535");
    return assign<Duration>(span, count * unit->second);
  });
}

Flag Flags::path(View name, Bytes& value, View help) {
  return custom(name, name.ends_with("dir") ? "DIR" : "FILE", value, help, [&value](View text) {
    return text.empty() ? failure("the path is empty") : assign<Bytes>(value, Bytes(text));
  });
}

Flag Flags::size(View name, uint64_t& bytes, View help, uint64_t least) {
  return custom(name, "SIZE", bytes == 0 ? "" : format_size(bytes), help, [&bytes, least](View text) {
    RETURN_IF_ERROR(assign(bytes, parse_size(text)));
    return bytes >= least ? Status() : failure("{} is too small: the least is {}", text, format_size(least));
  });
}

Flag Flags::real(View name, double& value, View help, double least, double most) {
  return custom(name, "NUMBER", fmt::format("{}", value), help, [&value, least, most](View text) {
    const std::optional<double> parsed = parse_double(text);
    if (!parsed) return failure("that is not a number");
    if (*parsed < least) return failure("{} is too small: the least is {}", text, least);
    if (*parsed > most) return failure("that is too large: the most is {}", most);
    return assign<double>(value, *parsed);
  });
}

Flag Flags::any_integer(View name, View help, Wide value, Wide least, Wide most, std::function<void(Wide)> store) {
  return custom(name, "N", fmt::format("{}", value), help, [least, most, store = std::move(store)](View text) {
    Wide parsed = 0;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), parsed);
    if (error != std::errc() || end != text.end()) return failure("that is not a whole number");
    if (parsed < least) return failure("{} is too small: the least is {}", text, least);
    if (parsed > most) return failure("that is too large: the most is {}", most);
    store(parsed);
    return Status();
  });
}

Flag Flags::address(View name, Bytes& value, View help) {
  return custom(name, "HOST:PORT", value, help, [&value](View text) { return assign(value, parse_address(text)); });
}

Flag Flags::addresses(View name, std::vector<Bytes>& values, View help) {
  return custom(name, "HOST:PORT,...", fmt::format("{}", fmt::join(values, ",")), help, [&values](View text) {
    values.clear();
    for (const absl::string_view item : absl::StrSplit(to_absl(text), ',')) {
      const Result<Bytes> address = parse_address(from_absl(absl::StripAsciiWhitespace(item)));
      if (!address.ok() && !values.empty())  // it may be a password
        return failure("what follows {} is not an address: write HOST:PORT", values.back());
      RETURN_IF_ERROR(address.status());
      if (std::ranges::find(values, *address) != values.end()) return failure("{} is listed twice", *address);
      values.push_back(*address);
    }
    return Status();
  });
}

}  // namespace lockstep::cli
