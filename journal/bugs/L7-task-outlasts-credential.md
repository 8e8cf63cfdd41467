# L7: a task went on after its credential was deleted

A model reviewer found it among the documented limits.

- **Cause.** A task did not record who had started it.
- **Fix.** The plan names the credential. The command that deletes it or removes a role also ends its tasks, after their current batch.
- **Test.** `ByQueryBoundsTest.taskStopsWithItsCredential`.
- **Cost.** It needs feature level 4. Rotating an API key ends its tasks.
