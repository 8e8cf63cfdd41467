# clients-45: the relay refused its cursor after a repeated restore

- **Found by** a model tester of the connectors. The only way on repeated 100 events.
- **Cause.** The relay claimed the former consumer's cursor under the first restore's UUID.
- **Fix.** A claim keeps the UUID of the consumer that issued the cursor.
- **Test.** `KafkaRelayRestartIT.aCursorStaysValidIfARestoreIsRepeated` and `relay_loses_former_cursor_at_second_restore.py`.
- **Cost.** None.
