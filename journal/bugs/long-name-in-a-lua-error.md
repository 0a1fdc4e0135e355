# A script's error with a very long name killed every node

Found by: a tester of the late fixes (a model). `local s = string.rep("1", 45e6) return _G[s]` got all three nodes killed in their cgroups of 256 MB. So did such a string as a coroutine's error, and as a chunk's name.

**Cause.** The error's text was formatted outside the script's heap, in a buffer that doubles and then in a string, and nothing charged either.

**Fix.** From behaviour 5, one function formats all of these, and stops at 1 MB. `pcall` can see the text, so earlier behaviours keep it whole, and the fault with it.

**Test.** `Engine.AnErrorRepeatsAMegabyteOfAScriptsTextAtMostFromBehaviour5`, whose half for behaviour 4 shows the whole text.
