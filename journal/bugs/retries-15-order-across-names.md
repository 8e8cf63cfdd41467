# retries-15: one bulk's writes to an id were reversed during an alias switch

A model tester wrote an id through an alias and then to the alias's new index, in one bulk. The old index's fence refused the first item, and
the coordinator sent it to the new index after the second had committed there.

| Option | Result |
|---|---|
| Only refuse the overtaken item | A dual write would fail during every switch, and its retry would reverse the order. |
| Send an id's items one run of equal indices at a time | Exact, but a busy id in a dual write needs hundreds of round trips. |
| Send an id's items to one index at a time, in the order of appearance | The test found a reversal for index, alias, index: the waiting item resolved again, to the same index. |
| The same, with aliases first (chosen) | A fenced item is sent again together with those that waited, so they share an entry. |

A bulk that writes one id to two indices now takes two commits in turn, and the second waits for the first. Other requests are unaffected. `WriteOrderTest` tests five orders.

## Two aliases

That left a 503 for an item that was overtaken through a second alias. Another model tester showed what the table's first row had predicted: the Java
client retried it, and 29 of about 2,600 bulks ended with the second write on top of the third.

An id whose aliases name different indices is now sent one run of equal indices at a time, so nothing overtakes. That costs one commit for each
change of index in such a bulk. An item can still be overtaken if its index becomes an alias; that index is deleted then, and the item gets a final
409. `WriteOrderTest` now allows no 503 in any of its six orders.
