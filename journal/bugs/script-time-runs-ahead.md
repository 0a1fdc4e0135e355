# A script's TIME ran ahead of the time by which its keys expire

Found by: a tester of apply (a model), on the real system.

**How it showed.** 16 clients pipelined a script that reads `TIME` and sets `PX 5000`. In over a tenth of the calls, the deadline was 1 to 3 ms less than `TIME` + 5000.

**Cause.** [Each script is told a later microsecond](time-stands-still-in-an-entry.md). We had thought that this passes the millisecond only at a million scripts a second. But one entry can hold thousands.

**Fix.** From behaviour 5, an operation runs at the later of its entry's time and the millisecond of the next microsecond to be told. The state's time follows, so reads and later entries go by it too,
and no key comes back that a script has seen expire. It needs no new state.

| also weighed | why not |
| --- | --- |
| Stop at the last microsecond | Scripts that name things by it would collide again |
| Bounce the scripts past the thousandth | A deep pipeline would be sent many times over, and could be refused |
| Move only that script's time | The next read would show a key that the script saw as gone |

**Cost.** Keys can expire earlier by a millisecond for each thousand such scripts in an entry. That stops at 50 ms, which is what log time leaves of the 250 promised. Beyond it, a script [has to wait](time-outruns-a-standing-log.md).

**Test.** `ToldTime.ScriptsThatUseUpAMillisecondMoveExpiryOnWithThem`.
