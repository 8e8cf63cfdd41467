# limits-9: abandoned health waits kept their connections

Found by a model tester (limits).

## Symptom

After 4,700 clients had left their waits for health, the node closed every new connection.

## Cause

A half-closed connection stays open until its response, and the wait polled until its own timeout, which can be a day.

## Fix

`RestRequest.failWhenClientGone` fails the wait, which ends the polling and the connection. Waits for a task had the same mistake.

## Failed attempts and rejected options

Closing every idle half-closed connection was rejected: the waits would have continued, without the bound that the connection limit gives
them.

## Test

`HttpServerTest.closesTheConnectionOfAnAbandonedWait`, and `limits/abandoned_health_waits_hold_connections.py` for the route.

## Cost and limits

A client that half-closes on purpose gets a 400 for a wait of over 500 ms.
