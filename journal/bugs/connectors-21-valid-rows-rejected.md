# connectors-21: valid rows were rejected

Found by a tester, which is a model, with `load/load_rejects_valid_rows_behind_oversized_updates.py`.

A valid update behind six oversized ones got their 413. A request has limits for one document, so the loader resent refused writes, but only while each request settled some. Now the first write
of each document in a request is final, so every round settles one. It costs a request for each oversized update of one document. The test is `LoadRepeatIT.aValidUpdateFollowsAnyNumberOfOversizedOnes`.
