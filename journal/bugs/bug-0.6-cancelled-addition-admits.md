# A removal that followed a waiting addition was dropped

- **Found by:** a model that checked a record of clients.
- **How it showed:** The ledger froze during `group add` or `device approve`. The removal that followed was forgotten or refused, and its target read on once the ledger was back.
- **Cause:** The store barred only seated members, and devices knew only applied facts.
- **Fix:** `Pending` names the devices whose links wait, and a vote bars one. An expulsion is prepared behind the addition that it crosses, and its target is barred as it joins. A device forgets an expulsion only when the group has it.
- **Cost:** An expulsion that is repeated after another admin's writes a fact that changes nothing.
- **Test:** `a_device_whose_link_waits_for_the_ledger_can_be_removed`, `a_member_whose_addition_waits_for_the_ledger_can_be_removed`. The tests came after the fix, and those of the fault itself fail with the store's new rules switched off. The finder's script fails on 0.6.0.
