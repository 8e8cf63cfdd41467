# search-19: an isolated node searched with replaced synonyms

A model tester cut one of three nodes off, and updated search-time synonyms. The update was acknowledged, and that node answered with the
old rules for 2.2 s more. The update had the fence of any other setting, which does not wait for search leases, because no other setting
changes an answer. It now has the fence of a lowered `max_staleness`, and is listed under that name while it is pending.
`StalenessChangeTest.synonymUpdateReturnsAfterTheFormerLeases` tests it. No release had the bug.

The tester also found that a point in time took later synonyms, if its search needed a field that was mapped after its opening. The schema for that case
now keeps the earlier analysis (`MappingOverlayTest`). Synonym updates also need feature level 3 now, since a leader of 0.3.0 would not wait for leases.
