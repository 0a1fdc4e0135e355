# A key that the rules allow got NOPERM

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** Found by reading. With `~*[0-9a-f][0-9a-f][0-9a-f]:bag`, a matching key of 132 bytes was denied.

**Cause.** Matching a rule is not charged as work, so it was cut off at 8 steps a byte. A star before a few classes takes 25.

**Fix.** It gets 16,384 steps more, in scripts from behaviour 3. It stays bounded, since a script can ask for it with names of its own choice; the bound is now in the manual.

**Test.** `Rules.APatternWithClassesMatchesALongName`.

**Cost.** At worst some 30 µs more for each such pattern and name, by arithmetic.
