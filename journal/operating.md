# What running it as an operator found

The package, the services and the alert rules had tests that read their files, and those passed. They were then used:
the README on a bare Debian 12 as an ordinary user, the package in a virtual machine under systemd, and the rules in
Prometheus 2.42. Debian has no Grafana, so the dashboard's queries have run and its file has been
checked against the types in `@grafana/schema` 13.2, but its layout has not been seen. The manual's steps for many machines
were followed on 15 network namespaces, from the package.

| found | cause | choice |
| --- | --- | --- |
| A removed node came back | It exited with 1, which the unit restarts on, and a node joins by itself | A status of its own. A mark in the directory would also outlast a reboot, but would break "joins with any directory" |
| A restored node could not start | `sudo lockstep restore` left root's files, and systemd mends owners only if the top directory's is wrong | The restore gives its files to the directory's owner. A `chown` in the unit would cover only the default path |
| A backup joined two histories | A rebuild uses the positions of lost entries again. A running follower names its last entry and is refused, but one that is started again named nothing | It reads its last entry again and compares the term with that of its own copy. It first compared the time, which two entries can share |
| A skipped operation crashed every restore | `--skip` is a flag, and so is not in the log | The same flag on `restore`. A logged skip would come after the entry that no node gets past |
| No import into a cluster with TLS | Only the listening side of client TLS existed | Always verified, with no switch to turn that off |
| No benchmark of a cluster with TLS | The same | The same flag on `bench`. A refused handshake ends the job at once, where a server that is away is waited for |
| The installed manual's links led nowhere | Its pages were laid flat, without the plots or the journal | It keeps the checkout's layout |

Wrong guesses: that `sudo make install` would leave a checkout unable to build (root's files are replaced, not opened),
and that the unit's hardening would cost io_uring or the fibers' stacks (both work).

Files saved with CRLF, a byte order mark, stray blanks or no last newline gave no silent misreading in 81 variants of the
settings, secret and password files. A file with bare CRs is refused as empty, which is unclear but safe.
