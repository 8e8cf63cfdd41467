# core-17: `collapse` and `cardinality` count one number twice across a `long` and a `float` index

A model tester of the area `core` found it on real processes of release 0.2.0. Section 17 of [its findings](findings/core.md) has the
trigger, and a cause that was read in the code but not confirmed.

It is open, and no fix has been attempted. Expected to fail: `core/equal_numbers_differ_across_indices.py`.
