/* tslint:disable */
/* eslint-disable */

/**
 * A running device.
 */
export class Device {
    private constructor();
    free(): void;
    [Symbol.dispose](): void;
    /**
     * Carries out an order about a file, given as JSON. It gives nothing if the device stops first,
     * so that the tab takes the order to the next worker.
     */
    exchange(order: string, bytes: Uint8Array | number[]): Promise<Uint8Array | undefined>;
    /**
     * Runs a closing tab's last commands, given as a JSON list.
     */
    leave(commands: string): void;
    /**
     * As `preview_keys`, for a user who wants no previews. They only tell whom a muted group mentions.
     */
    mention_keys(has_last: boolean): Promise<Uint8Array | undefined>;
    /**
     * What `notification` needs for previews, encrypted. Nothing if the caller `has_last` and that still holds.
     */
    preview_keys(has_last: boolean): Promise<Uint8Array | undefined>;
    /**
     * Drops the connections, and dials at once.
     */
    reconnect(): void;
    /**
     * Runs a command, given as JSON. `reply` gets text, and whether that is the last. `is_repeat`
     * says that an earlier worker had the command, and ended without its last reply.
     */
    run(command: string, as_text: boolean, is_repeat: boolean, reply: (text: string, isLast: boolean) => void): Running;
    /**
     * Closes the device in good order. Commands that are left get no last reply, so their tabs take
     * them to the next worker.
     */
    stop(): Promise<void>;
}

/**
 * A command that is under way. Freeing it gives up the answer.
 */
export class Running {
    private constructor();
    free(): void;
    [Symbol.dispose](): void;
}

/**
 * The files and their wrapped key. Only the worker that holds the device's Web Lock may have it.
 */
export class Store {
    private constructor();
    free(): void;
    [Symbol.dispose](): void;
    /**
     * Forgets a stopped device for good.
     */
    erase(): Promise<void>;
    /**
     * Finds the files' key, or gives a new device one that the browser protects. False if files are
     * here without their key. They can then only be erased.
     */
    find_key(): Promise<boolean>;
    /**
     * Whether this browser has no device yet.
     */
    is_empty(): boolean;
    /**
     * Takes the files. That is enough to erase them.
     */
    static mount(): Promise<Store>;
    /**
     * Moves a stopped device under a new key, so that nothing which opened it before does so after.
     * With a passphrase it gives that key. The worker must then end.
     */
    protect(unlocked?: Uint8Array | number[] | null, passphrase?: string | null): Promise<Uint8Array | undefined>;
    /**
     * Starts the device, unless it needs a key from [`Store::unlock`] and `unlocked` is not that.
     * `worker` and `ended` are the [`Lineage`] of workers.
     */
    start(unlocked: Uint8Array | number[] | null | undefined, worker: bigint, ended?: bigint | null): Promise<Device | undefined>;
    /**
     * The key that `passphrase` opens. Tabs keep it in memory, so that any of them can take over.
     */
    unlock(passphrase: string): Uint8Array;
}

/**
 * The notification for a push message, as JSON. `sealed` is from `Device.preview_keys`, or empty.
 */
export function notification(message: Uint8Array | number[], sealed: Uint8Array | number[]): Promise<string>;

export function start(): void;

export type InitInput = RequestInfo | URL | Response | BufferSource | WebAssembly.Module;

