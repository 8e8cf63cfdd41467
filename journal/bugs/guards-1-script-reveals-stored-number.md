# guards-1: the role `write` read a stored number

A model tester found 48217 with 32 failing updates: the error's type told whether an addition had overflowed.

Hiding the type is not enough, since an addition and its subtraction give 200 or 400. Letting the sum wrap around would save wrong values.
So a script with arithmetic now needs the role `read`, like `detect_noop`. Assignments need only `write`.

The test is `AccessControlIT.computesWithStoredValuesOnlyForReaders`. The cost is that a program which increments counters needs both roles.
