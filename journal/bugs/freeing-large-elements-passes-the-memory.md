# Deleting a cold list of very large elements took a small node past its memory

Found by: a tester (a model), on the real system.

**How it showed.** A node of 64 MB peaked at 71 MB while sweeps freed a cold list of elements of 1 MB, and at 64 MB with 300 KB. Elements of 100 KB or 4 MB did no harm.

**Cause.** A cold sweep asks for 64 pages, of which it needs one or two. It has no work limit, so its hold kept up to 43 MB of them, and 16 MB more were under way. Both figures were made for nodes of 256 MB.

**Fix.** Both follow the node's memory: a hold keeps as much as for any other operation, and half of an operation's bytes are read at once. Those lists now peak at 40 to 45 MB. No outcome changes.

**Test.** `test_deleting_a_cold_list_of_very_large_elements_fits_the_least_memory`.

**Cost.** Nodes under 176 MB read fewer huge pages side by side. We saw no loss: the lists were freed sooner.