export interface InitOutput {
    readonly memory: WebAssembly.Memory;
    readonly __wbg_device_free: (a: number, b: number) => void;
    readonly __wbg_running_free: (a: number, b: number) => void;
    readonly __wbg_store_free: (a: number, b: number) => void;
    readonly device_exchange: (a: number, b: number, c: number, d: number, e: number) => any;
    readonly device_leave: (a: number, b: number, c: number) => [number, number];
    readonly device_mention_keys: (a: number, b: number) => any;
    readonly device_preview_keys: (a: number, b: number) => any;
    readonly device_reconnect: (a: number) => void;
    readonly device_run: (a: number, b: number, c: number, d: number, e: number, f: any) => number;
    readonly device_stop: (a: number) => any;
    readonly notification: (a: number, b: number, c: number, d: number) => any;
    readonly start: () => void;
    readonly store_erase: (a: number) => any;
    readonly store_find_key: (a: number) => any;
    readonly store_is_empty: (a: number) => [number, number, number];
    readonly store_mount: () => any;
    readonly store_protect: (a: number, b: number, c: number, d: number, e: number) => any;
    readonly store_start: (a: number, b: number, c: number, d: bigint, e: number, f: bigint) => any;
    readonly store_unlock: (a: number, b: number, c: number) => [number, number, number, number];
    readonly ring_core_0_17_14__bn_mul_mont: (a: number, b: number, c: number, d: number, e: number, f: number) => void;
    readonly rust_sqlite_wasm_host_sleep: (a: bigint, b: number) => void;
    readonly rust_sqlite_wasm_host_random: (a: number, b: number) => number;
    readonly rust_sqlite_wasm_host_epoch_timestamp_in_ms: (a: number) => number;
    readonly rust_sqlite_wasm_abort: () => void;
    readonly rust_sqlite_wasm_assert_fail: (a: number, b: number, c: number, d: number) => void;
    readonly rust_sqlite_wasm_calloc: (a: number, b: number) => number;
    readonly rust_sqlite_wasm_malloc: (a: number) => number;
    readonly rust_sqlite_wasm_free: (a: number) => void;
    readonly rust_sqlite_wasm_getentropy: (a: number, b: number) => number;
    readonly rust_sqlite_wasm_host_fill_entropy: (a: number, b: number) => number;
    readonly rust_sqlite_wasm_host_localtime: (a: bigint, b: number) => number;
    readonly rust_sqlite_wasm_localtime: (a: number) => number;
    readonly rust_sqlite_wasm_realloc: (a: number, b: number) => number;
    readonly sqlite3_os_end: () => number;
    readonly sqlite3_os_init: () => number;
    readonly wasm_bindgen__convert__closures_____invoke__h1c7ee2a94b9d533d: (a: number, b: number, c: any, d: any) => void;
    readonly wasm_bindgen__convert__closures_____invoke__he8986dc890a6e959: (a: number, b: number, c: any) => [number, number];
    readonly wasm_bindgen__convert__closures_____invoke__h15cb395467127ac9: (a: number, b: number, c: any) => void;
    readonly wasm_bindgen__convert__closures_____invoke__h02ea7c38c4f0f412: (a: number, b: number) => void;
    readonly __wbindgen_malloc: (a: number, b: number) => number;
    readonly __wbindgen_realloc: (a: number, b: number, c: number, d: number) => number;
    readonly __wbindgen_free: (a: number, b: number, c: number) => void;
    readonly __wbindgen_exn_store: (a: number) => void;
    readonly __externref_table_alloc: () => number;
    readonly __wbindgen_externrefs: WebAssembly.Table;
    readonly __wbindgen_destroy_closure: (a: number, b: number) => void;
    readonly __externref_table_dealloc: (a: number) => void;
    readonly __wbindgen_start: () => void;
}

export type SyncInitInput = BufferSource | WebAssembly.Module;

/**
 * Instantiates the given `module`, which can either be bytes or
 * a precompiled `WebAssembly.Module`.
 *
 * @param {{ module: SyncInitInput }} module - Passing `SyncInitInput` directly is deprecated.
 *
 * @returns {InitOutput}
 */
export function initSync(module: { module: SyncInitInput } | SyncInitInput): InitOutput;

/**
 * If `module_or_path` is {RequestInfo} or {URL}, makes a request and
 * for everything else, calls `WebAssembly.instantiate` directly.
 *
 * @param {{ module_or_path: InitInput | Promise<InitInput> }} module_or_path - Passing `InitInput` directly is deprecated.
 *
 * @returns {Promise<InitOutput>}
 */
export default function __wbg_init (module_or_path: { module_or_path: InitInput | Promise<InitInput> } | InitInput | Promise<InitInput>): Promise<InitOutput>;
