# Valkey 9.1's payloads and files were refused for an element of 16,378 bytes

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** Random values of every type went by `DUMP` and by files between Lockstep, Redis 7.0 and Valkey 9.1, with elements of every size at which an encoding changes.
Only an element of 16,378 or 2,097,146 bytes in a listpack failed: `RESTORE` said "Bad data format", and an import refused the whole file as damaged. Every entry of a stream is in a listpack, so any large stream of varied sizes has one.

**Cause.** A listpack's item ends with its own size, seven bits to a byte. For sizes of 16,383, 2,097,151 and 268,435,455 Redis has always spent a byte too many.
Valkey 9.1 and the newest Redis dropped that byte (valkey-io/valkey pull request 3601, redis/redis 15151) and kept the format's version. Readers compute the trailer's length from the item's, so Valkey 9.1 also refuses such a payload of Redis 7.0's.

**Fix.** The reader takes both forms. The old one starts with a zero, and the new one with 0x7f. `RESTORE` does so from behaviour 3.

**Writing cannot be mended.** A stream has no form but listpacks, a string of that length has one encoding there, and the trailer's first byte would have to be both 0 and 0x7f. Lockstep writes the old form, which all earlier servers read,
and docs/migration.md says so. Other types are written without listpacks.

Valkey 9.1.0 on its default settings took such a payload, and crashed in the `XRANGE` that followed (`test_valkey_takes_a_stream_with_a_string_of_any_length`, which is expected to fail).

**It is Valkey's bug, and Valkey has undone it.** In its source, `lpEncodeBacklen` of `src/listpack.c` has `l <= 16383` in 9.1.0, 9.1.1, 9.1.2 and 9.2.0-rc1. From 9.1.3 and 9.2.0 it has `l < 16383` again, and reads both forms (pull request 4819). We read that, and have not run those.

We looked again for bytes that both kinds of reader take. `lpValidateNext` decodes the trailer backwards from its end, and wants the item's size. For the old reader the third byte must so be 0xff. The faulty one takes that byte for the next item, where 0xff ends the listpack, though a stream's entry must go on.
So there are none, and a file or a `DUMP` does not know its reader. `export --follow` sends `XADD`, which 9.1.0 takes (`test_a_stream_arrives_with_a_string_of_any_length`).

**Test.** `Dump.ElementsOfTheSizesThatValkey91PacksDifferentlyAreTakenInBothForms`.

**Wrong guess.** We first suspected stream ids that lie over 2^63 apart. They are fine.
