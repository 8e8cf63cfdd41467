# clients-21: opensearch-java cannot parse `_tasks`

A model tester of the area `clients` found it on real processes of release 0.2.0. Section 21 of [its findings](../findings/clients.md) has the
trigger, and a cause that was read in the code but not confirmed.

- **Cause.** The client reads `id` as a `long`, requires five further fields, and expects a list of bare descriptions.
- **Fix.** New task ids are strings of digits, which the client accepts. The description has those fields, and each element of the list repeats it.
- **Test.** `OfficialClientTasksIT` and `official_java_client_cannot_parse_tasks.py`.
- **Cost.** Ids are no longer UUIDs. They are stored as strings, so no format changes.
- **Limit.** A task that 0.2.0 started has id 0 in the client's list. Its `get` failed there too, and now has id 0 if the `User-Agent` is that client's
  (`TaskRoutesTest`, `official_java_client_cannot_parse_released_task.py`). A number for all clients would break programs that look for their UUID.
- **Rejected on paper.** A JSON number, or OpenSearch's list alone, would break programs that follow the released docs.
- **Planted again.** The Java test fails with the fix disabled.
