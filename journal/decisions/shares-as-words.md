# Shares as words, found in any text

Written afterwards, from the code and its tests. No other design was built, so there are no figures to compare.

A share is typed once, years after it was written down, by someone who has just lost every device. It may come from
paper, a printed kit, a password manager or the JSON that `signup` printed. If it is refused with no reason, the account is gone.

| Choice | Why | Cost |
|---|---|---|
| 24 words of the BIP 39 list | Four letters identify a word, and the list comes with a library. | A share looks like a wallet's phrase, and is not one. |
| A 32-bit checksum in each share | It is long enough to search against. All 276 swaps and 49,152 single replacements can be tried, with about one chance in 87,000 of a false match. So the error names the wrong word. | With the version, the quorum and the set's digest, it leaves 192 bits for the secret. |
| The quorum and a digest of the secret in each share | A prompt knows how many more to ask for, and shares of different secrets are told apart. | Two splits of one secret share the digest, and mixing them is only found on combining. |
| No layout: any 24 words in a row whose checksum holds | Numbering, line breaks, a kit's headings and JSON all pass through one reader. | Explaining a failure needs a guess at which words were meant as a share. The guess never decides a success. |

The search could also mend the word. It only reports it, so that the paper gets corrected too.

**What went wrong.** The shares know their quorum, but the line printed beside them took it from the command. A repeated
sign-up could make [the two differ](../bugs/model-review-protocol.md#fourth-review).
