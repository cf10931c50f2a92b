# A thief could date a link before the theft

- **Found by:** a model that read the known bugs.
- **How it showed:** With the stolen device's clock set back, a device that it linked passed for the owner's. What the thief did there was listed, and not undone.
- **Cause:** A link had only its author's date.
- **Fix:** The store notes the time of an account's links for 30 days. It notes the first 16, and later ones are no earlier than those, so a flood hides nothing.
- **Cost:** Up to 700 bytes in a row of the ledger, and one call in an undoing. The times count only while the cluster runs, so a long stop makes a link seem later. A restore ends them, and links from before it have their own dates again.
- **Test:** `a_thief_cannot_date_its_link_before_the_theft`. It was seen to fail with the fix taken out.
