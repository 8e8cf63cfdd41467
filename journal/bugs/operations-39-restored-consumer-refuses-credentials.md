# operations-39: the usual `PUT` of a restored consumer got 409 if its sink had credentials

Found by a model tester of the operator's tools.

- **Cause.** A backup has no credentials, and `CreateConsumer` compared them.
- **Fix.** A restored consumer without credentials takes those of an otherwise equal request. Any other difference is still a 409.
- **Test.** `AliasConsumersTest.repeatedCreationSetsOnlyTheMissingCredentialsOfARestoredConsumer`; `restored_secured_consumer_refuses_put.py` passes.
- **Limit.** A consumer is known as restored only at feature level 2; see [feed-28](feed-28-released-backup-refuses-put-with-credentials.md).
