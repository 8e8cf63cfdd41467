# The peak at full size

## The question

Sixteen small machines showed [a gain from maintained results](separate-machines.md) at 2,400 edits a second. At full size, each of 48 owners matches
30,000 changes a second against hundreds of thousands of entries, and the hit rate depends on tens of millions of searches. No smaller cluster has those
numbers together. Does maintenance still gain there, so that it can be the default, and what is the sustained rate with caches on and off?
