# suspects-17: a sole node starts without its writes if the first half of `log/wal` is zero-filled

Found by a model tester, from K4 of the review of admitted limits.

## Symptom

A sole node acknowledged 100 writes, was killed, lost the first half of its log to zeros, and started as after a reboot. All 100 got 404, and health was green.

## Cause

Unused sectors of the log were zeros too, so erased frames looked like the end of the log. The only check was that some frame exists, and each start puts one in the last sector.

## Options

| Option, on paper | Result |
|---|---|
| Require a frame at offset 0 | Misses zeros that begin after the first frame. |
| Store the last sequence number in a fixed sector with every batch | One more page for each fsync, and it must lag by one batch to survive a torn write. |
| Write a terminator after each frame | A power loss can keep the frame without its terminator, so ordinary reboots would look like damage. |
| Fill the unused sectors once | Chosen. A torn write leaves old or new content, so a blank sector where the next frame would begin was erased. No write gets slower. |

## Fix

`WalFiller` fills a file that has a blank sector with stale frames. A start that finds the next frame's position blank, or beyond the end of the file, creates `log/rolled-back`,
unless the restart marker proves the log complete. Replicas then catch up as after any reboot, and a sole voter waits for the operator. Refusing the start was rejected, because a replicated node can heal itself.

Earlier releases ignore stale frames and padding, so this needs no feature level. The check applies only to a file that was filled: its fillers show that, or the last byte of its frames' padding.

## Wrong guesses

The first draft took any sector of one repeated byte for blank. The tests' entries are such runs, and so is a document with many spaces; only all zeros or all ones count now.
It also relied on the fillers alone, and missed a file that is zero-filled from a frame to its end, where no filler is left. That added the mark in the padding.

## Cost and limit

The first start writes the whole log once more, at most 256 MiB. A stale frame with 512 aligned zero bytes directly behind the last frame would make a sole voter wait after a reboot without need.
Last frames that are replaced by other bytes, or by the file's older content, still equal a torn write.

Tests: `ErasedFramesTest`, `zeroed_wal_frames_lose_writes_after_reboot.py`.
