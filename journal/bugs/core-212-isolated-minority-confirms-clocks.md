# core-212: isolated minority confirms clocks

Open. A model tester found it on real processes, at 262939b5. The cause is not confirmed.

- **Symptom.** Three of seven nodes restart with clocks that are ahead, and at first reach only each other: live documents expire, if two others are down by then.
- **Test.** `clocks/isolated_minority_confirms_fast_clocks.py`, which is expected to fail.
