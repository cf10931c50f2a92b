# A contact who keeps changing keys delays a distant sender

**Found by** a model that tested limits.

**How it showed.** Beside a contact who changed keys 1.9 times a second, six sends at a round trip of 0.6 s took 3.8 to 5.7 s, against 0.6 to 1.7 s in 0.6.0. None failed.

**Likely cause.** That rate is now [just under the one that meets pauses](../decisions/restless-accounts.md), so the send is outdated several times before it asks for them. This was not traced.

**Still open,** and it has no test.
