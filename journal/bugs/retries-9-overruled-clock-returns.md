# retries-9: an overruled clock counted again after one unanswered comparison

Found by a model tester (retries and clocks).

## Symptom

While its peers were paused, a node dated events two days ahead, and refused new UUIDv7 keys.

## Cause

Without any answer, a comparison fell back to the wall clock.

## Fix

An agreed correction stays while no peer answers.

## Test

`ClockErrorTest.overruledClockStaysOverruledWhileNoPeerAnswers`.

## Cost and limits

None.
