# clients-25: load refuses to resume unchanged file

- **Found by** a model tester of the connectors, on real processes. Release 0.2.0 does not have it.
- **Symptom.** A killed load through a symbolic link could not resume under the file's own path after the link's next target was loaded.
- **Cause.** `findStart` looked for later loads under every path that the content had ever had.
- **Fix.** It looks only under the paths of the command.
- **Test.** `LoadIT.resumesAFileAfterItsSymbolicLinkHasAnotherTarget` and `load_refuses_to_resume_unchanged_file.py`.
- **Cost.** None.
