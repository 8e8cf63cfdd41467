# clients-16: changed content behind a symbolic link was doubled

- **Found by** a model tester of the clients and connectors. After the link moved to an export with one more row, 1,001 rows had 2,001 events.
- **Cause.** The checkpoint and the derived ids knew only the resolved path.
- **Fix.** A checkpoint has every path under which its content was named. Loads that share one are versions of one file, and a restart derives
  ids from the earlier load's path.
- **Test.** `LoadIT.changedContentBehindASymbolicLinkIsAChangedFile`.
- **Cost.** A link with a new target needs `--restart`.
- **Second fix.** A checkpoint of 0.2.0 lacks the link's path, so a new file behind a link that may have led there now stops the load. Test: `LoadIdentityIT.stopsIfALegacyLoadMayHaveUsedTheSymbolicLink`.
