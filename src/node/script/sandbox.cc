#include "node/script/sandbox.h"

#include "common/base/check.h"
#include "node/commands/effect_detector.h"
#include "node/script/convert.h"
#include "node/script/lib/modules.h"
#include "node/script/vm/instructions.h"
#include "node/script/vm/probes.h"

namespace lockstep::script {
namespace {

constexpr size_t kImageBytesPerTick = 256;
constexpr size_t kCachedImageBytes = 64 * kKiB;  // the rest comes from memory, and goes to fresh pages
constexpr size_t kUncachedImageBytesPerTick = 16;
constexpr size_t kFirstCollectionBytes = 256 * kKiB;  // a script that allocates less never runs the collector
constexpr int kCollectorPause = 150;                  // percent

enum RegistrySlot : uint8_t {
  kHandlerSlot = kCodeSlot + 1,
  kPlaceSlot,
  kLibraryGlobalsSlot,
  kInheritGlobalsSlot,
  kWordsSlot,
};

// Kept interned, since nearly every run needs them.
constexpr std::array<View, 10> kWords = {"KEYS", "ARGV", "OK", "ok", "err", "double", "big_number", "verbatim_string",
                                         "map",  "set"};

int missing_global(lua_State* lua) {
  if (lua_isstring(lua, 2) == 0) raise(lua, "Second argument to luaProtectedTableError must be a string or number");
  raise(lua, "Script attempted to access nonexistent global variable '{}'", view_at(lua, 2));
}

// Notes where the error arose.
int handle_error(lua_State* lua) {
  lua_Debug place;
  const auto find = [&](int level) {
    return lua_getstack(lua, level, &place) != 0 && lua_getinfo(lua, "Sl", &place) != 0;
  };
  if (find(1) && (View(place.what) != "C" || find(2))) {
    push(lua, error_format("{}:{}", place.source, place.currentline));
    heap_of(lua).set_guard(false);  // the script is over
    lua_rawseti(lua, LUA_REGISTRYINDEX, kPlaceSlot);
  }
  return 1;
}

// Of the error on top of the stack.
Bytes error_text(lua_State* lua) {
  if (lua_istable(lua, -1)) {
    push_raw_field(lua, -1, "err");
    return Bytes(lua_isstring(lua, -1) != 0 ? error_line(view_at(lua, -1)) : "ERR unknown error");
  }
  if (lua_isstring(lua, -1) != 0) return fmt::format("ERR {}", error_line(view_at(lua, -1)));
  if (lua_isboolean(lua, -1)) return lua_toboolean(lua, -1) != 0 ? "ERR true" : "ERR false";
  return fmt::format("ERR {}", luaL_typename(lua, -1));
}

void push_strings(lua_State* lua, resp::Args strings) {
  lua_createtable(lua, static_cast<int>(strings.size()), 0);
  int index = 0;
  for (const View string : strings) {
    push(lua, string);
    lua_rawseti(lua, -2, ++index);
  }
}

void set_both_names(lua_State* lua, int table) {
  lua_pushvalue(lua, -1);
  lua_setfield(lua, table, "redis");
  lua_setfield(lua, table, "server");
}

}  // namespace

// One use of the state, from a given image.
class Sandbox::Use {
 public:
  Use(Sandbox& sandbox, const Image& image) : sandbox_(sandbox) {
    CHECK(!sandbox.in_use_);
    sandbox.in_use_ = true;
    sandbox.heap_.restore(image.bytes, image.blocks);
    sandbox.heap_.set_guard(false);
    sandbox.host_.protocol = resp::Protocol::kResp2;
    sandbox.host_.random.reset();
  }
  ~Use() {
    Host& host = sandbox_.host_;
    host.scope = nullptr;
    host.registered = nullptr;
    host.drop_reply();
    host.stand_ins.clear();
    sandbox_.heap_.release();
    sandbox_.in_use_ = false;
  }
  Use(const Use&) = delete;
  Use& operator=(const Use&) = delete;

