# Encrypting a home

Written afterwards, from the code and its tests. No other design was built, so there are no figures to compare.

History is recoverable on purpose, so a copied home gives up everything. Yet a home must open on a desktop with a keyring, on
a server with no one to ask, and for twenty commands at once.

| Choice | Why | Cost |
|---|---|---|
| Each value is encrypted and bound to its row's key, in plain SQLite | The suite's own cipher does it, and ranges of keys can still be scanned. | Row keys and sizes show. So keys hold only ids, positions and hashes, and [search](search-and-edits.md) can have no word index. A hashed name can be guessed. |
| One random key for the home, wrapped in `key.json` | Changing the protection replaces one small file, atomically. | An old copy of that file still opens the home. |
| The cache's key depends on a random stamp in the vault | Another device's cache is refused, and not misread. | None was found. |
| With no key, passphrase or keyring, the key is wrapped under nothing | There is one code path, and `protect` works later without rewriting the databases. | Such a home is not protected, which sign-up and `status` say. |
| The [owner of a home](sharing-a-home.md) hands the key to later commands | Any of them may have to take over, and none stretches the passphrase again. | While a home is open, its user's other programs need no passphrase. |

`a_home_at_rest_gives_up_nothing_and_status_says_when_it_would` searches a home's files for a message's text, after a search
has built its pages.

The second and fourth rows describe 0.2.0. Since [bug 49](../bugs/bug-49-home-opens-without-its-key.md), `protect` draws a new key and
rewrites the databases.
