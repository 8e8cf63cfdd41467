# limits-10: the JIT compiler decided whether a pattern was valid

**Found by** a model tester of limits and crashes, on real processes of 596f9e9.

**Symptom.** A pattern of 1,500 nested groups got a 400 at first and a 200 after 7 to 15 attempts. Nodes with cold code then exited.

**Cause.** `Pattern.compile` recurses over groups and over consecutive elements, and reports a stack overflow as a syntax error.
Compiled frames are smaller than interpreted ones.

**Fix.** `PatternLimits` gives new expressions fixed limits: 100 nested groups, 1,000 consecutive elements and 65,536 characters.
Stored ones are exempt, so `MeteredPattern` compiles every expression above 512 characters on a thread with a stack of 256 MiB.

**Tests.** `StoredDefinitionTest.newPatternHasFixedLimits` and `storedPatternCompilesWhateverTheStackOfTheCaller` fail without the fix.

**Cost.** A new refusal, and a short-lived thread for each long expression. The caller waits for it, so the simulator stays deterministic.

**Wrong guess.** Matching can overflow the stack too, as `(a|b)*` does on a long text, and it seemed that a text could pass the leader's
check and fail on a colder replica. It cannot: indexing threads already have far larger stacks than the check.
