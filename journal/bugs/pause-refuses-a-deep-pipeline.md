# A short CLIENT PAUSE refused a deep pipeline

Found by: an engineer (a model).

**How it showed.** During a pause of 300 ms, a pipeline that was larger than its connection's buffers was refused. Redis only delays it.

**Cause.** A node that has stopped reading cannot learn that its client has gone, and would keep that memory for the whole pause. So it refused, however short the pause.

**Fix.** It refuses only while over 10 s of the pause are left.

**Test.** `Dispatch.AShortPauseOnlyDelaysAPipelineThatIsLargerThanTheBuffers`.
