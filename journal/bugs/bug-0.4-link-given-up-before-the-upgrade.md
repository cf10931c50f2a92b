# A link that 0.3.0 had given up still added a device

**Found by** a model that tested upgrades with the released programs.

**How it showed.** One of three devices approved a code, and that home then signed up as someone else. After the upgrade, `proposal sign` added its key to the first account.

**Cause.** 0.3.0 left its word of the withdrawal only under the code, which no home keeps and no proposal names.

**Fix.** No one can tell from such a proposal whether it still stands, so `proposal sign` refuses a link that is on no ballot. `device approve` with the code still completes it, since that checks the withdrawal.
The finder proposed ending the proposals whose offer is gone, but the store can't match the two either.

**Test.** `a_link_that_is_on_no_ballot_as_those_of_0_3_0_are_is_approved_only_by_its_code`.

**Cost.** For a link that was open across the upgrade from 0.3.0, the code must be typed on the second device too.
