# byquery-5: an abandoned request deleted later documents

A model tester found it: a paused node resumed, started a request whose client had left, and deleted a listing that was created afterwards.

- **Cause.** Only administrative requests checked their connection.
- **Fix.** The node polls the socket after it has read the start sequences. A check before that read would leave a pause between the two. A close that has not reached the node cannot be seen.
- **Test.** `ByQueryBoundsTest.requestOfAClosedConnectionDoesNotStart` and `delayed_delete_by_query_deletes_later_documents.py`.
- **Cost.** A client that closes its sending side before the task starts gets a 400.
