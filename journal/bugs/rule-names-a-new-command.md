# A rule that named a new command made copies differ in an upgrade

Found by: a tester of users and secrets (a model).

**How it showed.** One node of three was upgraded from 0.4.0, and a user got `-delex`. That user's script was acknowledged, and wrote on the new node alone. The audit then outvoted that node, and the write was gone.

**Cause.** A user's rules go into the log with each script, as text, and each node parses them against its own table of commands. An unknown name is an error, and rules with an error deny everything.

**Fix.** 0.4.0 cannot change. So while behaviour 3 is in force, the words for commands that came with behaviour 4 are left out of the logged text. No script can call those commands then.
A script may be sent before the switch and run after it, so the shortened text begins with a space, which every release ignores. Under behaviour 5 such a text allows none of those commands.

| option | verdict |
| --- | --- |
| Refuse such users' scripts until the switch | It stops an application for a word that it is right to add beforehand |
| Bounce a request that crosses the switch | A request does not say under which behaviour it was sent, and 0.4.0 could not decode one that did |

**The same mistake elsewhere.** Apply also takes each command's arity, flags, keys and categories from the program. The test now compares those between this program and each release that may run beside it, and uses every name that the release lacks.

**What is left.** If nodes of 0.4.0, 0.5.0 and 0.6.0 run together, the switch may be to behaviour 4, which is frozen. A script that is under way in that moment may then use a new command that only such a word forbids. All nodes agree on it.

**Tests.** `test_both_releases_take_a_users_rules_alike_whatever_commands_they_name`, `Rules.TheLogGetsNoWordThatAMemberMayNotKnow` and `Rules.AScriptThatCrossesTheSwitchGainsNoCommandByThat`.

**Since 0.7.0** that release [no longer runs beside this one](../rolling-only-from-0.6.0.md), and what served only for that is gone, with its tests.
