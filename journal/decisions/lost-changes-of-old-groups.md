# Lost changes of groups that are older than facts

## The problem

A restore from a backup that is older than the upgrade can lose a change that 0.2.0 or 0.3.0 wrote. That is no fact and has no receipt. The store's members then give another import than the one that
the later facts rest on, so none of those came back either. Version 0.3.0 repeated most such changes, so this was a step back.

## The options

| Option | Outcome |
|---|---|
| The store takes the lost import back by its receipt | Not built. No one signs an import, so a member who slept has nothing to check it by. There is none if the group had not changed since the upgrade, and a sleeper's new key makes a second one. |
| Devices give the old entries back | Not built. Homes of both releases keep what a key record said, and not its signature or seals. |
| Keep the ledger of 0.3.0 | Not built. It was 1,600 lines. |
| Each device keeps what the changes came to, and signs the difference as ordinary facts | Chosen. It needs no new kind of fact, and a joiner checks nothing new. |

## The decisions

**A repeat has no date.** One device of an admin may have seen a joining and slept through the removal. Its repeat must not look like a new decision, or the members who saw the removal would send to that account.
So a device goes on counting the account as gone until a dated fact adds it, and one that may remove it does so.

**A repeat brings no key.** An admin who had left repeats its other changes first, and must not choose the key that the others go on under. The next sender writes it.

**Each joining is a fact of its own.** The account may be lost too, and must not hold back the others. It is tried again, with pauses of up to ten minutes.

**A device that knows less than the backup repeats nothing.** It drops what it kept once it verifies a later old change, or finds the same import.

**`GivenBack` is taken again.** The store's rules and the readers' checks had stayed, for old logs. A member returns an admin's leaving only if the post would end with someone who is still in.
Otherwise a removed member would become the senior admin, whom no one can remove.

## What it costs

One row for each old group whose log is read again. It stays for good if changes were lost, since a sleeper can come at any time. The log shows a repeat with no time, under the name of whoever repeated it.
Seniority follows the order of the repeats, so someone who left and returned in the lost time keeps their old place.

The tests are in `crates/sim/tests/chats/old_groups.rs`. The random stories have no old groups, so only these scripted cases have run. [One wait stays](../bugs/bug-60-departed-admin-returns.md#what-is-left).

## A second model's reading

It found two faults, and the simulator showed both.

- **A sleeper undid a leaving that had been given back.** It had missed the admin's leaving, so it took her absence for a loss, added and appointed her, and stepped down. A device now applies such a leaving to what it kept, unless it had seen that account leave.
  The test is `a_device_that_missed_an_old_leaving_does_not_undo_it_once_it_is_given_back`.
- **`GivenBack` told a stranger who talks to whom.** Anyone can sign a leaving in another account's name, and the refusal differed by whether that account was in the conversation, or had any on the shard. The store now looks at the leaving only for a member,
  and the gateway refuses nothing by itself. The test is `a_made_up_leaving_tells_a_stranger_nothing_of_who_talks_to_whom`.

One case was read and not run: a device with a split history that skips the later old records may not see that it knows less than the store.
