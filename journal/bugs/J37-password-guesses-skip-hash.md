# J37: passwords can be guessed without a hash

Found by a review; a model tester of limits reproduced it.

## Symptom

From the address of a signed-in user, with a full hash queue, the right password got 200 and wrong ones 429, at up to 501 guesses a second.
The flood also refused the first login of another user at that address.

## Cause

`PasswordChecker` served a known login whatever else its address sent, and all users of an address shared four queue slots.

## Fix

A 429 for a user and an address suspends that known login until the next hash completes. Each hash therefore allows one more guess for each
address at which the user is known. One user takes at most four of an address's eight slots.

## Test

`PasswordCheckerTest.answersOneUnhashedGuessPerHashFromTheAddressOfAKnownLogin` and `servesOtherUsersAtTheAddressOfWrongPasswords`.

`servesKnownLoginsWhileTheQueueIsFull` then failed: its flood included the known login's own address, so it asserted this bug. It now
fills the queue from the other addresses.

## Cost

A user who shares an address with a guesser of that user's password gets 429 meanwhile. The server cannot tell the user's request from a right
guess, so serving one serves the other. Every request with a password now takes one lock.

## Rejected options and remaining cases

- Remembering logins by connection fails behind a proxy that shares connections between clients.
- Wrong passwords for several users can still fill an address's slots, and delay first logins from it. API keys are unaffected.
  No queueing rule removes that. Before its hash, a first login equals a guess from the same address, and guesses can arrive faster than
  a node hashes. Some must be refused or wait without a bound. More slots would only pass a test with fewer connections than slots,
  and refusing unknown names without a hash would reveal which users exist.

`wrong_passwords_refuse_first_login.py` shows the remaining case, and is an expected failure.
