# clients-12: a running relay missed a recreated consumer and a changed size limit

- **Found by** a model tester of the clients. The topic had 5 of 15 events; an event lost its document below a raised `max.message.bytes`;
  a lowered limit stopped the relay.
- **Cause.** A read without a cursor names no consumer UUID, and the limit was read once for each session.
- **Fix.** The relay checks the UUID after such a read, before it writes the page. An event above the known limit, or Kafka's refusal of a
  record, makes it read the limit again, and start a new session if that has changed.
- **Test.** `KafkaRelayIT.noticesAConsumerThatIsRecreatedBeforeItsFirstPage` and `followsChangesOfTheMessageLimit`; `relay_misses_changes_after_its_start.py`.
- **Cost.** One request for the first page, and one for each page with an oversized event.
