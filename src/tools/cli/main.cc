// One program, one subcommand a job.
#include <absl/strings/str_replace.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <csignal>
#include <filesystem>

#include "common/base/logging.h"
#include "common/base/passwords.h"
#include "common/io/address.h"
#include "tools/cli/settings.h"
#include "tools/cli/verb.h"

namespace lockstep::cli {

std::vector<Registered>& registered_verbs() {
  static std::vector<Registered> verbs;
  return verbs;
}

namespace {

constexpr int kRefused = 1;
constexpr int kMisused = 2;
constexpr int kOutputClosed = 128 + SIGPIPE;  // as a shell reports any other program

// Printing throws if standard output fails. A reader that has seen enough, as `head` has, is told nothing more.
Result<int> run_and_flush(Verb& verb) {
  int error = 0;
  try {
    Result<int> status = verb.run();
    if (std::fflush(stdout) == 0 || !status.ok()) return status;
    error = errno;
  } catch (const std::system_error& thrown) {
    if (std::ferror(stdout) == 0) throw;
    error = thrown.code().value();
  }
  if (error == EPIPE) return kOutputClosed;
  return failure("cannot write to standard output: {}", std::generic_category().message(error));
}

bool names_input(const CLI::Option& option) {
  const Bytes flag = option.get_name();
  return flag.ends_with("-file") || (flag == "--from" && option.get_type_name() != "POSITION");
}

// What was given for a file to read may be a secret, unless that file or its directory exists. The root does not count,
// since base64 can start with a slash.
bool may_be_secret(const std::filesystem::path& path) {
  std::error_code ignored;
  const bool has_directory = path.parent_path().has_relative_path() && exists(path.parent_path(), ignored);
  return !exists(path, ignored) && !has_directory && !io::Address::parse(path.native()).ok();
}

Bytes no_such_file(View flag) { return fmt::format("{} names a file or directory that does not exist", flag); }

class Program {
 public:
  Program() {
    app_.set_version_flag("--version", LOCKSTEP_VERSION);
    app_.footer("Example:\n  lockstep up --dir data\n\nEach subcommand has a --help of its own.");
    app_.require_subcommand(0, 1);
    app_.get_formatter()->column_width(36);
    std::ranges::sort(registered_verbs(), {}, [](const Registered& verb) { return verb.about.name; });
    for (const Registered& verb : registered_verbs()) add(verb);
  }

  int run(std::vector<Bytes> arguments) {
    if (const Status status = insert_settings(arguments); !status.ok()) {
      fmt::print(stderr, "lockstep: {}\n", may_be_secret(config_) ? no_such_file("--config") : message_of(status));
      return kMisused;
    }
    std::ranges::reverse(arguments);  // as CLI11 takes them
    try {
      app_.parse(arguments);
    } catch (const CLI::Success& request) {
      return app_.exit(request);
    } catch (const CLI::ConversionError& error) {  // of a toggle. It quotes the value behind the flag
      const View cause = View(error.what()).substr(0, View(error.what()).find(" = "));
      return misused(fmt::format("{} takes no value but yes or no", cause.substr(cause.rfind(' ') + 1)));
    } catch (const CLI::ParseError& error) {
      return misused(error.what());
    }
    const CLI::App& app = chosen();
    if (!app.get_subcommands({}).empty()) {
      fmt::print(stderr, "{}", app_.help());
      return kMisused;
    }
    const Result<int> status = run_and_flush(*verbs_.at(&app).second);
    if (status.ok()) return *status;
    fmt::print(stderr, "{}: {}\n", command(), without_secrets(status.status()));
    return is_misuse(status.status()) ? kMisused : kRefused;
  }

