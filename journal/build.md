# The release build

**Profile-guided, from a run that the build makes.** On real two-core nodes the loop's time in our own code was spread
thin, over instruction and data misses, with no function worth tuning. That is what a profile helps. A committed profile
would halve the build, but is a binary that nobody can review and that goes stale unseen. So `make build` trains for
itself (`scripts/train`), on counted operations so that a slow machine gets the same profile. The profile is merged
sparsely: otherwise every command that the training does not use is marked cold and compiled for size.

On pipelined hot GET, which waits for memory, the profile made no difference that a busy machine could show.

**Compile time then mattered twice.** One release build took 35 minutes of CPU on a busy machine. For four typical files:

| | Seconds of CPU |
| --- | --- |
| fmt header-only, as first set up | 16.2 |
| fmt compiled once | 11.2 |
| and the common headers precompiled | 7.2 |

Both compiles and the training together now take 13 minutes of CPU. Development builds at first did without the precompiled
header, which defeated ccache. With `-fno-pch-timestamp` and ccache's `pch_defines,time_macros` it no longer does within one checkout, and six sample files took 16 s for 34.
It does nothing for clang-tidy, whose matchers walk all system headers: 10 s for the smallest file, with or without. So the linter has a configuration without it, which also finds missing includes.

**Two failures showed only on other machines.** With LLVM 14 installed and `llvm-19` not, CMake chose the old archiver, which
cannot read ThinLTO bitcode from clang 19; a bare Debian and our own machine both worked. And a checkout under `/src`
put every test into one program, because folders were matched against absolute paths.
