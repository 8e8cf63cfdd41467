# leads-1: a credential change that timed out restored a deleted user

Found by a model tester (follow-up of leads).

- **Symptom.** A `PUT /_security/users` got a 504 through a node whose links delayed their bytes. It was repeated elsewhere, and the user
  was then deleted, lost the role `admin` or got a new password. When the links recovered, the old credential worked again on every node.
- **Cause.** `PutCredential` and `SetUserPermissions` had no precondition, and a deleted user leaves no trace in the cluster state.
- **Fix.** That of [feed-10](feed-10-late-deletion.md). All three credential commands have the name as their target.
- **Test.** `DelayedCommandTest.credentialDoesNotAppearAfterItsDeletionGotA404`, which fails without the check.
- **Cost.** As for feed-10. No attempt failed.
