// The lines that the page reads. docs/commands.md describes them.

export interface Status {
  account: string;
  device: string;
  name: string;
  grant: number;
  revoke: number;
  current: boolean;
  account_current: boolean;
  removed: boolean;
  removed_by: string[];
  barred_by: string | null;
  removing: boolean;
  members: string[];
  resigning?: Resigning[];
  closed?: boolean;
  encrypted: boolean;
  protection: string;
}

/** A leaving or stepping down that one of the account's devices has asked for, and that waits. */
export interface Resigning {
  chat: string;
  device: string;
  finishes_here: boolean;
  leaves: boolean;
  wait_ms: number;
}

/** Why a conversation's saved messages can't be shown yet. */
export interface Held {
  chat: string;
  reason: string;
}

export interface Quote {
  id: string;
  seq: number;
  from: string;
  excerpt: string;
}

export interface ShownFile {
  name: string;
  type: string;
  bytes: number;
  pixels: [number, number] | null;
}

export interface Message {
  id: string;
  chat: string;
  from: string;
  device: string;
  seq: number;
  at_ms: number;
  text?: string;
  event?: "deleted" | "unreadable" | "share" | "outdated";
  file?: ShownFile;
  edited?: boolean;
  mentions_me?: boolean;
  /** In order. Their places count characters, and not UTF-16 units. */
  mentions?: { name: string; start: number; end: number }[];
  display_name?: string;
  excerpt?: string;
  reply_to?: Quote;
  reactions?: { from: string; emoji: string }[];
}

export interface Chat {
  chat: string;
  title: string;
  display_name?: string;
  group: boolean;
  members: { account: string; name: string; admin: boolean }[];
  /** The admins whom the user can't remove or dismiss. */
  seniors?: string[];
  left: boolean;
  resigning?: Resigning;
  request: boolean;
  unread: number;
  first_unread: number | null;
  /** The latest unread message that mentions the user. */
  mention?: Quote;
  last: Quote | null;
  last_at_ms: number;
  muted?: boolean;
  pinned?: boolean;
  archived?: boolean;
}

export interface GroupChange {
  seq: number;
  change: string;
  remedy: string | null;
  /** Only if someone came or went. */
  name?: string;
  added_by?: string | null;
}

export interface Sent {
  id: string;
  status: "saved" | "refused" | "unconfirmed";
  reason?: string;
}

export interface Unsent {
  id: string;
  chat: string;
  text: string;
  reply_to: Quote | null;
  /** The message whose text it replaces. */
  edit: Quote | null;
  file?: ShownFile;
  /** How many of its bytes the cluster has. */
  uploaded?: number;
  /** `unkept` is the page's own: the device has not taken the message. */
  status: "sending" | "waiting" | "unconfirmed" | "refused" | "unkept";
  reason: string | null;
}

export interface Draft {
  text: string;
  reply_to: Quote | null;
  edit: [Quote, string] | null;
  /** Otherwise the edit's text is only its message's own. */
  is_edit_typed?: boolean;
}

export interface Change {
  status: "done" | "confirmed" | "removing" | "pending";
  proposal?: string;
  advice?: string;
  backed_up?: false;
}

/** What a removed device did lately. */
export interface Acts {
  event: "acts";
  device: string;
  acts: { at_ms: number; text: string; undone: boolean; obstacle: string | null }[];
  more?: number;
  complete: boolean;
}

export interface Device {
  device: string;
  label: string;
  linked_as: string;
  approved_by: string[];
  this: boolean;
}

export interface Proposal {
  proposal: string;
  change: string;
  signed_by: string[];
  removes?: string[];
  check_code?: string;
  removed_signers?: string[];
  barred_signers?: string[];
  /** Whether only removed or barred devices have signed it. */
  from_outside?: boolean;
  barred: boolean;
  advice: string;
}

export interface Notice {
  epoch: number;
  change: string;
  approved_by: string[];
  at_ms: number | null;
  labels: Record<string, string>;
}

export type RemovalPreview = Record<"approved", { label: string }[]>;

export interface Person {
  name: string;
  standing: "stranger" | "contact" | "verified" | "blocked";
  safety_number?: string;
}

export interface Profile {
  name: string;
  display_name: string | null;
  /** Its id. */
  picture: string | null;
}

export interface Shares {
  shares: string[];
  need: number;
  state: "prepared" | "in_force" | "unknown";
  /** The recovery key in force. */
  key: string | null;
}

export type ShareState = "in_force" | "replaced" | "unknown";

export interface HeldShare {
  from: string;
  at_ms: number;
  state: ShareState;
  share?: string;
}

export interface Entrusted {
  to: string;
  number: number | null;
  at_ms: number;
  state: ShareState;
}

/** How the page was started. */
export interface About {
  cluster: string | null;
  command: string;
  protect: string;
  label: string;
}

export type Pulse =
  | {
      event: "changed";
      chats: string;
      account: string;
      vault: string;
      signals: string;
      current: boolean;
      caught_up: boolean;
      held: Held[];
      member: boolean;
    }
  | Acts
  | { event: "warning"; message: string }
  | { event: "storage_failed"; cause: string };

/** What fills the main pane. */
export interface Pane {
  node: HTMLElement;
  refresh(changed: "chats" | "account" | "unsent"): Promise<void>;
  refreshSignals?(): void;
  /** The tab may have come into sight, or a dialog has closed. */
  uncovered?(): void;
  focus(): void;
}
