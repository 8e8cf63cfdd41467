# core-19: expiry built every former schema on the event loop

Found by a model tester (core).

## Symptom

With expiry and 900 periods of mappings, a healthy cluster had about 20 elections in 30 s.

## Cause

The fix of history-7 asked before each scan whether any former mapping lacked the expiry field. The schemas did not fit their cache, so each
check built all of them.

## Fix

The check runs on the background pool, and only after the field, the mappings or the history has changed.

## Test

`expiry/expiry_parses_mapping_history_on_event_loop.py`: no election, and no write over 0.1 s. There is no Java test, because work takes no
time in the simulator.

## Cost and limits

None.
