cmake_minimum_required(VERSION 3.25)
project(lockstep VERSION 0.7.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
# These two gain reports of memory errors and of races, such as one that only a sanitizer showed (journal/scripts.md).
# Off, as such a build is slow and large: on busy cores it answered writes after up to 2.6 s (journal/fault-checks.md).
# Turn them on for tests, as the presets `sanitize` and `threads` do.
option(LOCKSTEP_SANITIZE "Build with AddressSanitizer and UndefinedBehaviorSanitizer" OFF)
option(LOCKSTEP_SANITIZE_THREADS "Build with ThreadSanitizer" OFF)
# Optimises for a working cluster's paths; the gain was not measured apart. Off, as it takes two compiles and a training
# run, 13 minutes of CPU (journal/build.md). Turn it on for a program to ship, as `make build` does.
set(LOCKSTEP_PROFILE "" CACHE STRING "A profile to optimise by, if that file exists, or `generate`")

# Fused multiply-add rounds differently, and every node must compute the same scores.
add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -Wno-missing-designated-field-initializers
                    -ffp-contract=off -g1)
add_compile_definitions(LOCKSTEP_VERSION="${PROJECT_VERSION}" SPDLOG_FMT_EXTERNAL)
add_link_options(-fuse-ld=lld)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  add_compile_options(-march=x86-64-v2)  # for popcnt
endif()
if(LOCKSTEP_SANITIZE)
  add_compile_options(-fsanitize=address,undefined -fno-sanitize=vptr -fno-sanitize-recover=all)
  add_link_options(-fsanitize=address,undefined)
  add_compile_options(-fsanitize-coverage=inline-8bit-counters,pc-table)  # enough to steer the fuzzers
elseif(LOCKSTEP_SANITIZE_THREADS)
  add_compile_options(-fsanitize=thread)
  add_link_options(-fsanitize=thread)
  # Its functions are entered on one stack and left on another, which would unbalance the sanitizer's copies of them.
  set_source_files_properties(src/node/machine/run/fiber.cc PROPERTIES SKIP_PRECOMPILE_HEADERS ON
                              COMPILE_OPTIONS "-fno-sanitize=thread;-DLOCKSTEP_TELL_TSAN")
else()
  add_link_options(-static-libstdc++ -static-libgcc)
  set(ALLOCATOR -ljemalloc_pic)
endif()

# Archives, not CMake's imported targets: those bring in shared libraries, and the program is one file.
file(GLOB ABSEIL /usr/lib/${CMAKE_LIBRARY_ARCHITECTURE}/libabsl_*.a)
set(LIBRARIES -Wl,-Bstatic -llz4 -llua5.1-bitop
              -llua5.1-c++ -lssl -lcrypto -luring -lxxhash -lboost_context ${ABSEIL} ${ALLOCATOR} -Wl,-Bdynamic)
# Lua's calls to these pass through src/node/script/vm/probes.cc, which meters them.
foreach(symbol pow strcoll _Z10luaO_str2dPKcPd _Z12luaS_newlstrP9lua_StatePKcm _Z12luaD_precallP9lua_StateP10lua_TValuei
               _Z8luaH_setP9lua_StateP5TablePK10lua_TValue _Z11luaH_setnumP9lua_StateP5Tablei lua_rawgeti
               _Z9luaH_nextP9lua_StateP5TableP10lua_TValue _Z8luaH_getP5TablePK10lua_TValue _Z9luaH_getnP5Table lua_getstack
               _Z10luaT_gettmP5Table3TMSP7TString _Z12luaD_poscallP9lua_StateP10lua_TValue _Z10luaD_throwP9lua_Statei
               _Z15luaT_gettmbyobjP9lua_StatePK10lua_TValue3TMS _Z14luaF_findupvalP9lua_StateP10lua_TValue
               _Z17luaF_getlocalnamePK5Protoii _Z12luaO_chunkidPcPKcm _Z9luaC_stepP9lua_State _Z9luaX_nextP8LexState)
  list(APPEND LIBRARIES -Wl,--wrap=${symbol})
endforeach()