 private:
  void add(const Registered& registered) {
    const auto& [name, summary, example] = registered.about;
    const size_t space = name.find(' ');
    CLI::App& parent = space == View::npos ? app_ : *app_.get_subcommand(Bytes(name.substr(0, space)));
    CLI::App& app = *parent.add_subcommand(Bytes(name.substr(space + 1)), Bytes(summary));
    app.footer("Example:\n  " + absl::StrReplaceAll(to_absl(example), {{"\n", "\n  "}}));
    Flags flags(app);
    (verbs_[&app] = {name, registered.make()}).second->declare(flags);
    std::set<Bytes>& names = flag_names_[Bytes(name)];
    for (const CLI::Option* option : app.get_options()) {
      if (option != app.get_help_ptr()) names.insert(option->get_lnames().begin(), option->get_lnames().end());
    }
    if (!names.empty()) flags.path("--config", config_, "Holds more flags, one `name = value` a line.");
  }

  // The file's flags go right behind the subcommand, so that those on the command line override them.
  Status insert_settings(std::vector<Bytes>& arguments) {
    constexpr View kJoined = "--config=";
    for (size_t at = 0; at < arguments.size(); ++at) {
      if (arguments[at] == "--config" && at + 1 < arguments.size()) config_ = arguments[at + 1];
      if (arguments[at].starts_with(kJoined)) config_ = arguments[at].substr(kJoined.size());
    }
    if (config_.empty()) return absl::OkStatus();
    const bool nested = arguments.size() > 1 && flag_names_.contains(arguments[0] + " " + arguments[1]);
    const Bytes verb = nested ? arguments[0] + " " + arguments[1] : arguments[0];
    if (!flag_names_.contains(verb)) return absl::OkStatus();  // the parser says what is wrong
    const Result<std::vector<Bytes>> settings = read_settings(config_, verb, flag_names_);
    if (settings.ok()) arguments.insert(arguments.begin() + (nested ? 2 : 1), settings->begin(), settings->end());
    return settings.status();
  }

  const CLI::App& chosen() const {
    const CLI::App* app = &app_;
    while (!app->get_subcommands().empty()) app = app->get_subcommands().front();
    return *app;
  }

  Bytes command() const {
    return &chosen() == &app_ ? "lockstep" : fmt::format("lockstep {}", verbs_.at(&chosen()).first);
  }

  Bytes without_secrets(const Status& status) const {
    const View error = message_of(status);
    if (is_misuse(status)) return Bytes(error);
    for (const CLI::Option* option : chosen().get_options()) {
      if (!names_input(*option)) continue;
      for (const Bytes& path : option->results()) {
        if (may_be_secret(path) && error.find(path) != View::npos) return no_such_file(option->get_name());
      }
    }
    return Bytes(error);
  }

  // A flag's value may be a secret, and so may a stray word.
  Bytes describe_unknown(View word) const {
    if (word.starts_with('-'))
      return fmt::format("unknown flag {}",
                         quoted(word.substr(0, word.starts_with("--") ? word.find_first_of("=: ") : 2)));
    if (chosen().get_subcommands({}).empty() || may_hold_password(word)) return "an argument has no flag before it";
    return fmt::format("unknown argument {}", quoted(View(start_of_address(word))));
  }

  // A mistyped flag also leaves a required one missing, and it is the former that the user needs to hear of.
  int misused(View cause) const {
    const std::vector<Bytes> unknown = app_.remaining(true);
    const Bytes line = unknown.empty() ? Bytes(cause) : describe_unknown(unknown[0]);
    fmt::print(stderr, "{0}: {1}; see {2}`{0} --help`\n", command(), line, config_.empty() ? "" : config_ + " and ");
    return kMisused;
  }

  CLI::App app_{"Lockstep: a Redis-protocol cluster in which every node takes writes and no copy drifts.", "lockstep"};
  std::map<const CLI::App*, std::pair<View, std::unique_ptr<Verb>>> verbs_;
  FlagNames flag_names_;
  Bytes config_;
};

}  // namespace
}  // namespace lockstep::cli

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape): std::terminate names it
  // A closed standard error, or a limit on file sizes, must fail the write and not end the process.
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  std::ignore = std::signal(SIGXFSZ, SIG_IGN);
  return lockstep::cli::Program().run({argv + 1, argv + argc});
}
