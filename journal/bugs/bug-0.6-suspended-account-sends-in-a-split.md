# A suspended account went on sending across a split

- **Found by:** a model that checked a record of operators' orders.
- **How it showed:** `account suspend` exited 0, and the account's sends were saved on the other side of a split.
- **Cause:** Only the account's shard and the gateways knew of a suspension, and a gateway that was cut off kept its old copy.
- **Fix:** A suspension goes to the shards of the account's conversations with its bars, and they refuse its entries. The command waits until all have heard.
- **Cost:** `suspend` and `resume` fail after 10 s while such a shard is out of reach. Reading is still stopped only by gateways.
- **Test:** `a_conversation_s_shard_heeds_a_suspension_whatever_a_gateway_believes`. The tests came after the fix, and those of the fault itself fail with the store's new rules switched off. The finder's script fails on 0.6.0.
