# A waiter missed an element that RENAME or SORT brought

Found by: a tester of [an earlier fix](replacing-a-key-passes-a-waiter.md) (a model). `BLPOP q` got nothing from the pipeline `RENAME p q`, `LPOP q`.

**Cause.** Pushes were told by flags that mean something else, and that leave out `RENAME` and `SORT` with `STORE`.

**Fix.** `may_add_elements` names the commands that push, and to which key.

**Test.** `ThreeNodes.AWaiterGetsAnElementThatComesFromAnotherKeyAndIsDeletedAtOnce`.

**What is left.** By reading, `MOVE` and `SWAPDB`.
