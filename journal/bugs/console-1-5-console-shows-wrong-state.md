# console-1 to console-5: the console shows a state that the API does not have

A model found these by using the console of 0.4.0 in Chromium, and comparing each view with the HTTP API.
The tests are in `console/src/test/console.test.js`. Twelve of them failed before the fixes.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| console-1 | After 48 edits of a 15 KB listing, the live feed ended at the 35th. | `RecentEvents` read one page of 1 MiB, from the oldest of the 50 events. | It reads pages up to the newest event, and keeps only their summaries. |
| console-2 | Failed and cancelled by-query tasks were a green "completed", with "0 of 0 shards". | `tasks.js` read only `error`. | It reads `response.failures`, `task.cancelled` and the counts of documents. |
| console-3 | A secured cluster without a majority was "unknown" instead of red. | The 503 of `_cat` discarded the health's response. | Each response is shown by itself. |
| console-4 | A key in curly quotes gave "does not answer". | `fetch` throws the same error for an invalid header and for a failed connection. | The sign-in names the first character that is not printable ASCII. |
| console-5 | Fields after the 20th vanished. | No mark. | The hit says how many are omitted. |
| | A nested 9007199254740993 was a string. | The parser made a string of it. | Numbers of a source keep their text through `JSON.rawJSON`. |
| | "Page 6" had no hits after deletions. | The offset was not compared with the total. | The last page is shown. |
| | Events of a deleted index stayed, "No retained events" stood for no answer, and a pause removed the error. | An update that read nothing counted as a success. | Each case has its text, and a paused panel is not updated. |
| | Hits were not dimmed in an outage, and a search's error stayed after it. | Only a search updated that panel. | It is dimmed while the health is unknown, and a failed search is repeated when the health changes. |
| | A search replica was a "follower". | Only `p` was distinguished. | It has its own label. |
| | One failed request gave an unsecured cluster a sign-in form. | Any error opened the form. | Only a 401 does; other errors are shown and retried. |

The same reading showed that a slow search could set or clear the error of a later one. `updatePanel` now shows only the latest outcome.

## Cost

One request for the live feed reads up to 50 whole events of a shard, a page at a time, instead of at most 1 MiB. With documents of
several MiB it can exceed its 2 s, and the panel then says that the shard did not answer. Reading backwards up to the old limit was
rejected: it leaves gaps among the events of several shards, which only a new field in the RPC could report.
