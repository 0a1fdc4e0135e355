# One meaning for each word

A review found that the code had about 150 words of its own, and that several had three meanings. A search for `trial` gave reads, crashes and benchmarks, and `waiters.h` used `turn` for two things in one class.

Each word now keeps the meaning that was commonest, or that users already see, and the others have new names. No byte on disk or on the wire changed, nor any flag, metric or field of `INFO`. Older entries of the journal keep the old words.

| old | where | new |
| --- | --- | --- |
| trial, `TriedRead`, `trials.cc` | a read among writes | early read, `EarlyRead`, `early_reads.cc` |
| `trial-always-stands` | a planted bug | `early-read-always-stands` |
| on trial, `cli::Trial` | `--skip` and restore | crash suspect, `WatchedChild` |
| turn, `Turns`, `turns.h` | admission | heavy-write slot, `HeavyWriteSlots` |
| turn | long reads | read slot |
| turn | blocked commands | go-ahead |
| `in_turn`, `on_turn` | the cache, replay | `in_apply`, `before_apply` |
| sweep, `kSweepPeriod` | connections | deadline tick, `kDeadlineTick` |
| sweep | a replica's guests | `drop_silent_guests` |
| `Sweep` | the bench | `BulkJob` |
| `read_aside` and the like | the backend | `read_on_client_thread` |
| `Aside` | the machine | `Reader`, for `read_on_thread` |
| `Home`, `home()` | the server | `ServingThread`, `thread()` |
| `Home` | a replica's directory | `MoveCheck` |

So a *turn* is one pass of an event loop, a *sweep* removes what has expired, a *home* is where a tree keeps its root, and a *trial* is one run of a benchmark or test.

## Names that were proposed and not taken

- **`retry` for *bounce*.** A bounce has one meaning, and users see it as `bounced_writes`. `retry` already stood in over 150 places, for timers that try a disk or a peer again. And a bounce is the undoing on every node, of which sending again is only the sequel.
- **`Worker` for `Home`.** `io::Worker` is a pool for background jobs, with over 600 uses.
- **`Run` for a benchmark's trial.** The store has runs, and so has an operation. The bench's reports also have a field `trials`.
- **`ExpirePass` for the sweep.** A sweep also frees pages and repairs sets, and may itself take several passes.

## Features in place of numbers

About 190 places compared the behaviour with a number, as in `behaviour >= 3`. Nothing said what a version had changed, nor which places belonged together. Each now asks for one of 98 features by name, and `keyspace/features.h` gives each feature its first behaviour and a line of explanation.

A feature is an enumerator whose value is that behaviour, so the question is the same comparison with a constant. The review had proposed a struct of flags that is set once, like `WorkMeter::Prices`. That was not built: it is a second state, which has to follow the number through upgrades, checkpoints, copies for reads and tests that set it, and it saves no instruction. The four tests for one exact version ask for the feature that began the rule and the one that ended it.

A script made the change, and stopped if a feature's value was not the number that it replaced. Then the objects of the development build were disassembled before and after. Of 510, 479 have the same instructions, among them those of the plain path. The other 31 differ in length by at most 31 instructions. In the 14 of them that belong to Lua, the meter now holds the number in place of three flags.

Numbers remain where they are the name: the catalog's formats (`since2`), and the flags of whole commands (`kSince4`).