 private:
  Sandbox& sandbox_;
};

Sandbox::Sandbox() {
  const Meter meter({.limit = kCompileLimit});
  lua_ = lua_newstate(Heap::reallocate, &heap_);
  lua_atpanic(lua_, [](lua_State* lua) -> int { refuse(error_text(lua)); });
  build_base();
  base_ = take_image();
  heap_.seal();
}

void Sandbox::build_base() {
  reserve_strings(lua_, 512);
  lua_createtable(lua_, 0, 64);
  lua_replace(lua_, LUA_GLOBALSINDEX);
  lua_createtable(lua_, kWordsSlot, 1);
  lua_replace(lua_, LUA_REGISTRYINDEX);

  open_standard(lua_);
  open_patterns(lua_);
  open_math(lua_);
  open_cjson(lua_);
  open_cmsgpack(lua_);
  open_struct(lua_);
  open_redis(lua_, host_);

  lua_createtable(lua_, 0, 1);
  set_functions(lua_, {{"__index", missing_global}});
  lua_pushvalue(lua_, -1);
  lua_setmetatable(lua_, LUA_GLOBALSINDEX);
  push_loading_api(lua_, host_);
  lua_pushvalue(lua_, -2);
  lua_setmetatable(lua_, -2);

  // The globals of a library: at first only the API for loading, and afterwards everything.
  lua_createtable(lua_, 0, 2);
  lua_insert(lua_, -2);
  set_both_names(lua_, lua_gettop(lua_) - 1);
  lua_insert(lua_, -2);
  lua_setmetatable(lua_, -2);
  lua_rawseti(lua_, LUA_REGISTRYINDEX, kLibraryGlobalsSlot);
  lua_createtable(lua_, 0, 1);
  lua_pushvalue(lua_, LUA_GLOBALSINDEX);
  lua_setfield(lua_, -2, "__index");
  lua_rawseti(lua_, LUA_REGISTRYINDEX, kInheritGlobalsSlot);

  lua_pushcfunction(lua_, handle_error);
  lua_rawseti(lua_, LUA_REGISTRYINDEX, kHandlerSlot);
  push_strings(lua_, kWords);
  lua_rawseti(lua_, LUA_REGISTRYINDEX, kWordsSlot);
}

Image Sandbox::take_image() {
  lua_settop(lua_, 0);
  lua_gc(lua_, LUA_GCCOLLECT, 0);
  // The next collection is due at a percentage of what survives this one.
  const size_t live_bytes = lua_gc(lua_, LUA_GCCOUNT, 0) * kKiB;
  lua_gc(lua_, LUA_GCSETPAUSE, static_cast<int>(kCollectorPause + 100 * kFirstCollectionBytes / live_bytes));
  lua_gc(lua_, LUA_GCCOLLECT, 0);
  lua_gc(lua_, LUA_GCSETPAUSE, kCollectorPause);
  count_instructions(lua_);
  return {Bytes(heap_.image()), heap_.blocks()};
}

// Leaves the compiled code on the stack. It goes through bytecode, so that the parser's garbage stays out of the image.
void Sandbox::load_code(Kind kind, View code) {
  const bool script = kind == Kind::kScript;
  if (load_source(lua_, code, script ? "@user_script" : "@user_function") != 0) {
    refuse(fmt::format("ERR Error compiling {}: {}", script ? "script (new function)" : "function", view_at(lua_, -1)));
  }
  Bytes bytecode;
  const lua_Writer append = [](lua_State*, const void* data, size_t size, void* out) {
    if (size != 0) static_cast<Bytes*>(out)->append(static_cast<const char*>(data), size);
    return 0;
  };
  lua_dump(lua_, append, &bytecode);
  heap_.restore(base_.bytes, base_.blocks);
  const int status = luaL_loadbuffer(lua_, bytecode.data(), bytecode.size(), "");
  Meter::current()->check();
  if (status != 0) refuse(fmt::format("ERR Error compiling script: {}", view_at(lua_, -1)));
}

// Runs the code on the stack, which registers the library's functions.
void Sandbox::load_library(Program& program) {
  lua_newtable(lua_);
  lua_rawseti(lua_, LUA_REGISTRYINDEX, kCodeSlot);
  lua_rawgeti(lua_, LUA_REGISTRYINDEX, kLibraryGlobalsSlot);
  lua_setfenv(lua_, -2);
  host_.registered = &program.functions;
  heap_.set_guard(true);
  if (protected_call(lua_, 0, 0, 0) != 0) refuse("ERR Error registering functions: " + error_text(lua_));
  heap_.set_guard(false);
  if (program.functions.empty()) refuse("ERR No functions registered");

  lua_rawgeti(lua_, LUA_REGISTRYINDEX, kLibraryGlobalsSlot);
  lua_getglobal(lua_, "redis");
  set_both_names(lua_, 1);
  lua_rawgeti(lua_, LUA_REGISTRYINDEX, kInheritGlobalsSlot);
  lua_setmetatable(lua_, 1);
}

Program Sandbox::compile(Kind kind, View source) {
  Program program{.header = Header::parse(kind, source)};
  const Use use(*this, base_);
  load_code(kind, source.substr(program.header.bytes));
  if (kind == Kind::kLibrary) {
    load_library(program);
  } else {
    lua_rawseti(lua_, LUA_REGISTRYINDEX, kCodeSlot);
  }
  program.image = take_image();
  Meter& meter = *Meter::current();
  meter.surcharge(2 * heap_.collection_ticks() + heap_.image().size() / kUncachedImageBytesPerTick);
  if (meter.has(Feature::kLuaSurcharges)) meter.settle();
  program.compile_units = meter.units();
  program.compile_bytes = meter.bytes();
  return program;
}

void Sandbox::run(const Program& program, const Invocation& invocation, commands::Call& call) {
  const size_t image_bytes = program.image.bytes.size();
  const keyspace::Catalog& catalog = call.context().catalog;
  // Whatever its size, a stored program must have room to run.
  const size_t copy_bytes = std::min(image_bytes - std::min(image_bytes, Heap::kKeptBytes), catalog.work_bytes() / 4);
  if (catalog.has(Feature::kCompilingCharged) && copy_bytes > 0) call.txn().charge_bytes(copy_bytes);
  const Use use(*this, program.image);
  // A scope of its own: SELECT does not outlast the script, and nothing blocks.
  commands::Scope scope{call.scope.context, call.scope.scripts, call.scope.privilege, call.scope.rules,
                        call.scope.database};
  scope.trace = call.scope.trace;
  host_.scope = &scope;
  host_.read_only = invocation.read_only;
  Meter meter({.limit = call.txn().limit(),
               .behaviour = catalog.behaviour,
               .txn = &call.txn(),
               .txn_pays = true,
               .txn_pauses = true,
               .must_call = catalog.has(Feature::kScriptsMustCall) && call.context().writable});
  meter.note_heap(heap_.image());
  meter.surcharge((image_bytes - std::min(image_bytes, kCachedImageBytes)) / kUncachedImageBytesPerTick);
  meter.charge(image_bytes / kImageBytesPerTick);

  lua_rawgeti(lua_, LUA_REGISTRYINDEX, kHandlerSlot);
  lua_rawgeti(lua_, LUA_REGISTRYINDEX, kCodeSlot);
  if (invocation.function) lua_rawgeti(lua_, -1, static_cast<int>(*invocation.function) + 1);
  push_strings(lua_, invocation.keys);
  push_strings(lua_, invocation.arguments);
  if (!invocation.function) {
    lua_setglobal(lua_, "ARGV");
    lua_setglobal(lua_, "KEYS");
  }
  heap_.set_guard(true);
  if (protected_call(lua_, invocation.function ? 2 : 0, 1, 1) == 0) {
    pop_reply(lua_, host_.protocol, call.reply);
  } else {
    reply_with_error(invocation.name, call.reply);
    if (commands::EffectDetector* detector = call.context().detector) detector->note_failed_script();
  }
  meter.settle();
  if (meter.has(Feature::kCompilingCharged))
    call.txn().refund_bytes(copy_bytes + heap_.paid_bytes() - image_bytes);  // the next script has the same heap
}

void Sandbox::reply_with_error(View name, resp::Reply& reply) {
  const Bytes text = error_text(lua_);
  lua_rawgeti(lua_, LUA_REGISTRYINDEX, kPlaceSlot);
  reply.error(lua_isnil(lua_, -1) ? text : fmt::format("{} script: {}, on {}.", text, name, view_at(lua_, -1)));
}

}  // namespace lockstep::script