# Files are found by name. x_test.cc lies beside x.cc, and dev/ holds the rest of what is not shipped.
file(GLOB_RECURSE SOURCES RELATIVE ${PROJECT_SOURCE_DIR} CONFIGURE_DEPENDS src/*.cc dev/*.cc)
if(LOCKSTEP_PROFILE)
  add_compile_definitions(LOCKSTEP_SHIPPED)
endif()
if(LOCKSTEP_PROFILE STREQUAL generate)
  add_compile_options(-fprofile-generate)
  add_link_options(-fprofile-generate -Wl,--icf=none)
elseif(EXISTS "${LOCKSTEP_PROFILE}")
  # A function that has changed since the profile was taken is compiled without it.
  add_compile_options(-fprofile-use=${LOCKSTEP_PROFILE} -Wno-backend-plugin)
  set_source_files_properties(${SOURCES} PROPERTIES OBJECT_DEPENDS ${LOCKSTEP_PROFILE})
endif()
set(PRODUCT ${SOURCES})
list(FILTER PRODUCT EXCLUDE REGEX "_(test|bench|fuzz)\\.cc$")
set(SUPPORT ${PRODUCT})
set(CLI ${PRODUCT})
list(FILTER SUPPORT INCLUDE REGEX "^dev/")
list(FILTER CLI INCLUDE REGEX "^src/tools/cli/")
list(FILTER PRODUCT EXCLUDE REGEX "^(dev|src/tools/cli)/")

add_library(core STATIC ${PRODUCT})
target_include_directories(core PUBLIC src)
target_link_libraries(core PUBLIC ${LIBRARIES})

add_executable(lockstep ${CLI})
target_link_libraries(lockstep core)

# Precompiled headers halve the time to compile. Without a timestamp in them, ccache can keep what uses them.
set(COMMON_HEADERS <absl/container/flat_hash_map.h> <absl/container/flat_hash_set.h> <absl/container/inlined_vector.h>
                   <absl/functional/any_invocable.h> <absl/status/statusor.h> <boost/intrusive/list.hpp> <fmt/format.h>
                   <algorithm> <chrono> <deque> <functional> <map> <memory> <optional> <ranges> <set> <span> <variant> <vector>)
target_compile_options(core PUBLIC "SHELL:-Xclang -fno-pch-timestamp")
target_precompile_headers(core PRIVATE ${COMMON_HEADERS})
target_precompile_headers(lockstep REUSE_FROM core)

add_library(support STATIC EXCLUDE_FROM_ALL ${SUPPORT})
target_include_directories(support PUBLIC dev)
target_link_libraries(support PUBLIC core)
target_precompile_headers(support PRIVATE ${COMMON_HEADERS} <gmock/gmock.h> <gtest/gtest.h>)

# These read samples or the manual. The others do without the path, so that ccache serves every checkout.
set_source_files_properties(src/node/storage/store/format_test.cc src/node/commands/reference_test.cc src/log/replica/storage_test.cc
                            PROPERTIES COMPILE_DEFINITIONS LOCKSTEP_SOURCE_DIR="${PROJECT_SOURCE_DIR}")

# One test program a folder (`ninja raft_test`), and one program a benchmark or fuzzer (`ninja tree_bench`).
enable_testing()
add_custom_target(tests)
add_custom_target(benchmarks)
add_custom_target(fuzzers)
foreach(source ${SOURCES})
  if(source MATCHES "^(dev|src/node/storage|src/node/data|src/[a-z]+)/([a-z_]+)/.*_test\\.cc$")
    set(name ${CMAKE_MATCH_2}_test)
    if(NOT TARGET ${name})
      add_executable(${name} EXCLUDE_FROM_ALL)
      target_link_libraries(${name} support gmock_main gmock gtest rapidcheck)
      target_precompile_headers(${name} REUSE_FROM support)
      foreach(shard RANGE 15)
        add_test(NAME ${name}.${shard} COMMAND ${name} --gtest_brief=1)
        set_tests_properties(${name}.${shard} PROPERTIES TIMEOUT 1800
                             ENVIRONMENT "RC_PARAMS=seed=1;GTEST_TOTAL_SHARDS=16;GTEST_SHARD_INDEX=${shard}")
      endforeach()
      add_dependencies(tests ${name})
    endif()
    target_sources(${name} PRIVATE ${source})
  elseif(source MATCHES "/([a-z_]+_bench)\\.cc$")
    add_executable(${CMAKE_MATCH_1} EXCLUDE_FROM_ALL ${source})
    target_link_libraries(${CMAKE_MATCH_1} support)
    target_precompile_headers(${CMAKE_MATCH_1} REUSE_FROM core)
    add_dependencies(benchmarks ${CMAKE_MATCH_1})
  elseif(source MATCHES "/([a-z_]+_fuzz)\\.cc$")
    add_executable(${CMAKE_MATCH_1} EXCLUDE_FROM_ALL ${source})
    target_compile_options(${CMAKE_MATCH_1} PRIVATE -fsanitize=fuzzer)
    target_link_libraries(${CMAKE_MATCH_1} support -fsanitize=fuzzer)
    add_dependencies(fuzzers ${CMAKE_MATCH_1})
  endif()
endforeach()

# The server's tests run a second time, with connections on client threads.
add_test(NAME server_test.threads COMMAND server_test --gtest_brief=1)
set_tests_properties(server_test.threads PROPERTIES TIMEOUT 1800 ENVIRONMENT "RC_PARAMS=seed=1;LOCKSTEP_TEST_THREADS=1")
