# limits-16: a stored surrogate in a pattern failed every backup

- **Found by** a model tester of inputs and limits: `_backup` answered 500 for an index that a release had created with `[\ud800-\udfff]`.
- **Cause.** The metadata keeps unpaired surrogates, and the JSON generator refuses them in a raw value.
- **Fix.** A backup has the definition as the shards hold it, with `?` for each. A restore would refuse an escaped surrogate.
- **Test.** `BackupJsonTest`.
- **Cost.** The settings of a restored index show the `?`.
