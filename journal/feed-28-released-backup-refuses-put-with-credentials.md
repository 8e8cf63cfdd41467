# feed-28: released backup refuses put with credentials

Found by a model tester, on real processes; see [its findings](findings/last-fixes-restores.md).

- **Symptom.** A backup of 0.2.0 is restored: a consumer's usual `PUT` with sink credentials gets 409 until `PUT _sink`.
- **Cause.** A restored consumer is recognized by its former feeds, which that backup lacks.
- **Fix.** None yet.
- **Test.** `feed/released_backup_refuses_put_with_credentials.py` is expected to fail.
