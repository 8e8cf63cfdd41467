# clients-51: after a restore without a backlog, a cursor with a gap got the 400 that says to discard it

Found by a model tester of the clients. Its sink is [operations-32](operations-32-old-sink-without-backlog.md).

- **Cause.** A pull consumer without restored events kept no former feed, so it refused all former cursors alike.
- **Fix.** Every consumer keeps its former feeds. A cursor below the position that was committed at the backup gets a 410, and any other continues.
- **Test.** `RestoreIT.cursorContinuesThroughTwoRestoresOfItsBacklog` expected the 400 for the committed cursor. It now expects that cursor to be accepted,
  and a 410 for a read from the one before it. The script is `backup/restore_without_backlog_accepts_old_sink.py`.
- **Cost.** A client no longer learns of such a restore by a 400, and the relay continues without `--accept-consumer`. The consumer is still paused. It needs a backup from feature level 2.
