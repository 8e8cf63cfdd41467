# metadata-2: identical concurrent requests superseded each other

Found by a model tester (metadata and expiry). The fix of feed-10 caused it.

## Symptom

900 clients repeated the `PUT` of an existing consumer at once, and 478 to 637 got a 503 or a 504 from a healthy cluster. Through a
coordinator of 0.2.0, which does not resubmit, 5 of 6 such requests and 2 of 6 concurrent mapping changes got a 503.

## Cause

`MetadataLeader.evaluate` rejected every command with a conflicting target, so one succeeded in each commit: up to n²/2 submissions.
It also recorded `OUTDATED` rejections, which then superseded the commands that other coordinators had derived again.

## Fix

A command that leaves the state unchanged cannot undo anything, and is accepted. It is still recorded, because a delayed pause must not
follow a resumption that changed nothing. An `OUTDATED` rejection is not recorded.

## Test

In `DelayedCommandTest`, `identicalConcurrentCreationsOfAConsumerShareCommits` and `outdatedDefinitionSupersedesNoCommand` fail without the fix.

## Cost and limits

One comparison of two states for each conflict. Concurrent requests that each change one object still take one commit each, and a coordinator
of 0.2.0 passes their 503 on. By the code, repetitions that reach every commit can delay a real change of their object until its `timeout`.

Since 0.4.0, [no node of 0.2.0 shares a cluster](../retiring-level-1.md) with the current release. The script passes with a coordinator of 0.3.0.
