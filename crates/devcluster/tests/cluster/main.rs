//! Clusters of real node processes, with real devices.
#![allow(clippy::unwrap_used)]

mod addresses;
mod backup;
mod bucket;
mod commands;
mod connecting;
mod crowds;
mod decisions;
mod declarations;
mod eager_operator;
mod failures;
mod file_backups;
mod files;
mod follower_folders;
mod founding;
mod growth;
mod health;
mod identity;
mod input;
mod lanes;
mod ledger;
mod limits;
mod neighbours;
mod operators;
mod pending_restores;
mod raw;
mod relayed_links;
mod restore;
mod s3_server;
mod slow;
mod tools;
mod unreadable_objects;
mod uploader;
mod whole_backups;
mod world;
