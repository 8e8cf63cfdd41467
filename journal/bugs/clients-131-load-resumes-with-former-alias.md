# clients-131: a bulk file that names an alias cannot resume in the earlier index

When an alias moves during a load, `load` advises `--index` with the earlier index. The scan then refused each action line that named the alias.

| Option | Verdict |
|---|---|
| Advise moving the alias back | It sends every other client back to the earlier index too. |
| Ignore `_index` | A file for several indices would be merged silently. |
| Use the alias of the batch in flight | It is gone after that batch, so a second interruption fails again. |
| **Keep the alias in the load's state** | Chosen. Only this content, in this index, may name it. |
