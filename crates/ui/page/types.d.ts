// The lines that the page reads. docs/commands.md describes them.

export interface Status {
  account: string;
  device: string;
  name: string;
  grant: number;
  revoke: number;
  current: boolean;
  removed: boolean;
  removed_by: string[];
  removing: boolean;
  encrypted: boolean;
}

export interface Quote {
  id: string;
  seq: number;
  from: string;
  excerpt: string;
}

export interface Message {
  id: string;
  chat: string;
  from: string;
  device: string;
  seq: number;
  at_ms: number;
  text?: string;
  event?: "deleted" | "unreadable" | "share";
  edited?: boolean;
  reply_to?: Quote;
  reactions?: { from: string; emoji: string }[];
}

export interface Chat {
  chat: string;
  title: string;
  group: boolean;
  members: { name: string; admin: boolean }[];
  left: boolean;
  request: boolean;
  unread: number;
  last: Quote | null;
  last_at_ms: number;
}

export interface Sent {
  id: string;
  status: "saved" | "refused" | "unconfirmed";
  reason?: string;
}

export interface Change {
  status: "done" | "confirmed" | "removing" | "pending";
}

export interface Device {
  device: string;
  label: string;
  approved_by: string[];
  this: boolean;
}

export interface Proposal {
  proposal: string;
  change: string;
  signed_by: string[];
}

export interface Notice {
  epoch: number;
  change: string;
  approved_by: string[];
}

export type RemovalPreview = Record<"approved" | "voided", { label: string }[]>;

export interface Person {
  name: string;
  standing: "stranger" | "contact" | "verified" | "blocked";
  safety_number?: string;
}

export interface Shares {
  shares: string[];
  need: number;
}

export interface HeldShare {
  from: string;
  share?: string;
}

export type Pulse =
  | { event: "changed"; chats: string; account: string; current: boolean; member: boolean }
  | { event: "warning"; message: string };

/** What fills the main pane. */
export interface Pane {
  node: HTMLElement;
  refresh(changed: "chats" | "account"): Promise<void>;
  focus(): void;
}
