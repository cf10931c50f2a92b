//! Entries, requests and answers shared by devices and nodes.
