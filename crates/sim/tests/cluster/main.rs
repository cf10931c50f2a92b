//! Nodes, their limits, faults and backups, in virtual time.

mod backed_up;
mod backups;
mod busy;
mod closing;
mod crowd;
mod cut_link;
mod cut_link_leaders;
mod edges;
mod group_guards;
mod guards;
mod guests;
mod invitations;
mod lending;
mod limits;
mod link_order;
mod overload;
mod peak;
mod requests;
mod round_trips;
mod slow_nodes;
mod suspension;
mod trusted_disks;
mod turns;
mod upgrades;
mod witness;
mod zones;
