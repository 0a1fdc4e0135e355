# A line that was no password let people in

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** The ACL line `user admin off` was read as `NAME KIND PASSWORD`, so `AUTH user off` logged in as an administrator. The
heading `users2024` above a bare password was an administrator's password too. The cases are `access/disabled-user-named-admin` and
`access/note-among-bare-passwords`. In the secret file, `production-secrets-2024` above the secret was a secret.

**Cause.** Both parsers guessed from a line's looks what it was meant to be, and a wrong guess granted access.

**Fix.** A line whose first word is `user`, in any case, is a rule or is refused. An unmarked password or secret stands alone in its file.
The one exception is a form that no note has, 32 or more hexadecimal digits, so the documented rotation with `openssl rand -hex 32` works as it did.

| option for several unmarked lines | |
| --- | --- |
| a better guess, such as by entropy | `production-secrets-2024` and `the-old-secret-is-long-enough` cannot be told apart |
| none at all | breaks the documented rotation of every secret |
| also take the line that is already in force | the file would be good for a running member, and stop it at its next start |
| **only long hexadecimal ones** | chosen |

**Tests.** `Users.ALineThatStartsWithUserIsARuleOrRefused`, `Users.AStrayLineIsNamedAndIsNoPassword`, and `test_a_stray_line_is_not_a_secret`.

**Cost.** A file with several unmarked lines of another form is refused, with the line's number and what to write; 0.3.0 understands the
marks too. A user named `user` needs a line of rules.

A file of one line with a misspelt kind, such as `default admn x`, was still taken whole as a password, and a running node then closed its users' connections. A lone line is now refused
if it starts with `default`, or has three words of which the second starts like a kind (`Users.AStrayLineIsNamedAndIsNoPassword`). Such a pass phrase needs `default admin` before it.
