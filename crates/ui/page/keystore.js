// IndexedDB for the module, which keeps one record there: the device's wrapped key.

const NAME = "key";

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
 * Ends once the request is on the disk.
 * @param {IDBTransactionMode} mode
 * @param {(store: IDBObjectStore) => IDBRequest} ask
 * @returns {Promise<unknown>}
 */
function transact(mode, ask) {
  return new Promise((resolve, reject) => {
    const opening = indexedDB.open("lanternpost key", 1);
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

export function readRecord() {
  return transact("readonly", (store) => store.get(NAME));
}

/** @param {ReturnType<typeof newRecord>} record */
export async function writeRecord(record) {
  await transact("readwrite", (store) => store.put(record, NAME));
}

export async function deleteRecord() {
  await transact("readwrite", (store) => store.delete(NAME));
}
