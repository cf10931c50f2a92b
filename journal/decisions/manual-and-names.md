# A shorter manual, ordinary names, and no import cycles

## The problem

A model's review of 0.3.0 counted 61,000 words in the manual, and the new features took that to 75,000. One page of 6,300 words held all of operating, with its procedures among their edge cases.
Four pages of figures were mostly of code that no longer existed. The source had words of its own, of which `Standing` named five types, and modules imported each other.

## The manual

| Option | What came of it |
|---|---|
| Say the same in fewer words | Not tried as a whole. The pages were already dense, and their length came from the number of cases. |
| Delete the edge cases | Rejected. They are true, tests cite them by their rule codes, and a second client needs them. |
| Sort each paragraph by who needs it | Chosen. |

The manual now has about 40,000 words in pages that each serve one task. Most of the saving is a move and not a cut: about 27,000 words of exact rules and thresholds went to a `README.md` in the crate that applies them.
[Earlier figures](../measurements/earlier-figures.md) and [the tests of each promise](../bugs/promises-and-their-tests.md) came here. The price is that the specification is in two places, so the author of a second client has to follow links into four crates.
CI now checks every link and heading, since so many moved.

## The names

One commit changed about 3,000 lines in 371 files, and no behaviour or format. Older entries of this journal use the words on the left.

| Before | Now |
|---|---|
| standing | device set, replica status, peer check, session state or contact status |
| cut | chain end, or consistent cut in a backup |
| run | sender session, or extent on a disk |
| leap | term bump, index jump or clock jump |
| round | ReadIndex batch, or sync pass |
| fence, fences | cancel attempts, incarnation table |
| rung | history checkpoint |
| seat | roster entry |
| beat, fellow, door | heartbeat, peer replica, load shedder |
| doubt, limping | recovery, voting damaged |
| relapse, shun | rollback, avoid |
| `Moved`, `Scene` | `ChangesSince`, `AdmissionContext` |

We kept *stance*, *bar*, *era*, *place* and *give back*, which the manual of 0.3.0 shows. A global replacement could not work, since most of these words had several meanings and are also plain English.
So a script applied each rule to a list of files, and the compiler found what it missed. Some local variables and comments still have an old word.

## The cycles

We call it a cycle when sibling modules lead back to each other, and count what a module's children import as its own. Each step under `migrate` stands alone, since that folder is only a shelf.
A parent and its child may use each other, and a call of a method is no import. So a type whose methods lie in several files, such as `App`, can still tie them together.

Our first count found 20 cycles, the largest of 18 modules. It was too low, because it did not follow `pub use module::*`, which hid a cycle of 16 modules in `wire`.
Nearly all had one cause: a small type or constant lived in the module that first needed it. Moving those below their users broke every cycle, with no new trait.
The test `no_product_crate_has_an_import_cycle` reads the source as text, and holds that.

## The manual, again

By 0.6.0, `docs/` had grown back to 73,000 words, and the changelog to 10,000. Each fix had added its own sentence where it applied, so a restore's three commands lay among some thirty rare cases.

| What | What we did | Words before and after |
|---|---|---|
| The changelog | It says what users gain and must do. [Single fixes](../bugs/earlier-changes.md) moved here. | 10,000; 2,100 |
| The figures | Only those of this release stay. [The rest](../measurements/earlier-figures.md) moved here. | 3,300; 1,300 |
| The known issues | Each row begins with what a user sees. [Exact conditions](../bugs/where-each-bug-stands.md#the-exact-conditions-of-some-open-bugs) moved here, and [24 limits](what-no-design-closes.md#every-case) became twelve assumptions. | 5,100; 4,000 |
| Backups | [The rarer cases](../../crates/admin/BACKUPS.md) have a page beside the code. | 4,100; 2,700 |

As before, most of this is a move and not a cut. We left the specification and the reference of commands as long as they were, since they are for looking things up.
The release archive now has the README and every file that its links lead to, which was simpler than rewriting links for it.

## The names, again

A second script replaced these words, which a model's review of 0.5.0 had found private. It changed no string, so logs, metrics and formats keep the old ones, and so do older entries of this journal.

| Before | Now |
|---|---|
| core (of a node), workers (for the disk) | worker, disk threads |
| `Node`, which had come to mean one lane | `NodeLane` |
| crew, shift, staffing | worker pool, worker thread, pool sizer |
| post, pigeonhole, bulletin | channels, worker channel, published view |
| errand | shard task, or background task |
| haste | urgency |
| detour | relayed link |
| lull | change throttle, and its pause |
| voucher | membership index |
| witness (on a device) | shutdown marker |
| pulse, happening, `Own` | device status, session event, `OwnAccount` |
| circle (in the store), trail | member list, log hash index |
| wish | group request, preferences or open request |

We kept *follower*, *stance* and a message's `trail`, which 0.5.0 documents, and *roll call* and *hub*, which the manual explains.
