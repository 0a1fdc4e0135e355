#include "node/script/libraries.h"

#include <absl/strings/ascii.h>

#include "node/commands/arguments.h"
#include "node/script/commands.h"

namespace lockstep::script {
namespace {

// The first byte of a record's name.
constexpr char kLibrary = 'l';   // then the library's name. The value is a Library
constexpr char kFunction = 'f';  // then a function's name in lower case. The value is a Pointer and the library's name
constexpr char kSpared = 's';    // then the name of a library that a skipped operation had removed

struct Pointer {
  Digest digest;  // of the library's source
  uint32_t index;
  uint32_t source_bytes;  // which end the library's record
};

constexpr size_t kNameBytesMax = 4 * kKiB;

}  // namespace

cache::Record Libraries::record(char kind, View name) {
  Bytes full = kind + Bytes(name.substr(0, kNameBytesMax));  // no name that exists is that long
  if (kind == kFunction) absl::AsciiStrToLower(&full);
  return txn_.find(scope_.context.catalog.functions, full);
}

std::optional<Library> Libraries::in_record(View name, View value) {
  return name.starts_with(kLibrary) ? deserialize<Library>(value) : std::nullopt;
}

void Libraries::add(View source, bool replace) {
  commands::check_value_size(source.size());
  const Bytes name = Header::parse(Kind::kLibrary, source).library;
  if (is_spared(name)) remove(name);
  if (remove(name) && !replace) turn_down(scope_.context, fmt::format("ERR Library '{}' already exists", name));
  const Digest digest = Digest::of(source);
  const Program& program = scope_.scripts.compile(Kind::kLibrary, digest, source, Origin::kNew, scope_.context);
  Pointer pointer{digest, 0, static_cast<uint32_t>(source.size())};
  for (const Function& function : program.functions) {
    cache::Record named = record(kFunction, function.name);
    if (named.exists()) {
      const Bytes error = fmt::format("ERR Function {} already exists", function.name);
      const Bytes owner(named.value().substr(sizeof(Pointer)));
      if (!is_spared(owner)) turn_down(scope_.context, error);
      remove(owner);
      named = record(kFunction, function.name);
    }
    named.assign(bytes_of(pointer), name);
    ++pointer.index;
  }
  record(kLibrary, name).assign(serialize(Library{name, program.functions, Bytes(source)}));
  keyspace::Context& context = scope_.context;
  if (context.exceeds(context.catalog.functions, keyspace::Share::kFunctions)) {
    turn_down(context, "OOM functions have used up their share of the cluster's capacity: FUNCTION DELETE frees it");
  }
}

bool Libraries::remove(View name) {
  cache::Record found = record(kLibrary, name);
  const std::optional<Library> library = deserialize<Library>(found.value());
  if (!library) return false;
  for (const Function& function : library->functions) record(kFunction, function.name).erase();
  found.erase();
  if (is_spared(name)) record(kSpared, name).erase();
  return true;
}

void Libraries::spare(View name) {
  if (record(kLibrary, name).exists()) record(kSpared, name).assign("1");
}

void Libraries::spare_all() {
  for (const Stored& library : all()) spare(library.name);
}

bool Libraries::is_spared(View name) {
  return scope_.context.has_room && !scope_.context.must_lack && record(kSpared, name).exists();
}

Library Libraries::Stored::load() const { return deserialize<Library>(record.value()).value_or(Library()); }

std::vector<Libraries::Stored> Libraries::all() {
  constexpr size_t kStep = 256;
  std::vector<Bytes> names;
  uint64_t from = 0;
  do {
    from = txn_.scan(scope_.context.catalog.functions, from, kStep, [&](View name, View /*head*/) {
      if (name.starts_with(kLibrary)) names.emplace_back(name.substr(1));
    });
  } while (from != 0 && !txn_.cold());
  std::ranges::sort(names);
  std::vector<Stored> libraries;
  for (Bytes& name : names) {
    if (const cache::Record found = record(kLibrary, name); found.exists())
      libraries.push_back({std::move(name), found});
  }
  return libraries;
}

std::optional<Libraries::Callee> Libraries::find(View function) {
  Decoder in(record(kFunction, function).value());
  const auto pointer = in.fixed<Pointer>();
  if (!in.ok()) return std::nullopt;
  const cache::Record library = record(kLibrary, in.rest());
  if (library.value().size() < pointer.source_bytes) return std::nullopt;
  const View source = library.value().substr(library.value().size() - pointer.source_bytes);
  // A cold run may have replaced the library without seeing its old functions, and the engine keeps what it compiles.
  if (txn_.cold() && Digest::of(source) != pointer.digest) return std::nullopt;
  return Callee{scope_.scripts.compile(Kind::kLibrary, pointer.digest, source, Origin::kStored, scope_.context),
                pointer.index};
}

}  // namespace lockstep::script
