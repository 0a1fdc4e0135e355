# Repairing the sorted sets that 0.3.0 damaged

[The fault](bugs/zadd-batch-loses-members.md) leaves more than hidden members. Each later command that was misled adds its own damage:

| state | how it comes about |
| --- | --- |
| a separator that reaches into a score, and nothing else | the split itself. It strikes later, also after the member was removed and added again |
| a hidden member | a batch puts its item right of that separator |
| a member twice in both trees | a write took the hidden one for new |
| an item on the wrong side | a single write puts a high score left of the separator. A batch then fails to erase it, and it stays behind, stale |
| trees of equal size that disagree | a range removal takes one twin from the order, and the other from the index |
| wrong counts | a buffered set counts a waiting erasure of an item that is not there |
| a small set with a member twice | `ZRANGESTORE` from a damaged one |

## Options

| option | why not |
| --- | --- |
| Searches look on both sides of such a separator | It stays in the hot path for good, and mends no twins |
| Look only at inner pages, a hundredth of the data | A join removes the separator and leaves the twins |
| Rebuild a set when it is first used | A board of 40 million does not fit one operation, and reads cannot write |
| A tool that operators run | They would have to know, and it cannot run alike on all nodes without the log |
| Compare sums of the two trees | Commands change both between the steps |
| **Sweeps check each index item against the order** | chosen |

## How it works

The switch from behaviour 2 starts it, unless there are no keys. Sweeps first list the keys, 512 at a step, by space so that `SWAPDB` does not matter.
Small sets are mended at once, and large ones go into a queue in their database's pages. The index of each is then walked in the order of `ZSCAN`.
Only if that found something, or the sizes differ, is the order walked too.

Commands go on meanwhile. Under behaviour 3 they keep a sound member sound, so what has been checked stays so. Three ways of escape had to be closed:
`RENAME`, `COPY` and `MOVE` queue the result if the source is still suspect, and a set that is stored from another drops repeated members. The queue is
ordered by the index's id, which a rename keeps and a copy makes anew, so a client that copies a board in a loop cannot starve the original.

Which of two scores is right cannot be known: after a `ZINCRBY` it is their sum, and after a `ZADD` the later. The one that `ZSCORE` gave stays, and the other is
logged, so an operator can put it back. In a buffered set, which twin `ZSCORE` finds can change whenever a page is flushed. A first version
looked it up just before each mend, and got answers that mending the neighbour had changed; all of a step are now looked up first.

**Tests.** `sorted_set_repair_test.cc` forces the split on every member, lets behaviour 2 churn the result, and repairs it on a hot and a cold copy, also
while the set is written, renamed, copied and swapped. 100 seeds were run once; two run always.

**Cost.** Once, after the upgrade: a listing of all keys, and a read of every sorted set, with a random read of the order for each member. Until the sweeps reach a
damaged set, it answers as before. During a rolling upgrade the fault can still strike, since nodes must agree.

**A repair was logged twice.** A small set is mended within the `RENAME` or `COPY` that moves it during the listing, and its line was logged at once. If that operation was then undone, the line came again later, and an
operator who adds lost scores back would have added one twice. The lines now wait in the transaction, which drops them at a rollback and logs them at its commit (`Board.LogsNoRepairThatIsUndone`). A node that restarts applies entries again, and no
memory of lines would outlast that, so each line ends with the repair's number, which is replicated.
