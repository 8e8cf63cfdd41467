# feed-28: released backup refuses put with credentials

Found by a model tester, on real processes; see [its findings](../findings/last-fixes-restores.md).

- **Symptom.** A backup of 0.2.0 is restored: a consumer's usual `PUT` with sink credentials gets 409 until `PUT _sink`.
- **Cause.** A restored consumer is recognized by its former feeds, which that backup lacks.
- **Fix.** It is recognized by the restore source of its index, which every restore at feature level 2 records.
- **Test.** `AliasConsumersTest.repeatedCreationSetsOnlyTheMissingCredentialsOfARestoredConsumer`, and `backup/released_backup_refuses_put_with_credentials.py`.
- **Cost.** A consumer that is created later on that index also takes missing credentials from an otherwise equal `PUT`, instead of a 409. That request needs the
  same role as `PUT _sink`. A flag in each consumer would be exact, but needs a new stored field.
