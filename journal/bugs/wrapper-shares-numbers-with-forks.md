# The Python wrapper reused a dead ancestor's numbers

Found by: a review ([the first attempt](wrapper-reuses-numbers-after-fork.md) left it open). A tester (a model) showed it in a pid namespace.

**How it showed.** A server forked in C, so Python's hooks did not run. A grandchild got the pid that the server had begun with, and so took up its ids with the numbers as of the fork. Three increments were acknowledged, and two ran.

**Cause.** A pid was taken for a process's identity.

**Fix.** An id's last number lies in shared memory, so whoever inherits the id goes on from its true last number. It no longer matters whether the process is the same.
A page that is wiped at a fork, or the process's start time, would work only on Linux.

**Cost.** One page for each id, of which a process has as many as it has had writes under way at once.

**Test.** `test_a_child_with_its_ancestors_pid_uses_none_of_its_numbers`.
