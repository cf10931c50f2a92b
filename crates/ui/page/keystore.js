// IndexedDB for the module, which keeps one record there, twice: the device's wrapped key.

const NAME = "key";
const SPARE = "lanternpost-spare-key";

/**
 * @param {number} version
 * @param {string} folder
 * @param {Uint8Array} salt
 * @param {Uint8Array} wrapped
 * @param {CryptoKey | undefined} outer
 */
export function newRecord(version, folder, salt, wrapped, outer) {
  return { version, folder, salt, wrapped, outer };
}

/**
 * Chromium has one set of files for all of a bucket's databases. Browsers without buckets have one for each.
 * @param {boolean} isSpare
 * @returns {Promise<[IDBFactory, string]>}
 */
async function place(isSpare) {
  if (!isSpare) return [indexedDB, "lanternpost key"];
  const bucket = await Reflect.get(navigator, "storageBuckets")?.open(SPARE);
  return [bucket?.indexedDB ?? indexedDB, SPARE];
}

/**
 * Ends once the request is on the disk.
 * @param {boolean} isSpare
 * @param {IDBTransactionMode} mode
 * @param {(store: IDBObjectStore) => IDBRequest} ask
 * @returns {Promise<unknown>}
 */
async function transact(isSpare, mode, ask) {
  const [databases, name] = await place(isSpare);
  return new Promise((resolve, reject) => {
    const opening = databases.open(name, 1);
    opening.onupgradeneeded = () => opening.result.createObjectStore(NAME);
    opening.onerror = () => reject(opening.error);
    opening.onsuccess = () => {
      const transaction = opening.result.transaction(NAME, mode, { durability: "strict" });
      const request = ask(transaction.objectStore(NAME));
      transaction.oncomplete = () => resolve(request.result);
      transaction.onabort = () => reject(transaction.error);
      opening.result.close();
    };
  });
}

/** @param {boolean} isSpare */
export async function readRecord(isSpare) {
  const record = Object(await transact(isSpare, "readonly", (store) => store.get(NAME)));
  const hasBytes = [record.salt, record.wrapped].every((it) => it instanceof Uint8Array);
  return hasBytes && typeof record.folder === "string" ? record : undefined;
}

/**
 * @param {ReturnType<typeof newRecord>} record
 * @param {boolean} isSpare
 */
export async function writeRecord(record, isSpare) {
  await transact(isSpare, "readwrite", (store) => store.put(record, NAME));
}

/** It deletes their databases, which takes no room. */
export async function deleteRecords() {
  for (const isSpare of [true, false]) {
    const [databases, name] = await place(isSpare);
    const deleting = databases.deleteDatabase(name);
    await new Promise((onsuccess, reject) =>
      Object.assign(deleting, { onsuccess, onerror: () => reject(deleting.error) }),
    );
  }
}
