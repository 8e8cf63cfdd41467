# Fuzz tests that can fail

To check the fuzz tests, I planted bugs in the decoders.

| Planted bug | Found by | Missed by |
|---|---|---|
| The frame checksum is not checked | `FrameDecoderTest` | |
| A JSON error in an update is not translated | `BulkParserTest` | |
| `BinaryReader` accepts a negative length | `RpcFuzzTest` | `LogDecoderFuzzTest`, `ShardEntryTest`, `SearchFuzzTest`, `MessageCodecTest`, `FeedCursorTest` |

A negative length takes ten particular bytes, which changes of single bytes do not produce. `MessageDamage`
inserts them, and with it the first three of those tests find the bug too. Raft messages are also covered by
`RpcFuzzTest`, and a cursor's signature is checked before any length is read.

`RpcFuzzTest` records a simulated cluster's traffic, because valid messages for 33 RPCs would be long to write
and would go stale. 46 of the 66 codecs got messages of their own. The rest start from the others' messages,
which tests them less deeply.

One long run of each, with the counts raised by hand, found nothing:

| Test | Inputs |
|---|---|
| `RpcFuzzTest` | 16.5 million |
| `LogDecoderFuzzTest` | 1 million for each of three decoders |
| `ShardEntryTest` | 2.5 million |
| `SearchFuzzTest` | 1 million searches, and 100,000 messages for each sample |
| `BulkParserTest` | 2 million |
| `FrameDecoderTest`, `FeedCursorTest` | 200,000 for each fuzzing property |
