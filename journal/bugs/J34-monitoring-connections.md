# J34: search clients took the connections that monitoring needs

Found by a benchmark.

## Symptom

Once clients held all connections, health and `/_metrics` got no response. In the same overload, edits took up to 9 s to be found.

## Cause

One limit covered all connections, and was applied before any request was read.

## Fix

A quarter as many further connections are accepted for one request and 10 s. They serve routes of the role `monitor`, and answer others with
429.

The slow visibility of edits was not reproduced. Two runs of [events-under-load.py](../../experiments/events-under-load.py) offered
up to three times the saturation rate for 20 s. No 200 of a probe was staler than 1.4 s, and every health request succeeded. But 34% and 18% of the
probes got 429, which delays a client that polls for an edit.

One cause of slow visibility was found later: writes were admitted faster than they could be indexed, which delayed edits by up to 60 s.
[Write admission](../write-admission.md) ends that. Under an overload of searches alone, the slowest edit took 1.4 to 1.7 s in three runs each
before and after that change, so the original observation on separate machines is neither reproduced nor explained.

## Test

`HttpServerTest.servesOnlyMonitoringBeyondTheConnectionLimit`.

## Cost and limits

Up to a quarter more sockets. Clients that connect and send nothing can still fill the reserve for 10 s at a time.

The [new admission](../search-load-control.md) did not examine the visibility of edits again.
