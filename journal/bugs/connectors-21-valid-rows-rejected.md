# connectors-21: valid rows were rejected

Found by a tester, which is a model, with `load/load_rejects_valid_rows_behind_oversized_updates.py`.

A valid update behind six oversized ones got their 413. A request has limits for one document, so the loader resent refused writes, but only while each request settled some. Now the first write
of each document in a request is final, so every round settles one. It costs a request for each oversized update of one document. The test is `LoadRepeatIT.aValidUpdateFollowsAnyNumberOfOversizedOnes`.

`load/load_rejects_singapore_times.py` showed a second case. `SGT` was on the list of unambiguous abbreviations, but the JDK's English locale cannot parse it. It is now replaced by its zone's id
before parsing. The other 26 abbreviations of the list that were tried do parse. The test is `ExactValuesTest.readsSingaporeTime`.
