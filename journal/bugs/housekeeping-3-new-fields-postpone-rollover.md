# housekeeping-3: writes with new fields kept a rollover from starting

A model tester wrote about 40 listings a second that each added a field. A rollover stayed at 0% for 16 s, and through
[housekeeping-1](housekeeping-1-expiry-ignores-accepted-rollover.md) expiry deleted all 600 listings that it was to keep.

A leader refused `BeginRollover` while any write that had proposed a field was unanswered, and nothing held back the next proposal.

The command now waits for those answers. `FieldProposals` holds back new proposals meanwhile, but admits a request that has already made one:
it may need a second, and the command waits for it. Dropping the rule was rejected, because a refused write would then leave its fields behind.

The test is `RolloverFieldTypeTest.overlappingWritesWithNewFieldsDoNotPostponeTheStartOfARollover`. The cost is that a write with a new field
can wait for one more change of the metadata, once in each rollover.
