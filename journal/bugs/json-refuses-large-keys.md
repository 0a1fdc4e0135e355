# `cjson.encode` refused a table with large numbers as keys

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

60,000 random calls of the libraries, and 150 scripts on conversions, errors and flags, were compared with Valkey 9.1. Two differences could meet an ordinary script.

A table keyed by milliseconds or by ids from 2^31 on was "excessively sparse". By its own rule lua-cjson should say so too, but it keeps the greatest key in an `int`, which overflows, and so it writes an object. And `load`
raised its reader's error, or its own for a reader that gave no string, where Lua returns nil and the message. From behaviour 3 both are as in Redis; `test_expression` has them.

Left as they are: which of two bad arguments an error names, offsets past 32 bits, `cmsgpack` giving an unsigned 64-bit number its value where Valkey gives a negative one, and a few wordings and spellings of the first line.
